"""Chooses the upload rate. No I/O happens here.

A burst takes CPU time from the step, and in lockstep the worst-hit machine delays all. A slow
upload costs less, but adds its duration to every rollback. Without a spare core it costs more,
so it is not paced. See journal/upload-pacing.md.
"""

from stepmark.protocol.agent import AgentDirective, Snapshot
from stepmark.protocol.config import JobConfig

UPLOAD_FRACTION = 0.1
"""The share of the interval that an upload takes. It adds at most this share to the lost time."""
MINIMUM_BYTES_PER_SECOND = 20e6
WIRE_OVERHEAD = 1.25


class UploadPacer:
    def __init__(self, config: JobConfig, has_spare_core: bool = True) -> None:
        self.bytes_per_second = config.upload_bytes_per_second
        """The rate of the last paced upload, which repairs use too. None is unlimited."""
        self._config = config
        self._is_automatic = has_spare_core and config.upload_bytes_per_second is None
        self._snapshot_time = float("-inf")
        self._has_rank = False

    def observe_directive(self, now: float, directive: AgentDirective) -> None:
        """An agent that takes over a rank has not seen its last snapshot, so the interval starts.

        The best interval may be far longer than the one for which the other ranks pace.
        """
        if directive.spare_buffer_size is not None:
            self._has_rank = False
        elif directive.assignment and not self._has_rank:
            self._has_rank, self._snapshot_time = True, now

    def choose_rate(
        self, now: float, snapshot: Snapshot, limit: float | None = None
    ) -> float | None:
        """limit is the rate that the receivers allow. The user's rate overrides it."""
        config = self._config
        interval = min(config.get_best_interval(snapshot.cost_seconds), now - self._snapshot_time)
        self._snapshot_time = now
        if snapshot.held:  # Every rank is waiting for this commit.
            return None
        if self._is_automatic and interval > 0:
            output_end = snapshot.output_start + snapshot.output_size - snapshot.output_offset
            size = max(snapshot.part_size, output_end)
            rate = WIRE_OVERHEAD * size / (UPLOAD_FRACTION * interval)
            self.bytes_per_second = max(MINIMUM_BYTES_PER_SECOND, rate)
        if limit and config.upload_bytes_per_second is None:
            return min(limit, self.bytes_per_second or limit)
        return self.bytes_per_second
