"""Estimates what a snapshot costs this rank. The leader measures the delay of uploads."""

import statistics
from collections import deque

SAMPLE_COUNT = 15
BACKGROUND_COPY_SHARE = 0.5
"""This share of a copy after the pause counts as pause, so that noise cannot put C near zero."""


class CostEstimator:
    def __init__(self, earlier_seconds: tuple[float, float] = (0.0, 0.0)) -> None:
        """earlier_seconds, the last worker's estimates, apply until there are newer ones."""
        self._checkpoint_seconds, self._earlier_local_seconds = earlier_seconds
        self._pauses: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._work_durations: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._collective_seconds = 0.0
        self.digest_pause_seconds = 0.0
        """The time that the reference digests have taken since the last add_pause."""

    def add_pause(self, seconds: float, checkpoint_seconds: float = 0.0) -> None:
        """checkpoint_seconds is the leader's estimate of C, or 0. The next leader gets it back."""
        self._pauses.append(seconds)
        self._checkpoint_seconds = checkpoint_seconds or self._checkpoint_seconds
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
        # The collectives before the first step are no part of it.
        if work_seconds > 0 and not overlaps_checkpoint:
            self._work_durations.append(work_seconds)

    def estimate_work_seconds(self) -> float:
        """Return the time per step outside collectives, without a checkpoint; 0 if unknown."""
        return statistics.median(self._work_durations or [0.0])

    def estimate_local_seconds(self) -> float:
        """Return the cost without an upload; 0 if unknown. The first pause may have page faults."""
        has_samples = len(self._pauses) > 1
        return statistics.median_low(self._pauses) if has_samples else self._earlier_local_seconds

    def estimate_seconds(self) -> float:
        """Return C, the whole delay that a checkpoint causes."""
        return max(self.estimate_local_seconds(), self._checkpoint_seconds)
