"""One machine starts with a directory from a copy of the job."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stepmark.coordinator.copied_disks import _may_hold_newest_checkpoint
from stepmark.protocol.control import Command
from stepmark.quorum.acceptor import RETAINED_PROCESS_COUNT
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.lineage import MAX_WRITERS
from stepmark.quorum.messages import WriteRecord
from stepmark.quorum.record import NO_VERSION, ControlRecord
from tests.simulation.checker import Violation
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.job_copies import mount_copied_disk, run_copy
from tests.simulation.notice_faults import create_notice
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    assert_no_commit,
    block_rewrites,
    drop_writes_to,
    has_full_redundancy,
    heal_network,
    start_cluster,
    stop_and_shut_down,
    wait_until_repaired,
)


def start_stopped_cluster(node_count, has_witnesses=False):
    cluster = start_cluster(storage_nodes=node_count, has_witnesses=has_witnesses, step_count=80)
    stop_and_shut_down(cluster)
    return cluster


def assert_copy_is_named(cluster, host):
    expected = f"ignoring {host.name}-storage, whose --dir is from another copy"
    assert all(expected in status.message for status in cluster.list_statuses())


@pytest.mark.parametrize("node_count", [4, 5, 7])
@pytest.mark.parametrize("has_witnesses", [False, True])
def test_disk_of_a_copy_that_has_continued_is_ignored(node_count, has_witnesses):
    cluster = start_stopped_cluster(node_count, has_witnesses)
    host = cluster.list_hosts("storage")[-1]
    mount_copied_disk(cluster, host, copied := run_copy(cluster, 8.0)[host.name])
    before = copied.create_image()
    cluster.relaunch_job()
    cluster.run_until_step(20)
    assert_copy_is_named(cluster, host)
    cluster.crash_node(cluster.find_leader())
    cluster.run_to_end()
    assert copied.state.encoded_record == before.state.encoded_record
    assert copied.fragments == before.fragments


@pytest.mark.parametrize("copy_seconds", [1.5, 2.0, 2.5, 3.0, 3.5, 8.0])
def test_disk_of_a_copy_is_ignored_after_both_have_continued(copy_seconds):
    """The copy's sequence is lower, about equal, or higher."""
    cluster = start_stopped_cluster(5)
    host = cluster.list_hosts("storage")[-1]
    copied = run_copy(cluster, copy_seconds)[host.name]
    cluster.relaunch_job()
    cluster.run_for(2.5)
    cluster.cut_power(*cluster.hosts)
    mount_copied_disk(cluster, host, copied)
    cluster.relaunch_job()
    cluster.run_until_step(30)
    assert_copy_is_named(cluster, host)
    cluster.run_to_end()


@pytest.mark.parametrize("generation", [2, 50])
def test_disk_of_a_copy_is_ignored_after_more_leaders_than_a_report_names(generation):
    cluster = start_stopped_cluster(5)
    host = cluster.list_hosts("storage")[-1]
    copied = run_copy(cluster, 1.0)[host.name]
    record = decode_envelope(copied.state.encoded_record, ControlRecord)
    record = replace(record, version=record.version._replace(generation=generation))
    copied.state = replace(
        copied.state,
        promised_generation=generation,
        accepted=record.version,
        encoded_record=encode_envelope(record),
    )
    for _ in range(MAX_WRITERS + 3):
        cluster.relaunch_job()
        cluster.run_until_step(cluster.get_committed_step() + 1)
    mount_copied_disk(cluster, host, copied)
    cluster.relaunch_job()
    cluster.run_to_end()


def test_running_leader_does_not_yield_to_the_disk_of_a_copy():
    cluster = start_cluster(storage_nodes=5, step_count=40)
    host = cluster.list_hosts("storage")[-1]
    mount_copied_disk(cluster, host, run_copy(cluster, 8.0)[host.name])
    cluster.start(host)
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0}


def test_leader_that_reaches_only_the_disk_of_a_copy_does_not_overwrite_it():
    cluster = start_stopped_cluster(5)
    *others, host = cluster.list_hosts("storage")
    mount_copied_disk(cluster, host, run_copy(cluster, 2.0)[host.name])
    cluster.relaunch_job()
    cluster.run_until_step(30)
    cluster.partition_network(others)
    cluster.run_for(LONG_WAIT_SECONDS)
    heal_network(cluster)
    cluster.run_to_end()


@pytest.mark.parametrize(("node_count", "copied_count"), [(3, 1), (5, 2)])
@pytest.mark.parametrize("has_crashed", [False, True])
def test_job_without_a_quorum_of_its_own_disks_waits_for_the_right_directory(
    node_count, copied_count, has_crashed
):
    cluster = start_cluster(storage_nodes=node_count, has_witnesses=False, step_count=80)
    if has_crashed:
        cluster.cut_power(*cluster.hosts)
    else:
        stop_and_shut_down(cluster)
    disks = run_copy(cluster, 8.0)
    originals = {host: host.disk for host in cluster.list_hosts("storage")[:copied_count]}
    for host in originals:
        host.disk = disks[host.name]
        host.disk.is_copy = True
    cluster.relaunch_job()
    assert_no_commit(cluster)
    assert all("from another copy" in status.message for status in cluster.list_statuses())
    cluster.cut_power(*cluster.hosts)
    for host, disk in originals.items():
        host.disk = disk
    cluster.relaunch_job()
    cluster.run_to_end()


def test_election_waits_for_the_late_node_that_exposes_the_copy():
    cluster = start_cluster(storage_nodes=6, has_witnesses=False, step_count=40)
    *late, _, _, _, host = cluster.list_hosts("storage")
    cluster.cut_power(*cluster.hosts)
    mount_copied_disk(cluster, host, run_copy(cluster, 8.0)[host.name])
    cluster.relaunch_job()
    cluster.cut_power(*late)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.start(*late)
    cluster.run_to_end()


def test_later_launch_on_fewer_voters_is_not_taken_for_a_copy():
    cluster = start_cluster(storage_nodes=5, has_witnesses=False, step_count=120)
    *absent, rolled_back, _, _ = cluster.list_hosts("storage")
    image = rolled_back.disk.create_image()
    cluster.cut_power(*absent)
    cluster.run_for(LONG_WAIT_SECONDS)
    stop_and_shut_down(cluster)
    cluster.relaunch_job()
    cluster.cut_power(*absent)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.replace_disk(rolled_back, image)
    cluster.relaunch_job()
    cluster.run_to_end()


def test_witnesses_that_lag_do_not_exclude_the_storage_nodes():
    cluster = start_cluster()
    drop_writes_to(cluster, cluster.list_hosts("witness"))
    cluster.run_until_step(10)
    heal_network(cluster)
    cluster.relaunch_job()
    cluster.run_to_end()


@pytest.mark.parametrize("missing_count", [0, 1])
def test_only_current_disk_is_trusted_if_one_old_image_explains_the_others(missing_count):
    cluster = start_cluster(storage_nodes=5, has_witnesses=False, step_count=40)
    hosts = cluster.list_hosts("storage")
    image = hosts[2].disk.create_image()
    drop_writes_to(cluster, hosts[:2])
    cluster.run_until_step(10)
    cluster.cut_power(*cluster.hosts)
    heal_network(cluster)
    image.fragments |= hosts[2].disk.fragments
    cluster.replace_disk(hosts[2], image)
    cluster.relaunch_job()
    cluster.cut_power(*hosts[3 : 3 + missing_count])
    cluster.run_until(lambda: cluster.get_committed_step() > 10, LONG_WAIT_SECONDS)
    cluster.run_to_end()


def test_copy_that_was_launched_many_times_is_ignored_after_a_crash():
    cluster = start_cluster(has_witnesses=False, step_count=200)
    cluster.cut_power(*cluster.hosts)
    host = cluster.list_hosts("storage")[0]
    host.disk = run_copy(cluster, 2.0, launch_count=MAX_WRITERS + 2)[host.name]
    host.disk.is_copy = True
    cluster.relaunch_job()
    assert_no_commit(cluster)
    assert_copy_is_named(cluster, host)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_second_machine_with_the_same_disk_image_is_ignored(is_restarted):
    cluster = start_cluster(step_count=60)
    original = cluster.list_hosts("storage")[0]
    (clone,) = cluster.add_hosts([("storage",)])
    cluster.cut_power(clone)
    clone.disk = original.disk.create_image()
    if is_restarted:
        cluster.relaunch_job()
    cluster.start(clone)
    cluster.run_until_step(20)
    assert not clone.find_acceptor().machine.acceptor.confirmed
    expected = f"ignoring {clone.name}-storage, whose --dir is a copy of that of another live node"
    assert expected in cluster.find_leader().get_status().message
    cluster.cut_power(clone)
    cluster.hosts.remove(clone)
    assert has_full_redundancy(cluster)


def replace_with_clone(cluster, original, has_same_name=False):
    """Start a new host from an image of original, which keeps running behind a partition."""
    (clone,) = cluster.add_hosts([("storage",)])
    cluster.cut_power(clone)
    cluster.partition_network([original])
    clone.disk = original.disk.create_image()
    if has_same_name:
        clone.name = original.name
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.start(clone)
    return clone


def isolate_with_standby(cluster, hosts):
    """Return the standby, which has had time for an election among hosts."""
    leader = cluster.find_leader()
    standby = next(node for node in cluster.list_nodes("coordinator") if node is not leader)
    heal_network(cluster)
    cluster.partition_network([*hosts, standby.host])
    cluster.run_for(LONG_WAIT_SECONDS)
    return standby


@pytest.mark.parametrize("has_same_name", [False, True])
def test_original_that_a_clone_has_replaced_forms_no_second_quorum(has_same_name):
    cluster = start_cluster(has_witnesses=False, step_count=200)
    original, lagging, _ = cluster.list_hosts("storage")
    clone = replace_with_clone(cluster, original, has_same_name)
    cluster.run_until(lambda: clone.find_acceptor().machine.acceptor.confirmed)
    status = isolate_with_standby(cluster, [original, lagging]).get_status()
    assert not status.has_quorum
    assert f"ignoring {original.name}-storage, which a copy" in status.message


def test_write_back_with_the_name_of_the_original_does_not_confirm_its_clone():
    cluster = start_cluster(has_witnesses=False, coordinators=3, step_count=200)
    original, lagging, _ = cluster.list_hosts("storage")
    clone = replace_with_clone(cluster, original)
    cluster.crash_node(cluster.find_leader())
    cluster.network.filters.append(  # Only the write-back names no earlier commit.
        lambda _, target, message: (
            target.host is lagging
            and isinstance(message, WriteRecord)
            and message.committed != NO_VERSION
        )
    )
    cluster.run_until(cluster.find_leader)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    assert isolate_with_standby(cluster, [original, lagging]).get_status().has_quorum
    assert not clone.find_acceptor().machine.acceptor.confirmed


def test_job_finishes_after_the_original_of_a_clone_has_returned():
    cluster = start_cluster(has_witnesses=False, step_count=80)
    original = cluster.list_hosts("storage")[0]
    clone = replace_with_clone(cluster, original)
    cluster.run_until(lambda: clone.find_acceptor().machine.acceptor.confirmed)
    cluster.destroy_host(clone)
    heal_network(cluster)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert f"ignoring {original.name}-storage" in cluster.find_leader().get_status().message
    cluster.crash_node(original.find_acceptor())
    cluster.start(original)
    cluster.run_until(lambda: original.find_acceptor().machine.acceptor.confirmed)
    cluster.run_to_end()


def test_bare_majority_resumes_on_other_hosts_after_an_orderly_shutdown():
    cluster = start_stopped_cluster(3)
    wiped, *hosts = cluster.list_hosts("storage")
    cluster.replace_disk(wiped)
    for host in hosts:
        host.name = f"new-{host.name}"
    cluster.relaunch_job()
    cluster.run_to_end()


def test_disk_of_a_copy_is_ignored_while_half_of_the_own_disks_are_missing():
    cluster = start_stopped_cluster(4)
    *others, late, host = cluster.list_hosts("storage")
    images = [other.disk.create_image() for other in others]
    mount_copied_disk(cluster, host, run_copy(cluster, 8.0)[host.name])
    host.disk.is_copy = False  # Otherwise the simulation ends before the deletion.
    cluster.observe_commit = lambda record: None
    cluster.checker.observe_deletion = lambda disk, fragment: None
    cluster.relaunch_job()
    cluster.cut_power(late)
    cluster.run_for(LONG_WAIT_SECONDS)
    for other, image in zip(others, images, strict=True):
        assert other.disk.fragments.keys() >= image.fragments.keys()
    cluster.start(late)
    cluster.run_until(cluster.find_leader)
    assert f"ignoring {host.name}-storage" in cluster.find_leader().get_status().message


@pytest.mark.parametrize("node_count", [4, 5, 7])
@pytest.mark.parametrize("has_crashed", [False, True])
def test_two_own_disks_refuse_a_copy_that_holds_its_whole_checkpoint(node_count, has_crashed):
    cluster = start_cluster(storage_nodes=node_count, has_witnesses=False, step_count=80)
    if has_crashed:
        cluster.cut_power(*cluster.hosts)
    else:
        stop_and_shut_down(cluster)
    first, second, *hosts = cluster.list_hosts("storage")
    images = {host: host.disk.create_image() for host in (first, second)}
    originals, disks = {host: host.disk for host in hosts}, run_copy(cluster, 8.0)
    for host in hosts:
        host.disk = disks[host.name]
        host.disk.is_copy = True
    # Two disks cannot read the copy's checkpoint, and the message of that wait advises the option.
    cluster.relaunch_job(accept_bare_majority=len(hosts) == 2)
    assert_no_commit(cluster)
    expected = f"ignoring {hosts[0].name}-storage, "
    assert all(expected in status.message for status in cluster.list_statuses())
    cluster.cut_power(first)
    assert_no_commit(cluster)
    for host, image in images.items():
        assert host.disk.fragments == image.fragments
        assert host.disk.state.encoded_record == image.state.encoded_record
    cluster.cut_power(*cluster.hosts)
    for host, disk in originals.items():
        host.disk = disk
    cluster.relaunch_job()
    cluster.run_to_end()


@pytest.mark.parametrize("node_count", [5, 7])
def test_two_old_images_of_an_earlier_launch_are_ignored_until_the_job_runs(node_count):
    cluster = start_stopped_cluster(node_count)
    images = {host: host.disk.create_image() for host in cluster.list_hosts("storage")[:2]}
    cluster.relaunch_job()
    cluster.run_until_step(20)
    stop_and_shut_down(cluster)
    for host, image in images.items():
        cluster.replace_disk(host, image)
    cluster.relaunch_job()
    assert_no_commit(cluster)
    advice = "if instead host0-storage, host1-storage have old disk images"
    advice += ", restart the job without them, with --accept-bare-majority if it then waits"
    assert all(advice in status.message for status in cluster.list_statuses())
    cluster.relaunch_job(accept_bare_majority=node_count == 5)
    cluster.cut_power(*images)
    cluster.run_until_step(30)
    cluster.start(*images)
    cluster.run_until(lambda: all(map(is_confirmed, images)))
    assert all(len(host.disk.backups) == 1 for host in images)
    wait_until_repaired(cluster)
    cluster.run_to_end()


def start_on_copy(cluster, copied_disks, absent_hosts=()):
    """Relaunch without agents, and without the checks that the copy's history would violate."""
    for host in cluster.list_hosts("storage"):
        if host.name in copied_disks:
            host.disk = copied_disks[host.name]
            cluster.checker.manifests.observe_files(host.disk, host.disk.manifests)
    cluster.observe_commit = lambda record: None
    cluster.checker.observe_deletion = lambda disk, fragment: None
    cluster.checker.manifests.observe_retirement = lambda disk, fragments: None
    cluster.checker.manifests.observe_file_deletion = lambda disk, digest: None
    cluster.relaunch_job()
    cluster.cut_power(*absent_hosts, *cluster.list_hosts("agent"))


def assert_contents_are_kept(disk, image):
    kept = disk.backups[0] if disk.backups else disk
    assert kept.state.encoded_record == image.state.encoded_record
    assert (kept.fragments, kept.manifests) == (image.fragments, image.manifests)


@pytest.mark.parametrize("restarts_coordinators", [False, True])
@pytest.mark.parametrize(
    ("delay_seconds", "gap_seconds"),
    [(1.0, 0.0), (1.0, 1.0), (LONG_WAIT_SECONDS, 1.0), (1.0, LONG_WAIT_SECONDS)],
)
def test_own_disks_that_start_after_the_election_of_a_copy_keep_their_files(
    delay_seconds, gap_seconds, restarts_coordinators
):
    cluster = start_stopped_cluster(9)
    late, disks = cluster.list_hosts("storage")[:3], run_copy(cluster, 8.0)
    images = {host: host.disk.create_image() for host in late}
    start_on_copy(cluster, {h.name: disks[h.name] for h in cluster.list_hosts("storage")[3:]}, late)
    cluster.run_until(cluster.find_leader)
    cluster.run_for(delay_seconds)
    if restarts_coordinators:
        cluster.cut_power(*cluster.list_hosts("coordinator"))
        cluster.start(*cluster.list_hosts("coordinator"))
        cluster.run_until(cluster.find_leader)
    for host in late:
        cluster.start(host)
        cluster.run_for(gap_seconds)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.crash_node(cluster.find_leader())
    cluster.run_for(LONG_WAIT_SECONDS)
    for host, image in images.items():
        assert_contents_are_kept(host.disk, image)


@pytest.mark.parametrize("node_count", [3, 5])
def test_own_disks_that_replace_those_of_a_copy_one_by_one_keep_their_files(node_count):
    cluster = start_stopped_cluster(node_count)
    originals = {host: host.disk for host in cluster.list_hosts("storage")}
    start_on_copy(cluster, run_copy(cluster, 8.0))
    cluster.run_until(cluster.find_leader)
    for host, disk in originals.items():
        image = disk.create_image()
        cluster.cut_power(host)
        host.disk = disk
        cluster.start(host)
        cluster.run_for(LONG_WAIT_SECONDS)
        assert_contents_are_kept(disk, image)


def test_own_disk_without_a_vote_keeps_its_files():
    cluster = start_cluster(storage_nodes=5, has_witnesses=False, step_count=200)
    added = cluster.add_hosts([("storage",)] * 6)
    for host in added:
        host.failure_domain = "large-rack"
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 20)
    stop_and_shut_down(cluster)
    own = next(h for h in added if h.disk.state.node_id not in cluster.checker.newest.voters)
    image, disks = own.disk.create_image(), run_copy(cluster, 8.0)
    del disks[own.name]
    start_on_copy(cluster, disks)
    cluster.run_until(lambda: is_confirmed(own))
    assert_contents_are_kept(own.disk, image)


@pytest.mark.parametrize("has_stored_process_ids", [False, True])
def test_one_own_disk_beside_those_of_a_copy_keeps_its_files(has_stored_process_ids):
    cluster = start_stopped_cluster(3)
    own, *hosts = cluster.list_hosts("storage")
    disks = run_copy(cluster, 8.0)
    if not has_stored_process_ids:  # As release 0.4.0 left it.
        own.disk.state = replace(own.disk.state, process_ids=(), confirmed_sequence=None)
    image = own.disk.create_image()
    start_on_copy(cluster, {host.name: disks[host.name] for host in hosts})
    cluster.run_for(LONG_WAIT_SECONDS)
    assert is_confirmed(own)
    assert_contents_are_kept(own.disk, image)


def test_own_disk_whose_backup_fails_is_ignored_and_named():
    cluster = start_stopped_cluster(5)
    own, *hosts = cluster.list_hosts("storage")
    image, disks = own.disk.create_image(), run_copy(cluster, 8.0)
    own.disk.is_failing = True
    start_on_copy(cluster, {host.name: disks[host.name] for host in hosts})
    cluster.run_for(LONG_WAIT_SECONDS)
    expected = f"ignoring {own.name}-storage until it has backed up its --dir"
    assert expected in cluster.find_leader().get_status().message
    own.disk.is_failing = False
    cluster.run_until(lambda: is_confirmed(own))
    assert_contents_are_kept(own.disk, image)


@pytest.mark.parametrize("has_relaunch", [False, True])
def test_disk_that_has_missed_no_checkpoint_of_a_new_launch_makes_no_backup(has_relaunch):
    cluster = start_cluster(storage_nodes=5, step_count=400)
    absent = cluster.list_hosts("storage")[0]
    if has_relaunch:
        cluster.relaunch_job(checkpoint_steps=100)
    cluster.cut_power(absent)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.start(absent)
    cluster.run_until(lambda: is_confirmed(absent))
    assert not any(host.disk.backups for host in cluster.list_hosts("storage"))


def test_disk_that_was_away_for_several_launches_alone_makes_a_backup():
    cluster = start_cluster(storage_nodes=5, step_count=400)
    absent = cluster.list_hosts("storage")[0]
    for _ in range(2):
        cluster.relaunch_job()
        cluster.cut_power(absent)
        cluster.run_for(LONG_WAIT_SECONDS)
    cluster.start(absent)
    cluster.run_until(lambda: is_confirmed(absent))
    assert [len(host.disk.backups) for host in cluster.list_hosts("storage")] == [1, 0, 0, 0, 0]


def test_own_disk_whose_clone_never_ran_keeps_its_files():
    cluster = start_stopped_cluster(5)
    own = cluster.list_hosts("storage")[0]
    image = own.disk.create_image()
    cluster.hosts.remove(own)
    disks = run_copy(cluster, 8.0)
    cluster.hosts.append(own)
    start_on_copy(cluster, disks)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert_contents_are_kept(own.disk, image)


def test_many_restarts_of_two_lagging_nodes_prove_no_copy():
    cluster = start_stopped_cluster(7)
    lagging = cluster.list_hosts("storage")[:2]
    drop_writes_to(cluster, lagging)
    cluster.relaunch_job()
    for _ in range(2 * RETAINED_PROCESS_COUNT):
        for host in lagging:
            cluster.crash_node(host.find_acceptor())
        cluster.start(*lagging)
        cluster.run_for(FAILURE_TIMEOUT / 10)
    heal_network(cluster)
    cluster.relaunch_job()
    cluster.run_to_end()


def start_older_clone(cluster, original):
    """Start a host from an image of original that lacks the newest checkpoint."""
    (clone,) = cluster.add_hosts([("storage",)])
    cluster.cut_power(clone)
    clone.disk = original.disk.create_image()
    cluster.run_until_step(cluster.get_committed_step() + 6)
    cluster.start(clone)
    cluster.run_until(lambda: "ignoring" in cluster.find_leader().get_status().message)
    return clone


def is_confirmed(host):
    return host.find_acceptor().machine.acceptor.confirmed


@pytest.mark.parametrize("restarts_clone", [False, True])
def test_older_clone_stays_ignored_while_its_original_restarts(restarts_clone):
    cluster = start_cluster(step_count=200)
    original = cluster.list_hosts("storage")[0]
    clone = start_older_clone(cluster, original)
    original.find_acceptor().kill()
    if restarts_clone:
        clone.find_acceptor().kill()
        cluster.start(clone)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    cluster.start(original)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert is_confirmed(original) and not is_confirmed(clone)
    assert f"ignoring {clone.name}-storage, whose" in cluster.find_leader().get_status().message


def test_older_clone_replaces_an_original_that_stays_away():
    cluster = start_cluster(step_count=200)
    original = cluster.list_hosts("storage")[0]
    clone = start_older_clone(cluster, original)
    cluster.cut_power(original)
    cluster.hosts.remove(original)
    cluster.run_until(lambda: is_confirmed(clone))
    wait_until_repaired(cluster)
    cluster.run_to_end()


def set_displaced_disk_timeout(seconds):
    return patch("stepmark.coordinator.leader.DISPLACED_DISK_TIMEOUT_SECONDS", seconds)


def displace_original(is_checkpoint_on_clone=False, has_repairs=True):
    """Return a cluster whose third disk has lost its fragments, with the original and its clone."""
    cluster = start_cluster(step_count=60)
    original, damaged, _ = cluster.list_hosts("storage")
    clone = start_older_clone(cluster, original)
    cluster.cut_power(*cluster.hosts)
    if not is_checkpoint_on_clone:
        cluster.delete_fragments(damaged.disk, damaged.disk.fragments)
    cluster.hosts.remove(original)
    if not has_repairs:
        block_rewrites(cluster)
    cluster.relaunch_job()
    cluster.run_until(lambda: is_confirmed(clone))
    with set_displaced_disk_timeout(0.0):  # A launch that lacks fragments fails before the crash.
        cluster.run_for(3 * FAILURE_TIMEOUT)
    cluster.cut_power(*cluster.hosts)
    cluster.delete_fragments(damaged.disk, damaged.disk.fragments)
    cluster.hosts.append(original)
    return cluster, original, clone


@pytest.mark.parametrize("has_clone", [False, True])
def test_displaced_original_supplies_the_fragments_that_its_clone_lacks(has_clone):
    cluster, _, clone = displace_original()
    if not has_clone:
        cluster.hosts.remove(clone)
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 2)


def test_restart_waits_for_a_displaced_original_that_starts_after_the_first_error():
    cluster, original, _ = displace_original()
    cluster.hosts.remove(original)
    cluster.relaunch_job()
    cluster.run_for(0.8 * FAILURE_TIMEOUT)
    cluster.hosts.append(original)
    cluster.start(original)
    cluster.run_until_step(cluster.get_committed_step() + 2)


def test_restart_names_and_awaits_a_displaced_original_that_is_a_minute_late():
    cluster, original, _ = displace_original()
    cluster.hosts.remove(original)
    cluster.relaunch_job()
    cluster.run_for(60.0)
    status = cluster.find_leader().get_status()
    assert status.state == "waiting"
    assert f"{original.name}-storage" in status.message
    cluster.hosts.append(original)
    cluster.start(original)
    cluster.run_until_step(cluster.get_committed_step() + 2)


def test_launch_in_which_a_clone_takes_the_identity_awaits_the_original():
    cluster = start_cluster(step_count=60)
    original, damaged, _ = cluster.list_hosts("storage")
    start_older_clone(cluster, original)
    cluster.cut_power(*cluster.hosts)
    cluster.delete_fragments(damaged.disk, damaged.disk.fragments)
    cluster.hosts.remove(original)
    cluster.relaunch_job()
    cluster.run_for(60.0)
    assert cluster.find_leader().get_status().state == "waiting"
    cluster.hosts.append(original)
    cluster.start(original)
    cluster.run_until_step(cluster.get_committed_step() + 2)


@pytest.mark.parametrize("delay_seconds", [0.1, 4 * FAILURE_TIMEOUT])
@pytest.mark.parametrize("is_first_launch", [False, True])
def test_awaited_original_is_used_if_its_clone_has_ended_first(is_first_launch, delay_seconds):
    if is_first_launch:
        cluster = start_cluster(step_count=60)
        original, damaged, _ = cluster.list_hosts("storage")
        clone = start_older_clone(cluster, original)
        cluster.cut_power(*cluster.hosts)
        cluster.delete_fragments(damaged.disk, damaged.disk.fragments)
    else:
        cluster, original, clone = displace_original()
    cluster.hosts.remove(original)
    cluster.relaunch_job()
    cluster.run_for(4 * FAILURE_TIMEOUT)
    assert f"{original.name}-storage" in cluster.find_leader().get_status().message
    cluster.crash_node(clone.find_acceptor())
    cluster.cut_power(clone)
    cluster.hosts.remove(clone)
    cluster.run_for(delay_seconds)
    cluster.hosts.append(original)
    cluster.start(original)
    cluster.run_until_step(cluster.get_committed_step() + 2)


def test_restart_fails_if_a_displaced_original_stays_away():
    cluster, original, _ = displace_original()
    cluster.hosts.remove(original)
    cluster.relaunch_job()
    with set_displaced_disk_timeout(30.0):
        cluster.run_for(40.0)
    assert "damaged beyond repair" in cluster.find_leader().get_status().message


def test_record_drops_the_earlier_name_of_a_moved_disk():
    cluster = start_cluster(step_count=200)
    host = cluster.list_hosts("storage")[0]
    cluster.cut_power(host)
    host.name = f"new-{host.name}"
    cluster.start(host)
    cluster.run_until(lambda: is_confirmed(host))
    cluster.run_until_step(cluster.get_committed_step() + 6)
    assert cluster.checker.newest.membership.displaced_names == {}


@pytest.mark.parametrize("expected_state", ["stopped", "failed"])
def test_stop_or_notice_ends_the_wait_for_a_displaced_original(expected_state):
    cluster, original, clone = displace_original()
    cluster.hosts.remove(original)
    previous_outcome = cluster.checker.newest.outcome
    cluster.relaunch_job()
    cluster.run_until(lambda: (n := cluster.find_leader()) and n.machine.leader._damage_message)
    leader = cluster.find_leader().machine.leader
    cluster.send_command(Command("stop") if expected_state == "stopped" else create_notice(clone))
    cluster.run_for(0.2 * FAILURE_TIMEOUT)
    assert not leader._damage_message
    cluster.run_until(lambda: cluster.checker.newest.outcome not in (None, previous_outcome))
    assert cluster.checker.newest.outcome.get_launch_outcome().state == expected_state


def test_original_supplies_a_checkpoint_that_the_ranks_cannot_restore_from_its_clone():
    cluster, original, clone = displace_original()
    for fragment, content in original.disk.fragments.items():
        if fragment.key.kind == "output":
            clone.disk.fragments[fragment] = content
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 2)
    assert is_confirmed(original)


def test_clone_that_has_the_needed_fragments_keeps_its_identity():
    cluster, original, _ = displace_original(is_checkpoint_on_clone=True)
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 2)
    assert not is_confirmed(original)


def test_job_fails_and_deletes_nothing_if_neither_disk_has_the_fragments():
    cluster, original, clone = displace_original()
    cluster.delete_fragments(original.disk, original.disk.fragments)
    expected_fragments = dict(clone.disk.fragments)
    cluster.relaunch_job()
    cluster.run_for(2 * LONG_WAIT_SECONDS)
    assert "damaged beyond repair" in cluster.checker.newest.outcome.get_launch_outcome().message
    assert clone.disk.fragments.items() >= expected_fragments.items()


@pytest.mark.xfail(strict=True, raises=Violation, reason="clone_displaces_original")
def test_job_resumes_with_its_output_on_the_original_and_its_checkpoint_on_the_clone():
    cluster, _, _ = displace_original(is_checkpoint_on_clone=True, has_repairs=False)
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 2)


def test_disk_that_moves_to_another_host_joins_before_it_loses_its_vote():
    cluster = start_cluster(storage_nodes=5, step_count=200)
    host = cluster.list_hosts("storage")[0]
    cluster.cut_power(host)
    host.name = f"new-{host.name}"
    cluster.start(host)
    cluster.run_until(lambda: is_confirmed(host), 2 * FAILURE_TIMEOUT)


def test_write_back_that_reaches_one_own_disk_and_one_of_a_copy_does_not_overwrite_the_copy():
    cluster = start_stopped_cluster(5)
    *others, own, host = cluster.list_hosts("storage")
    copied = run_copy(cluster, 8.0)[host.name]
    cluster.relaunch_job()
    cluster.run_until_step(cluster.get_committed_step() + 1)
    mount_copied_disk(cluster, host, copied)
    drop_writes_to(cluster, [*others, own])
    cluster.relaunch_job()
    proposers = [node.machine.proposer for node in cluster.list_nodes("coordinator")]
    cluster.run_until(lambda: any(proposer.pending for proposer in proposers))
    cluster.partition_network(others)
    cluster.run_for(LONG_WAIT_SECONDS)
    heal_network(cluster)
    cluster.run_to_end()


@pytest.mark.parametrize(("holders", "expected"), [((), True), ((1, 2, 3), False)])
def test_checkpoint_that_is_still_being_imported_needs_no_holder(holders, expected):
    cluster = start_cluster()
    report = next(iter(cluster.find_leader().machine.registry.storage.values()))
    stored = replace(cluster.checker.newest.checkpoints[-1].parts[0].base, holders=holders)
    nodes = {report.node_id: replace(report, newest_object=stored)}
    assert _may_hold_newest_checkpoint(nodes) == expected


def test_new_leader_does_not_record_an_ended_process_in_place_of_its_successor():
    cluster = start_cluster(has_witnesses=False, step_count=200)
    host, leader = cluster.list_hosts("storage")[0], cluster.find_leader()
    standby = next(node for node in cluster.list_nodes("coordinator") if node is not leader)
    cluster.network.partitions.append({(host, leader.host)})
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    ended_id = host.find_acceptor().info.process_id
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.network.partitions[:] = [{(host, standby.host)}]
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    cluster.run_until(lambda: is_confirmed(host))
    cluster.crash_node(leader)
    cluster.run_until(lambda: standby.machine.proposer.pending)
    reports = standby.machine.registry.list_job_disks()
    assert reports[host.disk.state.node_id].info.process_id == ended_id
    cluster.run_until(cluster.find_leader)
    heal_network(cluster)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "ignoring" not in standby.get_status().message
    assert standby.get_status().redundancy == 1


def test_new_leader_does_not_make_an_ended_process_a_voter():
    for seed in range(6):  # About half of the seeds have the timing that shows it.
        cluster = start_cluster(seed, has_witnesses=False, step_count=200)
        host, leader = cluster.list_hosts("storage")[0], cluster.find_leader()
        standby = next(node for node in cluster.list_nodes("coordinator") if node is not leader)
        cluster.replace_disk(host)
        cluster.start(host)
        wait_until_reported_confirmed(cluster, host, standby)
        cluster.network.partitions.append({(host, standby.host)})
        cluster.crash_node(host.find_acceptor())
        cluster.start(host)
        wait_until_reported_confirmed(cluster, host, leader)
        cluster.crash_node(leader)
        cluster.run_for(2 * FAILURE_TIMEOUT)
        heal_network(cluster)
        cluster.run_for(LONG_WAIT_SECONDS)
        assert "ignoring" not in standby.get_status().message
        assert host.disk.state.node_id in cluster.checker.newest.voters


def test_late_report_of_an_ended_process_does_not_make_it_a_voter():
    cluster = start_cluster(storage_nodes=6, step_count=400)
    host, leader = cluster.list_hosts("storage")[0], cluster.find_leader()
    node_id = host.disk.state.node_id
    late_report = leader.machine.registry.storage[node_id]
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    wait_until_reported_confirmed(cluster, host, leader)
    cluster.partition_network([host])
    cluster.run_until(lambda: node_id not in cluster.checker.newest.get_members())
    leader.receive(None, late_report)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    heal_network(cluster)
    cluster.run_for(FAILURE_TIMEOUT)
    assert "ignoring" not in leader.get_status().message
    cluster.run_until(lambda: node_id in cluster.checker.newest.voters)


def wait_until_reported_confirmed(cluster, host, coordinator):
    process_id, reports = host.find_acceptor().info.process_id, coordinator.machine.registry.storage
    cluster.run_until(
        lambda: any(r.confirmed and r.info.process_id == process_id for r in reports.values())
    )


@pytest.mark.parametrize("is_leader_notified", [False, True])
def test_node_that_restarts_without_closing_its_connections_is_not_called_a_copy(
    is_leader_notified,
):
    cluster = start_cluster(step_count=200)
    host = cluster.list_hosts("storage")[0]
    predecessor = host.find_acceptor()
    cluster.cut_power(host)
    cluster.run_for(FAILURE_TIMEOUT / 10)
    if is_leader_notified:
        cluster.find_leader().handle_disconnect(predecessor)
    cluster.start(host)
    assert not cluster.loop.run_until(
        lambda: any("ignoring" in status.message for status in cluster.list_statuses()),
        2 * FAILURE_TIMEOUT,
    )
    assert is_confirmed(host)


def test_live_clone_with_the_name_of_its_original_is_called_a_copy():
    cluster = start_cluster(step_count=200)
    original = cluster.list_hosts("storage")[0]
    (clone,) = cluster.add_hosts([("storage",)])
    cluster.cut_power(clone)
    clone.disk, clone.name = original.disk.create_image(), original.name
    cluster.start(clone)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    expected = f"ignoring {original.name}-storage, whose --dir is a copy"
    assert expected in cluster.find_leader().get_status().message
