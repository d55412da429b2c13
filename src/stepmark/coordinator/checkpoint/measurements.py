"""What a coordinator has measured of snapshots and uploads. A new generation starts with it."""

import statistics

from stepmark.coordinator.checkpoint.intervals import CheckpointCosts
from stepmark.coordinator.checkpoint.slow_machines import choose_slow_machines
from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.coordinator.scheduling.speeds import measure_ranks
from stepmark.protocol.agent import AgentReport, Upload

SNAPSHOT_QUANTILE = 0.9
"""The job waits for the longest pauses, but those of single machines are mostly hidden by waits."""


def estimate_snapshot_costs(uploads: list[Upload]) -> CheckpointCosts:
    """Return what the workers report. Only a leader's earlier estimate adds the upload's delay."""
    pauses = sorted(upload.snapshot.local_cost_seconds for upload in uploads)
    pause = pauses[int(SNAPSHOT_QUANTILE * len(pauses))]
    cost = statistics.median(upload.snapshot.cost_seconds for upload in uploads)
    return CheckpointCosts(max(cost, pause), pause)


class CommitMeasurements:
    """Only Checkpoints calls its methods."""

    def __init__(self) -> None:
        self.gauges: dict[str, float] = {}
        """For the status and the metrics. No decision reads them."""
        self._reported_costs = CheckpointCosts()
        self.costs = CheckpointCosts()
        """Of the upload mode that is preferred."""
        self.held_commit_seconds: float | None = None
        """The latency of the last commit that the ranks waited for."""
        self.upload_modes = UploadModes()
        self.slow_machines: frozenset[str] = frozenset()
        """They receive no fragments while the ranks step."""
        self.receiver_weights: dict[str, float] = {}
        """By machine, if the next upload is gated."""

    def add_snapshots(self, uploads: list[Upload], commit_seconds: float | None = None) -> None:
        """commit_seconds is None for local snapshots."""
        latency = self.costs.latency_seconds if commit_seconds is None else commit_seconds
        self._reported_costs = estimate_snapshot_costs(uploads)._replace(latency_seconds=latency)
        self.update_costs()
        if commit_seconds is not None and uploads[0].snapshot.held:
            self.held_commit_seconds = commit_seconds

    def estimate_checkpoint_seconds(self, is_gated: bool) -> float:
        """Return C for that mode, or 0 if this coordinator has measured no upload's delay."""
        delay = self.upload_modes.estimate_delay(is_gated)
        return 0.0 if delay is None else self._reported_costs.snapshot_seconds + delay

    def update_costs(self) -> None:
        """Call it after each choice of the mode, so that the interval assumes the same one."""
        reported = self._reported_costs
        cost = self.estimate_checkpoint_seconds(self.upload_modes.prefers_gating)
        self.costs = reported._replace(checkpoint_seconds=cost or reported.checkpoint_seconds)

    def select_receiver_weights(self, is_gated: bool) -> None:
        self.receiver_weights = self.upload_modes.receiver_weights if is_gated else {}

    def update_slow_machines(self, reports: list[AgentReport]) -> None:
        """Call this only when an attempt ends, because a change rebuilds every directive."""
        if (measured := measure_ranks(reports, minimum_samples=1)) is None:
            return
        cost, _, latency = self.costs
        slowdown = cost / latency if latency else 0.0
        work = zip(measured.machines, measured.work, strict=True)
        self.slow_machines = choose_slow_machines(work, self.slow_machines, slowdown)
