"""Lets changed arguments or code reach the scalars of the state that no step has changed."""

import itertools
from collections.abc import Iterable, Iterator

import msgspec
import xxhash

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import MAPPINGS
from stepmark.state.codec.packing import MIN_ITEM_COUNT
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Composite,
    Node,
    Scalar,
    Structure,
    Value,
)
from stepmark.state.snapshot.paths import ATTRIBUTES, list_children

MAX_SETTING_COUNT = 1 << 16
_PARENT_KINDS = {*MAPPINGS, *STATE_DICT_KINDS, "list", "tuple", "namedtuple", "instance"}
# A key path, the scalar there, and the node and index that hold it.
Setting = tuple[str, Value | Scalar, Composite, int]


def list_settings(nodes: list[Node], root: Value) -> Iterator[Setting]:
    pending, visited = [("", root)], set()
    for path, value in pending:  # Breadth first, so that MAX_SETTING_COUNT drops the deepest.
        if type(value) is not tuple or value in visited:
            continue
        visited.add(value)
        node = nodes[value[0]]
        if type(node) is not Composite or node.kind not in _PARENT_KINDS:
            continue
        if node.packed or (len(node.items) >= MIN_ITEM_COUNT and not path.endswith(ATTRIBUTES)):
            continue  # It is data, such as a vocabulary.
        for index, (child_path, child) in enumerate(list_children(nodes, node, path)):
            scalar = nodes[child[0]] if type(child) is tuple else child
            if type(scalar) is Scalar or type(child) is not tuple:
                yield child_path, scalar, node, index  # type: ignore[misc]
            else:
                pending.append((child_path, child))


def encode_settings(settings: Iterable[Setting]) -> bytes:
    """Return 8 bytes of the digest of each key path, each followed by 8 of its scalar's."""
    selected = itertools.islice(settings, MAX_SETTING_COUNT)
    return b"".join(_hash_value(path) + _hash_value(scalar) for path, scalar, _, _ in selected)


def find_new_settings(structure: Structure, initial: Iterable[Setting]) -> Iterator[Setting]:
    """Yield the saved scalars whose initial value has changed, each with its new value."""
    data = structure.settings
    earlier = {data[i : i + 8]: data[i + 8 : i + 16] for i in range(0, len(data), 16)}
    changed = {
        path: scalar
        for path, scalar, _, _ in initial
        if earlier.get(_hash_value(path)) not in (None, _hash_value(scalar))
    }
    for path, saved, node, index in list_settings(structure.nodes, structure.state):
        if path in changed and saved != changed[path]:
            if _hash_value(saved) != earlier[_hash_value(path)]:
                raise MismatchError(
                    f"the changed arguments or code start state key {path!r} at {changed[path]!r}, "
                    f"but steps have changed it to {saved!r}; keep its earlier initial value, and "
                    "assign the new one after worker.steps()"
                )
            yield path, changed[path], node, index


def _hash_value(value: object) -> bytes:
    return xxhash.xxh3_64_digest(msgspec.msgpack.encode(value))
