"""Measures the delay of uploads from the ranks' step totals. See journal/cost-estimator.md."""

import statistics
from collections import deque
from typing import NamedTuple

from stepmark.coordinator.checkpoint.upload_model import UploadCosts
from stepmark.protocol.progress import StepTotals

SAMPLE_COUNT = 15
TRIMMED_SHARE = 0.2
"""Of the samples, at each end."""
MAX_PRIOR_RATIO = 4
"""A single sample may be a straggler's, so it counts as at most this multiple of the prior."""


class UploadSample(NamedTuple):
    work_delay_seconds: float
    """Of the mean rank outside collectives: a lower bound of the job's delay, with less noise."""
    step_delay_seconds: float
    """Of whole steps, which the slowest rank and the exchange decide."""


def create_sample(busy: StepTotals, quiet: StepTotals, rank_count: int) -> UploadSample | None:
    """Compare the steps of busy that overlapped a checkpoint with those of quiet that did not."""
    quiet_count = quiet.step_count - quiet.busy_step_count
    if min(quiet_count, busy.busy_step_count) < rank_count:
        return None
    ratio = busy.busy_step_count / quiet_count
    work_seconds = quiet.work_seconds - quiet.busy_work_seconds
    step_seconds = quiet.work_seconds + quiet.exchange_seconds - quiet.busy_step_seconds
    return UploadSample(
        (busy.busy_work_seconds - ratio * work_seconds) / rank_count,
        (busy.busy_step_seconds - ratio * step_seconds) / rank_count,
    )


def _compute_trimmed_mean(values: list[float]) -> float:
    """A median would ignore the expensive half of the uploads, and a mean no straggler."""
    count = max(1, int(TRIMMED_SHARE * len(values)))
    return statistics.fmean(sorted(values)[count:-count])


class UploadSamples:
    """The recent uploads of one mode, also of earlier generations."""

    def __init__(self) -> None:
        self.delays: deque[UploadSample] = deque(maxlen=SAMPLE_COUNT)
        self.latencies: deque[tuple[float, float]] = deque(maxlen=SAMPLE_COUNT)
        """The latency_seconds and the durable_seconds of UploadCosts."""

    def estimate_work_delay(self) -> float:
        return max(0.0, statistics.median(sample.work_delay_seconds for sample in self.delays))

    def estimate_delay(self, prior_seconds: float) -> float:
        """The prior counts as one sample."""
        if not self.delays:
            return prior_seconds
        columns = zip(*self.delays, strict=True)
        if len(self.delays) == 1:
            delay = min(max(0.0, *self.delays[0]), MAX_PRIOR_RATIO * prior_seconds)
            return (prior_seconds + delay) / 2
        return max(0.0, *(_compute_trimmed_mean([prior_seconds, *column]) for column in columns))

    def estimate_costs(self, prior: UploadCosts) -> UploadCosts:
        latencies = map(statistics.median, zip(*self.latencies or [prior[1:]], strict=True))
        return UploadCosts(self.estimate_delay(prior.delay_seconds), *latencies)
