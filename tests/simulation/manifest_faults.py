"""Withholds, deletes and corrupts manifest files, and kills processes while they are staged."""

import random

from stepmark.quorum.messages import ManifestContents, WriteManifests
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster

MANIFEST_FAULT_KINDS = ("withhold_manifests", "damage_manifests", "crash_while_staged")


class ManifestFaults:
    def __init__(self, cluster: Cluster, rng: random.Random, fault_seconds: float) -> None:
        self._cluster = cluster
        self._rng = rng
        for _ in range(rng.randint(3, 10)):
            kind = rng.choice(MANIFEST_FAULT_KINDS)
            cluster.loop.schedule(rng.uniform(0, fault_seconds), None, self._inject_fault, kind)

    def withhold_manifests(self) -> None:
        cluster, hosts = self._cluster, self._draw_storage_hosts()
        types = self._rng.choice((WriteManifests, WriteManifests | ManifestContents))

        def drop_message(_source, target, message) -> bool:
            return target.host in hosts and isinstance(message, types)

        cluster.network.filters.append(drop_message)
        seconds = self._rng.uniform(0, 6 * FAILURE_TIMEOUT)
        cluster.loop.schedule(seconds, None, cluster.network.filters.remove, drop_message)

    def damage_manifests(self) -> None:
        """Each file keeps two copies."""
        disks = [host.disk for host in self._cluster.list_hosts("storage") if not host.disk.is_copy]
        for disk in (host.disk for host in self._draw_storage_hosts() if host.disk.manifests):
            digest = self._rng.choice(sorted(disk.manifests))
            if sum(other.has_manifest(digest) for other in disks) > 2:
                disk.manifests[digest] = b"corrupt"
                if self._rng.random() < 0.5:
                    del disk.manifests[digest]

    def crash_while_staged(self) -> None:
        cluster, rng = self._cluster, self._rng

        def restart_hosts(leader_host) -> None:
            for host in [*self._draw_storage_hosts(), *[leader_host] * rng.randint(0, 1)]:
                cluster.cut_power(host)
                cluster.loop.schedule(rng.random() ** 4, None, cluster.start, host)

        def observe_message(source, _target, message) -> None:
            if isinstance(message, WriteManifests):
                cluster.network.filters.remove(observe_message)
                cluster.loop.schedule(0.06 * rng.random(), None, restart_hosts, source.host)

        cluster.network.filters.append(observe_message)

    def _inject_fault(self, kind: str) -> None:
        self._cluster.log_event("faults", kind)
        getattr(self, kind)()

    def _draw_storage_hosts(self) -> list:
        hosts = self._cluster.list_hosts("storage")
        return self._rng.sample(hosts, self._rng.randint(1, len(hosts)))
