"""Waits and restarts that must end, or say why they do not. The cluster checks every promise."""

import pytest

from stepmark.protocol.worker import ProgressMessage
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, find_agent, start_cluster
from tests.simulation.worker_model import Session


def get_message(cluster):
    return cluster.find_leader().get_status().message


def test_status_keeps_the_reason_while_a_milestone_is_repeated():
    cluster = start_cluster(options={"milestone_steps": 6, "checkpoint_steps": 4})
    for host in cluster.list_hosts("storage"):
        host.disk.is_full = True
    cluster.run_until(lambda: len(cluster.list_events("milestone_retry")) == 2)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 3)
    assert "storage nodes accept fragments" in get_message(cluster)
    for host in cluster.list_hosts("storage"):
        host.disk.is_full = False
    cluster.run_until_step(6)
    cluster.run_for(0.1)
    assert get_message(cluster) == ""


def test_milestone_waits_for_a_rank_that_works_after_its_last_collective(monkeypatch):
    run_step = Session._run_step

    def run_step_and_evaluate(session):
        yield from run_step(session)
        if (session._rank, session._machine.step) == (0, 5):
            yield from session._wait_until(lambda _: False, LONG_WAIT_SECONDS)

    monkeypatch.setattr(Session, "_run_step", run_step_and_evaluate)
    cluster = Cluster(Settings(options={"milestone_steps": 6, "step_timeout": 1000.0}))
    cluster.run_to_end()
    assert (cluster.list_events("abort"), list(cluster.checker.start_steps)) == ([], [1])


@pytest.mark.parametrize(("workers", "spares"), [(1, 0), (2, 0), (3, 2)])
def test_agent_that_is_killed_at_one_step_each_time_fails_the_job(monkeypatch, workers, spares):
    cluster = start_cluster(workers=workers, spares=spares)

    def kill_agent(session):
        if (session._rank, session._machine.step) == (0, 7):
            host = session.worker.host
            cluster.loop.schedule(0.0, None, cluster.crash_node, host.processes["agent"])
            cluster.loop.schedule(0.1, None, cluster.start, host)
            yield from session._wait_until(lambda _: False)

    monkeypatch.setattr(Session, "_inject_error", kill_agent)
    cluster.run_until(lambda: cluster.checker.newest.outcome, timeout=600.0)
    assert "its agent was killed" in cluster.checker.newest.outcome.message
    assert len(cluster.list_events("failure")) <= 24


def test_agent_that_falls_silent_at_one_step_each_time_fails_the_job(monkeypatch):
    cluster = start_cluster(workers=1)

    def isolate_agent(session):
        if session._machine.step == 7:
            pairs = cluster.partition_network([session.worker.host])
            cluster.loop.schedule(3.0, None, cluster.network.partitions.remove, pairs)
            yield from session._wait_until(lambda _: False)

    monkeypatch.setattr(Session, "_inject_error", isolate_agent)
    cluster.run_until(lambda: cluster.checker.newest.outcome, timeout=600.0)
    assert cluster.checker.newest.outcome.message.startswith("24 failures without a new checkpoint")


def move_rank_to_spare(cluster):
    """Return once the spare has reported that its download fails."""
    cluster.destroy_host(find_agent(cluster, 0).host)
    [agent] = cluster.list_nodes("agent")
    cluster.run_until(lambda: agent.machine.directive.assignment)
    cluster.run_for(FAILURE_TIMEOUT / 2)  # The end of a cancelled preload clears restore_error.
    agent.machine.restore_error = "the part is on unavailable storage nodes"
    cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.list_events("failure")) == 1


def test_rank_leaves_a_spare_that_cannot_reach_the_storage_nodes():
    cluster = start_cluster(workers=1, spares=1)
    [spare] = set(cluster.list_hosts("agent")) - {find_agent(cluster, 0).host}
    cluster.network.partitions.append({(spare, host) for host in cluster.list_hosts("storage")})
    move_rank_to_spare(cluster)
    assert get_message(cluster).startswith(f"{spare.name} cannot reach storage nodes that are up")
    cluster.add_hosts([("agent",)])
    cluster.run_to_end()


def test_rank_stays_while_no_machine_could_read_its_part():
    cluster = start_cluster(workers=1, spares=1)
    for host in cluster.list_hosts("storage"):
        host.disk.unreadable = set(host.disk.fragments)
    move_rank_to_spare(cluster)
    cluster.add_hosts([("agent",)])
    cluster.run_for(10 * FAILURE_TIMEOUT)
    assert len(cluster.list_events("failure")) == 1
    assert get_message(cluster) == "the part is on unavailable storage nodes"


def test_progress_of_the_index_is_no_blocked_download():
    cluster = start_cluster(workers=1, spares=1)
    [spare] = set(cluster.list_hosts("agent")) - {find_agent(cluster, 0).host}
    cluster.network.partitions.append({(spare, host) for host in cluster.list_hosts("storage")})
    cluster.destroy_host(find_agent(cluster, 0).host)
    [agent] = cluster.list_nodes("agent")
    cluster.run_until(lambda: agent.machine.directive.assignment)
    # The end of the cancelled early download would clear the progress text.
    cluster.run_until(lambda: len(cluster.list_events("download")) == 2)
    agent.send_from_worker(ProgressMessage("Indexing shards 1/1"))
    cluster.add_hosts([("agent",)])
    cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.list_events("failure")) == 1
    assert get_message(cluster) == "Indexing shards 1/1"
