"""Damage to objects that a later manifest names. The cluster checks every promise as it runs."""

import pytest

from stepmark.protocol.control import Command
from stepmark.quorum.messages import ConfirmFragments
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, list_holders, start_cluster


def get_first_segment(cluster):
    return cluster.checker.newest.outputs[0][0].stored


def test_checkpoints_alternate_between_two_bases():
    cluster = start_cluster()
    bases = [checkpoint.parts[0].base for checkpoint in cluster.checker.newest.checkpoints]
    cluster.run_until_step(8)
    parts = [checkpoint.parts[0] for checkpoint in cluster.checker.newest.checkpoints]
    assert [part.base for part in parts if part.delta] == bases


@pytest.mark.parametrize("action", ["checkpoint", "stop"])
@pytest.mark.parametrize("corrupt_count", [1, 2, 3])
def test_corrupt_base_is_uploaded_again(corrupt_count, action):
    cluster = start_cluster(storage_nodes=5, segment_bytes=1000)
    for host in cluster.list_hosts("storage")[:corrupt_count]:
        cluster.corrupt_fragments(host.disk, host.disk.fragments)
    cluster.send_command(Command(action, step=5))
    cluster.run_until_step(5)
    assert "is corrupt or missing" in cluster.list_events("abort")[0]["message"]
    cluster.replace_disk(cluster.list_hosts("storage")[4])
    cluster.relaunch_job()
    cluster.run_to_end()


def test_disk_that_corrupts_every_write_is_avoided():
    cluster = start_cluster(storage_nodes=5)
    cluster.list_hosts("storage")[0].disk.corrupts_writes = True
    cluster.run_to_end()
    assert 1 <= len(cluster.list_events("abort")) <= 2


@pytest.mark.parametrize("makes_progress", [False, True])
def test_long_verification_is_aborted_only_if_it_stalls(makes_progress):
    cluster = start_cluster(storage_nodes=5, step_count=5)
    node = cluster.list_nodes("storage")[0]
    verify = node._verify_fragments
    node._verify_fragments = lambda *arguments: node.call_later(
        LONG_WAIT_SECONDS, verify, *arguments
    )

    def count_read() -> None:
        node.machine.read_count += makes_progress

    node.call_periodically(FAILURE_TIMEOUT, count_read)
    cluster.run_to_end()
    assert len(cluster.list_events("abort")) == (0 if makes_progress else 2)


def test_lost_output_stops_the_job_until_it_is_accepted():
    cluster = start_cluster(segment_bytes=1)
    for fragment, host in list_holders(cluster, get_first_segment(cluster))[:2]:
        cluster.delete_fragments(host.disk, [fragment])
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    message = cluster.checker.newest.outcome.message
    assert "the output of rank 0, bytes 0 to" in message
    assert "damaged beyond repair on host0-storage, host1-storage" in message
    assert cluster.get_committed_step() == 4
    cluster.checker.accepts_lost_output = True
    cluster.relaunch_job(accept_lost_output=True)
    cluster.run_to_end()


def test_job_with_silently_corrupt_output_does_not_finish():
    cluster = start_cluster(segment_bytes=1, step_count=9)
    for fragment, host in list_holders(cluster, get_first_segment(cluster))[:2]:
        cluster.corrupt_fragments(host.disk, [fragment])
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "damaged beyond repair" in cluster.checker.newest.outcome.message


def test_checkpoints_wait_for_one_copy_of_unreachable_output():
    cluster = start_cluster(storage_nodes=7, segment_bytes=1, options={"data_fragments": 1})
    hosts = [host for _, host in list_holders(cluster, get_first_segment(cluster))]
    cluster.cut_power(*hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.get_committed_step() == 4
    message = cluster.find_leader().get_status().message
    assert "is on unavailable storage nodes" in message
    assert all(host.name in message for host in hosts)
    cluster.start(hosts[0])
    cluster.run_to_end()


def test_storage_node_that_dies_in_every_read_back_is_avoided():
    cluster = start_cluster(storage_nodes=6, step_count=60)
    host = cluster.list_hosts("storage")[0]

    def crash_host(_source, target, message) -> bool:
        if is_fatal := target.host is host and isinstance(message, ConfirmFragments):
            cluster.loop.schedule(0.0, target, cluster.crash_node, target)
            cluster.loop.schedule(0.05, None, cluster.start, host)
        return is_fatal

    cluster.network.filters.append(crash_host)
    cluster.run_until_step(cluster.get_committed_step() + 10)
