"""The loss of a machine whose part is durable, while another rank still uploads."""

import pytest

from stepmark.protocol.control import Command
from stepmark.protocol.timeline_builder import load_timeline
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation.adoption_faults import list_durable_hosts
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import find_agent, list_holders
from tests.simulation.test_local_snapshot_scenarios import list_restart_steps

COMMITTED_STEP, UPLOAD_STEP = 60, 120
SLOW_RANK = 0
FAST_UPLOAD_SECONDS = 0.02


def start_cluster(workers=3, options=(), **settings):
    """Return a cluster in which only SLOW_RANK has yet to store its part of UPLOAD_STEP."""
    options = {"checkpoint_steps": 60, "snapshot_seconds": 1000.0, **dict(options)}
    defaults = {"spares": 2, "step_count": 150, "step_seconds": 0.08, "coordinators": 1}
    cluster = Cluster(Settings(workers=workers, options=options, **defaults | settings))
    cluster.run_until_step(COMMITTED_STEP)
    slow_agent = find_agent(cluster, SLOW_RANK)
    slow_agent.transfers.upload_seconds = 2.0
    cluster.run_until(lambda: len(list_durable_hosts(cluster)) == workers - 1)
    slow_agent.transfers.upload_seconds = FAST_UPLOAD_SECONDS
    assert cluster.get_committed_step() == COMMITTED_STEP
    return cluster


def lose_machines(cluster, *ranks):
    for agent in [find_agent(cluster, rank) for rank in ranks]:
        cluster.crash_node(agent)
        cluster.destroy_host(agent.host)


def get_prepared_part(cluster, rank):
    return cluster.find_leader().machine.leader.group.reports[rank].upload.prepared


def run_until_adoption(cluster):
    cluster.run_until(lambda: cluster.list_events("adoption"))


def list_messages(cluster, name):
    return [event["message"] for event in cluster.list_events(name)]


@pytest.mark.parametrize("has_common_content", [False, True])
@pytest.mark.parametrize("has_deltas", [False, True])
def test_job_resumes_from_the_step_that_was_uploading(has_deltas, has_common_content):
    cluster = start_cluster(has_deltas=has_deltas, has_common_content=has_common_content)
    parts = [get_prepared_part(cluster, rank) for rank in (1, 2)]
    lose_machines(cluster, 2)
    run_until_adoption(cluster)
    assert cluster.find_leader().get_status().message == (
        f"finishing the interrupted checkpoint of step {UPLOAD_STEP}"
    )
    cluster.run_until_step(UPLOAD_STEP)
    checkpoint = cluster.checker.newest.get_newest_checkpoint()
    assert checkpoint.is_verified
    assert [part.base for part in checkpoint.parts[1:]] == [part.base for part in parts]
    assert list_restart_steps(cluster) == [UPLOAD_STEP]
    (adoption,) = cluster.list_events("adoption")
    assert (adoption["lost_ranks"], adoption["upload_count"]) == ([2], 1)
    assert [e["step"] for e in cluster.list_events("commit") if e.get("adopted")] == [UPLOAD_STEP]
    assert {event["rank"] for event in cluster.list_events("download")} == {2}
    timeline = load_timeline(cluster.checker.newest.diagnostics.timeline)
    assert "finished the interrupted checkpoint" in timeline.interruptions[-1].messages[-1]
    assert cluster.checker.newest.diagnostics.machine_loss_count == 1


def test_spare_downloads_the_adopted_part_before_the_commit():
    cluster = start_cluster()
    digest = get_prepared_part(cluster, 2).digest
    cluster.network.filters.append(lambda _, __, message: isinstance(message, ConfirmFragments))
    lose_machines(cluster, 2)

    def has_part(agent):
        return any(c.seal and c.seal.part_digest == digest for c in agent.machine.buffers.contents)

    cluster.run_until(lambda: any(map(has_part, cluster.list_nodes("agent"))))
    assert cluster.get_committed_step() == COMMITTED_STEP
    cluster.network.filters.clear()
    assert list_restart_steps(cluster) == [UPLOAD_STEP]


@pytest.mark.parametrize("lost_ranks", [(3,), (2, 3)])
def test_objects_on_the_lost_machines_regain_full_redundancy(lost_ranks):
    cluster = start_cluster(workers=4, storage_nodes=7, colocated=True)
    lose_machines(cluster, *lost_ranks)
    cluster.run_until_step(UPLOAD_STEP)
    record = cluster.checker.newest
    for stored in record.get_newest_checkpoint().list_objects():
        assert len(stored.holders) - stored.data_count == record.membership.parity_count
        assert all(host.disk.is_intact(f) for f, host in list_holders(cluster, stored))
    assert list_restart_steps(cluster) == [UPLOAD_STEP]


def test_part_that_was_not_acknowledged_is_not_adopted():
    cluster = start_cluster()
    lose_machines(cluster, SLOW_RANK)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert list_messages(cluster, "adoption_skipped") == [
        f"the part of rank {SLOW_RANK} was not stored in time"
    ]


def test_part_without_reference_digests_is_not_adopted():
    options = {"checkpoint_steps": 2, "snapshot_seconds": 1000.0}
    settings = Settings(spares=1, step_count=6, step_seconds=1.0, options=options)
    cluster = Cluster(settings)
    cluster.run_until_step(2)
    reports = lambda: cluster.find_leader().machine.leader.group.reports  # noqa: E731
    cluster.run_until(
        lambda: all(
            r.upload and r.upload.snapshot.step == 4 and r.upload.prepared for r in reports()
        )
    )
    assert not any(report.reference for report in reports())
    lose_machines(cluster, 1)
    assert list_restart_steps(cluster) == [2]


def test_rollback_is_chosen_if_it_is_quicker():
    cluster = start_cluster()
    cluster.find_leader().machine.context.measurements.held_commit_seconds = 60.0
    lose_machines(cluster, 2)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert "it would take 60.0 s" in list_messages(cluster, "adoption_skipped")[0]


def test_loss_of_the_leader_too_rolls_back():
    cluster = start_cluster(coordinators=2)
    leader = cluster.find_leader()
    lose_machines(cluster, 2)
    cluster.crash_node(leader)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]


def test_loss_of_the_leader_during_the_adoption_rolls_back():
    cluster = start_cluster(coordinators=2)
    lose_machines(cluster, 2)
    run_until_adoption(cluster)
    cluster.crash_node(cluster.find_leader())
    assert list_restart_steps(cluster) == [COMMITTED_STEP]


@pytest.mark.parametrize(("rank", "expected_step"), [(1, UPLOAD_STEP), (SLOW_RANK, COMMITTED_STEP)])
def test_loss_of_another_machine_during_the_adoption(rank, expected_step):
    cluster = start_cluster()
    agent = find_agent(cluster, rank)
    lose_machines(cluster, 2)
    run_until_adoption(cluster)
    cluster.crash_node(agent)
    cluster.destroy_host(agent.host)
    assert list_restart_steps(cluster) == [expected_step]


def test_rank_that_is_lost_while_it_uploads_again_is_rewritten_in_the_same_try():
    cluster = start_cluster(workers=4, storage_nodes=7, colocated=True)
    agent = find_agent(cluster, 2)
    agent.transfers.upload_seconds = 2.0
    lose_machines(cluster, 3)
    cluster.run_until(lambda: agent.machine.buffers.running_upload)
    cluster.crash_node(agent)
    assert list_restart_steps(cluster) == [UPLOAD_STEP]
    assert cluster.list_events("abort") == []


@pytest.mark.parametrize("rank", [1, 2])
def test_corrupt_fragment_is_found_and_replaced(rank):
    cluster = start_cluster()
    fragment, host = list_holders(cluster, get_prepared_part(cluster, rank).output.stored)[0]
    cluster.corrupt_fragments(host.disk, [fragment])
    lose_machines(cluster, 2)
    assert list_restart_steps(cluster) == [UPLOAD_STEP]
    (message,) = list_messages(cluster, "abort")
    assert "corrupt or missing" in message


def test_output_that_is_damaged_beyond_repair_rolls_back():
    cluster = start_cluster()
    for fragment, host in list_holders(cluster, get_prepared_part(cluster, 2).output.stored):
        cluster.corrupt_fragments(host.disk, [fragment])
    lose_machines(cluster, 2)
    assert list_restart_steps(cluster) == [COMMITTED_STEP]
    assert "cannot repair" in list_messages(cluster, "abort")[-1]


def test_adoption_that_stalls_ends_at_its_deadline():
    cluster = start_cluster()
    agent = find_agent(cluster, SLOW_RANK)
    agent.transfers.upload_seconds = 30.0

    def transfer_one_byte():
        agent.machine.transferred_bytes += 1

    agent.call_periodically(0.5, transfer_one_byte)
    lose_machines(cluster, 2)
    run_until_adoption(cluster)
    seconds = max(cluster.list_events("adoption")[0]["saved_seconds"], 4 * FAILURE_TIMEOUT)
    cluster.run_until(lambda: len(cluster.list_events("assignment")) == 2, seconds + 1.0)
    agent.transfers.upload_seconds = FAST_UPLOAD_SECONDS
    assert list_restart_steps(cluster)[0] == COMMITTED_STEP


def test_attempt_is_not_adopted_after_a_later_generation():
    cluster = start_cluster()
    lose_machines(cluster, SLOW_RANK)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    lose_machines(cluster, 2)
    assert list_restart_steps(cluster) == [COMMITTED_STEP] * 2


def test_newer_complete_set_is_preferred():
    cluster = start_cluster(options={"snapshot_seconds": 0.3})
    cluster.run_until(lambda: cluster.list_events("snapshot")[-1]["step"] > UPLOAD_STEP)
    cluster.crash_node(agent := find_agent(cluster, 2))
    cluster.run_for(0.2)
    cluster.start(agent.host)
    assert list_restart_steps(cluster)[0] > UPLOAD_STEP
    assert cluster.list_events("adoption") == []


def test_milestone_is_retained():
    cluster = start_cluster(options={"milestone_steps": UPLOAD_STEP})
    lose_machines(cluster, 2)
    assert list_restart_steps(cluster) == [UPLOAD_STEP]
    assert [c.step for c in cluster.checker.newest.checkpoints if c.is_milestone] == [UPLOAD_STEP]


def test_stop_without_a_spare_commits_the_step():
    cluster = start_cluster(spares=0)
    lose_machines(cluster, 2)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == "stopped"
    assert cluster.get_committed_step() == UPLOAD_STEP


def test_commit_reports_when_the_mean_part_was_durable():
    cluster = start_cluster()
    cluster.run_until_step(UPLOAD_STEP)
    cluster.run_for(0.1)
    commit = cluster.list_events("commit")[-1]
    latency_seconds = commit["commit_latency_seconds"]
    assert latency_seconds / 4 < commit["mean_part_durable_seconds"] < 2 * latency_seconds / 3
