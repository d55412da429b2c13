"""Lets changed arguments or code reach the plain values of the state that no step has changed.

It is a three-way merge of the saved value, the new process's initial value, and their base: the
initial value in the process that took the snapshot. A snapshot holds the outline of that base.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import xxhash
from isal import isal_zlib

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import CONTAINERS, MAPPINGS, SET_KINDS
from stepmark.state.codec.packing import unpack_entries
from stepmark.state.codec.scalars import encode_scalar
from stepmark.state.snapshot.format import STATE_DICT_KINDS, Composite, Node, Scalar, Value
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.paths import join_path
from stepmark.state.variables.exemptions import is_clock_reading

_KEYED_KINDS = {*MAPPINGS, "instance", "namedtuple"}
PARENT_KINDS = {*CONTAINERS.values(), *_KEYED_KINDS, *STATE_DICT_KINDS}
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


class Conflict(NamedTuple):
    """Both the program and the steps have changed the value at `path`."""

    path: str
    new_value: Any

    def create_error(self) -> MismatchError:
        return MismatchError(
            f"the changed arguments or code start state key {self.path!r} at "
            f"{self.new_value!r:.80}, but steps have changed it; keep its earlier initial value, "
            "and assign the new one inside the loop, as in `if batch.step == 5000: ...`"
        )


@dataclass
class Edit:
    """Changes to the entries of a saved container, by their positions."""

    replaced: dict[int, Any] = field(default_factory=dict)
    """A new value, or the Edit of a container that has no node."""
    removed: set[int] = field(default_factory=set)
    added: list[tuple[Any, Any]] = field(default_factory=list)

    def apply(self, kind: str, keys: list[Any], items: list[Any]) -> tuple[list[Any], list[Any]]:
        entries = [
            (key, _replace_value(item, self.replaced.get(position, item)))
            for position, (key, item) in enumerate(zip(keys or items, items, strict=True))
            if position not in self.removed
        ] + self.added
        return [key for key, _ in entries if kind in _KEYED_KINDS], [item for _, item in entries]


def _replace_value(saved: Any, new: Any) -> Any:
    if type(new) is not Edit:
        return new
    keys, items = new.apply(type(saved).__name__, *_split_plain(saved))
    return dict(zip(keys, items, strict=True)) if type(saved) is dict else type(saved)(items)


def _split_plain(container: Any) -> tuple[list[Any], list[Any]]:
    is_dict = type(container) is dict
    return (list(container), list(container.values())) if is_dict else ([], list(container))


class Outliner:
    """Converts the nodes from `start_index` on. `read_bytes` returns a node's packed contents."""

    def __init__(
        self, nodes: list[Node], read_bytes: Callable[[Value], bytes], start_index: int = 0
    ) -> None:
        self.indexes: dict[int, int] = {}
        """The node index of each Outline, by id."""
        self._nodes, self._read_bytes, self._start_index = nodes, read_bytes, start_index
        self._outlines: dict[int, Outline] = {}

    def create_outline(self, value: Value, *, repeats_aliases: bool = False) -> Any:
        if type(value) is not tuple:
            return _hash_scalar(value) if type(value) is str else value
        if (index := value[0]) < self._start_index:
            return _DATA
        if index in self._outlines:
            return self._outlines[index] if repeats_aliases else _DATA
        if type(node := self._nodes[index]) is Scalar:
            return _hash_scalar(node)
        if type(node) is not Composite or node.kind not in PARENT_KINDS | _VALUE_KINDS:
            return _DATA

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
            return _hash_scalar([node.kind, self.create_outline(node.detail), items])
        packed = self._read_bytes(node.packed) if node.packed else b""
        self._outlines[index] = outline = Outline(node.kind, keys, items, packed)
        self.indexes[id(outline)] = index
        return outline


def _hash_scalar(value: object) -> Digest:
    return Digest(xxhash.xxh3_64_intdigest(_encode(value)))


def encode_outline(graph: Graph, value: Value, start_index: int = 0) -> bytes:
    outline = Outliner(graph.nodes, graph.get_object, start_index).create_outline(value)
    return b"" if outline is _DATA else isal_zlib.compress(_encode(outline), 1)


class Merge:
    """`graph` has the new process's initial values.

    Attributes:
        edits: By the index of a saved node.
    """

    def __init__(self, graph: Graph, saved: Outliner) -> None:
        self.edits: dict[int, Edit] = {}
        self.conflicts: list[Conflict] = []
        self._graph, self._saved = graph, saved

    def merge_root(self, path: str, base: bytes, new: Value, saved: Value, start_index: int) -> Any:
        """Return a list with the value that replaces `saved` itself, or an empty one."""
        self._new = Outliner(self._graph.nodes, self._graph.get_object, start_index)
        item_type = bool | int | float | Digest | Outline | None
        outlines = (
            msgspec.msgpack.decode(isal_zlib.decompress(base), type=item_type),
            self._new.create_outline(new),
            self._saved.create_outline(saved, repeats_aliases=True),
        )
        return self._merge_values(path, outlines, self._graph.get_object(new), False)

    def _merge_values(self, path: str, outlines: Any, live: Any, has_fixed_keys: bool) -> list[Any]:
        """Return a list with the new value or Edit, or an empty one to keep the saved value."""
        base, new, saved = map(_convert_plain, outlines)
        if all(type(value) is Outline and value.kind == base.kind for value in (base, new, saved)):
            edit = self._merge_entries(path, (base, new, saved), live, has_fixed_keys)
            if not (edit.replaced or edit.removed or edit.added):
                return []
            if id(saved) not in self._saved.indexes:
                return [edit]
            self.edits[self._saved.indexes[id(saved)]] = edit
            return []
        return [live] if self._is_replaced(path, (base, new, saved), live) else []

    def _is_replaced(self, path: str, outlines: Any, live: Any) -> bool:
        base, new, saved = map(_convert_to_hashable, outlines)
        if new in (base, saved) or _has_data(base):
            return False
        if saved != base and not is_clock_reading(live):
            self.conflicts.append(Conflict(path, live))
        return bool(saved == base)

    def _merge_entries(self, path: str, outlines: Any, live: Any, has_fixed_keys: bool) -> Edit:
        kind, edit = outlines[0].kind, Edit()
        # A new parameter would shift the indexes of the optimizer's state.
        has_fixed_keys |= kind in ("module", "optimizer")
        base, new, saved = map(_index_entries, outlines)
        live_keys, live_items = self._split_live(outlines[1], live)
        may_resize = not has_fixed_keys and kind != "namedtuple"
        if may_resize and kind not in (*_KEYED_KINDS, *SET_KINDS) and len(base) != len(new):
            may_resize = self._is_replaced(path, outlines, live)
        for key, (position, new_item) in new.items():
            if key in base and _encode(base[key][1]) == _encode(new_item):
                continue
            live_key, item = live_keys[position] if live_keys else position, live_items[position]
            child_path = path if kind in STATE_DICT_KINDS else join_path(path, live_key)
            if key in saved:
                children = base.get(key, (0, _hash_scalar(None)))[1], new_item, saved[key][1]
                for value in self._merge_values(child_path, children, item, has_fixed_keys):
                    edit.replaced[saved[key][0]] = value
            elif key not in base:
                edit.added += [(live_key, item)] if may_resize else []
            elif kind != "instance":  # A snapshot omits the unchanged fields in an attribute.
                self.conflicts.append(Conflict(child_path, item))
        for key in (base.keys() - new.keys()) & saved.keys() if may_resize else ():
            initial = _convert_to_hashable(base[key][1])
            if initial == _convert_to_hashable(saved[key][1]) and not _has_data(initial):
                edit.removed.add(saved[key][0])
        # A scheduler computes lr from initial_lr, even if a warm-up starts both rates at 0.
        rate, initial_rate = _hash_scalar("lr"), _hash_scalar("initial_lr")
        is_scheduled = all(rate in item and initial_rate in item for item in (base, new, saved))
        if is_scheduled and saved[initial_rate][0] in edit.replaced and saved[rate] != base[rate]:
            self.conflicts.append(Conflict(join_path(path, "lr"), live_items[new[rate][0]]))
        return edit

    def _split_live(self, outline: Outline, live: Any) -> tuple[list[Any], list[Any]]:
        if id(outline) not in self._new.indexes:
            return _split_plain(live)
        node: Any = self._graph.nodes[self._new.indexes[id(outline)]]
        keys, items = (list(map(self._graph.get_object, part)) for part in (node.keys, node.items))
        if node.packed:
            return unpack_entries(self._graph.get_object(node.packed), items)
        return keys, items


def _convert_plain(value: Any) -> Any:
    """Give a value from packed contents the form that it has in a small container."""
    if type(value) in CONTAINERS:
        return Outline(type(value).__name__, *_split_plain(value))
    if type(value) is str and value.isascii():
        return _hash_scalar(value)
    if type(value) in (str, bytes) or (type(value) is int and value >= 2**63):
        return _hash_scalar(encode_scalar(value))
    return value


def _index_entries(outline: Outline) -> dict[Any, tuple[int, Any]]:
    """Return the position and the item for each key. A member of a set is its own key."""
    keys, items = outline.keys, outline.items
    if outline.packed:
        keys, items = unpack_entries(outline.packed, items)
    keys = items if outline.kind in SET_KINDS else keys
    hashable_keys = map(_convert_to_hashable, keys) if keys else range(len(items))
    return dict(zip(hashable_keys, enumerate(items), strict=True))


def _convert_to_hashable(value: Any) -> Any:
    """The results are equal only for equal types and bits."""
    if type(value := _convert_plain(value)) is not Outline:
        return value if type(value) is Digest else _encode(value)
    entries = _index_entries(value).items()
    return value.kind, frozenset((key, _convert_to_hashable(item)) for key, (_, item) in entries)


def _has_data(value: Any) -> bool:
    return any(_has_data(item) for _, item in value[1]) if type(value) is tuple else value == _DATA
