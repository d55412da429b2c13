"""Chooses between paced and gated uploads, and the duration of a gated one.

A gated upload delays the steps less, but commits later. See journal/gated-duration.md.
"""

import itertools
import statistics
from collections import deque
from collections.abc import Sequence

from stepmark.coordinator.checkpoint.receivers import compute_receiver_weights
from stepmark.coordinator.checkpoint.upload_model import (
    STEP_DELAY_SECONDS,
    LossModel,
    MachineLoad,
    UploadCosts,
    UploadModel,
)
from stepmark.coordinator.checkpoint.upload_samples import Cycle, UploadSamples, create_cycle
from stepmark.protocol.agent import AgentReport

MAX_DELAY_SHARE = 0.9
"""A gated upload that is predicted to keep more of a paced one's delay is not tried."""
PROBE_PERIOD = 32
"""The least number of commits from one upload in the mode that is not preferred to the next."""
FIRST_PROBE_PERIOD = 8
"""The same until that mode has a second sample, because the first may be an outlier."""
PROBE_LOSS_SHARE = 0.01
"""Probes of a much dearer mode are rarer, so that they add at most this share to the lost time."""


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
        self._part_sizes: list[int] = []
        """The stored bytes of each rank in the last commit."""
        self._gated_prior_seconds = 0.0
        self._last_upload: tuple[int, int, UploadSamples | None] = (0, 0, None)
        """The last commit's generation and step, and the samples that its delay belongs to."""
        self._cycle: Cycle | None = None
        """The last one of that generation."""
        self._commit_count = 0
        self._is_gating_chosen = False
        self._choice_counts = {is_gated: deque[int](maxlen=2) for is_gated in (False, True)}
        """By mode, _commit_count after its last choices, also if they gave no sample."""

    def add_commit(
        self,
        reports: Sequence[AgentReport],
        is_gated: bool,
        latencies: tuple[float, float],
        was_hurried: bool = False,
    ) -> None:
        """reports are those of the ranks, from just before the commit.

        Their snapshots have the steps of the previous upload, so a delay is known one commit late.
        """
        self._update_model(reports)
        snapshots = [report.upload.snapshot for report in reports if report.upload]
        first, logs = snapshots[0], [s.step_log for s in snapshots if s.step_log]
        generation, step, samples = self._last_upload
        if first.generation != generation:
            self._cycle = None
        elif len(logs) == len(reports) and logs[0].first_step == step:
            self._add_cycle(create_cycle(logs), samples)
        self._commit_count += 1
        self._choice_counts[self._is_gating_chosen].append(self._commit_count)
        samples = None if first.held or was_hurried else self._gated if is_gated else self._paced
        self._last_upload = first.generation, first.step, samples
        if samples:
            samples.latencies.append(latencies)

    def update_receiver_weights(self, reports: Sequence[AgentReport]) -> None:
        """Call it shortly before a snapshot: the slow machines change within tens of steps."""
        idle_seconds, sizes = self._measure_machines(reports)
        steal_fractions = {report.info.machine: report.steal_fraction for report in reports}
        usable_seconds = {m: idle * (1 - steal_fractions[m]) for m, idle in idle_seconds.items()}
        if usable_seconds:
            self.receiver_weights = compute_receiver_weights(usable_seconds, sizes)

    def estimate_delay(self, is_gated: bool) -> float | None:
        """Return the seconds that such an upload delays the job, or None before any sample.

        It sets the interval, so it counts a starved sender's lead before that is proven.
        """
        if not (self._paced.delays or self._gated.delays):
            return None
        paced_prior = self._model.paced_delay_seconds if self._model else 0.0
        if not is_gated:
            return self._paced.estimate_delay(paced_prior)
        delay = self._gated.estimate_delay(self._gated_prior_seconds)
        return max(delay, self._gated.estimate_whole_delay(paced_prior))

    def choose_gated_seconds(self, loss: LossModel) -> float:
        """Return the longest duration of the next upload, or 0 if it is not gated."""
        self.prefers_gating = self._is_gating_chosen = False
        if (model := self._model) is None or not model.paced_delay_seconds:
            return 0.0
        paced = self._paced.estimate_costs(
            UploadCosts(model.paced_delay_seconds, model.fixed_seconds, model.fixed_seconds)
        )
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
        gated_fraction = loss.compute_lost_fraction(self._gated.estimate_costs(predicted))
        self.prefers_gating = gated_fraction < paced_fraction
        may_gain = self.prefers_gating or loss.compute_lost_fraction(predicted) < paced_fraction
        is_probe = may_gain and self._is_probe_due(*sorted((gated_fraction, paced_fraction)))
        self._is_gating_chosen = self.prefers_gating != is_probe
        return seconds if self._is_gating_chosen else 0.0

    def _is_probe_due(self, preferred_fraction: float, other_fraction: float) -> bool:
        counts = self._choice_counts[not self.prefers_gating]
        count = self._commit_count - max(counts, default=0)
        if len(counts) < 2:
            return count + 1 >= FIRST_PROBE_PERIOD
        budget = PROBE_LOSS_SHARE * count * preferred_fraction
        return count + 1 >= PROBE_PERIOD and other_fraction - preferred_fraction <= budget

    def _add_cycle(self, cycle: Cycle | None, samples: UploadSamples | None) -> None:
        if cycle:
            # Steps that an upload has delayed would make an interval of steps seem longer.
            self.step_seconds = min(self.step_seconds, cycle.quiet_step_seconds)
            if samples:
                samples.delays.append(cycle.compute_delay(self._cycle))
            self._cycle = cycle

    def _update_model(self, reports: Sequence[AgentReport]) -> None:
        self.is_memory_bounded = any(report.is_memory_bounded for report in reports)
        self._part_sizes = [
            r.upload.prepared.stored_bytes if r.upload and r.upload.prepared else 0 for r in reports
        ]
        step_seconds = [report.step_times.step_seconds for report in reports if report.step_times]
        if step_seconds and (median := statistics.median(step_seconds)):
            idle_seconds, sizes = self._measure_machines(reports)
            loads = (MachineLoad(size, idle_seconds[m] / median) for m, size in sizes.items())
            self.step_seconds, self._model = median, UploadModel(loads, median)

    def _measure_machines(
        self, reports: Sequence[AgentReport]
    ) -> tuple[dict[str, float], dict[str, int]]:
        """Return the seconds of a step in which each machine's ranks all wait, and its bytes."""
        idle_seconds: dict[str, float] = {}
        sizes: dict[str, int] = {}
        # After a resize, the sizes of the last commit's parts stand in for the new ones.
        for report, size in zip(reports, itertools.cycle(self._part_sizes)):
            if times := report.step_times:
                machine, seconds = report.info.machine, times.idle_seconds
                idle_seconds[machine] = min(seconds, idle_seconds.get(machine, seconds))
                sizes[machine] = sizes.get(machine, 0) + size
        return idle_seconds, sizes
