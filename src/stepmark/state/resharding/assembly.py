"""Builds the snapshot of a new rank from byte ranges of the old ranks' snapshots."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import numpy as np

from stepmark.state.memory.ranges import copy_elements, get_address, get_layout
from stepmark.state.resharding.parts import OldSnapshot
from stepmark.state.snapshot.format import HEADER, Array, encode_header

THREAD_COUNT = 2
_MAX_STAGED_BYTES = 64 << 20
"""Each thread reads this much, or one larger array, before it copies the selected elements."""


class ElementCopy(NamedTuple):
    """Two views of one shape: of an old rank's snapshot, and of a region of the new one."""

    source: Array
    destination: Array


class Assembly:
    """Starts as the snapshot `template`, whose structure the caller changes.

    Attributes:
        copies: By old rank, what fills the regions of `add_region`.
    """

    def __init__(self, template: OldSnapshot) -> None:
        self.copies: dict[OldSnapshot, list[ElementCopy]] = defaultdict(list)
        self._template = template
        self._saved_regions = template.structure.regions
        self._added_sizes: list[int] = []

    def add_region(self, size: int) -> int:
        self._added_sizes.append(size)
        return len(self._saved_regions) + len(self._added_sizes) - 1

    def read_snapshot(self, nodes: dict[int, Array]) -> memoryview:
        """Return the snapshot in which `nodes` replace those of the template, by index."""
        template = self._template
        structure = msgspec.structs.replace(template.structure, regions=[])
        structure.nodes = [nodes.get(index, node) for index, node in enumerate(structure.nodes)]
        used_regions = {node.region for node in structure.nodes if type(node) is Array}
        end = HEADER.size
        for region, size in enumerate([*(s for _, s in self._saved_regions), *self._added_sizes]):
            structure.regions.append((end, size if region in used_regions else 0))
            end += structure.regions[-1][1]
        encoded = msgspec.msgpack.encode(structure)
        buffer = np.empty(end + len(encoded), np.uint8).data
        buffer[: HEADER.size] = encode_header(end, encoded, template.version)
        buffer[end:] = encoded
        ranges = [
            (saved_offset, buffer[offset : offset + size])
            for (saved_offset, _), (offset, size) in zip(
                self._saved_regions, structure.regions, strict=False
            )
            if size
        ]
        offsets = [offset for offset, _ in structure.regions]
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            futures = [executor.submit(template.parts.read_ranges, template.rank, ranges)]
            futures += [
                executor.submit(_copy_shards, source, copies, buffer, offsets)
                for source, copies in self.copies.items()
            ]
        for future in futures:
            future.result()
        return buffer


def _copy_shards(
    snapshot: OldSnapshot, copies: list[ElementCopy], buffer: memoryview, offsets: list[int]
) -> None:
    """Contiguous elements are read straight into `buffer`, whose regions are at `offsets`."""
    ranges, staged_size = [], 0
    batches: list[list[ElementCopy]] = [[]]
    for copy in sorted(copies, key=lambda copy: snapshot.locate_array(copy.source)):
        source, destination = copy
        offset, size = snapshot.locate_array(source)
        strides = zip(source.shape, source.strides, destination.strides, strict=True)
        if get_layout(source).dense and all(n == 1 or a == b for n, a, b in strides):
            start = offsets[destination.region] + destination.offset
            ranges.append((offset, buffer[start : start + size]))
            continue
        if (staged_size := staged_size + size) > _MAX_STAGED_BYTES:
            staged_size = size
            batches.append([])
        batches[-1].append(copy)
    snapshot.parts.read_ranges(snapshot.rank, ranges)
    address = get_address(np.frombuffer(buffer, np.uint8))
    for batch in filter(None, batches):
        locations = [snapshot.locate_array(copy.source) for copy in batch]
        staged = {location: np.empty(location[1], np.uint8) for location in locations}
        snapshot.parts.read_ranges(snapshot.rank, [(o, a.data) for (o, _), a in staged.items()])
        for (source, destination), location in zip(batch, locations, strict=True):
            start = address + offsets[destination.region] + destination.offset
            data = get_address(staged[location])
            copy_elements(source, start, destination.strides, data, source.strides)
