"""A launcher that has seen generation 2 gets a final state from an older one."""

import pytest

from stepmark.launch.launcher import retain_progress
from stepmark.protocol.control import FINAL_STATES, JobStatus

RUNNING = JobStatus(state="running", generation=2, is_leader=True, has_quorum=True)


@pytest.mark.parametrize("state", FINAL_STATES)
@pytest.mark.parametrize("generation", [1, 2])
def test_outcome_of_a_leader_without_a_quorum_needs_the_newest_generation(state, generation):
    status = retain_progress(RUNNING, JobStatus(state=state, generation=generation, is_leader=True))
    assert status.state == (state if generation == 2 else "recovering")


@pytest.mark.parametrize("generation", [0, 1])
def test_failure_to_elect_a_leader_is_kept(generation):
    status = retain_progress(RUNNING, JobStatus(state="failed", generation=generation))
    assert status.state == "failed"
