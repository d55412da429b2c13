"""Outlines: the containers of a value, with its numbers and the digests of its other scalars."""

from collections.abc import Callable
from typing import Any

import msgspec
import xxhash
from isal import isal_zlib

from stepmark.state.codec.containers import CONTAINERS, MAPPINGS, SET_KINDS
from stepmark.state.codec.dtypes import normalize_dtype
from stepmark.state.codec.packing import unpack_entries
from stepmark.state.codec.scalars import NANS, encode_scalar
from stepmark.state.snapshot.format import STATE_DICT_KINDS, Composite, Node, Scalar, Value
from stepmark.state.snapshot.graph import Graph

KEYED_KINDS = {*MAPPINGS, "instance", "namedtuple"}
PARENT_KINDS = {*CONTAINERS.values(), *KEYED_KINDS, *STATE_DICT_KINDS}
_VALUE_KINDS = {"value", "enum", "global", "torch.Size", "torch.dtype", "torch.device"}
_encode = msgspec.msgpack.encode


class Digest(msgspec.Struct, array_like=True, tag=0, frozen=True, gc=False):
    """In an outline, any scalar other than a number, so that the base holds no initial secret."""

    value: int


class Outline(msgspec.Struct, array_like=True, tag=1, gc=False):
    """A container, instance or state_dict object, with the fields of its Composite."""

    kind: str
    keys: "list[bool | int | float | Digest | Outline | None]"
    items: "list[bool | int | float | Digest | Outline | None]"
    packed: bytes = b""


_DATA = Digest(0)
"""Stands for an array, a generator or another value that always gets its saved contents."""


def split_plain(container: Any) -> tuple[list[Any], list[Any]]:
    is_dict = type(container) is dict
    return (list(container), list(container.values())) if is_dict else ([], list(container))


class Outliner:
    """Converts the nodes from `start_index` on.

    Args:
        read_bytes: Returns a node's packed contents.
        digest_data: Takes the index of a node that has no outline, such as an array.
    """

    def __init__(
        self,
        nodes: list[Node],
        read_bytes: Callable[[Value], bytes],
        start_index: int = 0,
        digest_data: Callable[[int], Digest] = lambda _: _DATA,
    ) -> None:
        self._digest_data = digest_data
        self.indexes: dict[int, int] = {}
        """The node index of each Outline, by id."""
        self.numpy_scalars: dict[Digest, Scalar] = {}
        self._nodes, self._read_bytes, self._start_index = nodes, read_bytes, start_index
        self._outlines: dict[int, Outline] = {}

    def create_outline(self, value: Value, *, repeats_aliases: bool = False) -> Any:
        if type(value) is not tuple:
            return hash_scalar(value) if type(value) is str else value
        if (index := value[0]) < self._start_index:
            return _DATA
        if index in self._outlines:
            return self._outlines[index] if repeats_aliases else _DATA
        if type(node := self._nodes[index]) is Scalar:
            if node.dtype:
                node = Scalar(node.kind, node.data, normalize_dtype(node.dtype))
                self.numpy_scalars[hash_scalar(node)] = node
            return NANS.get(node.kind) or hash_scalar(node)
        if type(node) is not Composite or node.kind not in PARENT_KINDS | _VALUE_KINDS:
            return self._digest_data(index)

        def convert_children(children: list[Any]) -> list[Any]:
            return [
                self.create_outline(child, repeats_aliases=repeats_aliases)
                if type(child) in (tuple, str)
                else child
                for child in children
            ]

        keys = convert_children(node.keys)
        items = convert_children(node.items[:2] if node.kind == "module" else node.items)
        if node.kind in _VALUE_KINDS:
            return hash_scalar([node.kind, self.create_outline(node.detail), items])
        packed = self._read_bytes(node.packed) if node.packed else b""
        self._outlines[index] = outline = Outline(node.kind, keys, items, packed)
        self.indexes[id(outline)] = index
        return outline

    def read_key(self, outline: Outline, position: int) -> Any:
        """Return the key of an entry if it is a plain scalar, and otherwise None."""
        if outline.packed:
            keys = unpack_entries(outline.packed, outline.items)[0]
        elif (index := self.indexes.get(id(outline))) is None:
            keys = outline.keys  # It lies inside packed contents.
        else:
            keys = self._nodes[index].keys  # type: ignore[union-attr]
        return keys[position] if type(keys[position]) in (str, int) else None


def hash_scalar(value: object) -> Digest:
    return Digest(xxhash.xxh3_64_intdigest(_encode(value)))


def encode_outline(graph: Graph, value: Value, start_index: int = 0) -> bytes:
    outline = Outliner(graph.nodes, graph.get_object, start_index).create_outline(value)
    return b"" if outline is _DATA else isal_zlib.compress(_encode(outline), 1)


def decode_outline(encoded: bytes) -> Any:
    item_type = bool | int | float | Digest | Outline | None
    return msgspec.msgpack.decode(isal_zlib.decompress(encoded), type=item_type)


def convert_plain(value: Any) -> Any:
    """Give a value from packed contents the form that it has in a small container."""
    if type(value) in CONTAINERS:
        return Outline(type(value).__name__, *split_plain(value))
    if type(value) is str and value.isascii():
        return hash_scalar(value)
    if type(value) in (str, bytes) or (type(value) is int and value >= 2**63):
        return hash_scalar(encode_scalar(value))
    return value


def index_entries(outline: Outline) -> dict[Any, tuple[int, Any]]:
    """Return the position and the item for each key. A member of a set is its own key."""
    keys, items = outline.keys, outline.items
    if outline.packed:
        keys, items = unpack_entries(outline.packed, items)
    keys = items if outline.kind in SET_KINDS else keys
    hashable_keys = map(convert_to_hashable, keys) if keys else range(len(items))
    return dict(zip(hashable_keys, enumerate(items), strict=True))


def convert_to_hashable(value: Any, results: dict[int, Any] | None = None) -> Any:
    """The results are equal only for equal types and bits. A shared outline is converted once."""
    if type(outline := convert_plain(value)) is not Outline:
        return outline if type(outline) is Digest else _encode(outline)
    results = {} if results is None else results
    if id(outline) not in results:
        entries = index_entries(outline).items()
        items = frozenset((key, convert_to_hashable(item, results)) for key, (_, item) in entries)
        results[id(outline)] = (outline.kind, items), outline  # Its id must stay unique.
    return results[id(outline)][0]


def has_data(value: Any) -> bool:
    return any(has_data(item) for _, item in value[1]) if type(value) is tuple else value == _DATA
