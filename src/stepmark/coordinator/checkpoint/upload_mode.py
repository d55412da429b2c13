"""Chooses between paced and gated uploads from their measured costs.

A gated upload delays the steps less, but commits later. See journal/gated-uploads.md.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from stepmark.coordinator.checkpoint.intervals import LATENCY_FACTOR
from stepmark.coordinator.checkpoint.receivers import compute_receiver_weights
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.progress import StepTotals

IDLE_BYTES_PER_SECOND = 150e6
"""What a machine both sends and receives in each second that its rank waits."""
BASE_GATED_SECONDS = 36.0
"""Between 30 and 45 s, the longer rollback and the shorter delay of the steps about cancel."""
MAX_GATED_SECONDS = 48.0
"""If a recovery finishes the attempt, the slowest ranks add little to the mean rollback."""
MAX_DURATION_RATIO = 4
"""The slowest rank gets at most this multiple of the time that the median rank needs."""
FIXED_STEP_COUNT = 2
"""The steps of a gated commit apart from its upload: the seal, the first wait and the read-back."""
INTERVAL_SHARE = 0.8
"""Of a fixed interval, so that no checkpoint is skipped."""
EXPECTED_DELAY_SHARE = 0.25
"""Until it is measured, a gated upload's delay is taken to be this share of a paced one's."""
SAMPLE_COUNT = 8
MINIMUM_SAMPLE_COUNT = 4
PROBE_PERIOD = 32


class _Sample(NamedTuple):
    work_delay_seconds: float
    """Of the mean rank outside collectives: a lower bound of the job's delay, with less noise."""
    step_delay_seconds: float
    latency_seconds: float
    """From the snapshot until the loss of a random machine no longer discards it."""


class LossModel(NamedTuple):
    snapshot_seconds: float
    seconds_between_machine_losses: float
    fixed_interval_seconds: float | None
    is_adoptable: bool = False
    """Whether a recovery finishes the attempt once the lost rank's part is durable."""

    def get_max_latency_seconds(self, delay_seconds: float) -> float:
        """It exceeds BASE_GATED_SECONDS only if that keeps no checkpoints further apart."""
        cost = self.snapshot_seconds + delay_seconds
        free_seconds = math.sqrt(2 * cost * self.seconds_between_machine_losses) / LATENCY_FACTOR
        limit = min(MAX_GATED_SECONDS, max(BASE_GATED_SECONDS, free_seconds * self.is_adoptable))
        interval = min(
            self.fixed_interval_seconds or math.inf, self.seconds_between_machine_losses / 2
        )
        return min(limit, INTERVAL_SHARE * interval)

    def compute_lost_fraction(self, delay_seconds: float, latency_seconds: float) -> float:
        cost, mean_seconds = (
            self.snapshot_seconds + delay_seconds,
            self.seconds_between_machine_losses,
        )
        if self.fixed_interval_seconds:
            return cost / self.fixed_interval_seconds + latency_seconds / mean_seconds
        return math.sqrt(2 * cost / mean_seconds) + latency_seconds / mean_seconds


class UploadModes:
    def __init__(self) -> None:
        self._samples = {
            is_gated: deque[_Sample](maxlen=SAMPLE_COUNT) for is_gated in (False, True)
        }
        self._generation, self._totals = 0, StepTotals()
        self.receiver_weights: dict[str, float] = {}
        self._commit_count = self._rank_bytes = 0
        self.step_seconds = self._idle_seconds = 0.0

    def add_commit(
        self, reports: Sequence[AgentReport], is_gated: bool, latency_seconds: float
    ) -> None:
        """reports are those of the ranks, from just before the commit."""
        if times := [(r.info.machine, r.step_times) for r in reports if r.step_times]:
            self.step_seconds = statistics.median(entry.step_seconds for _, entry in times)
            idle_seconds: dict[str, float] = {}
            for machine, entry in times:  # A gate is open only while all of its ranks wait.
                idle_seconds[machine] = min(entry.idle_seconds, idle_seconds.get(machine, math.inf))
            self._idle_seconds = statistics.median(idle_seconds.values())
            self.receiver_weights = compute_receiver_weights(idle_seconds)
        uploads = [report.upload for report in reports if report.upload]
        self._rank_bytes = max(
            upload.prepared.stored_bytes if upload.prepared else 0 for upload in uploads
        )
        snapshot, earlier = uploads[0].snapshot, self._totals
        self._totals = StepTotals(
            *map(sum, zip(*(r.progress.totals for r in reports), strict=True))
        )
        # A generation's first steps are slow for other reasons, such as page faults.
        if snapshot.generation == self._generation and not snapshot.held:
            cycle = self._totals.subtract_totals(earlier)
            if min(cycle.step_count - cycle.busy_step_count, cycle.busy_step_count) >= len(reports):
                self._samples[is_gated].append(_create_sample(cycle, len(reports), latency_seconds))
        self._generation = snapshot.generation
        self._commit_count += 1

    def choose_gated_rate(self, model: LossModel) -> float:
        """Return the least mean bytes per second of the next upload, or 0 if it is not gated."""
        if not (self.step_seconds and self._rank_bytes and self._samples[False]):
            return 0.0
        idle_rate = IDLE_BYTES_PER_SECOND * self._idle_seconds / self.step_seconds
        fixed_seconds = FIXED_STEP_COUNT * self.step_seconds
        paced = _estimate_costs(self._samples[False])
        measured = _estimate_costs(self._samples[True]) if self._samples[True] else None
        delay_seconds = measured[0] if measured else EXPECTED_DELAY_SHARE * paced[0]
        max_seconds = model.get_max_latency_seconds(delay_seconds) - fixed_seconds
        if idle_rate * max_seconds < self._rank_bytes:
            return 0.0
        upload_seconds = min(max_seconds, MAX_DURATION_RATIO * self._rank_bytes / idle_rate)
        latency_seconds = upload_seconds + fixed_seconds
        gated = measured or (delay_seconds, latency_seconds)
        paced_fraction = model.compute_lost_fraction(*paced)
        is_better = model.compute_lost_fraction(*gated) < paced_fraction
        may_gain = is_better or model.compute_lost_fraction(0.0, latency_seconds) < paced_fraction
        is_probe = may_gain and self._commit_count % PROBE_PERIOD == 0
        return self._rank_bytes / upload_seconds if is_better != is_probe else 0.0


def _create_sample(cycle: StepTotals, rank_count: int, latency_seconds: float) -> _Sample:
    """Compare the steps that overlapped a checkpoint with the quiet ones before them."""
    ratio = cycle.busy_step_count / (cycle.step_count - cycle.busy_step_count)

    def compute_delay(seconds: float, busy_seconds: float) -> float:
        return (busy_seconds - ratio * (seconds - busy_seconds)) / rank_count

    return _Sample(
        compute_delay(cycle.work_seconds, cycle.busy_work_seconds),
        compute_delay(cycle.work_seconds + cycle.exchange_seconds, cycle.busy_step_seconds),
        latency_seconds,
    )


def _estimate_costs(samples: Sequence[_Sample]) -> tuple[float, float]:
    """Return the delay and the commit latency. A slow machine can add seconds to one sample."""
    work_delay, step_delay, latency = map(statistics.median, zip(*samples, strict=True))
    return max(0.0, work_delay, step_delay * (len(samples) >= MINIMUM_SAMPLE_COUNT)), latency
