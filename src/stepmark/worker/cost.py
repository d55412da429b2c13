"""Estimates C, the whole delay that a checkpoint causes, from the durations of steps."""

import statistics
from collections import deque

SAMPLE_COUNT = 15
MINIMUM_SAMPLE_COUNT = 5
BACKGROUND_COPY_SHARE = 0.5
"""This share of a copy after the pause counts as pause, so that noise cannot put C near zero."""


class CostEstimator:
    def __init__(self, earlier_seconds: tuple[float, float] = (0.0, 0.0)) -> None:
        """earlier_seconds, the last worker's estimates, apply until there are enough samples."""
        self._earlier_seconds, self._earlier_local_seconds = earlier_seconds
        self._baseline_durations: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._pauses: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._delays: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._work_durations: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._work_delays: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._busy_seconds = self._busy_work_seconds = self._collective_seconds = 0.0
        self._busy_step_count = self._overlapping_snapshot_count = 0
        self.digest_pause_seconds = 0.0
        """The time that the reference digests have taken since the last add_pause."""

    def add_pause(self, seconds: float, overlaps_upload: bool = False) -> None:
        """With overlaps_upload, the snapshot's cost is deducted from that upload's delay."""
        self._pauses.append(seconds)
        self._overlapping_snapshot_count += overlaps_upload
        self.digest_pause_seconds = 0.0

    def add_background_copy(self, seconds: float) -> None:
        self._pauses[-1] += BACKGROUND_COPY_SHARE * seconds

    def add_digests(self, seconds: float) -> None:
        self._pauses[-1] += seconds
        self.digest_pause_seconds += seconds

    def add_collective(self, seconds: float) -> None:
        self._collective_seconds += seconds

    def add_step(self, seconds: float, overlaps_checkpoint: bool) -> None:
        work_seconds, self._collective_seconds = seconds - self._collective_seconds, 0.0
        if overlaps_checkpoint:
            self._busy_seconds += seconds
            self._busy_work_seconds += work_seconds
            self._busy_step_count += 1
            return
        self._baseline_durations.append(seconds)
        if work_seconds > 0:  # The collectives before the first step are no part of it.
            self._work_durations.append(work_seconds)
        snapshot_count, self._overlapping_snapshot_count = self._overlapping_snapshot_count, 0
        if self._busy_step_count:
            local_seconds = snapshot_count * self.estimate_local_seconds()
            # Step times are skewed, so a median here would make each sample too high.
            baseline_seconds = self._busy_step_count * statistics.fmean(self._baseline_durations)
            self._delays.append(self._busy_seconds - baseline_seconds - local_seconds)
            baseline_seconds = self._busy_step_count * statistics.fmean(self._work_durations or [0])
            self._work_delays.append(self._busy_work_seconds - baseline_seconds - local_seconds)
            self._busy_seconds, self._busy_work_seconds, self._busy_step_count = 0.0, 0.0, 0

    def estimate_work_seconds(self) -> float:
        """Return the time per step outside collectives, without a checkpoint; 0 if unknown."""
        return statistics.median(self._work_durations or [0.0])

    def estimate_local_seconds(self) -> float:
        """Return the cost without an upload; 0 if unknown. The first pause may have page faults."""
        has_samples = len(self._pauses) > 1
        return statistics.median_low(self._pauses) if has_samples else self._earlier_local_seconds

    def estimate_seconds(self) -> float:
        """Medians keep one straggler or a cold buffer from stretching the interval.

        The delay of this rank's own work is a lower bound with less noise than the whole step's.
        """
        has_samples = len(self._delays) >= MINIMUM_SAMPLE_COUNT
        return max(
            self.estimate_local_seconds(),
            statistics.median_low(self._work_delays) if len(self._work_delays) > 1 else 0.0,
            statistics.median(self._delays) if has_samples else self._earlier_seconds,
        )
