"""Manifest files reach a majority of all storage nodes before their record is proposed."""

from collections import Counter

import pytest
from msgspec.structs import replace

from stepmark.coordinator.checkpoint import repair_scope, retention
from stepmark.protocol.control import Command
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.manifests.files import CatalogFile
from stepmark.quorum.messages import RELAY_FAN_OUT, ManifestContents, WriteManifests, WriteRecord
from stepmark.quorum.record import ControlRecord
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.domain_faults import assign_domains, wipe_domains
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    drop_writes_to,
    has_full_redundancy,
    heal_network,
    start_cluster,
    stop_and_shut_down,
)

STEP_COUNT = 200


def start_racks(sizes):
    """Return a cluster in which only one node of the first rack still votes."""
    cluster = Cluster(Settings(storage_nodes=sum(sizes), step_count=STEP_COUNT))
    assign_domains(cluster, sizes)
    cluster.run_until_step(4)
    cluster.run_until(lambda: len(cluster.checker.newest.voters) == len(sizes))
    return cluster


def drop_manifests_to(cluster, hosts):
    cluster.network.filters.append(
        lambda _, target, message: (
            target.host in hosts and isinstance(message, WriteManifests | ManifestContents)
        )
    )


def list_non_voters(cluster):
    voters = cluster.checker.newest.voters
    return [h for h in cluster.list_hosts("storage") if h.disk.state.node_id not in voters]


def get_live_digests(cluster):
    return cluster.checker.manifests.digests[cluster.checker.newest.version]


def get_status(cluster):
    return (cluster.find_leader() or cluster.list_nodes("coordinator")[0]).get_status()


def assert_no_checkpoint(cluster):
    cluster.run_for(FAILURE_TIMEOUT / 4)
    step = cluster.get_committed_step()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.get_committed_step() == step


def stop_job(cluster):
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(FAILURE_TIMEOUT)


def test_six_of_twelve_storage_nodes_commit_no_checkpoint_although_they_have_every_vote():
    cluster = start_racks((10, 1, 1))
    late = list_non_voters(cluster)[:6]
    drop_manifests_to(cluster, late)
    drop_writes_to(cluster, late)
    assert_no_checkpoint(cluster)
    status = get_status(cluster)
    assert status.state == "waiting"
    assert "to store a manifest" in status.message and late[0].name in status.message
    late.pop()
    cluster.run_until_step(cluster.get_committed_step() + 4)
    heal_network(cluster)
    cluster.run_to_end()


def test_majority_in_one_domain_commits_no_checkpoint():
    cluster = start_racks((10, 1, 1))
    late = cluster.list_hosts("storage")[-2:]
    drop_manifests_to(cluster, late)
    assert_no_checkpoint(cluster)
    late.pop()
    cluster.run_until_step(cluster.get_committed_step() + 4)


def test_silent_nodes_count_until_a_commit_has_removed_them():
    cluster = start_racks((10, 1, 1))
    silent = list_non_voters(cluster)[:7]
    cluster.cut_power(*silent)
    cluster.run_for(FAILURE_TIMEOUT / 4)
    step = cluster.get_committed_step()
    cluster.run_for(3 * FAILURE_TIMEOUT)
    assert cluster.get_committed_step() == step
    cluster.run_until_step(step + 1)
    assert len(cluster.checker.newest.storage_nodes) == 5
    cluster.start(*silent)
    cluster.run_until(lambda: len(cluster.checker.newest.storage_nodes) == 12)
    cluster.run_to_end()


def test_checkpoint_is_dropped_if_most_nodes_leave_while_its_manifest_is_staged():
    cluster = start_racks((10, 1, 1))
    proposer, silent = cluster.find_leader().machine.proposer, list_non_voters(cluster)
    step = cluster.get_committed_step()
    drop_manifests_to(cluster, silent)
    cluster.run_until(lambda: proposer.pending and proposer.pending.get_committed_step() > step)
    staged = proposer.pending.checkpoints[-1]
    cluster.cut_power(*silent)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert len(cluster.checker.newest.storage_nodes) == 3
    assert not any(staged in record.checkpoints for record in cluster.checker.synced.values())
    heal_network(cluster)
    cluster.start(*silent)
    cluster.run_to_end()


def test_new_nodes_are_listed_once_a_majority_of_the_new_list_has_every_manifest():
    cluster = start_cluster(step_count=STEP_COUNT, options={"milestone_steps": 2})
    added = cluster.add_hosts([("storage",)] * 4)
    drop_manifests_to(cluster, added)
    assert_no_checkpoint(cluster)
    assert len(cluster.checker.newest.storage_nodes) <= 5
    heal_network(cluster)
    cluster.run_until(lambda: len(cluster.checker.newest.storage_nodes) == 7)


def test_new_node_may_exit_in_the_tick_in_which_a_staged_manifest_becomes_durable():
    cluster = start_cluster(step_count=STEP_COUNT)
    leader, step = cluster.find_leader(), cluster.get_committed_step()
    proposer, registry = leader.machine.proposer, leader.machine.registry
    drop_manifests_to(cluster, cluster.hosts)
    cluster.run_until(lambda: proposer.pending and proposer.pending.get_committed_step() > step)
    (host,) = cluster.add_hosts([("storage",)])
    cluster.run_until(lambda: host.disk.state.node_id in proposer.storage_set.domains)
    process_id = host.processes["storage"].info.process_id
    cluster.destroy_host(host)
    registry.remove_process(process_id)
    for report in list(registry.storage.values()):
        registry.storage[report.node_id] = replace(report, catalogs=(proposer.catalog.digest,))
    proposer.handle_reports(leader.read_clock(), registry.get_acceptors())
    assert proposer.known.version == proposer.pending.version
    assert len(proposer.pending.storage_nodes) == 3


def test_node_without_the_manifests_deletes_nothing():
    cluster = start_cluster(storage_nodes=5, step_count=STEP_COUNT)
    host = cluster.list_hosts("storage")[0]
    drop_manifests_to(cluster, [host])
    cluster.run_for(FAILURE_TIMEOUT)
    fragments, digests = set(host.disk.fragments), set(host.disk.manifests)
    cluster.run_until_step(cluster.get_committed_step() + 20)
    assert fragments < host.disk.fragments.keys() and digests == host.disk.manifests.keys()
    heal_network(cluster)
    cluster.run_to_end()
    assert not digests & host.disk.manifests.keys()


def test_node_that_applies_a_commit_late_keeps_newer_files():
    cluster = start_cluster(storage_nodes=5, step_count=STEP_COUNT)
    node = cluster.list_nodes("storage")[0]

    def delay_write(source, target, message):
        if is_delayed := target is node and isinstance(message, WriteRecord):
            node.call_later(FAILURE_TIMEOUT, node.receive, source, message)
        return is_delayed

    cluster.network.filters.append(delay_write)
    cluster.run_until_step(30)
    cluster.run_for(0.1)
    assert get_live_digests(cluster) <= node.disk.manifests.keys()


def test_restarted_node_keeps_the_uncommitted_files_that_it_has_reported():
    cluster = start_cluster(storage_nodes=5, step_count=STEP_COUNT)
    proposer, host = cluster.find_leader().machine.proposer, cluster.list_hosts("storage")[0]
    cluster.run_for(0.1)
    drop_writes_to(cluster, cluster.hosts)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    staged = proposer.catalog.files.keys() - get_live_digests(cluster)
    drop_manifests_to(cluster, [host])
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    replica = host.find_acceptor().machine.manifests
    replica.handle_offer = lambda *_: []  # As if each directive preceded the proposal.
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert staged and staged <= host.disk.manifests.keys()


def test_late_nodes_pull_from_peers_and_the_leader_sends_each_file_once_to_its_relays():
    cluster = start_cluster(storage_nodes=3 * RELAY_FAN_OUT, coordinators=1, step_count=STEP_COUNT)
    late, counts = cluster.list_hosts("storage")[::5], Counter()

    def observe_message(source, target, message):
        if source.role == "coordinator" and isinstance(message, WriteManifests | ManifestContents):
            counts.update(message.contents)
        return target.host in late and isinstance(message, WriteManifests)

    cluster.network.filters.append(observe_message)
    cluster.run_until_step(20)
    stop_job(cluster)
    assert all(host.disk.manifests.keys() == get_live_digests(cluster) for host in late)
    assert set(counts.values()) == {RELAY_FAN_OUT}


def test_slow_disks_are_sent_nothing_twice():
    cluster, counts = start_cluster(storage_nodes=5, step_count=STEP_COUNT), Counter()
    for node in cluster.list_nodes("storage"):
        node.sync_delay_seconds = 2 * FAILURE_TIMEOUT

    def observe_message(_source, target, message):
        if target.role == "storage":
            contents = getattr(message, "contents", None) or [getattr(message, "version", None)]
            counts.update((target, content) for content in contents if content)

    cluster.network.filters.append(observe_message)
    cluster.run_until(lambda: len(cluster.list_events("commit")) >= 6)
    assert set(counts.values()) == {1}


def test_job_commits_if_every_push_is_lost_and_no_node_reaches_another():
    cluster = start_cluster(storage_nodes=5)
    cluster.network.filters.append(
        lambda source, target, message: (
            isinstance(message, WriteManifests) or source.role == target.role == "storage"
        )
    )
    cluster.run_to_end()


@pytest.mark.parametrize("damage", ["delete", "corrupt"])
def test_redundancy_counts_damaged_files_until_peers_have_replaced_them(damage):
    cluster = start_cluster(storage_nodes=5)
    stop_job(cluster)
    damaged = cluster.list_hosts("storage")[1:]
    expected = dict(damaged[0].disk.manifests)
    assert get_status(cluster).redundancy == 2
    drop_manifests_to(cluster, damaged)
    for host in damaged:
        host.disk.manifests[max(expected)] = b"corrupt"
        if damage == "delete":
            del host.disk.manifests[max(expected)]
    cluster.run_until(lambda: get_status(cluster).redundancy == 0)
    heal_network(cluster)
    cluster.run_until(lambda: all(host.disk.manifests == expected for host in damaged))
    cluster.run_until(lambda: get_status(cluster).redundancy == 2)


def test_leader_restores_a_file_that_every_node_has_lost():
    cluster = start_cluster()
    stop_job(cluster)
    disks = [host.disk for host in cluster.list_hosts("storage")]
    for disk in disks:
        disk.manifests.clear()
    cluster.run_until(lambda: all(d.manifests.keys() == get_live_digests(cluster) for d in disks))


def test_candidate_combines_the_files_of_several_nodes():
    cluster = start_cluster()
    stop_and_shut_down(cluster)
    for index, host in enumerate(cluster.list_hosts("storage")):
        host.disk.manifests = dict(sorted(host.disk.manifests.items())[index::3])
    cluster.relaunch_job()
    cluster.run_to_end()


def test_restart_without_any_copy_of_a_file_names_it_and_deletes_nothing():
    cluster = start_cluster()
    stop_and_shut_down(cluster)
    disks = [host.disk for host in cluster.list_hosts("storage")]
    digest, content = max(disks[0].manifests.items())
    for disk in disks:
        del disk.manifests[digest]
    expected = [(dict(disk.fragments), dict(disk.manifests)) for disk in disks]
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "manifests" in {status.loss for status in cluster.list_statuses()}
    statuses = cluster.list_statuses()
    assert any(s.state == "waiting" and f"{digest.hex()}; copy it" in s.message for s in statuses)
    assert [(disk.fragments, disk.manifests) for disk in disks] == expected
    disks[1].manifests[digest] = content
    cluster.run_to_end()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_job_resumes_without_any_copy_of_its_catalog():
    cluster = start_cluster()
    stop_and_shut_down(cluster)
    for disk in (host.disk for host in cluster.list_hosts("storage")):
        del disk.manifests[decode_envelope(disk.state.encoded_record, ControlRecord).catalog.digest]
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader()


def relaunch_without_manifest(index, has_stopped=True):
    """Delete every copy of a checkpoint's manifest. Return the cluster and the other's step."""
    cluster = start_cluster()
    if has_stopped:
        stop_and_shut_down(cluster)
    disks = [host.disk for host in cluster.list_hosts("storage")]
    cluster.run_until(lambda: {d.state.accepted for d in disks} == {cluster.checker.newest.version})
    record = decode_envelope(disks[0].state.encoded_record, ControlRecord)
    catalog = decode_envelope(disks[0].manifests[record.catalog.digest], CatalogFile)
    cluster.cut_power(*cluster.hosts)
    for disk in disks:
        del disk.manifests[catalog.checkpoints[index].chain[0]]
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    return cluster, cluster.checker.newest.checkpoints[index - 1].step


def roll_back_to(cluster, step):
    cluster.checker.requested_rollbacks.add(step)
    cluster.send_command(Command("rollback", step, edit_id=7))
    cluster.run_for(FAILURE_TIMEOUT)


def test_job_whose_newest_manifest_is_lost_elects_a_leader_for_a_rollback():
    cluster, step = relaunch_without_manifest(-1)
    assert any(f"`stepmark rollback --step {step}`" in s.message for s in cluster.list_statuses())
    roll_back_to(cluster, step + 1)
    assert not cluster.find_leader()
    roll_back_to(cluster, step)
    assert cluster.find_leader()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == step


@pytest.mark.parametrize("index", [0, 1])
def test_rollback_drops_only_the_checkpoint_without_a_manifest_after_a_crash(index):
    cluster, step = relaunch_without_manifest(index, has_stopped=False)
    roll_back_to(cluster, step)
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == step


def test_rollback_without_a_manifest_waits_until_its_catalog_is_durable():
    cluster, step = relaunch_without_manifest(-1)
    disks = [host.disk for host in cluster.list_hosts("storage")]
    expected = [(disk.state.accepted, dict(disk.fragments)) for disk in disks]
    drop_manifests_to(cluster, cluster.list_hosts("storage"))
    roll_back_to(cluster, step)
    assert [(disk.state.accepted, disk.fragments) for disk in disks] == expected
    heal_network(cluster)
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    roll_back_to(cluster, step)
    cluster.run_to_end()


def test_job_survives_the_loss_of_the_domain_that_has_most_copies():
    cluster = start_racks((10, 1, 1))
    drop_manifests_to(cluster, cluster.list_hosts("storage")[-1:])
    cluster.run_until_step(cluster.get_committed_step() + 6)
    wipe_domains(cluster, ["rack0"])
    for host in cluster.list_hosts("coordinator"):
        cluster.crash_node(host.processes["coordinator"])
        cluster.start(host)
    heal_network(cluster)
    cluster.run_to_end()


def test_record_does_not_grow_with_the_milestones():
    cluster = start_cluster(step_count=130, options={"milestone_steps": 1})

    def measure_record():
        encoded = cluster.list_hosts("storage")[0].disk.state.encoded_record
        return len(encoded) - len(cluster.checker.newest.diagnostics.timeline)

    size = measure_record()
    cluster.run_to_end()
    assert sum(checkpoint.is_milestone for checkpoint in cluster.checker.newest.checkpoints) == 130
    assert measure_record() < size + 200


@pytest.mark.parametrize("fault", ["destroy", "wipe", "delete", "drain"])
def test_old_milestones_are_repaired_a_few_at_a_time_and_count_meanwhile(monkeypatch, fault):
    monkeypatch.setattr(repair_scope, "MAX_EXAMINED_PARTS", 2)
    cluster = start_cluster(storage_nodes=6, step_count=STEP_COUNT, options={"milestone_steps": 2})
    cluster.run_until_step(20)
    host = cluster.list_hosts("storage")[0]
    if fault == "drain":
        cluster.send_command(Command("drain", machine=host.name))
        cluster.run_until(lambda: get_status(cluster).drained)
    if fault == "delete":
        fragments = sorted(host.disk.fragments)[:8]
        cluster.delete_fragments(host.disk, fragments)
        host.find_acceptor().discard_if_damaged(fragments)
    elif fault == "wipe":
        cluster.replace_disk(host)
        cluster.start(host)
    else:
        cluster.destroy_host(host)
    if fault != "drain":
        cluster.run_until(lambda: get_status(cluster).redundancy == 1)
        cluster.run_until(lambda: get_status(cluster).redundancy == 2)
    assert has_full_redundancy(cluster)


def test_milestones_beyond_the_limit_on_parts_are_skipped(monkeypatch):
    monkeypatch.setattr(retention, "MAX_RETAINED_PARTS", 10)
    cluster = Cluster(Settings(step_count=20, options={"milestone_steps": 1}))
    cluster.run_to_end()
    assert cluster.checker.newest.index.skipped_milestone_count == 15


def test_manifest_that_fits_no_frame_fails_the_job_with_the_cause(monkeypatch):
    cluster = start_cluster()
    with monkeypatch.context() as patch:
        patch.setattr(retention, "MAX_FILE_BYTES", 100)
        cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "bytes for 2 ranks, and its limit is 100" in cluster.checker.newest.outcome.message
    cluster.relaunch_job()
    cluster.run_to_end()
