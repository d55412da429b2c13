"""Tells from the job's lists of names that a changed program has reordered a list of the state.

`[create_head() for _ in names]` is the same initial value for each order of `names`.
"""

from argparse import Namespace
from collections.abc import Iterable, Iterator
from dataclasses import is_dataclass
from types import SimpleNamespace
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.snapshot.consent import STATE_CHANGE, format_keys
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.outlines import hash_scalar
from stepmark.state.variables.scopes import Variable

_MAX_ITEM_COUNT = 1024
_MAX_FIELD_COUNT = 256
_MAX_DEPTH = 3
NameOrders = dict[str, tuple[int, int]]
"""By variable, the number of its names and a digest of their ranks. A name may be a secret."""


def find_name_orders(variables: Iterable[Variable], origins: Origins) -> NameOrders:
    """Return the sequences and dicts of names that are as long as a list of the state."""
    lengths = {length for length, _ in _list_sequences(origins.target.graph) if length > 1}
    orders: NameOrders = {}
    pending = [(name, value, 0) for _, name, value in variables] if lengths else []
    visited_ids = set()
    for name, value, depth in pending:
        if depth and id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        items = value.split(",") if type(value) is str and len(value) <= _MAX_ITEM_COUNT else value
        is_candidate = type(items) in (list, tuple, dict) and len(items) in lengths
        is_restored = type(value) is dict and origins.find_path(value) is not None  # By its keys.
        if is_candidate and not is_restored and all(type(item) is str for item in items):
            ranks = sorted(range(len(items)), key=list(items).__getitem__)
            orders[name] = len(ranks), hash_scalar(ranks).value
        if depth < _MAX_DEPTH:
            pending += ((f"{name}.{key}", v, depth + 1) for key, v in _read_settings(value))
    return orders


def check_name_orders(saved: NameOrders, initial: NameOrders, origins: Origins) -> None:
    """Call it for a changed program."""
    for name in sorted(saved.keys() & initial.keys()):
        if saved[name] != initial[name] and (length := saved[name][0]) == initial[name][0]:
            sequences = _list_sequences(origins.target.graph)
            paths = [origins.find_path(value) or "" for size, value in sequences if size == length]
            raise MismatchError(
                f"the changed arguments or code give the {length} names of {name} another order "
                f"or other values, and state key {format_keys([*filter(None, paths)])} has as many "
                "items. They are restored by index, so keep the earlier order. If they do not "
                f"follow those names, add --allow-change {STATE_CHANGE}"
            )


def _list_sequences(graph: Graph) -> Iterator[tuple[int, Any]]:
    """Yield the state's own lists and tuples, and its modules with numbered children."""
    inner_indexes: set[int] = set()
    for index in reversed(range(min(len(graph.nodes), graph.attributes_start))):
        node: Any = graph.nodes[index]
        if index in inner_indexes or node.kind in ("module", "optimizer"):
            inner_indexes.update(i[0] for i in getattr(node, "items", ()) if type(i) is tuple)
        elif node.kind in ("list", "tuple") and len(graph.objects[index]) <= _MAX_ITEM_COUNT:
            yield len(graph.objects[index]), graph.objects[index]
    for owner in graph.owners:
        for member in () if owner.is_object else owner.members.values():
            for field in ("_modules", "_parameters"):
                if "0" in (children := getattr(member, "__dict__", {}).get(field, ())):
                    yield len(children), member


def _read_settings(value: Any) -> list[tuple[Any, Any]]:
    cls = type(value)
    has_fields = cls in (Namespace, SimpleNamespace) or (is_dataclass(cls) and cls.__dictoffset__)
    fields = vars(value) if has_fields else value if cls is dict else {}
    items = list(fields.items()) if len(fields) <= _MAX_FIELD_COUNT else []
    return [(key, item) for key, item in items if type(key) is str and key.isidentifier()]
