"""Workers that start late, or whose import hangs or fails. The cluster checks every promise."""

import pytest

from stepmark.protocol.worker import WorkerLoaded
from tests.simulation import worker_model
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import find_agent, start_cluster


def restart_agent(cluster):
    host = find_agent(cluster, 0).host
    cluster.crash_node(host.processes["agent"])
    cluster.start(host)
    return host.processes["agent"]


def delay_imports(agent, get_seconds):
    """Only the process that is alive after the delay ends its import."""
    send = agent.send_from_worker

    def send_after_import(message):
        if isinstance(message, WorkerLoaded):
            agent.worker.call_later(get_seconds(), send, message)
        else:
            send(message)

    agent.send_from_worker = send_after_import
    agent.worker.kill()
    agent.worker = worker_model.WorkerProcess(agent)


@pytest.mark.parametrize(("idle_seconds", "expected_seconds"), [(1e9, 300), (0.0, 1800)])
def test_import_that_hangs_once_is_named_and_repeated(idle_seconds, expected_seconds):
    cluster = start_cluster(workers=1, coordinators=1, has_witnesses=False)
    agent, durations = restart_agent(cluster), iter([1e9, 0.0])
    agent.machine.idle_seconds = idle_seconds
    delay_imports(agent, lambda: next(durations))
    cluster.run_for(0.9 * expected_seconds)
    status = cluster.find_leader().get_status()
    assert (status.state, status.committed_step) == ("waiting", 4)
    assert status.message == f"waiting for the job's import on {agent.host.name}"
    cluster.run_to_end(timeout=0.3 * expected_seconds)


def test_import_that_always_takes_longer_than_its_timeout_ends():
    cluster = start_cluster(workers=1, coordinators=1, has_witnesses=False)
    delay_imports(restart_agent(cluster), lambda: 400.0)
    cluster.run_to_end(timeout=800.0)


@pytest.mark.parametrize("is_lasting", [False, True])
def test_import_error_fails_a_running_job_only_if_it_lasts(monkeypatch, is_lasting):
    cluster = start_cluster(workers=1)
    with monkeypatch.context() as patch:
        patch.setattr(worker_model, "LOADED", WorkerLoaded({}, "Stale file handle"))
        restart_agent(cluster)
        cluster.run_for((6 if is_lasting else 2.5) * FAILURE_TIMEOUT)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == ("failed" if is_lasting else "finished")


@pytest.mark.parametrize("is_launcher_alive", [False, True])
def test_local_snapshots_wait_for_an_agent_only_while_its_launcher_lives(is_launcher_alive):
    options = {"checkpoint_steps": 1000, "snapshot_seconds": 0.1}
    cluster = start_cluster(spares=1, step_count=100, options=options | {"checkpoint_steps": 4})
    cluster.relaunch_job(**options)
    cluster.run_until(lambda: len(cluster.list_events("snapshot")) > 8)
    host, step = find_agent(cluster, 1).host, cluster.list_events("snapshot")[-1]["step"]
    for node in [host.processes["agent"]] if is_launcher_alive else list(host.processes.values()):
        cluster.crash_node(node)
    cluster.run_for(1.5 * FAILURE_TIMEOUT)
    cluster.start(host)
    cluster.run_to_end()
    assert (max(cluster.checker.start_steps.values()) >= step) == is_launcher_alive
