"""The checkpoint before a value that is not finite reaches the archive, and stays there."""

from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint import attempt
from stepmark.coordinator.checkpoint.non_finite import keep_finite_checkpoints
from stepmark.protocol.agent import Failure
from stepmark.protocol.control import Command
from stepmark.quorum.non_finite import SUM_NAME, NonFiniteValue
from tests.simulation.scenario_steps import find_agent
from tests.simulation.test_archive_scenarios import (
    create_cluster,
    delay_next_request,
    wait_for_final_status,
)


@pytest.fixture
def reported_values(monkeypatch):
    """The list that each later snapshot reports."""
    values = []

    def keep_checkpoints(record, snapshots, has_archive):
        reports = [SimpleNamespace(non_finite=values, final=snapshots[0].final)]
        return keep_finite_checkpoints(record, reports, has_archive)

    monkeypatch.setattr(attempt, "keep_finite_checkpoints", keep_checkpoints)
    return values


@pytest.mark.parametrize("archive_seconds", [0.01, 1000.0])
@pytest.mark.parametrize("ending", ["stop", "failure"])
def test_every_ending_archives_the_checkpoint_before_a_lasting_value(
    reported_values, ending, archive_seconds
):
    cluster = create_cluster(
        {"step_count": 200}, checkpoint_steps=20, archive_seconds=archive_seconds
    )
    reported_values.append(NonFiniteValue(3, 1, 0, SUM_NAME, has_ended=True))
    cluster.run_until_step(40)
    reported_values.append(NonFiniteValue(40, 1, 0, SUM_NAME))
    if ending == "stop":
        cluster.send_command(Command("stop"))
    else:
        cluster.run_until_step(60)
        generation = cluster.checker.newest.version.generation
        find_agent(cluster, 1).send_from_worker(Failure(generation, "fatal", 60, "diverged"))
    status = wait_for_final_status(cluster)
    assert status.non_finite[-1].is_pinned and not status.archive.is_abandoned
    assert cluster.archive_store.list_steps(only_milestones=True) == [40]
    assert cluster.archive_store.record.outcome.state == status.state


@pytest.mark.parametrize(("method", "prefix"), [("write", "record"), ("delete", "record")])
def test_checkpoint_that_is_pinned_during_its_own_copy_stays_archived(
    reported_values, method, prefix
):
    cluster = create_cluster({"step_count": 200}, checkpoint_steps=20)
    cluster.run_until(lambda: cluster.list_events("archive"))
    delay_next_request(cluster, method, prefix, 20.0)
    step = cluster.find_leader().machine.leader.archive.copy.checkpoint.step
    reported_values.append(NonFiniteValue(step, 1, 0, SUM_NAME))
    cluster.run_to_end()
    wait_for_final_status(cluster)
    assert cluster.archive_store.list_steps(only_milestones=True) == [step]
