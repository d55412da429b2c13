"""Steps that the scenario tests share."""

from collections.abc import Collection

from stepmark.protocol.agent import Rewrite
from stepmark.protocol.control import Command, JobStatus
from stepmark.quorum.messages import ConfirmFragments, WriteRecord
from tests.simulation.checker import get_step
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.event_loop import Host

LONG_WAIT_SECONDS = 10 * FAILURE_TIMEOUT
"""Longer than the timeouts for elections, for aborts and for the removal of a voter."""


def start_cluster(seed: int = 0, **settings: object) -> Cluster:
    """Return a cluster that has committed step 4."""
    cluster = Cluster(Settings(**settings), seed)
    cluster.run_until_step(4)
    return cluster


def start_without_checkpoints(**settings: object) -> Cluster:
    """Return a cluster with one checkpoint, which takes no other on its own schedule."""
    options = {"checkpoint_steps": 100_000, "local_snapshots": False, **settings.pop("options", {})}
    cluster = Cluster(Settings(**{"step_count": 3000, "options": options, **settings}))
    cluster.run_until(lambda: any(status.step > 2 for status in cluster.list_statuses()), 200)
    commit_checkpoint(cluster)
    return cluster


def commit_checkpoint(cluster: Cluster) -> None:
    step = cluster.get_committed_step() + 1
    cluster.send_command(Command("checkpoint", step))
    cluster.run_until(lambda: cluster.get_committed_step() >= step, 200)


def get_leader_status(cluster: Cluster) -> JobStatus:
    return cluster.find_leader().get_status()


def list_rewrites(cluster: Cluster) -> list[Rewrite]:
    """Return those that the live agents have been told to run."""
    directives = (node.machine.directive for node in cluster.list_nodes("agent"))
    return [directive.rewrite for directive in directives if directive.rewrite]


def slow_down_rewrites(cluster: Cluster, seconds: float, kind: str | None = None) -> None:
    """Each rewrite of the live agents takes this much longer, and reports its progress."""
    for agent in cluster.list_nodes("agent"):

        def rewrite_slowly(action, agent=agent, rewrite_object=agent.transfers.rewrite_object):
            for _ in range(round(seconds / 0.1) if kind in (None, action.rewrite.key.kind) else 0):
                if "rewrite" in agent.transfers.cancelled:
                    break
                yield 0.1
                agent.machine.rewrite_progress += 1
            return (yield from rewrite_object(action))

        agent.transfers.rewrite_object = rewrite_slowly


def stop_and_shut_down(cluster: Cluster) -> None:
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.shut_down()


def serve_job(cluster):
    """Each storage machine also runs an agent without a worker."""
    cluster.shut_down()
    for host in cluster.hosts:
        host.has_target = False
    cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)


def drop_writes_to(cluster: Cluster, hosts: Collection[Host]) -> None:
    cluster.network.filters.append(
        lambda _, target, message: target.host in hosts and isinstance(message, WriteRecord)
    )


def block_rewrites(cluster: Cluster) -> None:
    """Let no repair or evacuation be confirmed. Checkpoints still commit."""

    def is_for_rewrite(source, _target, message) -> bool:
        leader = isinstance(message, ConfirmFragments) and source.machine.leader
        return bool(leader) and message.attempt in leader.rewrites.list_open_attempts()

    cluster.network.filters.append(is_for_rewrite)


def heal_network(cluster: Cluster) -> None:
    cluster.network.filters.clear()
    cluster.network.partitions.clear()


def write_manifest_to_one_node(cluster: Cluster, host: Host) -> int:
    """Let the next manifest reach only host, and return its step."""
    committed_step = cluster.get_committed_step()
    drop_writes_to(cluster, [other for other in cluster.hosts if other is not host])

    def get_accepted_step() -> int:
        return get_step(cluster.checker.synced[host.disk.state.accepted])

    cluster.run_until(lambda: get_accepted_step() > committed_step)
    return get_accepted_step()


def find_agent(cluster: Cluster, rank: int):
    process_id = list(cluster.find_leader().machine.leader.group.assignments)[rank]
    return cluster.network.nodes_by_id[process_id]


def count_prepared_ranks(cluster: Cluster) -> int:
    leader = cluster.find_leader()
    group = leader and leader.machine.leader.group
    return sum(bool(r.upload and r.upload.prepared) for r in group.reports) if group else 0


def list_voter_names(cluster: Cluster) -> set[str]:
    record = cluster.checker.newest
    return {record.membership.node_names[voter].removesuffix("-storage") for voter in record.voters}


def has_full_redundancy(cluster: Cluster) -> bool:
    disks = {host.disk.state.node_id: host.disk for host in cluster.list_hosts("storage")}
    return all(
        node_id in disks and disks[node_id].is_intact(fragment)
        for stored in cluster.checker.live_objects.values()
        for fragment, node_id in stored.list_fragments()
    )


def wait_until_repaired(cluster: Cluster) -> None:
    """Wait until the voters are the existing storage nodes, and no fragment is missing."""
    node_ids = {host.disk.state.node_id for host in cluster.list_hosts("storage")}
    checker = cluster.checker
    cluster.run_until(
        lambda: (
            set(checker.newest.voters) == node_ids
            and not checker.newest.membership.next_voters
            and has_full_redundancy(cluster)
        )
    )


def assert_no_commit(cluster: Cluster, seconds: float = LONG_WAIT_SECONDS) -> None:
    version = cluster.checker.newest.version
    cluster.run_for(seconds)
    assert cluster.checker.newest.version == version


def list_holders(cluster, stored):
    """Return each fragment of stored with its host."""
    hosts = {host.disk.state.node_id: host for host in cluster.list_hosts("storage")}
    return [(fragment, hosts[node_id]) for fragment, node_id in stored.list_fragments()]
