"""Summarizes the recent steps of an agent's worker. No I/O happens here."""

import statistics
from collections import deque

from stepmark.protocol.progress import Progress, StepTimes, StepTotals

WINDOW_SAMPLES = 30


class StepWindow:
    """A sample is a run of whole steps that lasts at least sample_seconds."""

    def __init__(self, sample_seconds: float) -> None:
        self.times: StepTimes | None = None
        self._sample_seconds = sample_seconds
        self._samples: deque[StepTotals] = deque(maxlen=WINDOW_SAMPLES)
        self._sampled = StepTotals()
        self._generation = 0

    def observe_progress(self, progress: Progress) -> None:
        """The times of a worker that has exited remain until the next one has a rank."""
        if progress.generation > self._generation:
            self._generation, self._sampled, self.times = progress.generation, StepTotals(), None
            self._samples.clear()
        sample = progress.totals.subtract_totals(self._sampled)
        if sample.step_count <= 0:
            return
        if sample.work_seconds + sample.exchange_seconds >= self._sample_seconds:
            self._samples.append(sample)
            self._sampled = progress.totals
            self.times = _summarize_samples(list(self._samples))
        elif not self._samples:
            self.times = _summarize_samples([sample])


def _summarize_samples(samples: list[StepTotals]) -> StepTimes:
    total = StepTotals(*map(sum, zip(*samples, strict=True)))
    work = sorted(sample.work_seconds / sample.step_count for sample in samples)
    return StepTimes(
        total.compute_seconds / total.step_count,
        total.input_seconds / total.step_count,
        total.exchange_seconds / total.step_count,
        len(work),
        (work[len(work) // 4], statistics.median(work), work[-1 - len(work) // 4]),
        total.idle_seconds / total.step_count,
    )
