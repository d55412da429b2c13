"""A gated upload may pause for minutes, unless something waits for its commit."""

import pytest

from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.protocol.control import Command
from tests.simulation.scenario_steps import find_agent, start_cluster
from tests.simulation.test_fragment_repair_scenarios import OPTIONS
from tests.simulation.test_reclaim_scenarios import start_fleet

GATED_SECONDS = 200.0


def start_job(monkeypatch, **options):
    monkeypatch.setattr(UploadModes, "choose_gated_seconds", lambda *_: GATED_SECONDS)
    cluster = start_cluster(step_count=100_000, storage_nodes=4, options=options)
    agent = find_agent(cluster, 0)
    agent.transfers.upload_seconds = 1e6
    return cluster, agent


def start_paused_upload(monkeypatch):
    """Return the cluster and an agent whose upload has made no progress for 100 s."""
    cluster, agent = start_job(monkeypatch, checkpoint_steps=None, checkpoint_seconds=1.0)
    cluster.run_for(100)
    assert agent.machine.buffers.running_upload and not cluster.list_events("abort")
    assert agent.machine.directive.permit.gated_seconds == GATED_SECONDS
    return cluster, agent


def test_upload_without_progress_is_aborted_after_its_schedule(monkeypatch):
    cluster, _ = start_paused_upload(monkeypatch)
    cluster.run_until(lambda: cluster.list_events("abort"), timeout=GATED_SECONDS)


def test_requested_snapshot_ends_the_gating_of_the_previous_one(monkeypatch):
    cluster, agent = start_job(monkeypatch, checkpoint_steps=50, snapshot_seconds=0.1)
    cluster.run_until(lambda: agent.machine.buffers.running_upload)
    attempt = agent.machine.directive.permit.attempt
    assert agent.machine.directive.permit.gated_seconds == GATED_SECONDS
    cluster.run_until(lambda: not agent.machine.directive.permit.gated_seconds)
    assert agent.machine.directive.permit.attempt == attempt


@pytest.mark.parametrize(("loss_count", "gated_seconds"), [(1, GATED_SECONDS), (2, 0)])
def test_checkpoint_that_replaces_repairs_is_gated_unless_data_is_at_risk(
    monkeypatch, loss_count, gated_seconds
):
    """The parity is 4, and too few agents are idle for the parts of the 11 ranks."""
    monkeypatch.setattr(UploadModes, "choose_gated_seconds", lambda *_: GATED_SECONDS)
    cluster = start_fleet(13, 11, options=OPTIONS)
    cluster.run_for(3.0)
    idle = [a.host for a in cluster.list_nodes("agent") if not a.machine.directive.assignment]
    for host in idle[:loss_count]:
        cluster.lose_host(host)
    agent = find_agent(cluster, 0)
    cluster.run_until(lambda: agent.machine.buffers.running_upload)
    assert agent.machine.directive.permit.gated_seconds == gated_seconds


@pytest.mark.parametrize("action", ["checkpoint", "stop", "drain"])
def test_command_ends_the_gating_and_restarts_the_timeout(monkeypatch, action):
    cluster, agent = start_paused_upload(monkeypatch)
    attempt = agent.machine.directive.permit.attempt
    machine = cluster.list_hosts("storage")[-1].name if action == "drain" else ""
    cluster.send_command(Command(action, step=cluster.get_committed_step() + 1, machine=machine))
    cluster.run_for(1)
    permit = agent.machine.directive.permit
    assert (permit.attempt, permit.gated_seconds, permit.hold) == (attempt, 0, action == "stop")
    cluster.run_until(lambda: cluster.list_events("abort"), timeout=30)


@pytest.mark.parametrize(
    "options",
    [
        {"checkpoint_steps": 30},
        {"checkpoint_steps": None, "checkpoint_seconds": 10.0},
        {"checkpoint_steps": None, "checkpoint_seconds": 10.0, "snapshot_seconds": 3.0},
    ],
    ids=["steps", "seconds", "local_snapshots"],
)
def test_receivers_are_weighted_once_and_shortly_before_each_snapshot(monkeypatch, options):
    times = []
    monkeypatch.setattr(UploadModes, "choose_gated_seconds", lambda *_: GATED_SECONDS)
    cluster = start_cluster(step_count=100_000, storage_nodes=4, options=options)
    cluster.run_until(lambda: cluster.list_events("commit"))
    monkeypatch.setattr(
        UploadModes, "update_receiver_weights", lambda *_: times.append(cluster.loop.now)
    )
    agent = find_agent(cluster, 0)
    for count in (1, 2, 3):
        cluster.run_until(lambda: not agent.machine.buffers.running_upload)
        cluster.run_until(lambda: agent.machine.buffers.running_upload)
        assert len(times) == count and 0.2 < cluster.loop.now - times[-1] < 2
