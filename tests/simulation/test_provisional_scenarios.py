"""Workers that restore a snapshot while a recovery commits it."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import Command
from stepmark.protocol.prestart import SetupComplete
from stepmark.protocol.timeline_builder import load_timeline
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation import test_adoption_scenarios as adoption
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import find_agent, heal_network
from tests.simulation.test_local_snapshot_scenarios import (
    COMMITTED_STEP,
    get_set_step,
    list_restart_steps,
    start_cluster,
    start_slow_upload,
)
from tests.simulation.violations import Violation
from tests.simulation.worker_model import WorkerProcess

WORKER_COUNT = 3


def block_commit(cluster):
    cluster.network.filters.append(lambda _, __, message: isinstance(message, ConfirmFragments))


def run_until_restored(cluster):
    cluster.run_until(lambda: len(cluster.list_events("provisional")) == WORKER_COUNT)
    cluster.run_for(0.2)
    assert list(cluster.checker.start_steps) == [1]


def start_blocked_recovery(**settings):
    """Return the cluster and the ranks' agents, whose workers have restored the newest set."""
    cluster = start_cluster(**settings)
    agents = [find_agent(cluster, rank) for rank in range(WORKER_COUNT)]
    block_commit(cluster)
    agents[1].kill_worker()
    run_until_restored(cluster)
    assert cluster.get_committed_step() == COMMITTED_STEP
    return cluster, agents


def list_causes(cluster):
    timeline = load_timeline(cluster.checker.newest.diagnostics.timeline)
    return [interruption.cause for interruption in timeline.interruptions]


@pytest.mark.parametrize("buffer_count", [1, 2, 3])
def test_workers_that_restored_during_the_commit_run_its_steps(buffer_count):
    cluster = start_cluster(buffer_count, setup_seconds=0.3)
    step, agents = get_set_step(cluster), [find_agent(cluster, r) for r in range(WORKER_COUNT)]
    block_commit(cluster)
    agents[1].kill_worker()
    run_until_restored(cluster)
    workers = [agent.worker for agent in agents]
    heal_network(cluster)
    cluster.run_until(lambda: 2 in cluster.checker.start_steps)
    assert [agent.worker for agent in agents] == workers
    assert list_restart_steps(cluster) == [step]
    assert len(cluster.list_events("generation")) == 2


def test_spare_restores_an_adopted_part_during_the_commit():
    cluster = adoption.start_cluster()
    block_commit(cluster)
    adoption.lose_machines(cluster, 2)
    run_until_restored(cluster)
    assert cluster.get_committed_step() == adoption.COMMITTED_STEP
    heal_network(cluster)
    assert list_restart_steps(cluster) == [adoption.UPLOAD_STEP]
    assert len(cluster.list_events("generation")) == 2


@pytest.mark.parametrize("has_common_content", [False, True])
def test_spare_restores_the_part_of_an_evicted_rank_during_the_commit(has_common_content):
    cluster = start_cluster(has_common_content=has_common_content)
    step, agent = get_set_step(cluster), find_agent(cluster, 1)
    block_commit(cluster)
    agent.worker.hangs_in_next_step = True
    run_until_restored(cluster)
    assert cluster.get_committed_step() == COMMITTED_STEP
    heal_network(cluster)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert find_agent(cluster, 1) is not agent
    assert list_restart_steps(cluster) == [step]
    assert [event["rank"] for event in cluster.list_events("download")][-1:] == [1]
    assert len(cluster.list_events("generation")) == 2


def test_aborted_commit_discards_the_restored_workers():
    cluster, agents = start_blocked_recovery()
    workers = [agent.worker for agent in agents]
    cluster.destroy_host(agents[2].host)
    cluster.run_until(lambda: cluster.list_events("abort"))
    heal_network(cluster)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert not any(worker.is_alive for worker in workers)
    assert list_causes(cluster) == ["startup", "exit"]
    assert len(cluster.list_events("failure")) == 1


def test_death_of_a_restored_worker_is_diagnosed_after_the_commit():
    cluster, agents = start_blocked_recovery()
    step = get_set_step(cluster)
    agents[2].kill_worker()
    cluster.run_for(0.5)
    assert len(cluster.list_events("failure")) == 1
    heal_network(cluster)
    assert set(list_restart_steps(cluster)) == {step}
    assert [event["ranks"] for event in cluster.list_events("failure")] == [(1,), (2,)]


def test_next_leader_commits_the_set_again_for_new_workers():
    cluster, agents = start_blocked_recovery()
    step, workers = get_set_step(cluster), [agent.worker for agent in agents]
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    assert list_restart_steps(cluster) == [step]
    assert not any(worker.is_alive for worker in workers)


def test_drain_during_the_commit_moves_the_rank_before_its_first_step():
    cluster, agents = start_blocked_recovery()
    step = get_set_step(cluster)
    cluster.send_command(Command("drain", machine=agents[2].host.name))
    cluster.run_until(lambda: not agents[0].machine.directive.provisional)
    heal_network(cluster)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert find_agent(cluster, 2) is not agents[2]
    assert list_restart_steps(cluster) == [step]
    assert len(cluster.list_events("failure")) == 1


def test_stop_during_the_commit_saves_the_set_and_runs_no_step():
    cluster, agents = start_blocked_recovery()
    step, workers = get_set_step(cluster), [agent.worker for agent in agents]
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: not any(worker.is_alive for worker in workers))
    heal_network(cluster)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert (cluster.checker.newest.outcome.state, cluster.get_committed_step()) == ("stopped", step)
    assert list(cluster.checker.start_steps) == [1]


def test_worker_gets_no_snapshot_that_differs_from_its_seal():
    cluster = start_cluster()
    agent = find_agent(cluster, 2)
    start_slow_upload(cluster, agent, 1)
    for index in range(len(agent.buffers)):
        agent.buffers[index] = (b"overwritten", b"")
    find_agent(cluster, 1).kill_worker()
    cluster.run_until(lambda: agent.worker.directive.is_provisional)
    cluster.run_for(0.2)
    assert agent.worker.directive.restored is None
    assert list_restart_steps(cluster) == [COMMITTED_STEP]


def test_long_setup_outlasts_an_aborted_commit():
    cluster = start_cluster(setup_seconds=5 * FAILURE_TIMEOUT)
    agents = [find_agent(cluster, rank) for rank in range(WORKER_COUNT)]
    agents[0].machine.prestart.observe_setup(SetupComplete(cluster.settings.setup_seconds), None)
    cluster.run_for(cluster.config.heartbeat_seconds)
    block_commit(cluster)
    agents[1].kill_worker()
    cluster.run_until(lambda: agents[0].worker.directive.forecast)
    worker = agents[0].worker
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.destroy_host(agents[2].host)
    cluster.run_until(lambda: cluster.list_events("abort"))
    heal_network(cluster)
    cluster.run_until(lambda: 2 in cluster.checker.start_steps)
    assert agents[0].worker is worker


def test_checker_catches_a_worker_that_does_not_wait_for_the_commit():
    receive = WorkerProcess.receive

    def receive_as_final(worker, directive):
        receive(worker, replace(directive, is_provisional=False))

    with (
        patch.object(WorkerProcess, "receive", receive_as_final),
        pytest.raises(Violation) as error,
    ):
        start_blocked_recovery()
    assert error.value.check == "newest"
