"""Lays out a live state and copies it into a snapshot buffer."""

import ctypes
from collections import defaultdict, deque
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np

from stepmark.errors import UsageError
from stepmark.state.codec.generators import get_global_states
from stepmark.state.codec.string_views import find_viewed_arrays
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import (
    LARGE_COPY_BYTES,
    Copy,
    compute_misalignment,
    copy_elements,
    get_buffer_address,
    get_layout,
    reduce_strides,
    run_copies,
)
from stepmark.state.snapshot.format import HEADER, Array, Structure, Value, encode_header
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins

_PAGE_BYTES = 4096
_BLOCK_BYTES = 256 << 10
"""The granularity at which snapshots are compared."""
_MINIMUM_ANCHORED_BYTES = 4 * _BLOCK_BYTES
_MAX_ANCHOR_COUNT = 32


class Region(msgspec.Struct, gc=False):
    """Arrays whose address ranges overlap. They are stored once, as one image of that memory."""

    start: int
    end: int
    members: list[int]
    # Whether dense members cover the whole range, so that one memmove copies it.
    dense: bool


class Capture:
    """A laid-out state that still refers to the live arrays.

    The state must not change between `describe_state` and the return of `write_into`.
    """

    def __init__(self, graph: Graph, structure: Structure) -> None:
        self._graph = graph
        self.structure = structure
        # Offsets in the snapshot take the role of destination addresses.
        self.copies: list[Copy] = []
        self._strided_copies: list[tuple[Array, int, int, tuple[int, ...]]] = []
        self._zero_ranges: list[tuple[int, int]] = []
        self._end = HEADER.size
        for regions, is_anchored in _arrange_regions(graph):
            if is_anchored:
                self._add_padding((_PAGE_BYTES - self._end) % _BLOCK_BYTES)
            for region in regions:
                structure.regions.append(self._add_region(region, len(structure.regions)))
        self._encoded_structure = msgspec.msgpack.encode(structure)
        self.size_bytes = self._end + len(self._encoded_structure)

    def _add_padding(self, size: int) -> None:
        if size:
            self._zero_ranges.append((self._end, size))
            self._end += size

    def _add_region(self, region: Region, region_index: int) -> tuple[int, int]:
        size = region.end - region.start
        if size >= LARGE_COPY_BYTES:
            self._add_padding(-self._end % _PAGE_BYTES)
        offset = self._end
        for index in region.members:
            node = self._graph.nodes[index]
            assert isinstance(node, Array)
            address = self._graph.addresses[index]
            node.region, node.offset = region_index, address - region.start
            node.misalignment = compute_misalignment(node, self._graph.objects[index], address)
            if not region.dense:
                source_strides = node.strides
                if len(region.members) == 1:
                    node.strides = reduce_strides(node)
                    low, high, _ = get_layout(node)
                    node.offset, size = -low, high - low
                self._strided_copies.append((node, offset + node.offset, address, source_strides))
        if not region.dense:
            self._zero_ranges.append((offset, size))
        elif size:
            self.copies.append((offset, region.start, size))
        self._end = offset + size
        return offset, size

    def list_tensors(self) -> list[object]:
        arrays = (self._graph.objects[index] for index in self._graph.addresses)
        return [array for array in arrays if type(array) is not np.ndarray]

    @suspend_garbage_collection()
    def write_into(
        self, buffer: memoryview, thread_count: int, skipped: Iterable[Copy] = ()
    ) -> None:
        """Overwrite every byte of `buffer[:size_bytes]` with the snapshot, except `skipped`.

        Each of those is a part of a different one of `copies`, in the same order.
        """
        if buffer.readonly or buffer.nbytes < self.size_bytes:
            raise UsageError(
                f"buffer must be writable and hold {self.size_bytes} bytes, "
                f"got {buffer.nbytes} bytes with readonly={buffer.readonly}"
            )
        base = get_buffer_address(buffer)
        copies = [(base + offset, source, size) for offset, source, size in self.copies]
        run_copies(_subtract_copies(copies, deque(skipped)), thread_count)
        for offset, size in self._zero_ranges:
            ctypes.memset(base + offset, 0, size)
        for node, offset, source, source_strides in self._strided_copies:
            copy_elements(node, base + offset, node.strides, source, source_strides)
        buffer[: HEADER.size] = encode_header(self._end, self._encoded_structure)
        buffer[self._end : self.size_bytes] = self._encoded_structure


def _subtract_copies(copies: list[Copy], skipped: deque[Copy]) -> list[Copy]:
    remaining = []
    for destination, source, size in copies:
        if skipped and skipped[0][0] < destination + size:
            skipped_destination, _, skipped_size = skipped.popleft()
            start = skipped_destination - destination
            end = start + skipped_size
            remaining.append((destination, source, start))
            remaining.append((destination + end, source + end, size - end))
        else:
            remaining.append((destination, source, size))
    return remaining


def _arrange_regions(graph: Graph) -> list[tuple[list[Region], bool]]:
    """Return groups of regions of one size, and whether each starts at a fixed offset in a block.

    An array whose size depends on the rank then shifts an anchored group by whole blocks, which
    stay equal on all ranks. Gradients are apart, as they may differ where parameters do not.
    """
    arrays = map(graph.nodes.__getitem__, graph.addresses)
    gradients = {node.grad for node in arrays if isinstance(node, Array)}
    groups: dict[tuple[int, bool], list[Region]] = defaultdict(list)
    for region in sorted(group_regions(graph), key=lambda region: min(region.members)):
        groups[region.end - region.start, (region.members[0],) in gradients].append(region)
    sizes = {key: key[0] * len(regions) for key, regions in groups.items()}
    threshold = max(_MINIMUM_ANCHORED_BYTES, sum(sizes.values()) // _MAX_ANCHOR_COUNT)

    def get_order(key: tuple[int, bool]) -> int:
        """Small and single values come last, so that they move no other when their size differs."""
        if key[0] >= LARGE_COPY_BYTES:
            return 0
        return 1 + (sizes[key] < LARGE_COPY_BYTES) + (len(groups[key]) == 1)

    return [(groups[key], sizes[key] >= threshold) for key in sorted(groups, key=get_order)]


def group_regions(graph: Graph) -> list[Region]:
    regions: list[Region] = []
    spans = []
    for index, address in graph.addresses.items():
        node = graph.nodes[index]
        assert isinstance(node, Array)
        low, high, dense = get_layout(node)
        if low == high:
            regions.append(Region(address, address, [index], True))
        else:
            spans.append((address + low, index, address + high, dense))
    spans.sort()
    overlapping: list[Region] = []
    dense_end = 0
    for start, index, end, dense in spans:
        if overlapping and start < overlapping[-1].end:
            region = overlapping[-1]
            region.members.append(index)
            region.end = max(region.end, end)
        else:
            region = Region(start, end, [index], False)
            overlapping.append(region)
            dense_end = start
        if dense and start <= dense_end < end:
            dense_end = end
        region.dense = dense_end == region.end
    return regions + overlapping


def _add_state(state: object, origins: Origins, caches: list[Any]) -> tuple[Graph, Value]:
    """`caches` has the `split_objects` of each of the two graphs."""
    graph = origins.create_graph("snapshot")
    graph.split_objects = caches[0]
    root = graph.add_root("state", state)
    owner_ids = graph.row_owner_ids & graph.copied_row_owner_ids  # A row precedes its array.
    string_arrays = graph.string_arrays  # It keeps the ids of temporary views unique.
    viewed_arrays = find_viewed_arrays(string_arrays, graph.is_initial)
    if owner_ids or viewed_arrays:
        graph = origins.create_graph("snapshot")
        graph.row_owner_ids, graph.viewed_arrays = owner_ids, viewed_arrays
        graph.string_arrays, graph.split_objects = string_arrays, caches[1]
        root = graph.add_root("state", state)
    return graph, root


def describe_state(state: object, cursor: object, origins: Origins) -> tuple[Graph, Structure]:
    """Validate `state`, `cursor` and the global generators, and convert them to nodes."""
    # A state_dict may have a collective, so a rank that repeats this must not call it again.
    caches: list[Any] = [{}, {}]
    for _ in range(2):
        graph, root = _add_state(state, origins, caches)
        saved_cursor = graph.add_root("cursor", cursor)
        generators = graph.add_root("global generators", get_global_states())
        if not origins.match_replacements(graph, root):  # A replacement's attributes need it.
            break
    caches.clear()
    graph.split_objects = None
    origins.attributes.add_tables(graph)
    origins.match_replacements(graph, root)
    graph.number_copy_on_write_groups()
    structure = Structure(graph.nodes, [], root, saved_cursor, generators, {}, origins.program, b"")
    paths = ["", *(path for path, _ in origins.list_attributes(graph))]
    structure.outlines = {path: data for path in paths if (data := origins.outlines.get(path))}
    structure.attributes, structure.portable_paths = graph.tables, origins.encoded_portable_paths
    structure.attribute_names = origins.attribute_names
    return graph, structure
