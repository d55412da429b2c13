"""Copies the large arrays of a snapshot on a spare core, while the next step computes.

Most steps read their state for a long time before they update it. A dry run finds the arrays
that a step leaves alone for longer than a copy takes. Later snapshots copy those after the pause,
and the kernel reports any write in between, which voids the snapshot. So the dry run affects
only speed. See journal/snapshot-pause.md.
"""

import ctypes
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import numpy as np

from stepmark.state import Capture
from stepmark.state.digests import BLOCK_BYTES, LARGE_ARRAY_BYTES, DeferBlocks
from stepmark.state.memory.ranges import Copy, get_address, get_buffer_address
from stepmark.state.memory.write_tracking import (
    WriteTracker,
    get_interior_pages,
    may_have_pinned_pages,
    read_memory,
)
from stepmark.worker.background_digests import ArrayChanged, DeferredHasher

CONTENDED_ARRAY_BYTES = 1 << 20
"""A step that holds the GIL delays the hashing or comparison of each array by two switch intervals.
Once either has not finished in time, only arrays of this size take part."""
MINIMUM_TOTAL_BYTES = 16 << 20
DRY_RUN_BYTES_PER_SECOND = 1e9
"""A dry run waits as long as a copy at this rate takes, which is several times too slow."""
MINIMUM_DRY_RUN_SECONDS = 0.05
BACKOFF_FACTOR = 4
WRITE_ERROR = "the step changed an array while it was being copied"
_memcmp = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)(
    ("memcmp", ctypes.pythonapi)
)


class BackgroundCopier:
    def __init__(self, thread_count: int, is_enabled: bool) -> None:
        self._thread_count = thread_count
        self._is_enabled = is_enabled and thread_count > 1
        self._stable_indexes: set[int] | None = None
        """Of the large arrays that passed the dry run; None until one has completed."""
        self._written_indexes: set[int] = set()
        self._deferred: list[Copy] = []
        self._minimum_bytes = 0
        self._scratch = np.empty(BLOCK_BYTES, np.uint8)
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
        self._set_deferred(deferred)
        tracker = self._track_unpinned(self._deferred)
        # A tensor that the step drops, such as a gradient, stays allocated until it is read.
        owners = [buffer, *capture.list_tensors()]
        try:
            capture.write_into(buffer, self._thread_count, deferred.values() if tracker else ())
        finally:
            if tracker:  # An earlier start would compete with write_into for the spare core.
                self._copy_task = self._executor.submit(self._run_copies, tracker, deferred, owners)
        if self._stable_indexes is None:
            self._tasks.append(self._executor.submit(self._find_stable_arrays, large, owners))

    def call_when_copied(self, report: Callable[[str | None], None]) -> None:
        """Call report with None, or with why the snapshot is invalid; at the latest in end_step."""
        if task := self._copy_task:
            self._tasks.append(self._executor.submit(lambda: report(task.result())))
        else:
            report(None)

    def digest_in_background(
        self,
        start_digests: Callable[[DeferBlocks], Callable[[], dict[str, int]]],
        report: Callable[[dict[str, int]], None],
    ) -> bool:
        """Hash the arrays that the last snapshot could copy late. Return False without any.

        report is called at the latest in end_step, unless the step writes to one of them first.
        """
        copies = [copy for copy in self._deferred if copy[2] >= self._minimum_bytes]
        if (tracker := self._track_unpinned(copies)) is None:
            return False
        hasher = DeferredHasher(get_address(self._scratch), {copy[1:] for copy in copies})
        complete = start_digests(hasher.defer_blocks)

        def report_digests() -> None:
            with closing(tracker), suppress(ArrayChanged):
                digests = complete()
                if not (hasher.ranges and tracker.find_changed_ranges(hasher.ranges)):
                    report(digests)
                    return
            self._minimum_bytes = CONTENDED_ARRAY_BYTES

        self._tasks.append(self._executor.submit(report_digests))
        return True

    def end_step(self) -> None:
        """Wait for a copy, or cancel a dry run."""
        self._step_ended.set()
        self._copy_task = None
        while self._tasks:
            self._tasks.pop().result()

    def back_off(self) -> None:
        """Every rank calls this after an abort, so that a large job has few invalid snapshots."""
        self.end_step()
        self._backoff_count *= BACKOFF_FACTOR
        self._direct_count, self._stable_indexes = self._backoff_count, None

    def close(self) -> None:
        self._step_ended.set()
        self._executor.shutdown()

    def _set_deferred(self, copies: dict[int, Copy]) -> None:
        self._deferred = list(copies.values()) if _exceeds_minimum_bytes(copies) else []

    def _track_unpinned(self, copies: list[Copy]) -> WriteTracker | None:
        tracker = _track_sources(copies) if copies else None
        # A later pin counts as a write, and one that has ended can write no more.
        if tracker and may_have_pinned_pages():
            tracker.close()
            tracker, self._stable_indexes = None, None
        return tracker

    def _run_copies(
        self, tracker: WriteTracker, copies: dict[int, Copy], owners: list[object]
    ) -> str | None:
        with closing(tracker):
            is_read = read_memory(list(copies.values()))
            written = _find_written_indexes(tracker, copies)
        owners.clear()
        self._written_indexes |= written
        return None if is_read and not written else WRITE_ERROR

    def _find_stable_arrays(self, copies: dict[int, Copy], owners: list[object]) -> None:
        """Compare each array with its finished copy. Tracking would split written huge pages."""
        delay = _count_bytes(copies) / DRY_RUN_BYTES_PER_SECOND
        if not self._step_ended.wait(max(MINIMUM_DRY_RUN_SECONDS, delay)):
            candidates = {} if may_have_pinned_pages() else copies
            stable = {index: copy for index, copy in candidates.items() if self._is_stable(copy)}
            if self._step_ended.is_set():
                self._minimum_bytes = CONTENDED_ARRAY_BYTES
            else:
                self._stable_indexes = _find_trackable(stable)
                self._set_deferred({index: copies[index] for index in self._stable_indexes})
        owners.clear()

    def _is_stable(self, copy: Copy) -> bool:
        destination, source, size = copy
        scratch_address = get_address(self._scratch)
        for offset in range(0, size, BLOCK_BYTES):
            length = min(BLOCK_BYTES, size - offset)
            if size < self._minimum_bytes or self._step_ended.is_set():
                return False
            if not read_memory([(scratch_address, source + offset, length)]):
                return False
            if _memcmp(scratch_address, destination + offset, length):
                return False
        return True


def _list_large_copies(capture: Capture, buffer_address: int) -> dict[int, Copy]:
    """Return the whole pages of each large array. The others share pages with unrelated data."""
    copies = []
    for offset, source, size in capture.copies:
        if size >= LARGE_ARRAY_BYTES:
            start, length = get_interior_pages(source, size)
            copies.append((buffer_address + offset + start - source, start, length))
    return dict(enumerate(copies))


def _track_sources(copies: Iterable[Copy]) -> WriteTracker | None:
    """Return None on an old kernel, or in a sandbox that forbids userfaultfd."""
    with suppress(OSError), ExitStack() as stack:
        tracker = stack.enter_context(closing(WriteTracker()))
        tracker.track_ranges(copy[1:] for copy in copies)
        stack.pop_all()
        return tracker
    return None


def _find_written_indexes(tracker: WriteTracker, copies: dict[int, Copy]) -> set[int]:
    changed = tracker.find_changed_ranges([copy[1:] for copy in copies.values()])
    return {index for index, copy in copies.items() if copy[1:] in changed}


def _find_trackable(copies: dict[int, Copy]) -> set[int]:
    """Return the indexes of private memory. If the kernel refuses a source, try each alone."""
    if copies and (tracker := _track_sources(copies.values())):
        with closing(tracker):
            return copies.keys() - _find_written_indexes(tracker, copies)
    return {i for i, copy in copies.items() if len(copies) > 1 and _find_trackable({i: copy})}


def _count_bytes(copies: dict[int, Copy]) -> int:
    return sum(size for _, _, size in copies.values())


def _exceeds_minimum_bytes(copies: dict[int, Copy]) -> bool:
    return _count_bytes(copies) >= MINIMUM_TOTAL_BYTES
