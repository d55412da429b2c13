"""Machines exit one by one after the outcome, so no leader may be left to report it."""

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import FINAL_STATES
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    drop_writes_to,
    heal_network,
    start_cluster,
)


def restart_leader_without_quorum(cluster, remaining_host):
    leader = cluster.find_leader()
    cluster.cut_power(*(h for h in cluster.list_hosts("storage") if h is not remaining_host))
    cluster.crash_node(leader)
    cluster.start(leader.host)
    cluster.run_for(LONG_WAIT_SECONDS)


@pytest.mark.parametrize("coordinator_count", [1, 2])
def test_outcome_is_reported_without_a_quorum(coordinator_count):
    cluster = start_cluster(coordinators=coordinator_count, step_count=8)
    cluster.run_to_end()
    cluster.run_for(0.1)
    restart_leader_without_quorum(cluster, cluster.list_hosts("storage")[0])
    for status in cluster.list_statuses():
        assert (status.state, status.committed_step) == ("finished", 8)
        assert status.superseded_launch_ids == (cluster.launch_id,)


def test_standby_reports_the_outcome_after_every_storage_node_has_exited():
    cluster = start_cluster(step_count=8, has_witnesses=False)
    cluster.run_to_end()
    cluster.run_for(0.1)
    restart_leader_without_quorum(cluster, None)
    assert "finished" in {status.state for status in cluster.list_statuses()}


def test_uncommitted_outcome_is_not_reported():
    cluster = start_cluster(step_count=8, has_witnesses=False)
    host, *others = cluster.list_hosts("storage")
    cluster.run_until(lambda: (r := cluster.find_leader().machine.proposer.pending) and r.outcome)
    for other in others:
        other.find_acceptor().pause()
    drop_writes_to(cluster, others)
    cluster.run_until(
        lambda: decode_envelope(host.disk.state.encoded_record, ControlRecord).outcome
    )
    restart_leader_without_quorum(cluster, host)
    assert not any(status.state in FINAL_STATES for status in cluster.list_statuses())


def test_outcome_is_not_reported_before_the_last_archive_copy():
    cluster = start_cluster(step_count=8, options={"archive_destination": "memory://archive"})
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.cut_power(*cluster.list_hosts("agent"))
    cluster.run_for(0.1)
    restart_leader_without_quorum(cluster, cluster.list_hosts("storage")[0])
    assert not cluster.checker.newest.archive.is_final
    assert not any(status.state in FINAL_STATES for status in cluster.list_statuses())


def test_next_launch_without_a_quorum_does_not_report_the_last_outcome():
    cluster = start_cluster(step_count=8)
    cluster.run_to_end()
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.launch_id += 1
    cluster.config = replace(cluster.config, create=False)
    cluster.cut_power(*cluster.list_hosts("coordinator"), *cluster.list_hosts("storage")[1:])
    cluster.start(*cluster.list_hosts("coordinator"))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert {status.state for status in cluster.list_statuses()} == {"waiting"}


def test_coordinator_that_the_last_leader_never_heard_does_not_reopen_the_job():
    cluster = start_cluster(coordinators=1, step_count=40)
    (first,) = cluster.list_hosts("coordinator")
    cluster.launch_id += 1
    (second,) = cluster.add_hosts([("coordinator",)])
    cluster.run_until(lambda: cluster.launch_id in cluster.checker.newest.launch.launch_ids)
    cluster.launch_id -= 1
    cluster.partition_network([second])
    cluster.crash_node(cluster.find_leader())
    cluster.start(first)
    cluster.run_to_end()
    generation = cluster.checker.newest.launch.first_generation
    heal_network(cluster)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.cut_power(first)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().host is second
    assert cluster.checker.newest.launch.first_generation == generation
