"""Changes of the worker count. The cluster compares each step with a run resized at that step."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stepmark.coordinator import directives
from stepmark.protocol.agent import AgentDirective, Failure
from stepmark.protocol.control import Command
from stepmark.quorum.messages import WriteRecord
from stepmark.quorum.record import Resize
from tests.simulation import worker_model
from tests.simulation.checker import Violation
from tests.simulation.notice_faults import send_notice
from tests.simulation.random_faults import RESIZE_SEEDS
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    find_agent,
    has_full_redundancy,
    heal_network,
    start_cluster,
    stop_and_shut_down,
)
from tests.simulation.sweep import run_seed


def create_stopped_cluster(**settings):
    cluster = start_cluster(**{"workers": 4, "spares": 2, "step_count": 60} | settings)
    stop_and_shut_down(cluster)
    return cluster


def relaunch_job(cluster, workers, *allowed_changes):
    cluster.checker.permitted_counts = {workers}
    cluster.relaunch_job(workers=workers, allowed_changes=allowed_changes)


def resize_and_stop(cluster, workers, permission="workers"):
    step = cluster.get_committed_step()
    relaunch_job(cluster, workers, permission)
    cluster.run_until_step(step + 3)
    stop_and_shut_down(cluster)
    assert len(cluster.checker.newest.checkpoints[-1].parts) == workers


def wait_for_refusal(cluster):
    """Return its message. The job must be as it was before the launch."""
    before = cluster.checker.newest

    def has_ended():
        outcome = cluster.checker.newest.outcome
        return outcome and cluster.launch_id in outcome.launch_ids

    cluster.run_until(has_ended)
    after = cluster.checker.newest
    assert (after.outcome.state, after.world_size) == ("stopped", before.world_size)
    assert after.index.resizes == before.index.resizes
    assert (after.checkpoints, after.outputs) == (before.checkpoints, before.outputs)
    return after.outcome.refusal


def drop_writes_after_assignment(cluster):
    """Let the new ranks restore their states, and lose the write that would commit the resize."""
    cluster.run_until(
        lambda: any(n.machine.directive.resharding for n in cluster.list_nodes("agent"))
    )
    cluster.network.filters.append(lambda _, __, message: isinstance(message, WriteRecord))
    count = len(cluster.list_events("running"))
    cluster.run_until(lambda: len(cluster.list_events("running")) > count)


def test_job_shrinks_and_grows_and_commits_a_checkpoint_after_one_step():
    cluster = create_stopped_cluster(has_common_content=True)
    step = cluster.get_committed_step()
    cluster.config = replace(cluster.config, checkpoint_steps=50)
    relaunch_job(cluster, 3, "workers")
    cluster.run_until_step(step + 1)
    assert cluster.get_committed_step() == step + 1
    stop_and_shut_down(cluster)
    second_step = cluster.get_committed_step()
    relaunch_job(cluster, 6, "workers")
    cluster.run_to_end()
    assert cluster.checker.newest.index.resizes == (Resize(step, 4, 3), Resize(second_step, 3, 6))


def test_resize_without_permission_or_with_a_refusing_rank_changes_nothing():
    cluster = create_stopped_cluster()
    relaunch_job(cluster, 3)
    assert "--allow-change workers resizes the job" in wait_for_refusal(cluster)
    cluster.refusing_ranks = {5}
    relaunch_job(cluster, 6, "workers")
    assert "cannot be resharded" in wait_for_refusal(cluster)
    cluster.refusing_ranks = set()
    resize_and_stop(cluster, 6)


def test_exception_in_a_reshard_function_changes_nothing(monkeypatch):
    def raise_exception(session, message):
        session._send(Failure(session._generation, "exception", 0, message))
        yield from session._wait_until(lambda _: False)

    cluster = create_stopped_cluster()
    monkeypatch.setattr(worker_model.Session, "_fail", raise_exception)
    cluster.refusing_ranks = set(range(6))
    relaunch_job(cluster, 6, "workers")
    assert "cannot be resharded" in wait_for_refusal(cluster)


def test_notice_moves_the_data_after_a_rank_has_refused_the_resize():
    cluster = create_stopped_cluster(storage_nodes=5)
    cluster.refusing_ranks = {5}
    relaunch_job(cluster, 6, "workers")
    cluster.run_until(lambda: cluster.list_events("assignment")[-1]["workers"] == 6)
    host = cluster.list_hosts("storage")[0]
    send_notice(cluster, host)
    cluster.run_until(lambda: host not in cluster.hosts)
    assert cluster.list_events("reclaimed")[0]["has_exited"]
    assert "cannot be resharded" in cluster.checker.newest.outcome.refusal
    assert has_full_redundancy(cluster)


@pytest.mark.parametrize(("workers", "allowed_changes"), [(4, ()), (3, ("workers",))])
def test_power_loss_before_the_commit_leaves_the_old_job(workers, allowed_changes):
    cluster = create_stopped_cluster()
    relaunch_job(cluster, 3, "workers")
    drop_writes_after_assignment(cluster)
    cluster.run_for(0.5)
    assert cluster.checker.newest.get_worker_count() == 4
    cluster.cut_power(*cluster.hosts)
    cluster.run_for(0.5)
    heal_network(cluster)
    relaunch_job(cluster, workers, *allowed_changes)
    cluster.run_to_end()
    assert len(cluster.checker.newest.checkpoints[-1].parts) == workers


def test_step_before_the_commit_is_detected():
    def build_directive(*arguments):
        return replace(original(*arguments), is_resize_pending=False)

    cluster, original = create_stopped_cluster(), directives._build_directive
    with patch.object(directives, "_build_directive", build_directive):
        relaunch_job(cluster, 3, "workers")
        with pytest.raises(Violation, match="ran with 3 workers"):
            cluster.run_to_end()


def test_power_loss_after_the_commit_leaves_the_new_job_without_a_checkpoint_of_its_own():
    cluster = create_stopped_cluster()
    relaunch_job(cluster, 3, "workers")
    cluster.run_until(lambda: cluster.list_events("resize"))
    assert len(cluster.checker.newest.checkpoints[-1].parts) == 4
    relaunch_job(cluster, 4)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "the job has a worker count of 3" in cluster.checker.newest.outcome.refusal
    relaunch_job(cluster, 3)
    cluster.run_to_end()
    assert len(cluster.list_events("resize")) == 1


@pytest.mark.parametrize("has_created_the_job", [False, True])
def test_stale_command_never_resizes_back(has_created_the_job):
    options = {"allowed_changes": ("workers",)} if has_created_the_job else {}
    cluster, stale_count = create_stopped_cluster(options=options), 4 if has_created_the_job else 3
    resize_and_stop(cluster, 3)
    resize_and_stop(cluster, 6)
    permission = f"workers@{cluster.get_committed_step()}"
    relaunch_job(cluster, stale_count, "workers")
    assert wait_for_refusal(cluster).endswith(f"--allow-change {permission}")
    resize_and_stop(cluster, stale_count, permission)
    resize_and_stop(cluster, 5)
    relaunch_job(cluster, stale_count, permission)
    assert "may be stale" in wait_for_refusal(cluster)


def test_machine_with_a_stale_command_leads_the_resized_job():
    cluster = create_stopped_cluster()
    relaunch_job(cluster, 3, "workers")
    cluster.run_until(lambda: cluster.list_events("resize"))
    hosts = cluster.list_hosts("coordinator")
    cluster.cut_power(*hosts)
    cluster.launch_id += 1
    config, cluster.config = cluster.config, replace(cluster.config, workers=4)
    cluster.start(*hosts)
    cluster.config = config
    cluster.run_to_end()
    assert [resize.new_count for resize in cluster.checker.newest.index.resizes] == [3]


def test_rollback_restores_the_worker_count_and_the_permission():
    cluster = create_stopped_cluster(options={"keep_checkpoints": 10})
    step = cluster.get_committed_step()
    relaunch_job(cluster, 6, "workers")
    cluster.run_until_step(step + 3)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.checker.requested_rollbacks.add(step)
    cluster.send_command(Command("rollback", step, cluster.get_committed_step(), edit_id=1))
    cluster.run_until(lambda: cluster.get_committed_step() == step)
    assert cluster.checker.newest.world_size == cluster.find_leader().get_status().workers == 4
    cluster.shut_down()
    resize_and_stop(cluster, 3)
    relaunch_job(cluster, 6, "workers")
    cluster.run_to_end()


def test_rank_that_reaches_no_storage_node_is_named_and_moves_to_a_spare():
    cluster = create_stopped_cluster(setup_seconds=1.0)
    relaunch_job(cluster, 3, "workers")
    cluster.run_until(
        lambda: any(n.machine.directive.resharding for n in cluster.list_nodes("agent"))
    )
    host = find_agent(cluster, 1).host
    cluster.network.partitions.append({(host, other) for other in cluster.list_hosts("storage")})
    cluster.run_until(lambda: "cannot reach storage" in cluster.find_leader().get_status().message)
    cluster.run_until(lambda: cluster.list_events("resize"), 2 * LONG_WAIT_SECONDS)
    assert host not in [find_agent(cluster, rank).host for rank in range(3)]


def test_each_rank_gets_only_its_slice_of_the_manifest():
    cluster, part_counts = create_stopped_cluster(), {}

    def observe_message(_source, _target, message):
        if isinstance(message, AgentDirective) and message.resharding:
            part_counts[message.assignment.rank] = len(message.resharding.manifest.parts)

    cluster.network.filters.append(observe_message)
    resize_and_stop(cluster, 3)
    assert part_counts == {0: 1, 1: 1, 2: 2}


def test_resized_job_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in RESIZE_SEEDS[:20]]
    assert {result.seed: result.error for result in results if result.error} == {}
    counts = Counter(event.name for result in results for event in result.events)
    assert all(
        counts[name] for name in ("resize", "rollback", "refusal", "stale_command", "archive")
    )
