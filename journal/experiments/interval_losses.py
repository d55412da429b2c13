"""Projects the lost time of the automatic intervals, and of the best ones that a search finds.

python -m journal.experiments.interval_losses
"""

from itertools import pairwise, product

import numpy as np

from stepmark.coordinator.checkpoint.intervals import CheckpointCosts, choose_intervals
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import (
    Checkpoint,
    ControlRecord,
    DiagnosticsSection,
    IndexSection,
    LaunchSection,
    MembershipSection,
    Version,
)

CONFIG = JobConfig()
RECOVERY_SECONDS = 8.0


def compute_lost_fraction(costs, share, seconds, local_times):
    """share is p. local_times are those of the local snapshots within an interval of seconds."""
    gaps = [end - start for start, end in pairwise([0.0, *local_times, seconds])]
    rollback_seconds = share * (seconds / 2 + costs.latency_seconds)
    rollback_seconds += (1 - share) * sum(gap**2 for gap in gaps) / (2 * seconds)
    cost = costs.checkpoint_seconds + len(local_times) * costs.snapshot_seconds
    return cost / seconds + (rollback_seconds + RECOVERY_SECONDS) / CONFIG.seconds_between_failures


def print_row(costs, share):
    counts = {"failure_count": 998, "machine_loss_count": round(1000 * share) - 1}
    checkpoints = (Checkpoint(1, 1, 1, 0.0, ()),)
    record = ControlRecord(
        1,
        Version(1, 1),
        diagnostics=DiagnosticsSection(**counts),
        launch=LaunchSection(world_size=1),
        membership=MembershipSection(voters=(1, 2, 3)),
        index=IndexSection(checkpoints=checkpoints),
    )
    seconds, gap = choose_intervals(CONFIG, record, costs)
    times = list(np.arange(gap, seconds - gap / 4, gap)) if gap else []
    first_time = max(gap or 0, costs.latency_seconds)
    later_times = list(np.arange(first_time, seconds - gap / 4, gap)) if gap else []
    best = min(
        compute_lost_fraction(costs, share, interval, np.linspace(0, interval, count + 2)[1:-1])
        for interval, count in product(range(int(costs.latency_seconds), 600), range(20))
    )
    before, after = (compute_lost_fraction(costs, share, seconds, t) for t in (later_times, times))
    cells = [*costs, share, f"{seconds:.0f}, {gap or 0:.0f}"]
    print("|", " | ".join([*map(str, cells), *(f"{f:.3%}" for f in (before, after, best))]), "|")


if __name__ == "__main__":
    pairs = [(0.1, 0.02), (0.3, 0.05), (0.3, 0.12), (1.6, 0.12)]
    for pair, latency_seconds, share in product(pairs, (40, 70), (0.25, 0.5, 0.99)):
        print_row(CheckpointCosts(*pair, latency_seconds), share)
