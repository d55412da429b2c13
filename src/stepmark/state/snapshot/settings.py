"""Finds the plain values of the state that changed arguments or code start differently.

It is a three-way merge of the saved value, the new process's initial value, and their base: the
initial value in the process that took the snapshot. A snapshot holds the outline of that base.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

from msgspec.msgpack import encode

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import SET_KINDS
from stepmark.state.codec.packing import unpack_entries
from stepmark.state.snapshot.format import STATE_DICT_KINDS, Value
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.outlines import (
    KEYED_KINDS,
    Outline,
    Outliner,
    convert_plain,
    convert_to_hashable,
    decode_outline,
    has_data,
    hash_scalar,
    index_entries,
    split_plain,
)
from stepmark.state.snapshot.paths import join_path
from stepmark.state.torch.schedulers import check_schedule_path, is_schedule_entry
from stepmark.state.variables.clock_readings import is_clock_reading

_NAMED_KINDS = KEYED_KINDS - {"Counter"}


def _create_conflict_error(path: str, new_value: Any) -> MismatchError:
    return MismatchError(
        f"the changed arguments or code start state key {path!r} at {new_value!r:.80}, but steps "
        "have changed it; keep its earlier initial value, and assign the new one inside the loop, "
        "as in `if batch.step == 5000: ...`. If each start draws it anew, set it to the saved "
        "value, which stepmark.load_state returns"
    )


@dataclass
class Edit:
    """Changes to the entries of a saved container, by their positions."""

    replaced: dict[int, Any] = field(default_factory=dict)
    """A new value, or the Edit of a container that has no node."""
    removed: set[int] = field(default_factory=set)
    added: list[tuple[Any, Any]] = field(default_factory=list)

    def apply_to_entries(
        self, kind: str, keys: list[Any], items: list[Any]
    ) -> tuple[list[Any], list[Any]]:
        entries = [
            (key, _replace_value(item, self.replaced.get(position, item)))
            for position, (key, item) in enumerate(zip(keys or items, items, strict=True))
            if position not in self.removed
        ] + self.added
        return [key for key, _ in entries if kind in KEYED_KINDS], [item for _, item in entries]


def _replace_value(saved: Any, new: Any) -> Any:
    if type(new) is not Edit:
        return new
    keys, items = new.apply_to_entries(type(saved).__name__, *split_plain(saved))
    return dict(zip(keys, items, strict=True)) if type(saved) is dict else type(saved)(items)


class Merge:
    """`graph` has the new process's initial values. A value that cannot be replaced is refused.

    Args:
        skipped_paths: Their values do not come from the snapshot, and are not compared.

    Attributes:
        edits: By the index of a saved node.
        replaced_paths: By the index of a saved node, the path of a replaced value that contains it.
        replaced_keys: The path of each replaced value. Each needs the user's consent.
        renamed_keys: The path of each value that steps may have changed, and whose key the
            program lacks while it has a new one in that container. Each needs consent too.
        removed_objects: By node, the path of each object with `state_dict` that the program lacks.
    """

    def __init__(self, graph: Graph, saved: Outliner, skipped_paths: Collection[str] = ()) -> None:
        self.edits: dict[int, Edit] = {}
        self.replaced_paths: dict[int, str] = {}
        self.replaced_keys: list[str] = []
        self.renamed_keys: list[str] = []
        self.removed_objects: dict[int, str] = {}
        self._schedule_paths: list[str] = []
        self._graph, self._saved, self._skipped_paths = graph, saved, skipped_paths

    def merge_root(self, path: str, base: bytes, new: Value, saved: Value, start_index: int) -> Any:
        """Return a list with the value that replaces `saved` itself, or an empty one."""
        self._new = Outliner(self._graph.nodes, self._graph.get_object, start_index)
        outlines = (
            decode_outline(base),
            self._new.create_outline(new),
            self._saved.create_outline(saved, repeats_aliases=True),
        )
        return self._merge_values(path, outlines, self._graph.get_object(new), False)

    def _merge_values(self, path: str, outlines: Any, live: Any, has_fixed_keys: bool) -> list[Any]:
        """Return a list with the new value or Edit, or an empty one to keep the saved value."""
        if path in self._skipped_paths:
            return []
        base, new, saved = map(convert_plain, outlines)
        if all(type(value) is Outline and value.kind == base.kind for value in (base, new, saved)):
            edit = self._merge_entries(path, (base, new, saved), live, has_fixed_keys)
            if not (edit.replaced or edit.removed or edit.added):
                return []
            if id(saved) not in self._saved.indexes:
                return [edit]
            self.edits[self._saved.indexes[id(saved)]] = edit
            return []
        if not self._is_replaced(path, (base, new, saved), live):
            return []
        pending = [saved]
        for outline in pending:
            if (index := self._saved.indexes.get(id(outline))) is not None:
                self.replaced_paths[index] = path
                pending += outline.items
        return [live]

    def _is_replaced(self, path: str, outlines: Any, live: Any) -> bool:
        base, new, saved = map(convert_to_hashable, outlines)
        if new in (base, saved) or has_data(base) or is_clock_reading(live):
            return False
        self._add_replaced_key(path)
        if saved != base:
            raise _create_conflict_error(path, live)
        return True

    def _add_replaced_key(self, path: str) -> None:
        check_schedule_path(path, self._schedule_paths)
        self.replaced_keys.append(path)

    def _merge_entries(self, path: str, outlines: Any, live: Any, has_fixed_keys: bool) -> Edit:
        kind, edit = outlines[0].kind, Edit()
        # A new parameter would shift the indexes of the optimizer's state.
        has_fixed_keys |= kind in ("module", "optimizer")
        base, new, saved = map(index_entries, outlines)
        is_ambiguous = any(
            len(e) < len(o.items) for e, o in zip((base, new), outlines, strict=False)
        )
        if is_ambiguous and encode(outlines[0]) != encode(outlines[1]):
            raise MismatchError(
                f"the changed arguments or code give state key {path!r} other initial entries, "
                "whose keys are objects that cannot be told apart; keep its earlier entries, and "
                "assign the new ones inside the loop"
            )
        live_keys, live_items = self._split_live(outlines[1], live)
        may_resize = not has_fixed_keys and kind != "namedtuple"
        if may_resize and kind not in (*KEYED_KINDS, *SET_KINDS) and len(base) != len(new):
            may_resize = self._is_replaced(path, outlines, live)
        for key, (position, new_item) in new.items():
            if key in base and encode(base[key][1]) == encode(new_item):
                continue
            live_key, item = live_keys[position] if live_keys else position, live_items[position]
            child_path = path if kind in STATE_DICT_KINDS else join_path(path, live_key)
            if is_schedule_entry(live, live_key):
                self._schedule_paths.append(child_path)
            if key in saved:
                children = base.get(key, (0, hash_scalar(None)))[1], new_item, saved[key][1]
                for value in self._merge_values(child_path, children, item, has_fixed_keys):
                    edit.replaced[saved[key][0]] = value
            elif key not in base:
                edit.added += [(live_key, item)] if may_resize else []
            elif kind != "instance":  # A snapshot omits the unchanged fields in an attribute.
                raise _create_conflict_error(child_path, item)
        object_positions = set()
        for key in (base.keys() - new.keys()) & saved.keys() if may_resize else ():
            initial, (position, item) = convert_to_hashable(base[key][1]), saved[key]
            name = self._saved.read_key(outlines[2], position) if kind in _NAMED_KINDS else None
            if name is not None and type(item) is Outline and item.kind in STATE_DICT_KINDS:
                self.removed_objects[self._saved.indexes[id(item)]] = join_path(path, name)
                object_positions.add(position)
            elif initial == convert_to_hashable(saved[key][1]) and not has_data(initial):
                edit.removed.add(saved[key][0])
            elif edit.added and kind in _NAMED_KINDS:
                self.renamed_keys.append(path if name is None else join_path(path, name))
        # A new key replaces nothing, and neither does the removal of a key from `state` itself.
        if path and (edit.removed or (edit.added and kind not in _NAMED_KINDS)):
            self._add_replaced_key(path)
        edit.removed |= object_positions
        return edit

    def _split_live(self, outline: Outline, live: Any) -> tuple[list[Any], list[Any]]:
        if id(outline) not in self._new.indexes:
            return split_plain(live)
        node: Any = self._graph.nodes[self._new.indexes[id(outline)]]
        keys, items = (list(map(self._graph.get_object, part)) for part in (node.keys, node.items))
        if node.packed:
            return unpack_entries(self._graph.get_object(node.packed), items)
        return keys, items
