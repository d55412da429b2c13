"""Key paths such as `model/layers[0]/weight`. Distinct locations have distinct paths."""

import re
from collections.abc import Iterator
from typing import Any

from stepmark.state.format import Array, Composite, Node, Scalar, Value
from stepmark.state.graph import STATE_DICT_KINDS
from stepmark.state.scalars import decode_scalar

_RESERVED_CHARACTERS = re.compile(r"[/\[<]")


def join_path(path: str, key: object) -> str:
    if type(key) is str and key and key.isprintable() and not _RESERVED_CHARACTERS.search(key):
        return f"{path}/{key}" if path else key
    return f"{path}[{key!r}]"


def list_children(nodes: list[Node], node: Node, path: str) -> Iterator[tuple[str, Value]]:
    """Yield the key path and value of each child of `node`."""
    if isinstance(node, Array):
        if node.grad is not None:
            yield f"{path}<grad>", node.grad
    elif isinstance(node, Composite):
        if node.kind in STATE_DICT_KINDS:
            yield from zip((path, f"{path}<runtime>"), node.items, strict=False)
        else:
            keys = [_decode_key(nodes, key) for key in node.keys] or range(len(node.items))
            for key, item in zip(keys, node.items, strict=False):
                yield join_path(path, key), item


def _decode_key(nodes: list[Node], key: Value) -> Any:
    if not isinstance(key, tuple):
        return key
    node = nodes[key[0]]
    if isinstance(node, Scalar):
        return decode_scalar(node)
    if isinstance(node, Composite) and node.kind in ("tuple", "namedtuple", "frozenset"):
        return tuple(_decode_key(nodes, item) for item in node.items)
    # Keys that hash by identity have no name other than their node.
    return node.kind, key[0]


def index_paths(nodes: list[Node], root: Value) -> dict[str, int]:
    """Map each key path at which a restore may write into an existing object to its node index.

    Inside a state_dict only the tensors of modules and optimizers qualify: load_state_dict must not
    receive the object's own containers, which it may clear before it reads them.
    """
    paths: dict[str, int] = {}
    visited: set[tuple[int, bool]] = set()

    def visit_value(path: str, index: int, in_state_dict: bool) -> None:
        node = nodes[index]
        if not in_state_dict or (isinstance(node, Array) and node.kind != "ndarray"):
            paths.setdefault(path, index)
        if (type(node) is Array and node.grad is None) or node.kind == "object":
            return
        if (index, in_state_dict) not in visited:
            visited.add((index, in_state_dict))
            in_state_dict = in_state_dict or node.kind in STATE_DICT_KINDS
            for child_path, child in list_children(nodes, node, path):
                if type(child) is tuple:
                    visit_value(child_path, child[0], in_state_dict)

    if isinstance(root, tuple):
        visit_value("", root[0], False)
    return paths
