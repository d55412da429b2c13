"""Measures the memory that a rank needs, and the memory that its machine has left."""

import math
import os
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path, PurePath
from typing import NamedTuple

import xxhash

from stepmark.agent.process_memory import (
    DescendantMemory,
    ProcessPeaks,
    read_descendant_bound,
    read_sizes,
)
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
    "": (("memory.max", "memory.high"), "memory.current", ""),
    "memory": (("memory.limit_in_bytes",), "memory.usage_in_bytes", "total_"),
}
"""By controller, for cgroups 2 and 1: the limits, the usage, and the prefix in memory.stat."""
_CACHE_KEYS = ("active_file", "inactive_file")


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
        self._peaks, self._descendants = ProcessPeaks(), DescendantMemory()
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
        sizes = self._peaks.sample_processes({worker_pid, os.getpid(), *list_children(os.getpid())})
        worker_bytes, other_bytes = sizes.pop(worker_pid), sum(sizes.values())
        descendant_bytes = self._descendants.sample_bytes(worker_pid)
        buffer_sizes = sorted(512 * os.fstat(descriptor).st_blocks for descriptor in self._buffers)
        buffer_bytes = sum(buffer_sizes)
        releasable_bytes = sum(size for size in buffer_sizes[:-1] if size > IDLE_BUFFER_BYTES)
        peak_bytes = self._report.peak_bytes
        if stepping_rank is not None:
            tree_peak_bytes = self._peaks.get_peak_bytes(worker_pid) + descendant_bytes
            self._worker_peak_bytes = max(self._worker_peak_bytes, tree_peak_bytes)
            self._other_peak_bytes = max(self._other_peak_bytes, other_bytes - prestarted_bytes)
            full_buffer_bytes = self._buffer_count * (part_size or self._worker_peak_bytes)
            full_buffer_bytes = max(buffer_bytes, full_buffer_bytes)
            peak_bytes = self._worker_peak_bytes + self._other_peak_bytes
            peak_bytes += full_buffer_bytes
            has_part_size = part_size > 0
        tree_bytes = worker_bytes
        if descendant_bytes:  # They may have exited since that measurement.
            tree_bytes += min(descendant_bytes, read_descendant_bound(worker_pid))
        used_bytes = tree_bytes + other_bytes + buffer_bytes
        pools = read_available_bytes()
        growth_bytes = max(0, max(self._worker_peak_bytes, part_size) - tree_bytes)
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
    sizes = read_sizes(root / "proc/meminfo")
    pools = {0: sizes.get("MemAvailable", 0)}
    pools.update(_iterate_cgroup_headroom(root, sizes.get("MemTotal", sys.maxsize)))
    return {
        xxhash.xxh3_64_intdigest(f"{host_id} {inode}".encode()): max(0, size)
        for inode, size in pools.items()
    }


def _iterate_cgroup_headroom(root: Path, host_bytes: int) -> Iterator[tuple[int, int]]:
    """Yield the inode and the available bytes of each cgroup whose limit is below host_bytes.

    A container may have its own cgroup at the mount point, so missing directories are normal.
    """
    lines: list[str] = []
    with suppress(OSError):
        lines = os.fsdecode((root / "proc/self/cgroup").read_bytes()).splitlines()
    for _, controller, name in (line.split(":", 2) for line in lines):
        if controller not in _CGROUP_FILES:
            continue
        limit_names, usage_name, prefix = _CGROUP_FILES[controller]
        group = PurePath(name.lstrip("/"))
        for ancestor in (group, *group.parents):
            directory = root / "sys/fs/cgroup" / controller / ancestor
            sizes = read_sizes(directory / "memory.stat")
            # In version 1, only this field shows the limit of an ancestor outside the container.
            limit = sizes.get("hierarchical_memory_limit", sys.maxsize)
            for limit_name in limit_names:
                with suppress(OSError, ValueError):  # The limit may be "max".
                    limit = min(limit, int((directory / limit_name).read_text()))
            with suppress(OSError):
                if limit < host_bytes:
                    usage = int((directory / usage_name).read_text())
                    cached = sum(sizes.get(prefix + key, 0) for key in _CACHE_KEYS)
                    yield directory.stat().st_ino, limit - usage + cached
