"""Copies the large arrays of a snapshot on a spare core, while the next step computes.

Most steps read their state for a long time before they update it. A dry run finds the arrays
that a step leaves alone for longer than a copy takes. Later snapshots copy those after the pause,
and the kernel reports any write in between, which voids the snapshot. So the dry run affects
only speed. See journal/snapshot-pause.md.
"""

import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial

import numpy as np

from stepmark.state import Capture
from stepmark.state.digests import DeferBlocks
from stepmark.state.memory.ranges import Copy, get_address, get_buffer_address, view_memory
from stepmark.state.memory.write_tracking import (
    WriteTracker,
    get_whole_pages,
    may_have_pinned_pages,
    read_memory,
)
from stepmark.worker.background_digests import ArrayChanged, defer_blocks

MINIMUM_ARRAY_BYTES = 1 << 20
MINIMUM_TOTAL_BYTES = 16 << 20
DRY_RUN_BYTES_PER_SECOND = 1e9
"""A dry run waits as long as a copy at this rate takes, which is several times too slow."""
MINIMUM_DRY_RUN_SECONDS = 0.05
COMPARISON_BYTES = 4 << 20
BACKOFF_FACTOR = 4
WRITE_ERROR = "the step changed an array while it was being copied"


class BackgroundCopier:
    def __init__(self, thread_count: int, is_enabled: bool) -> None:
        self._thread_count = thread_count
        self._is_enabled = is_enabled and thread_count > 1
        self._stable_indexes: set[int] | None = None
        """Of the large arrays that passed the dry run; None until one has completed."""
        self._written_indexes: set[int] = set()
        self._deferred: list[Copy] = []
        self._backoff_count = 1
        self._direct_count = 0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="stepmark-background-copy")
        self._tasks: list[Future[None]] = []
        self._copy_task: Future[str | None] | None = None
        self._step_ended = threading.Event()

    def write_snapshot(
        self, capture: Capture, buffer: memoryview, is_held: bool, prefaulted_size: int
    ) -> None:
        """Copy what cannot wait, and start to copy the rest. With is_held, no step follows."""
        self.end_step()
        self._step_ended.clear()
        self._direct_count, self._deferred = self._direct_count - 1, []
        may_defer = self._is_enabled and not is_held and self._direct_count < 0
        large = _list_large_copies(capture, get_buffer_address(buffer)) if may_defer else {}
        if not _exceeds_minimum_bytes(large):
            capture.write_into(buffer, self._thread_count)
            return
        stable_indexes = (self._stable_indexes or set()) - self._written_indexes
        # A copy into pages that are not mapped yet is slower than the dry run allows for.
        mapped_end = get_buffer_address(buffer) + prefaulted_size
        deferred = {
            index: (destination, source, size)
            for index, (destination, source, size) in large.items()
            if index in stable_indexes and destination + size <= mapped_end
        }
        self._deferred = list(deferred.values()) if _exceeds_minimum_bytes(deferred) else []
        tracker = self._track_deferred()
        # A tensor that the step drops, such as a gradient, stays allocated until it is read.
        owners = [buffer, *capture.list_tensors()]
        if tracker:
            self._copy_task = self._executor.submit(self._copy, tracker, deferred, owners)
        capture.write_into(buffer, self._thread_count, deferred.values() if tracker else ())
        if self._stable_indexes is None:
            self._tasks.append(self._executor.submit(self._find_stable_arrays, large, owners))

    def call_when_copied(self, report: Callable[[str | None], None]) -> None:
        """Call report with None, or with why the snapshot is void; at the latest in end_step."""
        if task := self._copy_task:
            self._tasks.append(self._executor.submit(lambda: report(task.result())))
        else:
            report(None)

    def digest_in_background(
        self,
        start_digests: Callable[[DeferBlocks], Callable[[], dict[str, int]]],
        report: Callable[[dict[str, int]], None],
    ) -> bool:
        """Hash the arrays that the last snapshot copied late. Return False if there are none.

        report is called at the latest in end_step, unless the step writes to one of them first.
        """
        if (tracker := self._track_deferred()) is None:
            return False
        complete = start_digests(partial(defer_blocks, tracker, {c[1:] for c in self._deferred}))

        def report_digests() -> None:
            with closing(tracker), suppress(ArrayChanged):
                report(complete())

        self._tasks.append(self._executor.submit(report_digests))
        return True

    def end_step(self) -> None:
        """Wait for a copy, or cancel a dry run."""
        self._step_ended.set()
        self._copy_task = None
        while self._tasks:
            self._tasks.pop().result()

    def back_off(self) -> None:
        """Every rank calls this after an abort, so that void snapshots are rare in a large job."""
        self.end_step()
        self._backoff_count *= BACKOFF_FACTOR
        self._direct_count, self._stable_indexes = self._backoff_count, None

    def close(self) -> None:
        self._step_ended.set()
        self._executor.shutdown()

    def _track_deferred(self) -> WriteTracker | None:
        tracker = _track_sources(self._deferred) if self._deferred else None
        # A later pin counts as a write, and one that has ended can write no more.
        if tracker and may_have_pinned_pages():
            tracker.close()
            tracker, self._stable_indexes = None, None
        return tracker

    def _copy(
        self, tracker: WriteTracker, copies: dict[int, Copy], owners: list[object]
    ) -> str | None:
        with closing(tracker):
            is_read = read_memory(list(copies.values()))
            written = {i for i, copy in copies.items() if not tracker.is_unchanged(*copy[1:])}
        owners.clear()
        self._written_indexes |= written
        return None if is_read and not written else WRITE_ERROR

    def _find_stable_arrays(self, copies: dict[int, Copy], owners: list[object]) -> None:
        """Compare each array with its finished copy. Tracking would split written huge pages."""
        delay = _count_bytes(copies) / DRY_RUN_BYTES_PER_SECOND
        if not self._step_ended.wait(max(MINIMUM_DRY_RUN_SECONDS, delay)):
            candidates = {} if may_have_pinned_pages() else copies
            stable = {i for i, c in candidates.items() if _is_trackable(c) and self._is_stable(c)}
            self._stable_indexes = None if self._step_ended.is_set() else stable
        owners.clear()

    def _is_stable(self, copy: Copy) -> bool:
        destination, source, size = copy
        scratch = np.empty(COMPARISON_BYTES // 8, np.uint64)
        for offset in range(0, size, COMPARISON_BYTES):
            length = min(COMPARISON_BYTES, size - offset)
            if self._step_ended.is_set():
                return False
            if not read_memory([(get_address(scratch), source + offset, length)]):
                return False
            saved = view_memory(destination + offset, (length // 8,), (8,), 8)
            if not np.array_equal(scratch[: len(saved)], saved):
                return False
        return True


def _list_large_copies(capture: Capture, buffer_address: int) -> dict[int, Copy]:
    """Return the whole pages of each large array. The others share pages with unrelated data."""
    copies = []
    for offset, source, size in capture.copies:
        if size >= MINIMUM_ARRAY_BYTES:
            start, length = get_whole_pages(source, size)
            copies.append((buffer_address + offset + start - source, start, length))
    return dict(enumerate(copies))


def _track_sources(copies: Iterable[Copy]) -> WriteTracker | None:
    """Return None on an old kernel, or in a sandbox that forbids userfaultfd."""
    with suppress(OSError), ExitStack() as stack:
        tracker = stack.enter_context(closing(WriteTracker()))
        for _, source, size in copies:
            tracker.track(source, size)
        stack.pop_all()
        return tracker
    return None


def _is_trackable(copy: Copy) -> bool:
    if (tracker := _track_sources([copy])) is None:
        return False
    with closing(tracker):
        return tracker.is_unchanged(*copy[1:])


def _count_bytes(copies: dict[int, Copy]) -> int:
    return sum(size for _, _, size in copies.values())


def _exceeds_minimum_bytes(copies: dict[int, Copy]) -> bool:
    return _count_bytes(copies) >= MINIMUM_TOTAL_BYTES
