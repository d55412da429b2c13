"""The count of steps that a planned stop repeats, and the faults that permit another count."""

import pytest

from tests.audit.process_checks import check_planned_stops_exact
from tests.audit.scenario import Scenario, create_workload


def count_violations(repeated_count, options=(), generation_time=13, kill_time=14):
    scenario = Scenario(1, create_workload(1, world_size=3), True, options, ())
    history = [
        {"kind": "apply", "generation": 1, "rank": 0, "step": 4 + repeated_count, "time": 10.5},
        {"kind": "fault", "name": "drain", "target": 0, "start": 10, "time": 11},
        {"kind": "fault", "name": "kill_worker", "target": 0, "start": kill_time, "time": 15},
        {"kind": "logged", "event": "generation", "generation": 2, "time": generation_time},
        {"kind": "restore", "generation": 2, "step": 5, "time": 16},
    ]
    return len(list(check_planned_stops_exact(scenario, history, None)))


def test_drain_repeats_exactly_one_step():
    assert [count_violations(count) for count in range(3)] == [1, 0, 1]


def test_drain_without_replay_check_repeats_no_step():
    assert [count_violations(count, ("--no-replay-check",)) for count in range(3)] == [0, 1, 1]


@pytest.mark.parametrize(
    ("generation_time", "kill_time", "violation_count"), [(13, 12, 0), (13, 14, 1), (10.8, 12, 1)]
)
def test_only_a_fault_before_the_next_generation_permits_repeated_steps(
    generation_time, kill_time, violation_count
):
    assert count_violations(3, (), generation_time, kill_time) == violation_count
