"""Chooses between paced and gated uploads, and the duration of a gated one.

A gated upload delays the steps less, but commits later. See journal/gated-duration.md.
"""

import statistics
from collections.abc import Sequence

from stepmark.coordinator.checkpoint.receivers import compute_receiver_weights
from stepmark.coordinator.checkpoint.upload_model import (
    STEP_DELAY_SECONDS,
    LossModel,
    MachineLoad,
    UploadCosts,
    UploadModel,
)
from stepmark.coordinator.checkpoint.upload_samples import UploadSamples, create_sample
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.progress import StepTotals

MAX_DELAY_SHARE = 0.9
"""A gated upload that is predicted to keep more of a paced one's delay is not tried."""
MAX_WORK_DELAY_RATIO = 6
"""Paced uploads have delayed jobs by 2 to 5 times the delay of their mean rank."""
PROBE_PERIOD = 32


class UploadModes:
    def __init__(self) -> None:
        self.receiver_weights: dict[str, float] = {}
        self.step_seconds = 0.0
        self.is_memory_bounded = False
        """Whether some rank has no buffer for a local snapshot during an upload."""
        self.prefers_gating = False
        """The result of the last choice, unless that was a probe of the other mode."""
        self._paced, self._gated = UploadSamples(), UploadSamples()
        self._model: UploadModel | None = None
        self._gated_prior_seconds = 0.0
        self._generation, self._totals = 0, StepTotals()
        self._unmatched_cycle: StepTotals | None = None
        """With a paced upload that had no usable quiet steps before it."""
        self._commit_count = 0

    def add_commit(
        self,
        reports: Sequence[AgentReport],
        is_gated: bool,
        latencies: tuple[float, float],
        was_hurried: bool = False,
    ) -> None:
        """reports are those of the ranks, from just before the commit."""
        self._update_model(reports)
        snapshot = next(report.upload.snapshot for report in reports if report.upload)
        is_first = snapshot.generation != self._generation
        totals = StepTotals(*map(sum, zip(*(r.progress.totals for r in reports), strict=True)))
        cycle = totals if is_first else totals.subtract_totals(self._totals)
        unmatched, self._unmatched_cycle = self._unmatched_cycle, None
        self._generation, self._totals = snapshot.generation, totals
        self._commit_count += 1
        if quiet_count := cycle.step_count - cycle.busy_step_count:
            # Steps that an upload has delayed would make an interval of steps seem longer.
            quiet_seconds = cycle.work_seconds + cycle.exchange_seconds - cycle.busy_step_seconds
            self.step_seconds = min(self.step_seconds, max(0.0, quiet_seconds / quiet_count))
        if unmatched and not is_first and (sample := create_sample(unmatched, cycle, len(reports))):
            self._paced.delays.append(sample)
        if snapshot.held or was_hurried:
            return
        samples = self._gated if is_gated else self._paced
        samples.latencies.append(latencies)
        # A generation's first steps are slow for other reasons, such as page faults.
        if not is_first and (sample := create_sample(cycle, cycle, len(reports))):
            samples.delays.append(sample)
        elif not (is_gated or samples.delays):
            self._unmatched_cycle = cycle

    def estimate_delay(self, is_gated: bool) -> float | None:
        """Return the seconds that such an upload delays the job, or None before any sample."""
        if not (self._paced.delays or self._gated.delays):
            return None
        if is_gated:
            return self._gated.estimate_delay(self._gated_prior_seconds)
        return self._paced.estimate_delay(self._get_paced_prior())

    def choose_gated_seconds(self, loss: LossModel) -> float:
        """Return the longest duration of the next upload, or 0 if it is not gated."""
        self.prefers_gating = False
        if (model := self._model) is None or not model.paced_delay_seconds:
            return 0.0
        paced_prior = UploadCosts(self._get_paced_prior(), model.fixed_seconds, model.fixed_seconds)
        paced = self._paced.estimate_costs(paced_prior)
        factor = paced.delay_seconds / model.paced_delay_seconds
        # Where paced uploads cost more than predicted, hosts are contended, and all traffic does.
        step_delay = prior_step_delay = STEP_DELAY_SECONDS * max(1.0, factor)
        if self._gated.delays:
            measured = self._gated.estimate_costs(UploadCosts(self._gated_prior_seconds, 0.0, 0.0))
            step_delay = max(step_delay, model.fit_step_delay(measured, factor))
        if not (seconds := model.choose_gated_seconds(loss, factor, step_delay)):
            return 0.0
        # The prior depends on no gated sample, so that an outlier cannot confirm itself.
        predicted = model.predict_gated_costs(seconds, factor, prior_step_delay)
        self._gated_prior_seconds = predicted.delay_seconds
        if predicted.delay_seconds >= MAX_DELAY_SHARE * paced.delay_seconds:
            return 0.0
        paced_fraction = loss.compute_lost_fraction(paced)
        gated = self._gated.estimate_costs(predicted)
        self.prefers_gating = loss.compute_lost_fraction(gated) < paced_fraction
        may_gain = self.prefers_gating or loss.compute_lost_fraction(predicted) < paced_fraction
        is_probe = may_gain and self._commit_count % PROBE_PERIOD == 0
        return seconds if self.prefers_gating != is_probe else 0.0

    def _get_paced_prior(self) -> float:
        """With a free core, one sample of the mean rank's work shows that the model is too high."""
        seconds = self._model.paced_delay_seconds if self._model else 0.0
        if self._paced.delays:
            return min(seconds, MAX_WORK_DELAY_RATIO * self._paced.estimate_work_delay())
        return seconds

    def _update_model(self, reports: Sequence[AgentReport]) -> None:
        self.is_memory_bounded = any(report.is_memory_bounded for report in reports)
        idle_seconds: dict[str, float] = {}
        sizes: dict[str, int] = {}
        step_seconds = []
        for report in reports:
            if (times := report.step_times) and report.upload and report.upload.prepared:
                machine, seconds = report.info.machine, times.idle_seconds
                # A gate is open only while all ranks of its machine wait.
                idle_seconds[machine] = min(seconds, idle_seconds.get(machine, seconds))
                sizes[machine] = sizes.get(machine, 0) + report.upload.prepared.stored_bytes
                step_seconds.append(times.step_seconds)
        if step_seconds and (median := statistics.median(step_seconds)):
            loads = (MachineLoad(size, idle_seconds[m] / median) for m, size in sizes.items())
            self.step_seconds, self._model = median, UploadModel(loads, median)
            self.receiver_weights = compute_receiver_weights(idle_seconds, sizes)
