"""Opens a user's dataset, in an order in which the file datasets inside it are cheap to read."""

import threading
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.generated import Dataset, compute_layout
from stepmark.data.index.contexts import WrapperScope, wrapper_scope
from stepmark.data.layout import (
    MIN_WINDOW_BLOCKS,
    DatasetLayout,
    IntArray,
    Segment,
    compute_starts,
    divide_up,
)
from stepmark.data.source import InputContext

# These limits determine the record order.
MIN_UNCACHED_BYTES = 256 * 2**20
_MAX_RUN_BLOCKS = 32
_MIN_RUN_COUNT = 64
_HUGE_BLOCK_BYTES = 16 * 2**20  # Above it, the cached blocks of four runs would exceed 128 MiB.
_MAX_ATTRIBUTE_DEPTH = 4


def open_user_dataset(dataset: Dataset, context: InputContext) -> DatasetLayout:
    """A wrapper with the shard sizes of a file dataset gets its order."""
    scope = WrapperScope(context)
    token = wrapper_scope.set(scope)
    try:
        layout = compute_layout(dataset)
        if not scope.agree_on_call(""):  # Every rank then gets the order of a cached wrapper.
            scope.layouts.clear()
        scope.is_lockstep = False
        for inner, inner_layout in scope.layouts.items():
            # A subclass may override get_shard_sizes, whereas the layout has those of the files.
            if np.array_equal(FileDataset.get_shard_sizes(inner), dataset.get_shard_sizes()):  # type: ignore[arg-type]
                return replace(
                    inner_layout,
                    fingerprint=layout.fingerprint,
                    create_reader=layout.create_reader,
                    create_loader=None,
                    list_paths=None,
                    read_ahead_records=0,
                )
        if context.sampler_version == 1 or not layout.record_count:
            return layout
        # A wrapper that has computed its sizes in its constructor calls no file dataset here.
        inner_layouts = scope.layouts or dict(_find_opened(dataset, _MAX_ATTRIBUTE_DEPTH))
        if sum(map(_estimate_bytes, inner_layouts.values())) < MIN_UNCACHED_BYTES:
            return layout
        inner, inner_layout = max(inner_layouts.items(), key=lambda item: _estimate_bytes(item[1]))
        layout = _compute_run_layout(dataset, inner_layout)
        return replace(layout, create_reader=partial(_WrapperReader, layout, inner))
    finally:
        wrapper_scope.reset(token)


def _find_opened(value: object, depth: int) -> Iterator[tuple[Dataset, DatasetLayout]]:
    """Search the attributes of datasets, and the containers whose first item is a dataset."""
    if isinstance(value, FileDataset):
        if layout := value.get_opened_layout():
            yield value, layout
        return
    items = (
        value.values()
        if isinstance(value, dict)
        else value
        if isinstance(value, list | tuple)
        else ()
    )
    if _is_dataset(value):
        items = getattr(value, "__dict__", {}).values()
    elif not _is_dataset(next(iter(items), None)):
        return
    for item in items if depth else ():
        yield from _find_opened(item, depth - 1)


def _is_dataset(value: object) -> bool:
    return hasattr(type(value), "read_records")


def _estimate_bytes(layout: DatasetLayout) -> int:
    return layout.block_bytes * layout.block_count


def _compute_run_layout(dataset: Dataset, inner: DatasetLayout) -> DatasetLayout:
    """Read runs of consecutive blocks that are as large as those of `inner`.

    The wrapper's mapping of ids is unknown, so each of its blocks may overlap two of `inner`.
    Within a run, the next block finds the first of its two in the cache.
    """
    # The upper quartile is a full block, also if every second block ends a file.
    inner_block_records = int(np.sort(np.diff(inner.block_starts))[3 * inner.block_count // 4])
    layout = compute_layout(dataset, inner_block_records)
    if inner.sequential_runs is None:
        run_blocks = min(divide_up(layout.block_count, _MIN_RUN_COUNT), _MAX_RUN_BLOCKS)
    else:  # Each run decompresses a file from its start.
        run_blocks = 2 * int(np.diff(inner.sequential_runs).max())
    first_blocks = layout.block_starts.searchsorted(
        compute_starts(np.asarray(dataset.get_shard_sizes()))
    )
    offsets = np.arange(layout.block_count) - first_blocks[:-1].repeat(np.diff(first_blocks))
    block_records = int(np.diff(layout.block_starts).max())
    is_huge = inner.block_bytes > _HUGE_BLOCK_BYTES
    return replace(
        layout,
        fingerprint=f"{layout.fingerprint}, read from {inner.fingerprint}",
        block_bytes=inner.block_bytes * max(block_records // inner_block_records, 1),
        sequential_runs=np.append(np.flatnonzero(offsets % run_blocks == 0), layout.block_count),
        interleaves_runs=inner.sequential_runs is None,
        has_rank_windows=True,
        min_sampler_version=2,
        min_window_blocks=2 if is_huge and inner.sequential_runs is None else MIN_WINDOW_BLOCKS,
    )


class _WrapperReader:
    """A RecordReader that announces each window to the file dataset inside the wrapper."""

    def __init__(self, layout: DatasetLayout, inner: Any, cancelled: threading.Event) -> None:
        self._read_records = layout.create_reader(cancelled)
        self._inner = inner
        self._blocks: IntArray | None = None

    def __call__(self, ids: IntArray, segments: list[Segment]) -> Any:
        # A batch that spans two windows counts as the first one's.
        if segments and segments[0].blocks is not self._blocks:
            self._blocks = segments[0].blocks
            self._inner.start_window(len(self._blocks))
        return self._read_records(ids, segments)
