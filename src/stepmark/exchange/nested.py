"""Sums of nested dicts, lists and tuples. See journal/lazy-collectives.md.

The ranks first compare their structures and add their scalars. Then they add all arrays of each
dtype as one. No element's order of addition depends on its offset, so every leaf gets the bits of a
separate call.
"""

import copy
import functools
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from stepmark.errors import UsageError
from stepmark.exchange.algorithms import Collective
from stepmark.exchange.arrays import (
    BFLOAT16,
    Array,
    ArrayType,
    allocate_elements,
    flatten_array,
    restore_value,
    view_as_array,
)
from stepmark.exchange.link import CollectiveCall
from stepmark.exchange.scalars import PartialSum, add_partial_sums, create_partial_sum, restore_sum
from stepmark.exchange.values import check_nesting_depth, check_payload_size

CONTAINER_TYPES = dict, OrderedDict, list, tuple
ROOT_PATH = "value"
_KEY_TYPES = str, int, bytes, float, bool, type(None)
SumElements = Callable[[Collective, ArrayType, Array, Array], None]
"""Writes the sum of the first flat array into the second."""


class _Summary(msgspec.Struct, array_like=True):
    rank: int
    structure: bytes
    """The encoded description of each node by its path, in sorted order."""
    scalars: dict[str, PartialSum]


_DECODER = msgspec.msgpack.Decoder(_Summary)


def list_nodes(value: Any, path: str = ROOT_PATH, depth: int = 0) -> dict[str, Any]:
    """Return value and everything in its containers, by paths such as "value['bias'][0]"."""
    check_nesting_depth(depth)
    nodes = {path: value}
    if type(value) in CONTAINER_TYPES:
        for key, child_path in _list_children(value, path):
            nodes |= list_nodes(value[key], child_path, depth + 1)
    return nodes


def replace_leaves(value: Any, replace: Callable[[str, Any], Any], path: str = ROOT_PATH) -> Any:
    """Return a copy of value's containers that has replace(path, leaf) for each leaf."""
    if type(value) not in CONTAINER_TYPES:
        return replace(path, value)
    result = list(value) if type(value) is tuple else copy.copy(value)
    for key, child_path in _list_children(value, path):
        result[key] = replace_leaves(value[key], replace, child_path)
    return tuple(result) if type(value) is tuple else result


def view_term(value: object, path: str = ROOT_PATH) -> tuple[ArrayType, Array]:
    """Return the type and a view of a value that can be summed, other than a Python int."""
    term = view_as_array(value)
    if term is None or term[1].dtype == np.bool_:
        raise UsageError(
            "all_reduce takes a number, a numeric array, a numeric tensor, or plain dicts, lists "
            f"and tuples of them, got {type(value).__name__}{' of dtype bool' if term else ''} "
            f"as {path}"
        )
    return term


class NestedSum:
    """One rank's terms. The constructor refuses an invalid value, before anything is sent."""

    def __init__(self, value: Any) -> None:
        self._value = value
        self._scalars: dict[str, tuple[ArrayType | None, int | Array]] = {}
        self._arrays: dict[str, dict[str, tuple[ArrayType, Array]]] = defaultdict(dict)
        # Sorted paths match the entries of dicts by key, whatever their order on each rank.
        nodes = list_nodes(value)
        self._structure = {path: self._add_node(path, nodes[path]) for path in sorted(nodes)}
        check_payload_size(
            sum(array.nbytes for terms in self._arrays.values() for _, array in terms.values())
        )

    def compute_sum(self, collective: Collective, sum_elements: SumElements) -> Any:
        sums = self._sum_scalars(collective)
        for terms in self._arrays.values():
            sums |= _sum_arrays(collective, terms, sum_elements)
        return replace_leaves(self._value, sums.get)

    def _add_node(self, path: str, node: Any) -> str:
        """Return the description of node, which must be equal on all ranks."""
        if node is None:
            return "None"
        if type(node) in CONTAINER_TYPES:
            return "a dict" if isinstance(node, dict) else f"a {type(node).__name__}"
        if type(node) is int:
            self._scalars[path] = None, node
            return "a scalar"
        array_type, array = view_term(node, path)
        if not array.shape:
            self._scalars[path] = array_type, flatten_array(array_type, array)
            return "a scalar"
        dtype_name = array_type.get_dtype_name()
        if dtype_name == BFLOAT16:  # Each library adds it with its own code.
            dtype_name += f" ({array_type.container})"
        self._arrays[dtype_name][path] = array_type, array
        return f"an array of dtype {dtype_name} and shape {array.shape}"

    def _sum_scalars(self, collective: Collective) -> dict[str, Any]:
        rank = collective.rank
        scalars = {path: create_partial_sum(rank, *term) for path, term in self._scalars.items()}
        summary = _Summary(rank, msgspec.msgpack.encode(self._structure), scalars)
        payload = collective.merge_payloads(
            memoryview(msgspec.msgpack.encode(summary)),
            functools.partial(_merge_summaries, collective.call),
        )
        totals = _DECODER.decode(payload).scalars
        return {path: restore_sum(term[0], totals[path]) for path, term in self._scalars.items()}


def _sum_arrays(
    collective: Collective, terms: dict[str, tuple[ArrayType, Array]], sum_elements: SumElements
) -> dict[str, Any]:
    """Each sum gets its own memory, with the alignment of a separate call's result."""
    packed = np.concatenate([flatten_array(*term) for term in terms.values()])
    sum_elements(collective, next(iter(terms.values()))[0], packed, packed)
    sums, offset = {}, 0
    for path, (array_type, array) in terms.items():
        elements = allocate_elements(array_type)
        elements[:] = packed[offset : offset + array.size]
        sums[path] = restore_value(array_type, elements)
        offset += array.size
    return sums


def _merge_summaries(call: CollectiveCall, own: memoryview, other: memoryview) -> memoryview:
    left, right = _DECODER.decode(own), _DECODER.decode(other)
    if left.structure != right.structure:
        nodes, peer_nodes = (msgspec.msgpack.decode(side.structure) for side in (left, right))
        path, _ = min(nodes.items() ^ peer_nodes.items())
        raise UsageError(
            f"ranks must pass the same structure to all_reduce: at step {call.step}, {path} is "
            f"{nodes.get(path, 'missing')} on rank {left.rank}, "
            f"but {peer_nodes.get(path, 'missing')} on rank {right.rank}"
        )
    for path, term in right.scalars.items():
        try:
            left.scalars[path] = add_partial_sums(call, left.scalars[path], term)
        except UsageError as error:
            raise UsageError(f"{error}; the dtypes are those of {path}") from None
    return memoryview(msgspec.msgpack.encode(left))


def _list_children(container: Any, path: str) -> list[tuple[Any, str]]:
    """Return the key or index of each child, and its path."""
    keys = container if isinstance(container, dict) else range(len(container))
    for key in keys:
        if not _is_valid_key(key):
            raise UsageError(
                "all_reduce takes dict keys that are str, bytes, Python numbers other than NaN, "
                f"None or tuples of them, got a key of type {type(key).__name__} in {path}"
            )
    return [(key, f"{path}[{key!r}]") for key in keys]


def _is_valid_key(key: Any) -> bool:
    """Whether repr(key) identifies key, in every process."""
    if type(key) is tuple:
        return all(map(_is_valid_key, key))
    return type(key) in _KEY_TYPES and key == key
