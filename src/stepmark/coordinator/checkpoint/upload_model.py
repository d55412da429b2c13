"""Predicts the delay and the latency of an upload, and the time that a job loses with them.

The rates were measured on two-core VMs. See journal/gated-duration.md.
"""

import math
import statistics
from collections.abc import Iterable
from typing import NamedTuple

from stepmark.coordinator.checkpoint.intervals import LATENCY_FACTOR, MAX_CHECKPOINT_SECONDS
from stepmark.protocol.gate import IDLE_BYTES_PER_SECOND

SENDER_DELAY_SECONDS_PER_BYTE = 2e-9
"""The job's delay for the bytes that the worst machine sends during its steps."""
MEAN_DELAY_SECONDS_PER_BYTE = 4e-9
"""The same for those of the mean machine, which also delay their holders."""
STEP_DELAY_SECONDS = 0.03
"""Of each step during a gated upload, even within the waits. Samples may raise it."""
FIXED_STEP_COUNT = 2
"""The steps of a gated commit apart from its upload: the seal, the first wait and the read-back."""
INTERVAL_SHARE = 0.8
"""Of a fixed interval, so that no checkpoint is skipped."""
MAX_LATENCY_SECONDS = 48.0
"""Gated uploads of 70 to 130 s were predicted to gain, and cost as much as paced ones or more."""
UNADOPTED_SHARE = 0.2
"""Of the machine losses during an upload, those that discard it although the part is durable."""
DURATION_RATIO = 1.2
"""Between two durations that are compared."""
MAX_LOAD_COUNT = 64


class MachineLoad(NamedTuple):
    stored_bytes: int
    idle_share: float
    """Of a step, in which all ranks of the machine wait."""

    def compute_waiting_seconds(self, bytes_per_second: float) -> float:
        """Return the duration of an upload that uses only the waits."""
        rate = bytes_per_second * self.idle_share
        return self.stored_bytes / rate if rate else math.inf


class UploadCosts(NamedTuple):
    delay_seconds: float
    """Of the job's steps, without the snapshot's pause."""
    latency_seconds: float
    """From the snapshot to the commit."""
    durable_seconds: float
    """From the snapshot until the mean rank's part is durable."""


class LossModel(NamedTuple):
    snapshot_seconds: float
    seconds_between_machine_losses: float
    fixed_interval_seconds: float | None
    is_adoptable: bool = False
    """Whether a recovery finishes the attempt once the lost rank's part is durable."""
    seconds_between_process_failures: float = math.inf
    """Finite only if no local snapshot is possible during an upload."""

    def get_max_latency_seconds(self) -> float:
        interval = min(
            self.fixed_interval_seconds or math.inf, self.seconds_between_machine_losses / 2
        )
        return min(INTERVAL_SHARE * interval, MAX_LATENCY_SECONDS)

    def compute_lost_fraction(self, costs: UploadCosts) -> float:
        """Without a fixed interval, it assumes the one that choose_intervals returns for costs."""
        cost = self.snapshot_seconds + costs.delay_seconds
        mean_seconds, latency = self.seconds_between_machine_losses, costs.latency_seconds
        best_seconds = max(LATENCY_FACTOR * latency, math.sqrt(2 * cost * mean_seconds))
        interval = self.fixed_interval_seconds or min(MAX_CHECKPOINT_SECONDS, best_seconds)
        if not interval:
            return 0.0
        adopted_seconds = (1 - UNADOPTED_SHARE) * (latency - costs.durable_seconds)
        rollback_seconds = interval / 2 + latency - self.is_adoptable * adopted_seconds
        return (
            cost / interval
            + rollback_seconds / mean_seconds
            + min(1.0, latency / interval) * latency / 2 / self.seconds_between_process_failures
        )


class UploadModel:
    """Its delays are those of the measured machines, times the caller's delay_factor."""

    def __init__(self, loads: Iterable[MachineLoad], step_seconds: float) -> None:
        """Of many loads it keeps an even sample, with the one that needs the longest."""
        ordered = sorted(loads, key=lambda load: load.compute_waiting_seconds(1.0), reverse=True)
        self._loads = ordered[:: math.ceil(len(ordered) / MAX_LOAD_COUNT)]
        self._step_seconds = step_seconds
        self.fixed_seconds = FIXED_STEP_COUNT * step_seconds
        self.paced_delay_seconds = self._predict_sending_delay(0.0)

    def choose_gated_seconds(
        self, loss: LossModel, delay_factor: float, step_delay: float
    ) -> float:
        """Return the duration that loses the least time, or 0 if none fits."""
        seconds, fractions = loss.get_max_latency_seconds() - self.fixed_seconds, []
        while seconds >= self.fixed_seconds:
            costs = self.predict_gated_costs(seconds, delay_factor, step_delay)
            fractions.append((loss.compute_lost_fraction(costs), seconds))
            seconds /= DURATION_RATIO
        return min(fractions)[1] if fractions else 0.0

    def fit_step_delay(self, measured: UploadCosts, delay_factor: float) -> float:
        """Return the delay of each step that explains the costs of gated uploads, if any."""
        seconds = max(self.fixed_seconds, measured.latency_seconds - self.fixed_seconds)
        sending_delay = self.predict_gated_costs(seconds, delay_factor, 0.0).delay_seconds
        return max(0.0, measured.delay_seconds - sending_delay) * self._step_seconds / seconds

    def predict_gated_costs(
        self, seconds: float, delay_factor: float, step_delay: float
    ) -> UploadCosts:
        """What does not fit into the waits of that many seconds is sent during the steps."""
        predictions = []
        for rate in IDLE_BYTES_PER_SECOND:
            times = [min(seconds, load.compute_waiting_seconds(rate)) for load in self._loads]
            delay = delay_factor * self._predict_sending_delay(rate * seconds)
            delay += step_delay * max(times) / self._step_seconds
            latencies = (self.fixed_seconds + t for t in (max(times), statistics.fmean(times)))
            predictions.append((delay, *latencies))
        return UploadCosts(*map(statistics.fmean, zip(*predictions, strict=True)))

    def _predict_sending_delay(self, capacity_bytes: float) -> float:
        """capacity_bytes is what a machine could send in its waits if it never worked."""
        sizes = [max(0.0, size - capacity_bytes * share) for size, share in self._loads]
        sender_delay = SENDER_DELAY_SECONDS_PER_BYTE * max(sizes)
        return sender_delay + MEAN_DELAY_SECONDS_PER_BYTE * statistics.fmean(sizes)
