"""Local snapshots, their commit after a failure, and the races around it."""

import pytest

from stepmark.coordinator.checkpoint.local_sets import SetPhase
from stepmark.protocol.agent import Failure
from stepmark.protocol.control import Command
from stepmark.protocol.prestart import SetupComplete
from tests.simulation import job
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import drop_writes_to, find_agent, heal_network

COMMITTED_STEP = 20


def start_cluster(snapshot_buffers=3, **settings):
    """Return a cluster that has just completed its second set since the commit of step 20."""
    options = {
        "checkpoint_steps": 20,
        "snapshot_seconds": 1.5,
        "snapshot_buffers": snapshot_buffers,
    }
    cluster = Cluster(Settings(workers=3, spares=1, step_count=45, options=options, **settings))
    cluster.run_until_step(COMMITTED_STEP)
    count = len(cluster.list_events("snapshot"))
    cluster.run_until(lambda: len(cluster.list_events("snapshot")) == count + 2)
    return cluster


def get_set_step(cluster):
    return cluster.list_events("snapshot")[-1]["step"]


def run_until_upload(cluster):
    def is_uploading():
        node = cluster.find_leader()
        return node and node.machine.leader.set_commit.phase is SetPhase.UPLOADING

    cluster.run_until(is_uploading)


def list_restart_steps(cluster):
    cluster.run_to_end()
    return list(cluster.checker.start_steps.values())[1:]


@pytest.mark.parametrize("buffer_count", [2, 3])
@pytest.mark.parametrize("fault_target", ["worker", "agent", "leader"])
def test_failure_that_leaves_memory_intact_commits_the_newest_set_first(fault_target, buffer_count):
    cluster = start_cluster(buffer_count)
    step = get_set_step(cluster)
    node = cluster.find_leader() if fault_target == "leader" else find_agent(cluster, 1)
    if fault_target == "worker":
        node.kill_worker()
    else:
        cluster.crash_node(node)
        cluster.run_for(0.2)
        cluster.start(node.host)
    assert list_restart_steps(cluster) == [step]
    assert step > COMMITTED_STEP
    assert [e["step"] for e in cluster.list_events("commit") if e.get("on_demand")] == [step]
    record = cluster.checker.newest
    assert (record.diagnostics.failure_count, record.diagnostics.machine_loss_count) == (1, 0)


@pytest.mark.parametrize(("buffer_count", "download_count"), [(2, 3), (3, 1)])
def test_set_with_one_rank_missing_is_not_committed(buffer_count, download_count):
    cluster = start_cluster(buffer_count)
    cluster.destroy_host(find_agent(cluster, 2).host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert len({event["rank"] for event in cluster.list_events("download")}) == download_count
    record = cluster.checker.newest
    assert (record.diagnostics.failure_count, record.diagnostics.machine_loss_count) == (1, 1)


def test_set_is_committed_once_restarted_storage_nodes_are_confirmed():
    cluster = start_cluster()
    step, nodes = get_set_step(cluster), cluster.list_nodes("storage")[1:]
    for node in nodes:
        cluster.crash_node(node)
    find_agent(cluster, 1).kill_worker()
    cluster.run_for(0.2)
    cluster.start(*(node.host for node in nodes))
    assert list_restart_steps(cluster) == [step]


def test_snapshots_of_different_steps_are_not_mixed():
    cluster = start_cluster()
    step, agents = get_set_step(cluster), [find_agent(cluster, rank) for rank in range(3)]
    cluster.sessions[1][2]._send = lambda _: None  # Its next snapshot is never sealed.
    cluster.run_until(
        lambda: any(local.step > step for local in agents[0].machine.buffers.list_local_snapshots())
    )
    agents[2].kill_worker()
    assert list_restart_steps(cluster) == [step]


def test_machine_that_is_lost_during_the_commit_causes_a_fallback():
    cluster = start_cluster(upload_seconds=0.2)
    fault_target = find_agent(cluster, 2)
    find_agent(cluster, 1).kill_worker()
    run_until_upload(cluster)
    cluster.run_for(0.05)
    cluster.destroy_host(fault_target.host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert "the snapshot of rank 2 is lost" in cluster.list_events("abort")[0]["message"]


def test_generation_that_diverged_has_no_eligible_set():
    cluster = start_cluster()
    find_agent(cluster, 1).send_from_worker(Failure(1, "replay", 30, "step 30 differs", 1))
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.blocking
    assert cluster.get_committed_step() == COMMITTED_STEP


def test_abandoned_set_is_not_eligible_after_a_fallback():
    """Every rank of the abandoned generation moves away, so its whole set stays in memory."""
    cluster = start_cluster()
    hosts = [find_agent(cluster, rank).host for rank in range(3)]
    cluster.add_hosts([("agent",)] * 2)
    cluster.partition_network(hosts)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    heal_network(cluster)
    cluster.run_for(0.5)
    find_agent(cluster, 0).kill_worker()
    assert list_restart_steps(cluster) == [COMMITTED_STEP] * 2


def test_rollback_clears_the_running_generation():
    cluster = start_cluster()
    step = get_set_step(cluster)
    find_agent(cluster, 1).send_from_worker(Failure(1, "fatal", step, "a bad record"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.send_command(Command("rollback", COMMITTED_STEP, COMMITTED_STEP))
    cluster.run_until(lambda: cluster.checker.newest.outcome.state == "stopped")
    cluster.launch_id += 1  # Only the coordinators start again, so every set is still in memory.
    for node in cluster.list_nodes("coordinator"):
        cluster.crash_node(node)
        cluster.start(node.host)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]


def test_fenced_worker_that_writes_to_a_buffer_invalidates_the_set():
    cluster = start_cluster()
    agent = find_agent(cluster, 1)
    agent.kill_worker()
    later_part = job.encode_part(job.PartContent(1, 44, 7, 44, b"", 0))
    for index, content in enumerate(agent.machine.buffers.contents):
        if content.snapshot and content.snapshot.step == get_set_step(cluster):
            agent.buffers[index] = (later_part, agent.buffers[index][1])
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert "changed after it was sealed" in cluster.list_events("abort")[0]["message"]


def test_paused_agent_blocks_the_commit_only_until_its_deadline():
    cluster = start_cluster()
    agent = find_agent(cluster, 2)
    agent.transfers.upload_seconds = 1000.0

    def transfer_one_byte():
        agent.machine.transferred_bytes += 1

    agent.call_periodically(FAILURE_TIMEOUT, transfer_one_byte)
    find_agent(cluster, 1).kill_worker()
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2, 6 * FAILURE_TIMEOUT)
    assert cluster.checker.start_steps == {1: 0, 3: COMMITTED_STEP}


def start_slow_upload(cluster, agent, timeout_count):
    """Its duration is timeout_count failure timeouts, and the agent reports its progress."""
    seconds, upload_part = timeout_count * FAILURE_TIMEOUT, agent.transfers.upload_part

    def upload_slowly(action):
        agent.transfers.upload_part = upload_part
        for index in range(1, 101):
            if "upload" in agent.transfers.cancelled:
                break
            yield seconds / 100
            agent.machine.transferred_bytes += 1
            agent.machine.upload_fraction = index / 100
        return (yield from upload_part(action))

    agent.transfers.upload_part = upload_slowly


@pytest.mark.parametrize(
    ("timeout_count", "setup_timeout_count", "is_committed"),
    [(12, 0, False), (12, 20, True), (40, 20, False)],
)
def test_slow_commit_goes_on_while_the_setup_hides_it(
    timeout_count, setup_timeout_count, is_committed
):
    cluster = start_cluster(setup_seconds=setup_timeout_count * FAILURE_TIMEOUT)
    for agent in cluster.list_nodes("agent"):
        agent.machine.prestart.observe_setup(SetupComplete(cluster.settings.setup_seconds), None)
    step = get_set_step(cluster)
    start_slow_upload(cluster, find_agent(cluster, 2), timeout_count)
    find_agent(cluster, 1).kill_worker()
    cluster.run_for(5 * FAILURE_TIMEOUT)
    assert len(cluster.list_events("abort")) == (not is_committed)
    assert list_restart_steps(cluster) == [step if is_committed else COMMITTED_STEP]


def test_commit_that_timed_out_cannot_complete_after_the_fallback():
    cluster = start_cluster(storage_nodes=5)
    step, fault_target = get_set_step(cluster), find_agent(cluster, 2).host
    first, *others = cluster.list_hosts("storage")
    find_agent(cluster, 1).kill_worker()
    run_until_upload(cluster)
    drop_writes_to(cluster, [host for host in cluster.hosts if host is not first])
    synced = cluster.checker.synced
    cluster.run_until(lambda: synced[first.disk.state.accepted].checkpoints[-1].step == step)
    leader = cluster.find_leader()
    cluster.cut_power(first, fault_target, leader.host)
    heal_network(cluster)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    cluster.start(first, leader.host)
    cluster.run_for(0.3)
    cluster.cut_power(others[0], cluster.find_leader().host, find_agent(cluster, 0).host)
    cluster.start(fault_target)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 3)
    cluster.start(*cluster.hosts)
    assert list_restart_steps(cluster) == [COMMITTED_STEP] * 2


@pytest.mark.parametrize("option", ["checkpoint_steps", "milestone_steps"])
def test_no_local_snapshot_directly_precedes_a_scheduled_checkpoint(option):
    """Its attempt ends only after the next step, so the ranks would wait for the next permit."""
    options = {"checkpoint_steps": 1000, "snapshot_seconds": 0.1, option: 7}
    cluster = Cluster(Settings(workers=2, step_count=70, step_seconds=1.0, options=options))
    cluster.run_to_end()
    offsets = {event["step"] % 7 for event in cluster.list_events("snapshot")}
    assert offsets and 6 not in offsets
    assert {event["step"] for event in cluster.list_events("commit")} >= set(range(7, 71, 7))
