"""Finds the lists whose order a changed program may have altered without a trace.

`[np.zeros(1) for _ in names]` is the same initial value for each order of `names`.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import Any

import xxhash

from stepmark.errors import MismatchError, UsageError
from stepmark.state.digests import compute_state_digests
from stepmark.state.snapshot.consent import STATE_CHANGE, format_keys
from stepmark.state.snapshot.format import Array, Structure, Value, compute_bounds
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.outlines import (
    Digest,
    Outline,
    Outliner,
    convert_plain,
    convert_to_hashable,
    hash_scalar,
    index_entries,
)
from stepmark.state.torch.schedulers import SCHEDULER_KEY


def check_list_orders(
    structure: Structure, buffer: memoryview, read_bytes: Callable[[Value], bytes], origins: Origins
) -> None:
    """Before the restore, refuse each list with equal initial items whose saved values differ."""
    graph = origins.target.graph

    @functools.cache
    def digest_initial_node(index: int) -> Digest:
        with contextlib.suppress(UsageError):  # The value is of an unsupported type.
            if graph.nodes[index].kind != "cycle":
                return hash_scalar(compute_state_digests(graph.objects[index]))
        return hash_scalar(graph.nodes[index].kind)

    @functools.cache
    def digest_saved_node(index: int) -> Digest:
        node: Any = structure.nodes[index]
        if type(node) is Array:
            low, high = compute_bounds(node.shape, node.strides, node.itemsize)
            start = structure.regions[node.region][0] + node.offset
            content = xxhash.xxh3_64_digest(buffer[start + low : start + high])
            return hash_scalar([node.dtype, node.shape, node.strides, content])
        items = [saved.create_outline(item, repeats_aliases=True) for item in node.items]
        return hash_scalar([node.kind, items])

    initial = Outliner(graph.nodes, graph.get_object, digest_data=digest_initial_node)
    saved = Outliner(structure.nodes, read_bytes, digest_data=digest_saved_node)
    convert_item = functools.partial(convert_to_hashable, results={})
    visited_indexes: set[int] = set()

    def iterate_paths(first: Any, last: Any, path: str) -> Iterator[str]:
        first, last = convert_plain(first), convert_plain(last)
        if type(first) is not Outline or type(last) is not Outline or _is_torch_object(first):
            return
        if first.packed and first.packed == last.packed and not first.items:  # It is unchanged.
            return
        if (index := initial.indexes.get(id(first))) is not None:
            if index in visited_indexes:
                return
            visited_indexes.add(index)
            path = origins.find_path(graph.objects[index]) or path
        entries, saved_entries = index_entries(first), index_entries(last)
        if hash_scalar(SCHEDULER_KEY) in entries:  # Its lists follow the parameter groups.
            return
        pairs = [(v, saved_entries[k][1]) for k, (_, v) in entries.items() if k in saved_entries]
        if first.kind in ("list", "tuple"):
            items = {
                (convert_item(a), convert_item(b)) for a, b in pairs if not _is_torch_object(a)
            }
            if len(dict(items)) < len(items):
                yield path
        for item, saved_item in pairs:
            yield from iterate_paths(item, saved_item, path)

    first = initial.create_outline(origins.target.root, repeats_aliases=True)
    last = saved.create_outline(structure.state, repeats_aliases=True)
    if paths := list(dict.fromkeys(iterate_paths(first, last, ""))):
        raise MismatchError(
            f"a list at state key {format_keys(paths)} has items that began equal and now differ. "
            "They are restored by index, which exchanges their values if the changed arguments or "
            f"code use another order. If the order is the same, add --allow-change {STATE_CHANGE}"
        )


def _is_torch_object(outline: Any) -> bool:
    return type(outline) is Outline and outline.kind in ("module", "optimizer")
