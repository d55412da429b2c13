"""The intervals between checkpoints and between local snapshots that lose the least time."""

from typing import NamedTuple

from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ControlRecord

MINIMUM_INTERVAL_SECONDS = 1.0
MAX_CHECKPOINT_SECONDS = 600.0
LATENCY_FACTOR = 3
"""Workers measure the cost against steps that overlap no checkpoint, so there must be some."""
MINIMUM_COST_RATIO = 3
"""Below this ratio of the two costs, the commit after a failure outweighs the gain."""


class CheckpointCosts(NamedTuple):
    """The last measurements; 0 until there is one."""

    checkpoint_seconds: float = 0.0
    snapshot_seconds: float = 0.0
    latency_seconds: float = 0.0
    """From a snapshot to its commit."""


class Intervals(NamedTuple):
    checkpoint_seconds: float | None
    snapshot_seconds: float | None


def estimate_machine_loss_share(record: ControlRecord) -> float:
    """Return p, the share of failures that lose a machine's memory. It starts at one half."""
    return (record.machine_loss_count + 1) / (record.failure_count + 2)


def choose_intervals(config: JobConfig, record: ControlRecord, costs: CheckpointCosts) -> Intervals:
    if config.checkpoint_steps or config.checkpoint_seconds:
        return Intervals(config.checkpoint_seconds, config.snapshot_seconds)
    if not record.checkpoints:
        return Intervals(0.0, None)  # The first checkpoint measures the cost.
    cost, local_cost, latency = costs
    share, local_seconds = estimate_machine_loss_share(record), config.snapshot_seconds

    def compute_checkpoint_seconds(share: float) -> float:
        best = max(LATENCY_FACTOR * latency, config.get_best_interval(cost / share))
        return min(MAX_CHECKPOINT_SECONDS, max(MINIMUM_INTERVAL_SECONDS, best))

    if local_seconds is None and 0 < MINIMUM_COST_RATIO * local_cost <= cost:
        best = max(MINIMUM_INTERVAL_SECONDS, config.get_best_interval(local_cost / (1 - share)))
        local_seconds = best if best < compute_checkpoint_seconds(share) else None
    if local_seconds is None or not config.local_snapshots:
        return Intervals(compute_checkpoint_seconds(1.0), None)
    return Intervals(compute_checkpoint_seconds(share), local_seconds)
