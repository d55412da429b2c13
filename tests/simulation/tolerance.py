"""Which permanent losses the system promises to survive.

- Every uploaded object that no commit has retired keeps data_count fragments.
- Every manifest file that is live, or is being proposed, keeps a copy.
- Each voter set that is in force, or is being prepared, keeps a majority of its disks.
- At most one disk is an old image that no leader has confirmed yet, and meanwhile each voter set
  keeps the larger quorum of unconfirmed nodes, or has witnesses and keeps all of them.
- Any 3 of 12 machines, 4 of 32 or 8 of 128 are lost, counting each loss until it is repaired.
"""

from collections.abc import Collection

from stepmark.quorum.electorate import Electorate
from stepmark.quorum.record import FragmentId
from stepmark.quorum.redundancy import compute_quorum_redundancy
from tests.simulation.cluster import Cluster
from tests.simulation.event_loop import Disk


def _index_disks(cluster: Cluster) -> dict[int, Disk]:
    disks = (host.disk for host in cluster.hosts if host.disk)
    return {disk.state.node_id: disk for disk in disks if not disk.is_copy}


def can_lose_fragments(cluster: Cluster, disk: Disk, fragments: Collection[FragmentId]) -> bool:
    checker, disks = cluster.checker, _index_disks(cluster)
    if checker.newest is None:
        return False
    for key in {fragment.key for fragment in fragments} & checker.stored.keys():
        if key not in checker.live_objects and checker.newest.is_attempt_resolved(*key[:2]):
            continue
        # A repair may have moved fragments, and no record names a former holder's file.
        for stored in (checker.stored[key], checker.live_objects.get(key, checker.stored[key])):
            remaining_count = sum(
                node_id in disks
                and disks[node_id].is_intact(fragment)
                and not (disks[node_id] is disk and fragment in fragments)
                for fragment, node_id in stored.list_fragments()
            )
            if remaining_count < stored.data_count:
                return False
    return True


def list_needed_manifests(cluster: Cluster) -> set[bytes]:
    checker = cluster.checker
    needed = [d for v, d in checker.manifests.digests.items() if v >= checker.newest.version]
    proposers = (node.machine.proposer for node in cluster.list_nodes("coordinator"))
    return set().union(*needed, *(p.catalog.files for p in proposers if p.pending))


def can_lose_manifests(cluster: Cluster, disk: Disk, image: Disk | None = None) -> bool:
    others = [other for other in (*_index_disks(cluster).values(), image) if other is not disk]
    return all(
        any(other and other.has_manifest(digest) for other in others)
        for digest in list_needed_manifests(cluster)
        if disk.has_manifest(digest)
    )


def _list_electorates(cluster: Cluster) -> list[Electorate]:
    """Return those that are in force, or are being prepared."""
    checker = cluster.checker
    records = [r for version, r in checker.synced.items() if version >= checker.newest.version]
    machines = [node.machine for node in cluster.list_nodes("coordinator")]
    records += filter(None, (machine.proposer.pending for machine in machines))
    electorates = [electorate for record in records for electorate in record.list_electorates()]
    electorates += filter(None, (m.membership.candidates for m in machines if m.leader))
    return electorates


def keeps_quorum(cluster: Cluster, lost: Disk | None, has_old_image: bool) -> bool:
    checker = cluster.checker
    if checker.newest is None:
        return False
    remaining = {node_id for node_id, disk in _index_disks(cluster).items() if disk is not lost}
    for voters, witnesses in _list_electorates(cluster):
        majority = len(voters) // 2 + 1
        is_witnessed = witnesses and remaining.issuperset(witnesses)
        required = len(voters) - majority + 2 if has_old_image and not is_witnessed else majority
        if len(remaining.intersection(voters)) < required:
            return False
    return True


def exceeds_voter_redundancy(cluster: Cluster) -> bool:
    """Whether more domains have lost or restarted a member than its electorate tolerates."""
    nodes = filter(None, (host.find_acceptor() for host in cluster.hosts))
    confirmed = {node.disk.state.node_id for node in nodes if node.machine.acceptor.confirmed}
    checker = cluster.checker
    for record in (r for version, r in checker.synced.items() if version >= checker.newest.version):
        for electorate in record.list_electorates():
            members = (*electorate.voters, *electorate.witnesses)
            domains = {node: record.get_location(node).failure_domain for node in members}
            affected = {domains[node] for node in members if node not in confirmed}
            if len(affected) > compute_quorum_redundancy(electorate, domains):
                return True
    return False


def get_promised_loss_count(machine_count: int) -> int:
    """Return how many machines a fleet of 12 or more may lose with the default options."""
    return 8 if machine_count >= 128 else 4 if machine_count >= 32 else 3


def count_unrepaired_losses(cluster: Cluster, machine_count: int) -> int:
    """Return the most fragments that one object lacks, or the most votes that the fleet lacks."""
    checker, disks = cluster.checker, _index_disks(cluster)
    counts = [
        sum(n not in disks or not disks[n].is_intact(f) for f, n in stored.list_fragments())
        for key, stored in checker.stored.items()
        if key in checker.live_objects or not checker.newest.is_attempt_resolved(*key[:2])
    ]
    for voters, _ in _list_electorates(cluster):
        counts.append(max(machine_count, len(voters)) - len(disks.keys() & voters))
    return max(counts)
