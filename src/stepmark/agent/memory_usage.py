"""Measures the memory that a rank needs, and the memory that its machine has left."""

import math
import os
import re
import socket
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path, PurePath
from typing import NamedTuple

import xxhash

from stepmark.protocol.packing import MemoryReport
from stepmark.protocol.process import list_children

SAMPLE_SECONDS = 1.0
RESERVED_BYTES = 256 << 20
"""With less room than this beside a rank's projected peak, its machine is short of memory."""
IDLE_BUFFER_BYTES = 64 << 10
"""Each mapping allocates the last page of its buffer, so an unused one is not quite empty."""
TOLERANCE = 0.02
"""The report stays as it is until a size has changed by this fraction, to keep heartbeats small."""
_CGROUP_FILES = {
    "": ("memory.max", "memory.current", ""),
    "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}
"""By controller, for cgroups 2 and 1: the limit, the usage, and the prefix in memory.stat."""


class Headroom(NamedTuple):
    part_size: int = 0
    growth_bytes: int = 0
    """What the rank has yet to allocate, if all its buffers are in memory."""
    available_bytes: int = 0
    """In the tightest pool, once the agent has freed what it holds only for speed."""


class MemoryUsage:
    def __init__(
        self, buffer_descriptors: Sequence[int], may_pack: bool, buffer_limit: int = 3
    ) -> None:
        self.headroom = Headroom()
        """It is replaced by each sample."""
        self._buffer_count = min(len(buffer_descriptors), buffer_limit)
        self._buffer_bytes = 0
        self._buffers = buffer_descriptors
        self._may_pack = may_pack
        self._sample_time = -math.inf
        self._worker_peak_bytes = self._other_peak_bytes = 0
        self._report = MemoryReport(0, {})

    def measure_memory(
        self,
        now: float,
        worker_pid: int,
        part_size: int,
        stepping_rank: int | None,
        prestarted_bytes: int = 0,
    ) -> MemoryReport:
        """stepping_rank is None unless the worker has completed a step.

        part_size is 0 before the first snapshot. The worker's memory is then its bound.
        prestarted_bytes, of a standby's set-up, count as used but not toward the peak: the agent
        frees them before a rank lacks memory.
        """
        rank, has_part_size = self._report.rank, self._report.has_part_size
        is_first_snapshot = stepping_rank is not None and part_size > 0 and not has_part_size
        has_grown = part_size > (1 + TOLERANCE) * self.headroom.part_size
        if stepping_rank not in (None, rank):
            rank, self._worker_peak_bytes, self._other_peak_bytes = stepping_rank, 0, 0
        elif now - self._sample_time < SAMPLE_SECONDS and not (is_first_snapshot or has_grown):
            return self._report
        self._sample_time = now
        other_pids = {os.getpid(), *list_children(os.getpid())} - {worker_pid}
        other_bytes = sum(_read_process_sizes(pid).get("RssAnon", 0) for pid in other_pids)
        buffer_sizes = sorted(512 * os.fstat(descriptor).st_blocks for descriptor in self._buffers)
        buffer_bytes = sum(buffer_sizes)
        releasable_bytes = sum(size for size in buffer_sizes[:-1] if size > IDLE_BUFFER_BYTES)
        if buffer_bytes < self._buffer_bytes:
            _reset_peak(worker_pid)
        self._buffer_bytes = buffer_bytes
        peak_bytes = self._report.peak_bytes
        if stepping_rank is not None:
            self._worker_peak_bytes = max(self._worker_peak_bytes, _read_tree_peak(worker_pid))
            self._other_peak_bytes = max(self._other_peak_bytes, other_bytes - prestarted_bytes)
            full_buffer_bytes = self._buffer_count * (part_size or self._worker_peak_bytes)
            full_buffer_bytes = max(buffer_bytes, full_buffer_bytes)
            peak_bytes = self._worker_peak_bytes + self._other_peak_bytes
            peak_bytes += full_buffer_bytes
            has_part_size = part_size > 0
        used_bytes = _read_process_sizes(worker_pid).get("RssAnon", 0) + other_bytes + buffer_bytes
        pools = read_available_bytes()
        growth_bytes = max(0, max(self._worker_peak_bytes, part_size) - _read_tree_size(worker_pid))
        growth_bytes += max(0, self._buffer_count * part_size - buffer_bytes)
        self.headroom = Headroom(part_size, growth_bytes, min(pools.values()) + prestarted_bytes)
        report = MemoryReport(
            used_bytes,
            pools,
            self._may_pack,
            rank,
            peak_bytes,
            has_part_size,
            self._buffer_count,
            releasable_bytes,
        )
        if not _are_reports_close(self._report, report):
            self._report = report
        return self._report


def _are_reports_close(old: MemoryReport, new: MemoryReport) -> bool:
    old_fields, new_fields = ((r.rank, r.has_part_size, [*r.available_bytes]) for r in (old, new))
    sizes = (
        (r.used_bytes, r.peak_bytes, r.releasable_bytes, *r.available_bytes.values())
        for r in (old, new)
    )
    return old_fields == new_fields and all(
        math.isclose(first, second, rel_tol=TOLERANCE) for first, second in zip(*sizes, strict=True)
    )


def read_available_bytes(root: Path = Path("/")) -> dict[int, int]:
    """Return what the host and each limited cgroup of this process have left, caches included.

    A pool has the same key in every container of the host.
    """
    host_id = socket.gethostname()
    with suppress(OSError):
        host_id = (root / "proc/sys/kernel/random/boot_id").read_text()
    sizes = _read_sizes(root / "proc/meminfo")
    pools = {0: sizes.get("MemAvailable", 0)}
    pools.update(_iterate_cgroup_headroom(root, sizes.get("MemTotal", math.inf)))
    return {
        xxhash.xxh3_64_intdigest(f"{host_id} {inode}".encode()): max(0, size)
        for inode, size in pools.items()
    }


def _iterate_cgroup_headroom(root: Path, host_bytes: float) -> Iterator[tuple[int, int]]:
    """Yield the inode and the available bytes of each cgroup whose limit is below host_bytes.

    A container may have its own cgroup at the mount point, so missing directories are normal.
    """
    lines: list[str] = []
    with suppress(OSError):
        lines = os.fsdecode((root / "proc/self/cgroup").read_bytes()).splitlines()
    for _, controller, name in (line.split(":", 2) for line in lines):
        if controller not in _CGROUP_FILES:
            continue
        limit_name, usage_name, prefix = _CGROUP_FILES[controller]
        group = PurePath(name.lstrip("/"))
        for ancestor in (group, *group.parents):
            directory = root / "sys/fs/cgroup" / controller / ancestor
            with suppress(OSError, ValueError):  # The limit may be "max".
                if (limit := int((directory / limit_name).read_text())) >= host_bytes:
                    continue
                usage = int((directory / usage_name).read_text())
                sizes = _read_sizes(directory / "memory.stat")
                cached = sum(sizes.get(prefix + key, 0) for key in ("active_file", "inactive_file"))
                yield directory.stat().st_ino, limit - usage + cached


def _read_tree_peak(pid: int) -> int:
    """Return the peak of pid and its descendants, without mapped files and shared memory."""
    sizes = _read_process_sizes(pid)
    peak_bytes = sizes.get("VmHWM", 0) - sizes.get("RssFile", 0) - sizes.get("RssShmem", 0)
    with suppress(OSError):  # A process may exit at any time.
        peak_bytes += sum(map(_read_tree_peak, list_children(pid)))
    return peak_bytes


def _read_tree_size(pid: int) -> int:
    size = _read_process_sizes(pid).get("RssAnon", 0)
    with suppress(OSError):
        size += sum(map(_read_tree_size, list_children(pid)))
    return size


def _reset_peak(pid: int) -> None:
    """VmHWM includes the buffers that have been released since."""
    with suppress(OSError):
        Path(f"/proc/{pid}/clear_refs").write_text("5")


def _read_process_sizes(pid: int) -> dict[str, int]:
    return _read_sizes(Path(f"/proc/{pid}/status"))


def _read_sizes(path: Path) -> dict[str, int]:
    """Return the bytes of each line "NAME: 1 kB" or "NAME 1024"; nothing if path is unreadable."""
    try:
        text = path.read_text(errors="replace")
    except OSError:
        return {}
    matches = re.findall(r"^(\w+):?[ \t]+(\d+)( kB)?$", text, re.MULTILINE)
    return {name: int(number) * (1024 if unit else 1) for name, number, unit in matches}
