"""Storage nodes that never hold the newest record, while the job keeps committing."""

import pytest

from stepmark.quorum.messages import RELAY_FAN_OUT
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    drop_writes_to,
    heal_network,
    list_voter_names,
    start_cluster,
    stop_and_shut_down,
)

STEP_COUNT = 1000
"""The job commits until each test has ended."""
SYNC_DELAY_SECONDS = 3 * FAILURE_TIMEOUT


def get_redundancy(cluster):
    return cluster.find_leader().get_status().redundancy


@pytest.mark.parametrize("is_new", [False, True])
def test_node_that_starts_with_a_slow_disk_votes_and_stores_fragments(is_new):
    cluster = start_cluster(storage_nodes=5 - is_new, step_count=STEP_COUNT)
    if is_new:
        cluster.add_hosts([("storage",)])
    host = cluster.list_hosts("storage")[-1]
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    host.find_acceptor().sync_delay_seconds = SYNC_DELAY_SECONDS
    fragments = set(host.disk.fragments)
    cluster.run_until(lambda: host.disk.fragments.keys() - fragments, 5 * SYNC_DELAY_SECONDS)
    cluster.run_until(lambda: host.name in list_voter_names(cluster))
    cluster.run_until(lambda: get_redundancy(cluster) == 2)


def test_node_with_a_slow_disk_deletes_retired_fragments():
    cluster = start_cluster(storage_nodes=5, step_count=STEP_COUNT)
    node = cluster.list_nodes("storage")[0]
    node.sync_delay_seconds = SYNC_DELAY_SECONDS
    cluster.run_for(LONG_WAIT_SECONDS)
    fragments = {fragment for fragment in node.disk.fragments if fragment.key.kind == "part"}
    cluster.run_until(lambda: fragments - node.disk.fragments.keys(), 3 * SYNC_DELAY_SECONDS)


def test_redundancy_does_not_count_an_unconfirmed_node():
    cluster = start_cluster(storage_nodes=5, step_count=STEP_COUNT)
    host = cluster.list_hosts("storage")[0]
    drop_writes_to(cluster, [host])
    cluster.crash_node(host.find_acceptor())
    cluster.start(host)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not host.find_acceptor().machine.acceptor.confirmed
    assert get_redundancy(cluster) == 1
    heal_network(cluster)
    cluster.run_until(lambda: get_redundancy(cluster) == 2)


def test_lagging_nodes_that_no_relay_reaches_get_the_record_from_the_leader():
    """Each write follows the previous one within the retry interval."""
    slow_count = RELAY_FAN_OUT + 1
    cluster = start_cluster(storage_nodes=2 * slow_count + 2, coordinators=1, step_count=STEP_COUNT)
    cluster.relaunch_job(failure_timeout=20 * FAILURE_TIMEOUT)
    cluster.run_until_step(cluster.get_committed_step() + 4)
    slow_nodes = cluster.list_nodes("storage")[:slow_count]
    for node in slow_nodes:
        node.sync_delay_seconds = SYNC_DELAY_SECONDS
    cluster.network.filters.append(
        lambda source, target, _: source.role == "storage" and target in slow_nodes
    )
    cluster.run_for(LONG_WAIT_SECONDS)
    version = cluster.checker.newest.version
    timeout = 2 * (cluster.config.retry_seconds + SYNC_DELAY_SECONDS)
    cluster.run_until(lambda: all(n.disk.state.accepted >= version for n in slow_nodes), timeout)


def test_redundancy_does_not_count_the_fragments_of_an_unconfirmed_node():
    """The six other voters tolerate two losses."""
    cluster = start_cluster(storage_nodes=7, step_count=STEP_COUNT)
    stop_and_shut_down(cluster)
    host = cluster.list_hosts("storage")[0]
    cluster.delete_fragments(host.disk, host.disk.fragments)
    drop_writes_to(cluster, [host])
    cluster.start(*cluster.hosts)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_redundancy(cluster) == 1
