"""Digests of a live state by key path, for comparing two runs."""

import contextlib
import ctypes
import functools
import math
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any, cast

import msgspec
import numpy as np
import xxhash

from stepmark.errors import UsageError
from stepmark.state.codec.containers import MAPPINGS, SET_KINDS
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import (
    LARGE_COPY_BYTES,
    copy_elements,
    get_address,
    get_executor,
    get_layout,
)
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Array,
    Composite,
    Node,
    Value,
    get_node_index,
    list_child_indexes,
    list_reachable,
)
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.paths import is_subpath, list_children

_BRANCH_KINDS = {*MAPPINGS, *STATE_DICT_KINDS, "list", "tuple", "namedtuple", "deque", "instance"}
DIGEST_VERSION = 2
"""Version 1, up to release 0.3.0, depends on the addresses of a set's members, omits a datetime's
fold and the types of containers, reads those through a subclass's methods, and lists all paths."""
MAX_PATH_COUNT = 100_000
"""Shared objects can have exponentially many key paths. A value with more is one leaf."""
BLOCK_BYTES = 4 << 20
LARGE_ARRAY_BYTES = 256 << 10
"""Reading a smaller array takes less time than handing it to another thread."""
Block = tuple[int, int]
"""An address and a size."""
DeferBlocks = Callable[[list[Block]], Iterable[int] | None]
"""Takes the blocks of a large array. It may return a lazy iterable of their XXH3-64 digests."""
_MEMORY = memoryview((ctypes.c_char * sys.maxsize).from_address(0))


def compute_state_digests(
    state: object,
    thread_count: int = 1,
    excluded_paths: Collection[str] = (),
    version: int = DIGEST_VERSION,
) -> dict[str, int]:
    """Return a 64-bit digest of the type, shape and contents of each leaf of `state`.

    Addresses, memory order and `thread_count` do not affect a digest. The global generators are
    left out, because they differ between two runs of a job that never uses them. So are the plain
    attributes of modules and optimizers, which may hold caches and times, and all that is at or
    below one of `excluded_paths`.
    """
    return start_state_digests(state, thread_count, excluded_paths, lambda _: None, version)()


@suspend_garbage_collection()
def start_state_digests(
    state: object,
    thread_count: int,
    excluded_paths: Collection[str],
    defer: DeferBlocks,
    version: int = DIGEST_VERSION,
) -> Callable[[], dict[str, int]]:
    """Read all of state that defer does not take. The result completes the digests."""
    graph, leaves, subtrees, types = _list_leaves(state, excluded_paths, version, may_pack=True)
    large = _hash_large_arrays(graph, set(leaves.values()), thread_count, defer)
    compute_digest = functools.partial(_compute_digest, graph, {}, version)
    compute_subtree_digest = functools.partial(_compute_subtree_digest, graph, {}, compute_digest)
    small = {
        path: compute_subtree_digest(value) if path in subtrees else compute_digest(value)
        for path, value in leaves.items()
        if value not in large
    }

    def complete_digests() -> dict[str, int]:
        hashed = {v: _hash_fields(n.dtype, n.shape, *blocks) for v, (n, blocks) in large.items()}
        digests = {path: small[path] if path in small else hashed[v] for path, v in leaves.items()}
        return digests | {path: _hash_fields(types[path], digests[path]) for path in types}

    return complete_digests


def _list_leaves(
    state: object, excluded_paths: Collection[str], version: int, *, may_pack: bool
) -> tuple[Graph, dict[str, Value], set[str], dict[str, int]]:
    """Return the graph, its leaves, the paths of those that stand for too many key paths, and a
    digest of the types above each leaf that has other ancestors than dicts and lists.

    The plain contents of a large container are one leaf, unless some of them are excluded.
    """
    graph, root = _describe_state(state, version, may_pack)
    prefixes = tuple(path + separator for path in excluded_paths for separator in "/[<")
    leaves, subtrees, types = {}, set(), {}
    pending = [("", root, 0 if version > 1 else None)]
    path_counts = _count_paths(graph) if version > 1 else {}
    while pending:
        path, value, type_digest = pending.pop()
        if path in excluded_paths or path.startswith(prefixes):
            continue
        node = graph.nodes[value[0]] if type(value) is tuple else None
        is_packed = type(node) is Composite and node.packed
        is_too_large = path and path_counts.get(value, 0) > MAX_PATH_COUNT
        has_exclusion = (is_packed or is_too_large) and any(
            not path or is_subpath(excluded, path) for excluded in excluded_paths
        )
        if is_packed and has_exclusion:
            return _list_leaves(state, excluded_paths, version, may_pack=False)
        if is_subtree := is_too_large and not has_exclusion:
            subtrees.add(path)
        if is_subtree or is_packed or not _is_branch(node):
            leaves[path] = value
            if type_digest:
                types[path] = type_digest
        if node and not is_subtree and (_is_branch(node) or (type(node) is Array and node.grad)):
            type_digest = _add_type(type_digest, graph, node)
            children = list(list_children(graph.nodes, node, path))
            pending += [(*child, type_digest) for child in reversed(children)]
    return graph, leaves, subtrees, types


def _describe_state(state: object, version: int, may_pack: bool) -> tuple[Graph, Value]:
    """In a cycle, a set's members with equal fields have the order of their paths outside sets."""
    create_graph = functools.partial(Graph, "digest", may_pack=may_pack, is_released=version == 1)
    root = (graph := create_graph()).add_root("state", state)
    if graph.has_tied_members and any(node.kind == "cycle" for node in graph.nodes):
        ordered, graph = create_graph(), create_graph()
        ordered.omits_members = True
        with contextlib.suppress(UsageError):  # A cycle may now close at a tuple.
            ordered.add_root("state", state)
        graph.member_indexes = ordered.references
        root = graph.add_root("state", state)
    return graph, root


def _add_type(digest: int | None, graph: Graph, node: Node) -> int | None:
    """Types in a state_dict do not count, because `load_state_dict` may convert them."""
    if digest is None or node.kind in STATE_DICT_KINDS:
        return None
    if type(node) is not Composite or node.kind in ("dict", "list"):
        return digest
    detail = None if node.kind in MAPPINGS else graph.get_object(node.detail)
    return _hash_fields(digest, node.kind, detail)


def _is_branch(node: Node | None) -> bool:
    return type(node) is Composite and node.kind in _BRANCH_KINDS and bool(node.items)


def _count_paths(graph: Graph) -> dict[Value, int]:
    """A count does not depend on which objects are shared, which `load_state_dict` may change."""
    counts: dict[Value, int] = {}
    for index, node in enumerate(graph.nodes):
        if type(node) is Composite and _is_branch(node):
            children = (child for child in (*node.keys, *node.items) if child in counts)
            count = len(node.items) + sum(map(counts.__getitem__, children))
            counts[index,] = min(count, MAX_PATH_COUNT + 1)
    return counts


def _compute_subtree_digest(
    graph: Graph, digests: dict[int, int], compute_digest: Callable[[Value], int], value: Value
) -> int:
    """Unlike a leaf's digest, it covers gradients and the separate objects of packed contents."""
    for index in sorted(
        list_reachable(graph.nodes, [cast(Any, value)], lambda i: i not in digests)
    ):
        node = graph.nodes[index]
        is_set = node.kind in SET_KINDS  # Its own digest is independent of its members' order.
        children = [] if is_set else [digests[child] for child in list_child_indexes(node)]
        digests[index] = _hash_fields(compute_digest((index,)), children)
    return digests[get_node_index(value)]


def _hash_large_arrays(
    graph: Graph, values: set[Value], thread_count: int, defer: DeferBlocks
) -> dict[Value, tuple[Array, Iterable[int]]]:
    """Return the digests of each array's blocks. The threads share the blocks of all arrays."""
    run_tasks: Any = get_executor(thread_count).map if thread_count > 1 else map
    started: dict[Value, Any] = {}
    deferred: dict[Value, tuple[Array, Iterable[int]]] = {}
    for index, address in graph.addresses.items():
        node: Any = graph.nodes[index]
        size, strides = _compute_c_layout(node.shape, node.itemsize)
        is_large = size >= LARGE_ARRAY_BYTES and (index,) in values
        if is_large and node.strides == strides and get_layout(node).dense:
            if lazy := defer(blocks := _split_blocks(address, size)):
                deferred[index,] = (node, lazy)
            else:
                started[index,] = (node, run_tasks(hash_block, blocks))
    return deferred | {value: (node, list(blocks)) for value, (node, blocks) in started.items()}


def _compute_digest(graph: Graph, digests: dict[int, int], version: int, value: Value) -> int:
    if type(value) is not tuple:
        return _hash_fields(value)
    if (index := value[0]) not in digests:
        node = graph.nodes[index]
        if type(node) is Array:
            digests[index] = _hash_array(node, graph.addresses[index])
        elif type(node) is Composite:
            # The layout of a set may depend on addresses, and a node's index on excluded keys.
            detail = None if node.kind in (*SET_KINDS, "cycle") else node.detail
            children = [*node.keys, *node.items, detail]
            if node.packed:  # Only a set's separate items have no digests of their own.
                children = [node.packed, *(children if node.kind in SET_KINDS else [node.detail])]
            child_digests = [_compute_digest(graph, digests, version, child) for child in children]
            if node.kind in SET_KINDS and version > 1:
                child_digests.sort()
            digests[index] = _hash_fields(node.kind.replace("unsaved", "reference"), child_digests)
        else:
            digests[index] = _hash_fields(node)
    return digests[index]


def _hash_fields(*fields: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields))


@functools.lru_cache(maxsize=4096)
def _compute_c_layout(shape: tuple[int, ...], itemsize: int) -> tuple[int, tuple[int, ...]]:
    size, *strides = (math.prod(shape[axis:]) * itemsize for axis in range(len(shape) + 1))
    return size, tuple(strides)


def _split_blocks(address: int, size: int) -> list[tuple[int, int]]:
    offsets = range(0, size or 1, BLOCK_BYTES)
    return [(address + offset, min(BLOCK_BYTES, size - offset)) for offset in offsets]


def hash_block(block: tuple[int, int]) -> int:
    address, size = block
    if size < LARGE_COPY_BYTES:
        return xxhash.xxh3_64_intdigest(_MEMORY[address : address + size])
    hasher = xxhash.xxh3_64()
    hasher.update(_MEMORY[address : address + size])  # Only this method releases the GIL.
    return hasher.intdigest()


def _hash_array(node: Array, address: int) -> int:
    size, strides = _compute_c_layout(node.shape, node.itemsize)
    if size and not (node.strides == strides and get_layout(node).dense):
        data = np.zeros(size, np.uint8)
        copy_elements(node, get_address(data), strides, address, node.strides)
        address = get_address(data)
    blocks = _split_blocks(address, size) if size > BLOCK_BYTES else [(address, size)]
    return _hash_fields(node.dtype, node.shape, *map(hash_block, blocks))
