"""Measures the delay of uploads from the ranks' step logs. See journal/arrival-costs.md.

Most of a step's noise is the *lead*: the time by which the last rank's work exceeds that of the
rank at about the 99th percentile. So the delay of the *common* rest, which includes the exchange,
counts in full, and that of the lead only as far as the samples tell it from noise.
"""

import heapq
import math
import statistics
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple, Self

from stepmark.coordinator.checkpoint.upload_model import UploadCosts
from stepmark.protocol.progress import StepLog

SAMPLE_COUNT = 60
LATENCY_SAMPLE_COUNT = 15
TRIMMED_SHARE = 0.1
"""Of the samples, at each end."""
LEADING_RANK_SHARE = 0.01
SIGNIFICANT_ERROR_COUNT = 2
"""A mean of this many standard errors may still be noise."""


class StepParts(NamedTuple):
    """A time of some steps, or their delay. The sum of both parts is the whole."""

    common_seconds: float
    lead_seconds: float


def _compute_mean(parts: Sequence[StepParts]) -> StepParts:
    return StepParts(*map(statistics.fmean, zip(*parts, strict=True)))


class Cycle(NamedTuple):
    """The steps of one upload, and the quiet ones after it. The times are those of a mean block."""

    first_step: int
    block_step_count: int
    busy_count: int
    quiet_count: int
    busy: StepParts
    quiet: StepParts

    @property
    def quiet_step_seconds(self) -> float:
        return sum(self.quiet) / self.block_step_count

    @property
    def quiet_middle_step(self) -> float:
        return self.first_step + self.block_step_count * (self.busy_count + self.quiet_count / 2)

    def compute_delay(self, previous: Self | None) -> StepParts:
        """A baseline between the quiet steps of previous and of this cycle cancels a drift."""
        before, weight = self.quiet, 0.0
        if previous and previous.block_step_count == self.block_step_count:
            step_count = self.block_step_count * (self.busy_count + self.quiet_count) / 2
            before = previous.quiet
            weight = step_count / (self.quiet_middle_step - previous.quiet_middle_step)
        return StepParts(
            *(
                self.busy_count * (busy - weight * earlier - (1 - weight) * later)
                for busy, earlier, later in zip(self.busy, before, self.quiet, strict=True)
            )
        )


def create_cycle(logs: Sequence[StepLog]) -> Cycle | None:
    """logs is indexed by rank. Return None unless they have equal blocks, busy and quiet ones."""
    first, busy_count = logs[0], max(log.busy_block_count for log in logs)
    step_seconds = memoryview(first.step_seconds).cast("f").tolist()
    shapes = {(log.first_step, log.block_step_count, len(log.work_seconds)) for log in logs}
    if len(shapes) > 1 or not 0 < busy_count < len(step_seconds):
        return None
    table = memoryview(b"".join([log.work_seconds for log in logs])).cast("f")
    leading_count = 1 + math.ceil(LEADING_RANK_SHARE * len(logs))
    blocks = []
    for index, seconds in enumerate(step_seconds):
        longest = heapq.nlargest(leading_count, table[index :: len(step_seconds)].tolist())
        blocks.append(StepParts(seconds - longest[0] + longest[-1], longest[0] - longest[-1]))
    return Cycle(
        first.first_step,
        first.block_step_count,
        busy_count,
        len(blocks) - busy_count,
        _compute_mean(blocks[:busy_count]),
        _compute_mean(blocks[busy_count:]),
    )


def _estimate_mean(values: Sequence[float]) -> tuple[float, float]:
    """Return the trimmed mean of three or more values, and its variance by Yuen's formula.

    A median would ignore the expensive half of the uploads, and a mean no straggler.
    """
    count = max(1, int(TRIMMED_SHARE * len(values)))
    kept = sorted(values)[count:-count]
    clipped = [min(max(value, kept[0]), kept[-1]) for value in values]
    variance = statistics.pvariance(clipped) * len(values) / len(kept) / max(1, len(kept) - 1)
    return statistics.fmean(kept), variance


class UploadSamples:
    """The recent uploads of one mode, also of earlier generations."""

    def __init__(self) -> None:
        self.delays: deque[StepParts] = deque(maxlen=SAMPLE_COUNT)
        self.latencies: deque[tuple[float, float]] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        """The latency_seconds and the durable_seconds of UploadCosts."""

    def estimate_delay(self, prior_seconds: float) -> float:
        """The prior stands in for the first two samples, of which the lower counts.

        A mode that seems too cheap is chosen and measured again, unlike one that seems too dear.
        """
        if len(self.delays) <= 2:
            return max(0.0, min([*(d.common_seconds for d in self.delays), prior_seconds][:2]))
        (common, common_variance), (lead, lead_variance) = map(
            _estimate_mean, zip(*self.delays, strict=True)
        )
        # The lead's delay is expected to be as large as the common one, unless it is proven larger.
        signal = max(common**2, lead**2 - SIGNIFICANT_ERROR_COUNT**2 * lead_variance)
        weight = signal / (signal + lead_variance) if signal and len(self.delays) > 3 else 0.0
        # An estimate below its own error would shorten the interval for no reason.
        return max(common + weight * lead, math.sqrt(common_variance + weight * lead_variance))

    def estimate_whole_delay(self, limit_seconds: float) -> float:
        """The lead counts in full. limit_seconds bounds each of the first two samples."""
        delays = [sum(parts) for parts in self.delays]
        if len(delays) > 2:
            return _estimate_mean(delays)[0]
        return statistics.fmean(min(delay, limit_seconds) for delay in delays) if delays else 0.0

    def estimate_costs(self, prior: UploadCosts) -> UploadCosts:
        latencies = map(statistics.median, zip(*self.latencies or [prior[1:]], strict=True))
        return UploadCosts(self.estimate_delay(prior.delay_seconds), *latencies)
