"""What may happen between a failure and the next assignment, and what may not."""

from stepmark.protocol.agent import AgentDirective
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster
from tests.simulation.scenario_steps import (
    drop_writes_to,
    find_agent,
    heal_network,
    start_cluster,
    write_manifest_to_one_node,
)
from tests.simulation.worker_model import WorkerProcess


def start_cluster_with_spare(**settings):
    """Return the cluster and its spare."""
    cluster = start_cluster(spares=1, **settings)
    ranked = [find_agent(cluster, rank) for rank in range(cluster.settings.workers)]
    return cluster, next(node for node in cluster.list_nodes("agent") if node not in ranked)


def get_newest_part(cluster: Cluster, rank: int):
    return cluster.checker.newest.get_newest_checkpoint().parts[rank]


def delete_newest_part(cluster: Cluster, rank: int) -> None:
    key = get_newest_part(cluster, rank).list_objects()[-1].key
    for host in cluster.list_hosts("storage"):
        cluster.delete_fragments(host.disk, (f for f in host.disk.fragments if f.key == key))


def wait_for_assignment(cluster: Cluster, agent) -> None:
    cluster.run_until(lambda: agent.machine.directive.assignment)


def test_spare_downloads_while_the_election_waits_for_its_write_back():
    cluster, spare = start_cluster_with_spare()
    generation = cluster.checker.newest.version.generation
    drop_writes_to(cluster, cluster.hosts)
    cluster.crash_node(find_agent(cluster, 1))
    cluster.run_until(lambda: spare.machine.buffers.running_restore)
    cluster.run_until(lambda: spare.machine.buffers.restored)
    assert get_newest_part(cluster, 1).digest in spare.machine.buffers.list_part_digests()
    assert spare.worker.directive.generation == generation
    assert spare.worker.directive.restored is None
    heal_network(cluster)
    cluster.run_to_end()
    assert len(cluster.list_events("download")) == 1


def test_preload_reads_from_nodes_that_have_promised_the_next_generation():
    cluster, spare = start_cluster_with_spare()
    generation = cluster.checker.newest.version.generation
    delayed = []
    cluster.network.filters.append(
        lambda source, target, message: (
            target is spare
            and isinstance(message, AgentDirective)
            and not delayed.append((source, message))
        )
    )
    drop_writes_to(cluster, cluster.hosts)
    cluster.crash_node(find_agent(cluster, 1))
    disks = [host.disk for host in cluster.list_hosts("storage")]
    cluster.run_until(lambda: all(disk.state.promised_generation > generation for disk in disks))
    spare.receive(*delayed[-1])
    cluster.run_until(lambda: spare.machine.buffers.restored, FAILURE_TIMEOUT)
    assert spare.machine.directive.generation == generation


def test_uploads_are_cancelled_before_the_election_ends():
    cluster, _ = start_cluster_with_spare(upload_seconds=0.5)
    survivor = find_agent(cluster, 0)
    cluster.run_until(lambda: survivor.machine.buffers.running_upload)
    drop_writes_to(cluster, cluster.hosts)
    cluster.crash_node(find_agent(cluster, 1))
    cluster.run_until(lambda: "upload" in survivor.transfers.cancelled, 0.2)
    assert survivor.machine.directive.is_last
    heal_network(cluster)
    cluster.run_to_end()


def test_preload_of_an_older_checkpoint_is_replaced_by_the_one_that_the_election_adopts():
    cluster, spare = start_cluster_with_spare()
    old_part = get_newest_part(cluster, 1)
    storage_hosts = cluster.list_hosts("storage")
    step = write_manifest_to_one_node(cluster, storage_hosts[0])
    cluster.cut_power(storage_hosts[1])  # Every quorum includes the node with the manifest.
    cluster.crash_node(find_agent(cluster, 1))
    cluster.run_until(lambda: old_part.digest in spare.machine.buffers.list_part_digests())
    heal_network(cluster)
    wait_for_assignment(cluster, spare)
    assert spare.machine.directive.assignment.start_step == step
    cluster.start(storage_hosts[1])
    cluster.run_to_end()
    # The survivor kept the part of the manifest whose commit was unknown.
    assert {event["rank"] for event in cluster.list_events("download")} == {1}


def test_damage_that_a_preload_found_stops_the_job_after_the_assignment():
    cluster, spare = start_cluster_with_spare()
    drop_writes_to(cluster, cluster.hosts)
    delete_newest_part(cluster, 1)
    cluster.crash_node(find_agent(cluster, 1))
    cluster.run_until(lambda: spare.machine.buffers.running_restore)
    cluster.run_until(lambda: not spare.machine.buffers.running_restore)
    assert cluster.checker.newest.outcome is None
    heal_network(cluster)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "damaged beyond repair" in cluster.checker.newest.outcome.message


def test_preload_goes_on_until_the_ranks_are_assigned():
    cluster, spare = start_cluster_with_spare()
    generation = cluster.checker.newest.version.generation
    survivor = find_agent(cluster, 0)
    cluster.network.partitions.append({(spare.host, h) for h in cluster.list_hosts("storage")})
    cluster.crash_node(find_agent(cluster, 1))
    cluster.run_until(lambda: spare.machine.buffers.running_restore)
    cluster.crash_node(survivor)
    cluster.run_until(lambda: spare.machine.directive.generation > generation)
    assert not spare.machine.directive.has_group
    heal_network(cluster)
    cluster.run_until(lambda: not spare.machine.buffers.running_restore)
    assert get_newest_part(cluster, 1).digest in spare.machine.buffers.list_part_digests()
    cluster.start(*cluster.hosts)
    cluster.run_to_end()
    assert [event["rank"] for event in cluster.list_events("download")] == [1, 0]


def restart_agent_with_loading_worker(cluster: Cluster, rank: int):
    host = find_agent(cluster, rank).host
    generation = cluster.checker.newest.version.generation
    cluster.crash_node(host.processes["agent"])
    cluster.run_until(lambda: cluster.checker.newest.version.generation > generation)
    cluster.start(host)
    agent = host.processes["agent"]
    agent.worker.kill()  # It sends nothing, as during a long import.
    return agent


def finish_loading(agent) -> None:
    agent.worker = WorkerProcess(agent)


def test_restarted_agent_downloads_while_its_worker_imports_the_job():
    cluster = start_cluster()
    agent = restart_agent_with_loading_worker(cluster, 1)
    cluster.run_until(lambda: agent.machine.buffers.restored)
    assert not agent.machine.directive.has_group
    finish_loading(agent)
    cluster.run_to_end()
    assert [event["rank"] for event in cluster.list_events("download")] == [1]


def test_damage_that_a_preload_found_is_reported_within_the_same_generation():
    cluster = start_cluster()
    agent = restart_agent_with_loading_worker(cluster, 1)
    delete_newest_part(cluster, 1)
    cluster.run_until(lambda: cluster.list_events("download"))
    cluster.run_until(lambda: not agent.machine.buffers.running_restore)
    finish_loading(agent)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert "damaged beyond repair" in cluster.checker.newest.outcome.message
