"""A job that emits faster than it commits. The cluster checks every promise as it runs."""

import pytest

from stepmark.worker import machine
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, start_cluster

LIMIT_BYTES = 100


@pytest.fixture(autouse=True)
def reduce_output_limits(monkeypatch):
    monkeypatch.setattr(machine, "OUTPUT_CHECKPOINT_BYTES", LIMIT_BYTES // 4)
    monkeypatch.setattr(machine, "OUTPUT_LIMIT_BYTES", LIMIT_BYTES, raising=False)


def get_uncommitted_size(cluster):
    sessions = cluster.sessions[max(cluster.sessions)].values() if cluster.sessions else ()
    outputs = [session._machine.output for session in sessions]
    return max((output.get_size() - output.committed_size for output in outputs), default=0)


@pytest.mark.parametrize("options", [{}, {"snapshot_seconds": 0.1}, {"trial_restore_seconds": 3.0}])
def test_uncommitted_output_is_bounded_with_slow_uploads(options):
    options = {"checkpoint_steps": None, "trial_restore_seconds": None, **options}
    cluster = Cluster(
        Settings(step_count=400, step_seconds=0.01, upload_seconds=1.0, options=options)
    )
    sizes = []

    def is_finished():
        sizes.append(get_uncommitted_size(cluster))
        return cluster.checker.newest and cluster.checker.newest.finished

    cluster.run_until(is_finished, timeout=600.0)
    assert LIMIT_BYTES <= max(sizes) <= 2 * LIMIT_BYTES
    assert not cluster.list_events("failure")
    assert len(cluster.list_events("trial")) == bool(options["trial_restore_seconds"])


def test_ranks_wait_without_a_failure_while_nothing_can_commit():
    cluster = start_cluster(step_count=200, step_seconds=0.05)
    hosts = cluster.list_hosts("storage")[:2]
    for host in hosts:
        host.disk.is_hung = True
    cluster.run_for(3 * LONG_WAIT_SECONDS)
    assert get_uncommitted_size(cluster) <= 2 * LIMIT_BYTES
    for host in hosts:
        host.disk.is_hung = False
    cluster.run_to_end()
    assert not cluster.list_events("failure")


def test_status_says_why_the_ranks_wait():
    cluster = start_cluster(step_count=200, step_seconds=0.05)
    for agent in cluster.list_nodes("agent"):
        agent.transfers.upload_seconds = 100.0
    cluster.run_until(lambda: "uncommitted output" in cluster.find_leader().get_status().message)


def test_uncommitted_steps_are_bounded_while_nothing_can_commit(monkeypatch):
    monkeypatch.setattr(machine, "OUTPUT_LIMIT_BYTES", 1 << 30)
    monkeypatch.setattr(machine, "UNCOMMITTED_STEP_LIMIT", 20, raising=False)
    cluster = start_cluster(step_count=400, step_seconds=0.05)
    for host in cluster.list_hosts("storage"):
        host.disk.is_full = True
    cluster.run_for(LONG_WAIT_SECONDS)
    status = cluster.find_leader().get_status()
    assert status.state == "waiting" and status.step - status.committed_step < 2 * 20
    for host in cluster.list_hosts("storage"):
        host.disk.is_full = False
    cluster.run_to_end()
    assert not cluster.list_events("failure")
