import pytest

from stepmark.coordinator.checkpoint.intervals import CheckpointCosts, choose_intervals
from stepmark.protocol.config import JobConfig
from stepmark.quorum.failure_log import FailureLog
from stepmark.quorum.record import Checkpoint, Version
from tests.records import build_record

RECORD = build_record(1, Version(1, 1), 1, (1, 2, 3), checkpoints=(Checkpoint(1, 1, 1, 0.0, ()),))


@pytest.mark.parametrize(
    ("options", "cost", "failures", "expected"),
    [
        ({}, 1.0, (0, 0), (207.8, 41.6)),
        ({}, 1.0, (6, 1), (293.9, 33.9)),
        ({}, 1.0, (98, 0), (600.0, 29.5)),
        ({}, 1.0, (98, 98), (147.0, None)),
        ({}, 0.05, (0, 0), (32.9, None)),
        ({"local_snapshots": False}, 1.0, (0, 0), (147.0, None)),
        ({"checkpoint_seconds": 90.0}, 1.0, (0, 0), (90.0, None)),
        ({"checkpoint_steps": 9, "snapshot_seconds": 5.0}, 1.0, (0, 0), (None, 5.0)),
    ],
)
def test_intervals(options, cost, failures, expected):
    record = RECORD.replace_diagnostics(failure_count=failures[0], machine_loss_count=failures[1])
    intervals = choose_intervals(JobConfig(**options), record, CheckpointCosts(cost, 0.04))
    assert tuple(seconds and round(seconds, 1) for seconds in intervals) == expected


@pytest.mark.parametrize(("latency", "expected"), [(40.0, (80, None)), (70.0, (114, 72))])
def test_long_latency_enables_local_snapshots_of_a_similar_cost(latency, expected):
    intervals = choose_intervals(JobConfig(), RECORD, CheckpointCosts(0.3, 0.12, latency))
    assert tuple(seconds and round(seconds) for seconds in intervals) == expected


def test_commit_that_waited_for_a_long_step_keeps_the_interval_within_its_limit():
    costs = CheckpointCosts(1.0, latency_seconds=500.0)
    assert choose_intervals(JobConfig(), RECORD, costs).checkpoint_seconds == 600.0


@pytest.mark.parametrize(
    ("times", "running_seconds", "costs", "expected"),
    [
        ((), 24, CheckpointCosts(0.026), 23.7),
        ((12,), 12, CheckpointCosts(0.026), 16.8),  # sqrt(2 * 0.026 * (10_800 + 12) / 2)
        ((12, 24), 24, CheckpointCosts(0.026), 13.7),
        ((12, 24, 36), 36, CheckpointCosts(0.026), 1.0),
        ((12, 24, 36), 3612, CheckpointCosts(0.026), 9.7),
        ((12, 24, 36), 30_000, CheckpointCosts(0.026), 23.0),
        ((12, 24, 36), 40_000, CheckpointCosts(0.026), 23.7),
        ((9_000, 50_000, 50_012, 50_024), 50_024, CheckpointCosts(0.026), 1.0),
        ((12, 24, 36), 36, CheckpointCosts(1.0, latency_seconds=5.0), 3.5),
    ],
)
def test_interval_follows_a_burst_of_failures_and_recovers(times, running_seconds, costs, expected):
    log = FailureLog(running_seconds=running_seconds, interruption_times=times)
    intervals = choose_intervals(JobConfig(), RECORD.replace_diagnostics(failure_log=log), costs)
    assert round(intervals.checkpoint_seconds, 1) == expected
