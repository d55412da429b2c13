"""Measures the anonymous memory of processes, which the kernel cannot reclaim."""

import re
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from stepmark.protocol.process import list_children

UNMAPPED_TOLERANCE_BYTES = 16 << 20
PAGE_WALK_FRACTION = 0.01
"""Of one core: the time for reading page tables, which takes about 10 ms for each gigabyte."""


class ProcessPeaks:
    """The peak of each process, also between samples, without mapped files and shared memory."""

    def __init__(self) -> None:
        self._sizes: dict[int, tuple[int, int]] = {}
        """By pid: the peak, and the most mapped bytes since VmHWM was reset."""

    def sample_processes(self, pids: Iterable[int]) -> dict[int, int]:
        """Return the anonymous bytes of each pid, and forget all other processes."""
        previous, self._sizes, anonymous_bytes = self._sizes, {}, {}
        for pid in pids:
            sizes = read_process_sizes(pid)
            anonymous_bytes[pid] = peak_bytes = sizes.get("RssAnon", 0)
            mapped_bytes = sizes.get("RssFile", 0) + sizes.get("RssShmem", 0)
            earlier_peak_bytes, earlier_mapped_bytes = previous.get(pid, (0, 0))
            if mapped_bytes < earlier_mapped_bytes - UNMAPPED_TOLERANCE_BYTES:
                with suppress(OSError):  # VmHWM includes an unknown amount of unmapped pages.
                    Path(f"/proc/{pid}/clear_refs").write_text("5")
                    earlier_mapped_bytes = 0
            else:
                peak_bytes = max(peak_bytes, sizes.get("VmHWM", 0) - mapped_bytes)
            self._sizes[pid] = (
                max(earlier_peak_bytes, peak_bytes),
                max(earlier_mapped_bytes, mapped_bytes),
            )
        return anonymous_bytes

    def get_peak_bytes(self, pid: int) -> int:
        return self._sizes[pid][0]


class DescendantMemory:
    """What a worker's descendants add to its memory. A thread reads their page tables."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1, "stepmark-memory")
        self._measurement: Future[None] | None = None
        self._next_time = 0.0
        self._result = (0, 0)
        """The worker's pid, and the bytes."""

    def sample_bytes(self, pid: int) -> int:
        """Return the result of the last measurement, and start another if one is due."""
        is_idle = self._measurement is None or self._measurement.done()
        if is_idle and time.monotonic() >= self._next_time:
            self._measurement = self._executor.submit(self._measure_bytes, pid)
        measured_pid, size = self._result
        return size if measured_pid == pid else 0

    def _measure_bytes(self, pid: int) -> None:
        start_seconds = time.thread_time()
        if (size := measure_descendant_bytes(pid)) is not None:
            self._result = (pid, size)
        cpu_seconds = time.thread_time() - start_seconds
        self._next_time = time.monotonic() + cpu_seconds / PAGE_WALK_FRACTION


def measure_descendant_bytes(pid: int) -> int | None:
    """Count a page that several processes share once, and not at all if pid maps it.

    Return None if a process has exited meanwhile: the others' shares of its pages have then grown.
    """
    if not (descendants := [p for p in _iterate_descendants(pid) if _read_anonymous_bytes(p)]):
        return 0
    size = -_read_anonymous_bytes(pid)
    for member in (pid, *descendants):
        rollup = read_sizes(Path(f"/proc/{member}/smaps_rollup"))  # Pss_Anon needs Linux 5.3.
        size += rollup.get("Pss_Anon") or _read_anonymous_bytes(member)
    return max(0, size) if all(map(_read_anonymous_bytes, descendants)) else None


def read_descendant_bound(pid: int) -> int:
    """Return an upper bound of measure_descendant_bytes, without reading page tables."""
    return sum(map(_read_anonymous_bytes, _iterate_descendants(pid)))


def _iterate_descendants(pid: int) -> Iterator[int]:
    with suppress(OSError):  # A process may exit at any time.
        for child in list_children(pid):
            yield child
            yield from _iterate_descendants(child)


def _read_anonymous_bytes(pid: int) -> int:
    return read_process_sizes(pid).get("RssAnon", 0)


def read_process_sizes(pid: int) -> dict[str, int]:
    return read_sizes(Path(f"/proc/{pid}/status"))


def read_sizes(path: Path) -> dict[str, int]:
    """Return the bytes of each line "NAME: 1 kB" or "NAME 1024"; nothing if path is unreadable."""
    try:
        text = path.read_text(errors="replace")
    except OSError:
        return {}
    matches = re.findall(r"^(\w+):?[ \t]+(\d+)( kB)?$", text, re.MULTILINE)
    return {name: int(number) * (1024 if unit else 1) for name, number, unit in matches}
