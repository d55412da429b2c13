"""Lets changed arguments or code reach the plain values of the state that no step has changed.

It is a three-way merge of the saved value, the new process's initial value, and their base: the
initial value in the process that took the snapshot. A snapshot holds the outline of that base.
"""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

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
from stepmark.state.variables.exemptions import is_clock_reading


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
    """`graph` has the new process's initial values.

    Attributes:
        edits: By the index of a saved node.
        replaced_paths: By the index of a saved node, the path of a replaced value that contains it.
        replaced_keys: The path of each replaced value.
        changed_dicts: Each initial dict that the program has changed, with its saved outline.
    """

    def __init__(self, graph: Graph, saved: Outliner) -> None:
        self.edits: dict[int, Edit] = {}
        self.replaced_paths: dict[int, str] = {}
        self.replaced_keys: list[str] = []
        self.changed_dicts: list[tuple[dict[Any, Any], Outline]] = []
        self.conflicts: list[Conflict] = []
        self._graph, self._saved = graph, saved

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
        base, new, saved = map(convert_plain, outlines)
        if all(type(value) is Outline and value.kind == base.kind for value in (base, new, saved)):
            if type(live) is dict:
                self.changed_dicts.append((live, saved))
            edit = self._merge_entries(path, (base, new, saved), live, has_fixed_keys)
            if not (edit.replaced or edit.removed or edit.added):
                return []
            if id(saved) not in self._saved.indexes:
                return [edit]
            self.edits[self._saved.indexes[id(saved)]] = edit
            return []
        if not self._is_replaced(path, (base, new, saved), live):
            return []
        self.replaced_keys.append(path)
        pending = [saved]
        for outline in pending:
            if (index := self._saved.indexes.get(id(outline))) is not None:
                self.replaced_paths[index] = path
                pending += outline.items
        return [live]

    def _is_replaced(self, path: str, outlines: Any, live: Any) -> bool:
        base, new, saved = map(convert_to_hashable, outlines)
        if new in (base, saved) or has_data(base):
            return False
        if saved != base and not is_clock_reading(live):
            self.conflicts.append(Conflict(path, live))
        return bool(saved == base)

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
            if key in saved:
                children = base.get(key, (0, hash_scalar(None)))[1], new_item, saved[key][1]
                for value in self._merge_values(child_path, children, item, has_fixed_keys):
                    edit.replaced[saved[key][0]] = value
            elif key not in base:
                edit.added += [(live_key, item)] if may_resize else []
            elif kind != "instance":  # A snapshot omits the unchanged fields in an attribute.
                self.conflicts.append(Conflict(child_path, item))
        for key in (base.keys() - new.keys()) & saved.keys() if may_resize else ():
            initial = convert_to_hashable(base[key][1])
            if initial == convert_to_hashable(saved[key][1]) and not has_data(initial):
                edit.removed.add(saved[key][0])
        # A scheduler computes lr from initial_lr, even if a warm-up starts both rates at 0.
        rate, initial_rate = hash_scalar("lr"), hash_scalar("initial_lr")
        is_scheduled = all(rate in item and initial_rate in item for item in (base, new, saved))
        if is_scheduled and saved[initial_rate][0] in edit.replaced and saved[rate] != base[rate]:
            self.conflicts.append(Conflict(join_path(path, "lr"), live_items[new[rate][0]]))
        return edit

    def _split_live(self, outline: Outline, live: Any) -> tuple[list[Any], list[Any]]:
        if id(outline) not in self._new.indexes:
            return split_plain(live)
        node: Any = self._graph.nodes[self._new.indexes[id(outline)]]
        keys, items = (list(map(self._graph.get_object, part)) for part in (node.keys, node.items))
        if node.packed:
            return unpack_entries(self._graph.get_object(node.packed), items)
        return keys, items
