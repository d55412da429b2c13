"""Digests of a live state by key path, for comparing two runs."""

import math

import msgspec
import numpy as np
import xxhash

from stepmark.state.containers import MAPPINGS, SET_KINDS
from stepmark.state.format import Array, Composite, Value
from stepmark.state.graph import STATE_DICT_KINDS, Graph
from stepmark.state.memory import copy_elements, get_address, get_layout, view_memory
from stepmark.state.paths import list_children

_BRANCH_KINDS = {*MAPPINGS, *STATE_DICT_KINDS, "list", "tuple", "namedtuple", "deque"}


def compute_state_digests(state: object) -> dict[str, int]:
    """Return a 64-bit digest of the type, shape and contents of each leaf of `state`.

    Addresses and memory order do not affect a digest. The global generators are left out, because
    they differ between two runs of a job that never uses them. So are the plain attributes of
    modules and optimizers, which may hold caches and times.
    """
    graph = Graph(include_attributes=False)
    digests: dict[str, int] = {}
    node_digests: dict[int, int] = {}

    def compute_digest(value: Value) -> int:
        if not isinstance(value, tuple):
            return _hash_fields(value)
        if value[0] not in node_digests:
            node = graph.nodes[value[0]]
            if isinstance(node, Array):
                digest = _hash_array(node, graph.addresses[value[0]])
            elif isinstance(node, Composite):
                # The layout of a set may depend on addresses.
                children = [
                    *node.keys,
                    *node.items,
                    None if node.kind in SET_KINDS else node.detail,
                ]
                digest = _hash_fields(node.kind, list(map(compute_digest, children)))
            else:
                digest = _hash_fields(node)
            node_digests[value[0]] = digest
        return node_digests[value[0]]

    def visit_value(path: str, value: Value) -> None:
        node = graph.nodes[value[0]] if isinstance(value, tuple) else None
        is_branch = isinstance(node, Composite) and node.kind in _BRANCH_KINDS and node.items
        if not is_branch:
            digests[path] = compute_digest(value)
        if node is not None and (is_branch or isinstance(node, Array)):
            for child_path, child in list_children(graph.nodes, node, path):
                visit_value(child_path, child)

    visit_value("", graph.add_root("state", state))
    graph.objects.clear()  # The closures form a cycle, which would keep referring to the arrays.
    return digests


def _hash_fields(*fields: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields))


def _hash_array(node: Array, address: int) -> int:
    size = math.prod(node.shape) * node.itemsize
    strides = tuple(
        math.prod(node.shape[axis + 1 :]) * node.itemsize for axis in range(len(node.shape))
    )
    if size and node.strides == strides and get_layout(node).dense:
        data = view_memory(address, (size,))
    else:
        data = np.zeros(size, np.uint8)
        if size:
            copy_elements(node, get_address(data), strides, address, node.strides)
    return _hash_fields(node.dtype, node.shape, xxhash.xxh3_64_intdigest(data.data))
