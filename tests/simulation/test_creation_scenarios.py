"""Launches in which the storage nodes that are up hold no job."""

from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, start_cluster, stop_and_shut_down


def test_disk_that_cannot_be_written_does_not_block_the_creation():
    cluster = Cluster(Settings(step_count=4))
    (host,) = cluster.add_hosts([("storage",)])
    host.disk.is_failing = True
    cluster.run_to_end()
    assert host.disk.state.node_id not in cluster.checker.newest.voters


def test_empty_machines_wait_for_the_other_hosts_of_join():
    cluster = start_cluster()
    stop_and_shut_down(cluster)
    late = [host for host in cluster.hosts if host is not cluster.list_hosts("coordinator")[0]]
    cluster.add_hosts([("storage",)] * 3)
    cluster.relaunch_job()
    cluster.cut_power(*late)
    cluster.run_for(LONG_WAIT_SECONDS)
    (status,) = cluster.list_statuses()
    assert status.state != "failed"
    assert "1 of 2 coordinators are up" in status.message
    cluster.start(*late)
    cluster.run_to_end()
