"""Tells the prestart policy whether the machine has the memory for an early process."""

import math

from stepmark.agent.memory_usage import RESERVED_BYTES, SAMPLE_SECONDS, read_available_bytes
from stepmark.agent.prestart import PrestartPolicy
from stepmark.protocol.packing import MemoryReport

SMALL_SETUP_BYTES = RESERVED_BYTES // 2
"""Such a standby may use the reserve. Ending it would free too little to end a shortage."""


class PrestartMemory:
    def __init__(self, policy: PrestartPolicy) -> None:
        self._policy = policy
        self._sample_time = -math.inf

    def update_policy(
        self,
        now: float,
        report: MemoryReport | None,
        worker_bytes: int,
        standby_bytes: int,
        disk_part_bytes: int = 0,
    ) -> None:
        """standby_bytes is what the standby's set-up has allocated.

        The rank's projected peak has precedence over it, and it may grow as large as the worker.
        disk_part_bytes is the size of a part if snapshots are on the disk, and otherwise 0.
        """
        if now - self._sample_time < SAMPLE_SECONDS:
            return
        self._sample_time = now
        growth_bytes = 0
        if report:
            peak_bytes = report.peak_bytes - (report.buffer_count - 1) * disk_part_bytes
            growth_bytes = peak_bytes - (report.used_bytes - standby_bytes)
        available_bytes = min(read_available_bytes().values())
        free_bytes = available_bytes - max(0, growth_bytes) - RESERVED_BYTES
        is_critical = available_bytes < RESERVED_BYTES - SMALL_SETUP_BYTES
        is_large = standby_bytes > SMALL_SETUP_BYTES
        self._policy.must_drop_standby = is_critical or (free_bytes < 0 and is_large)
        self._policy.is_memory_short = free_bytes < 0
        self._policy.has_standby_memory = free_bytes >= worker_bytes
        rankless_bytes = self._policy.rankless_bytes
        room_bytes = max(free_bytes, min(SMALL_SETUP_BYTES, available_bytes - RESERVED_BYTES))
        self._policy.has_rankless_memory = (
            rankless_bytes is not None and room_bytes >= rankless_bytes
        )
