"""A worker's suspension is measured from its start, not from the worker's last progress."""

import math

import pytest
from msgspec.structs import replace

from stepmark.agent.machine import AgentMachine, KillWorker
from stepmark.protocol.progress import Progress
from tests.unit.failures.test_failure_detector import (
    GENERATION,
    STEP,
    create_detector,
    create_report,
)

FAILURE_TIMEOUT = 5.0
SUSPENSION_TIME = 100


def run_agent(progress, suspended_seconds):
    """Yield the time and the actions of each tick. The worker's progress never changes."""
    machine = AgentMachine(create_report(0).info, FAILURE_TIMEOUT)
    for now in range(3 * SUSPENSION_TIME):
        is_suspended = 0 < now - SUSPENSION_TIME <= suspended_seconds
        yield now, machine.handle_tick(now, replace(progress, suspended=is_suspended))


@pytest.mark.parametrize(("suspended_seconds", "expected_times"), [(1, []), (5, []), (10, [106])])
def test_idle_worker_is_killed_only_after_a_long_suspension(suspended_seconds, expected_times):
    ticks = run_agent(Progress(), suspended_seconds)
    assert [now for now, actions in ticks if KillWorker() in actions] == expected_times


def find_eviction_time(suspended_seconds, world_size):
    detector = create_detector(failure_timeout=FAILURE_TIMEOUT)
    for now, actions in run_agent(Progress(GENERATION, "stepping", STEP), suspended_seconds):
        report = replace(actions[-1].message, generation=GENERATION, idle_seconds=0.0)
        peers = [create_report(rank, now, waiting_for=0) for rank in range(1, world_size)]
        if diagnosis := detector.diagnose_failure(now, [report, *peers], now):
            assert (diagnosis.cause, diagnosis.ranks) == ("straggler", (0,))
            return now
    return None


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize("suspended_seconds", [1, 4])
def test_rank_in_a_long_step_survives_a_brief_suspension(suspended_seconds, world_size):
    assert find_eviction_time(suspended_seconds, world_size) is None


@pytest.mark.parametrize(("world_size", "expected_time"), [(1, 202), (2, 105)])
def test_rank_in_a_long_step_is_evicted_after_a_long_suspension(world_size, expected_time):
    """Without a waiting peer, the time before the suspension adds to the cost of a rollback."""
    assert find_eviction_time(math.inf, world_size) == expected_time
