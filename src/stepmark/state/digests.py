"""Digests of a live state by key path, for comparing two runs."""

import ctypes
import functools
import math
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.state.codec.containers import MAPPINGS, SET_KINDS
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import (
    LARGE_COPY_BYTES,
    copy_elements,
    get_address,
    get_executor,
    get_layout,
)
from stepmark.state.snapshot.format import STATE_DICT_KINDS, Array, Composite, Value
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.paths import list_children

_BRANCH_KINDS = {*MAPPINGS, *STATE_DICT_KINDS, "list", "tuple", "namedtuple", "deque", "instance"}
BLOCK_BYTES = 4 << 20
LARGE_ARRAY_BYTES = 256 << 10
"""Reading a smaller array takes less time than handing it to another thread."""
Block = tuple[int, int]
"""An address and a size."""
DeferBlocks = Callable[[list[Block]], Iterable[int] | None]
"""Takes the blocks of a large array. It may return a lazy iterable of their XXH3-64 digests."""
_MEMORY = memoryview((ctypes.c_char * sys.maxsize).from_address(0))


def compute_state_digests(
    state: object, thread_count: int = 1, excluded_paths: Collection[str] = ()
) -> dict[str, int]:
    """Return a 64-bit digest of the type, shape and contents of each leaf of `state`.

    Addresses, memory order and `thread_count` do not affect a digest. The global generators are
    left out, because they differ between two runs of a job that never uses them. So are the plain
    attributes of modules and optimizers, which may hold caches and times, and all that is at or
    below one of `excluded_paths`.
    """
    return start_state_digests(state, thread_count, excluded_paths, lambda _: None)()


@suspend_garbage_collection()
def start_state_digests(
    state: object, thread_count: int, excluded_paths: Collection[str], defer: DeferBlocks
) -> Callable[[], dict[str, int]]:
    """Read all of state that defer does not take. The result completes the digests."""
    graph, leaves = _list_leaves(state, excluded_paths, may_pack=True)
    large = _hash_large_arrays(graph, set(leaves.values()), thread_count, defer)
    digests: dict[int, int] = {}
    small = {p: _compute_digest(graph, v, digests) for p, v in leaves.items() if v not in large}

    def complete_digests() -> dict[str, int]:
        hashed = {v: _hash_fields(n.dtype, n.shape, *blocks) for v, (n, blocks) in large.items()}
        return {path: small[path] if path in small else hashed[v] for path, v in leaves.items()}

    return complete_digests


def _list_leaves(
    state: object, excluded_paths: Collection[str], *, may_pack: bool
) -> tuple[Graph, dict[str, Value]]:
    """The plain contents of a large container are one leaf, unless some of them are excluded."""
    graph = Graph("digest", may_pack=may_pack)
    prefixes = tuple(path + separator for path in excluded_paths for separator in "/[<")
    leaves, pending = {}, [("", graph.add_root("state", state))]
    while pending:
        path, value = pending.pop()
        if path in excluded_paths or path.startswith(prefixes):
            continue
        node = graph.nodes[value[0]] if type(value) is tuple else None
        is_branch = type(node) is Composite and node.kind in _BRANCH_KINDS and node.items
        is_packed = type(node) is Composite and node.packed
        if is_packed and any(
            not path or excluded.startswith((f"{path}/", f"{path}[")) for excluded in excluded_paths
        ):
            return _list_leaves(state, excluded_paths, may_pack=False)
        if is_packed or not is_branch:
            leaves[path] = value
        if node is not None and (is_branch or (type(node) is Array and node.grad)):
            pending += reversed(list(list_children(graph.nodes, node, path)))
    return graph, leaves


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


def _compute_digest(graph: Graph, value: Value, digests: dict[int, int]) -> int:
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
            child_digests = [_compute_digest(graph, child, digests) for child in children]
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
