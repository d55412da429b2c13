"""Key paths such as `model/layers[0]/weight`. Distinct locations have distinct paths."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from stepmark.state.codec.containers import compute_sort_key
from stepmark.state.codec.scalars import decode_scalar
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Array,
    AttributeTable,
    Composite,
    Node,
    Scalar,
    Value,
)

_RESERVED_CHARACTERS = re.compile(r"[/\[<]")
# Shared containers can have exponentially many paths. Only the first few are followed.
_MAX_VISITS = 16
ATTRIBUTES = "<attributes>"
ADDED_PREFIX = "<added>"
"""Of the name of a submodule that its root did not have initially. Its table omits those."""
SUBMODULES = "<submodules>"
"""In the attribute table of a restore's target, the key that gives each submodule a key path."""


def join_path(path: str, key: object) -> str:
    if type(key) is str and key and key.isprintable() and not _RESERVED_CHARACTERS.search(key):
        return f"{path}/{key}" if path else key
    try:
        return f"{path}[{key!r}]"
    except ValueError:  # An integer exceeds sys.get_int_max_str_digits().
        return f"{path}[{compute_sort_key(key)}]"


def join_attribute_path(owner_path: str, name: str) -> str:
    return join_path(owner_path + ATTRIBUTES, name)


def is_subpath(path: str, parent: str) -> bool:
    """Whether `path` equals `parent` or is the key path of one of its descendants."""
    return f"{path}/".startswith(tuple(parent + separator for separator in "/[<"))


def list_children(
    nodes: list[Node], node: Node, path: str, *, include_inline: bool = True
) -> Iterator[tuple[str, Value]]:
    """Yield the key path and value of each child of `node`."""
    if isinstance(node, Composite) and node.kind == "defaultdict" and type(node.detail) is tuple:
        yield f"{path}<factory>", node.detail
    if isinstance(node, Array):
        if node.grad is not None:
            yield f"{path}<grad>", node.grad
    elif isinstance(node, Composite) and node.packed:
        for key, item in zip(node.keys, node.items, strict=True):
            yield (path + _decode_key(nodes, key)).removeprefix("/"), item
    elif isinstance(node, Composite):
        if node.kind in STATE_DICT_KINDS:
            paths = (path, f"{path}<runtime>", f"{path}{ATTRIBUTES}", f"{path}<added>{ATTRIBUTES}")
            yield from zip(paths, node.items, strict=False)
            return
        for key, item in zip(node.keys or range(len(node.items)), node.items, strict=False):
            if include_inline or type(item) is tuple:
                yield join_path(path, _decode_key(nodes, key) if type(key) is tuple else key), item
        for position, key in enumerate(node.keys):
            if type(key) is tuple and nodes[key[0]].kind in ("reference", "instance"):
                yield f"{path}<key {position}>", key


def _decode_key(nodes: list[Node], key: Value) -> Any:
    if not isinstance(key, tuple):
        return key
    node = nodes[key[0]]
    if isinstance(node, Scalar):
        return decode_scalar(node)
    if isinstance(node, Composite) and node.kind in ("tuple", "namedtuple", "frozenset"):
        return tuple(_decode_key(nodes, item) for item in node.items)
    if isinstance(node, Composite) and node.kind == "value":
        return node.detail, *(_decode_key(nodes, item) for item in node.items)
    # Keys that hash by identity have no name other than their node.
    return node.kind, key[0]


def get_first_paths(paths: dict[str, int]) -> dict[int, str]:
    """Invert a result of `index_paths`. A node with several key paths gets its first."""
    return {index: path for path, index in reversed(paths.items())}


def index_paths(
    nodes: list[Node],
    root: Value,
    tables: Iterable[AttributeTable] = (),
    *,
    open_objects: bool = False,
) -> dict[str, int]:
    """Map each key path at which a restore may write into an existing object to its node index.

    Inside modules and optimizers only tensors and plain attributes qualify. Inside other state_dict
    objects only such objects do, unless `open_objects` is set: load_state_dict must not receive the
    object's own arrays and containers, which it may clear before it reads them.
    """
    paths: dict[str, int] = {}
    visit_counts: Counter[tuple[int, object]] = Counter()
    table_indexes = {table.owner: table.values[0] for table in tables}
    owners: list[tuple[str, int]] = []

    def visit_node(path: str, index: int, kinds: tuple[str, ...] | None) -> None:
        node = nodes[index]
        if kinds is None or node.kind in kinds:
            paths.setdefault(path, index)
        if (type(node) is Array and node.grad is None) or visit_counts[index, kinds] >= _MAX_VISITS:
            return
        visit_counts[index, kinds] += 1
        if index in table_indexes:
            owners.append((path, index))
        if node.kind in ("module", "optimizer"):
            kinds = ("tensor", "parameter", "DTensor")
        elif node.kind == "object" and not open_objects:
            kinds = STATE_DICT_KINDS
        for child_path, child in list_children(nodes, node, path, include_inline=False):
            if type(child) is tuple:
                visit_node(child_path, child[0], None if child_path.endswith(ATTRIBUTES) else kinds)

    if isinstance(root, tuple):
        visit_node("", root[0], None)
    prefixes: dict[int, tuple[str, ...]] = {}
    for path, index in owners:  # An attribute may add an owner, or lead back to its own.
        if not path.startswith(prefixes.setdefault(index, ())):
            prefixes[index] += (path + ATTRIBUTES,)
            table, table_path = nodes[table_indexes[index]], path + ATTRIBUTES
            renamed = {join_path(table_path, SUBMODULES): path + SUBMODULES + ATTRIBUTES}
            for child_path, child in list_children(nodes, table, table_path, include_inline=False):
                if type(child) is tuple:
                    visit_node(renamed.get(child_path, child_path), child[0], None)
    return paths
