"""The intervals between checkpoints and between local snapshots that lose the least time."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.protocol.config import JobConfig
from stepmark.quorum.failure_log import FailureLog
from stepmark.quorum.record import ControlRecord

MINIMUM_INTERVAL_SECONDS = 1.0
MAX_CHECKPOINT_SECONDS = 600.0
LATENCY_FACTOR = 1.5
"""Workers measure the cost against steps that overlap no checkpoint, so there must be some."""
MINIMUM_COST_RATIO = 3
"""Below this ratio of the two costs, the commit after a failure outweighs the gain."""
MINIMUM_GAP_COUNT = 2
"""Two failures in quick succession are too often chance to show a rate."""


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
    return (record.diagnostics.machine_loss_count + 1) / (record.diagnostics.failure_count + 2)


def estimate_seconds_between_failures(log: FailureLog) -> float:
    """Return the least mean gap of the last 3 or more failures. It grows once they have ended."""
    times = reversed(log.interruption_times[:-MINIMUM_GAP_COUNT])
    return min(
        (
            (log.running_seconds - time) / count
            for count, time in enumerate(times, MINIMUM_GAP_COUNT)
        ),
        default=math.inf,
    )


def estimate_mean_gap(config: JobConfig, log: FailureLog) -> float:
    """Return the seconds between failures to plan for, from the first failure on.

    The configured value counts as one observed gap. See journal/hedged-restores.md.
    """
    configured = config.seconds_between_failures
    posterior = (configured + log.running_seconds) / (1 + len(log.interruption_times))
    return min(configured, posterior, estimate_seconds_between_failures(log))


def choose_intervals(config: JobConfig, record: ControlRecord, costs: CheckpointCosts) -> Intervals:
    if config.checkpoint_steps or config.checkpoint_seconds:
        return Intervals(config.checkpoint_seconds, config.snapshot_seconds)
    if not record.checkpoints:
        return Intervals(0.0, None)  # The first checkpoint measures the cost.
    cost, local_cost, latency = costs
    share, local_seconds = estimate_machine_loss_share(record), config.snapshot_seconds
    observed_seconds = estimate_seconds_between_failures(log := record.diagnostics.failure_log)
    if (mean_seconds := estimate_mean_gap(config, log)) < config.seconds_between_failures:
        config = replace(config, seconds_between_failures=mean_seconds)
    # A checkpoint must commit before the next failure, whatever it costs.
    max_seconds = min(MAX_CHECKPOINT_SECONDS, max(observed_seconds - latency, cost) / 2)
    min_seconds = LATENCY_FACTOR * latency

    def compute_checkpoint_seconds(share: float) -> float:
        best = max(min_seconds, config.get_best_interval(cost / share))
        return max(MINIMUM_INTERVAL_SECONDS, min(max_seconds, best))

    # A long latency keeps checkpoints apart as a higher cost would.
    required_cost = MINIMUM_COST_RATIO * local_cost
    may_gain = required_cost <= cost or config.get_best_interval(required_cost) <= min_seconds
    if local_seconds is None and local_cost > 0 and may_gain:
        best = max(MINIMUM_INTERVAL_SECONDS, config.get_best_interval(local_cost / (1 - share)))
        local_seconds = best if best < compute_checkpoint_seconds(share) else None
    if local_seconds is None or not config.local_snapshots:
        return Intervals(compute_checkpoint_seconds(1.0), None)
    return Intervals(compute_checkpoint_seconds(share), local_seconds)
