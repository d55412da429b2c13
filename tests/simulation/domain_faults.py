"""Draws uneven failure domains, a disk from a copy of the job, and losses of whole domains."""

import itertools
import random
from collections.abc import Callable, Iterable, Sequence

from stepmark.quorum.record import ControlRecord
from tests.simulation.checker import require
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster
from tests.simulation.event_loop import Host
from tests.simulation.job_copies import mount_copied_disk, run_copy
from tests.simulation.scenario_steps import stop_and_shut_down

DOMAIN_SIZES = (
    (1, 1, 1),
    (2, 1, 1),
    (3, 1, 1),
    (2, 2, 2),
    (2, 1, 1, 1),
    (1, 1, 1, 1, 1),
    (2, 1, 1, 1, 1),
    (2, 2, 1, 1, 1),
    (4, 1, 1, 1, 1),
    (3, 2, 1, 1, 1, 1),
)
RETRY_SECONDS = 0.17


def assign_domains(cluster: Cluster, sizes: Sequence[int]) -> None:
    """Launch the job again, with the storage nodes in racks of these sizes."""
    names = (f"rack{index}" for index, size in enumerate(sizes) for _ in range(size))
    for host, name in zip(cluster.list_hosts("storage"), names, strict=True):
        host.failure_domain = name
    cluster.relaunch_job()


def wipe_domains(cluster: Cluster, domains: Iterable[str]) -> list[Host]:
    """Return the hosts, which are left without power."""
    hosts = [host for domain in domains for host in cluster.hosts if host.get_domain() == domain]
    cluster.cut_power(*hosts)
    for host in hosts:
        if host.disk:
            cluster.replace_disk(host)
    return hosts


def check_redundancy(cluster: Cluster, record: ControlRecord, redundancy: int) -> None:
    """Try every combination of that many domains on the true content of the disks."""
    hosts = {h.disk.state.node_id: h for h in cluster.list_hosts("storage") if not h.disk.is_copy}
    for lost in itertools.combinations({host.get_domain() for host in hosts.values()}, redundancy):
        disks = {node: host.disk for node, host in hosts.items() if host.get_domain() not in lost}
        message = f"redundancy is {redundancy}, but {sorted(lost)} hold"
        for voters in filter(None, (record.voters, record.membership.next_voters)):
            has_majority = 2 * len(disks.keys() & set(voters)) > len(voters)
            require(has_majority, "redundancy", f"{message} half of the voters")
        for digest in cluster.checker.manifests.digests[record.version]:
            has_copy = any(disk.has_manifest(digest) for disk in disks.values())
            require(has_copy, "redundancy", f"{message} every copy of a manifest file")
        for stored in record.iterate_objects():
            count = sum(n in disks and disks[n].is_intact(f) for f, n in stored.list_fragments())
            require(count >= stored.data_count, "redundancy", f"{message} {stored.key}")


class DomainFaults:
    """Create it before the other faults: it runs the job until a copied disk is in place."""

    def __init__(
        self, cluster: Cluster, rng: random.Random, sizes: Sequence[int], fault_seconds: float
    ) -> None:
        self.has_old_image: Callable[[], bool] = lambda: False
        self._cluster = cluster
        self._rng = rng
        assign_domains(cluster, sizes)
        if len(sizes) > 3 and rng.random() < 0.4:
            self._mount_copied_disk(fault_seconds)
        for _ in range(rng.randint(1, 3)):
            cluster.loop.schedule(rng.uniform(0, 2 * fault_seconds), None, self._lose_domains)

    def _mount_copied_disk(self, fault_seconds: float) -> None:
        cluster, rng = self._cluster, self._rng
        cluster.run_until_step(1)
        if rng.random() < 0.5:
            stop_and_shut_down(cluster)
        cluster.cut_power(*cluster.hosts)
        voters = cluster.checker.newest.voters
        hosts = cluster.list_hosts("storage")
        host = rng.choice(
            [h for h in hosts if len(voters) > 3 or h.disk.state.node_id not in voters]
        )
        mount_copied_disk(cluster, host, run_copy(cluster, rng.uniform(3, 8))[host.name])
        cluster.log_event("faults", "copied_disk_mounted", host=host.name)
        step = cluster.get_committed_step()
        cluster.relaunch_job()
        cluster.run_until_step(step + 1)
        cluster.loop.schedule(rng.uniform(0, 2 * fault_seconds), None, self._empty_disk, host)

    def _empty_disk(self, host: Host) -> None:
        if host.disk.is_copy and host in self._cluster.hosts:
            self._cluster.replace_disk(host)
            self._cluster.start(host)

    def _lose_domains(self) -> None:
        cluster, node = self._cluster, self._cluster.find_leader()
        is_current = node and node.is_running and not node._is_advance_scheduled
        redundancy = node.get_status().redundancy if is_current else None
        if redundancy is None or redundancy < 1 or not self._knows_all_damage(node.machine):
            cluster.loop.schedule(RETRY_SECONDS, None, self._lose_domains)
            return
        check_redundancy(cluster, cluster.checker.newest, redundancy)
        domains = sorted({host.get_domain() for host in cluster.list_hosts("storage")})
        if self._rng.random() < 0.5:
            domains.sort(key=[host.get_domain() for host in cluster.hosts].count, reverse=True)
        else:
            self._rng.shuffle(domains)
        cluster.log_event("faults", "domains_lost", domains=domains[:redundancy])
        for host in wipe_domains(cluster, domains[:redundancy]):
            cluster.loop.schedule(
                self._rng.uniform(0, 6 * FAILURE_TIMEOUT), None, cluster.start, host
            )

    def _knows_all_damage(self, machine) -> bool:
        """No status can count a loss, a corruption or an old image that is not yet detected."""
        cluster, reports = self._cluster, machine.registry.storage
        checker = cluster.checker
        if machine.leader.record is not checker.newest or self.has_old_image():
            return False
        disks = {host.disk.state.node_id: host.disk for host in cluster.list_hosts("storage")}
        if not disks.keys() >= reports.keys():
            return False
        if any(map(checker.manifests.has_damaged_files, disks.values())):
            return False
        for key, stored in checker.stored.items():
            is_live = key in checker.live_objects
            if not is_live and checker.newest.is_attempt_resolved(*key[:2]):
                continue
            for fragment, node in stored.list_fragments():
                is_known = is_live and (node not in reports or key in reports[node].missing_keys)
                if not (is_known or (node in disks and disks[node].is_intact(fragment))):
                    return False
        return True
