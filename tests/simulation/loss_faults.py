"""Destroys as many machines as a fleet of its size must survive, at once or in quick succession."""

import random
from collections.abc import Callable, Iterable
from dataclasses import replace

from tests.simulation.cluster import Cluster, Settings
from tests.simulation.domain_faults import assign_domains
from tests.simulation.event_loop import Host
from tests.simulation.tolerance import count_unrepaired_losses, get_promised_loss_count

FLEETS = ((1,) * 12, (1,) * 12, (1,) * 12, (1,) * 14, (4, 4, 4), (2,) * 6, (6, 6), (1,) * 32)
"""The machines in each failure domain."""


def draw_fleet(settings: Settings, rng: random.Random) -> tuple[Settings, tuple[int, ...]]:
    sizes = rng.choice(FLEETS)
    settings.options.update(data_fragments=None, checkpoint_steps=rng.choice((2, 5, None)))
    is_gated = rng.random() < 0.3
    settings = replace(settings, storage_nodes=sum(sizes), colocated=True)
    return replace(settings, spares=rng.randint(0, 4), has_gated_uploads=is_gated), sizes


def replace_machines(cluster: Cluster, hosts: Iterable[Host]) -> None:
    """Destroy the hosts with their disks and memory. Empty ones join in the same domains."""
    hosts = list(hosts)
    for host in hosts:
        cluster.destroy_host(host)
    for host, added in zip(hosts, cluster.add_hosts([host.roles for host in hosts]), strict=True):
        if host.failure_domain:
            cluster.cut_power(added)
            added.failure_domain = host.failure_domain
            cluster.start(added)


class LossFaults:
    """It chooses the machines without looking at what they hold."""

    def __init__(
        self,
        cluster: Cluster,
        rng: random.Random,
        sizes: tuple[int, ...],
        fault_seconds: float,
        has_old_image: Callable[[], bool],
    ) -> None:
        self._cluster = cluster
        self._rng = rng
        self._has_old_image = has_old_image
        self._machine_count = sum(sizes)
        if max(sizes) > 1:
            assign_domains(cluster, sizes)
        for _ in range(rng.randint(1, 3)):
            start_time, spread_seconds = rng.uniform(1, fault_seconds), rng.choice((0, 0.3, 2, 6))
            for _ in range(get_promised_loss_count(self._machine_count)):
                delay = start_time + spread_seconds * rng.random()
                cluster.loop.schedule(delay, None, self._lose_machine)

    def _lose_machine(self) -> None:
        cluster = self._cluster
        if cluster.checker.newest is None or self._has_old_image():
            return
        loss_count = count_unrepaired_losses(cluster, self._machine_count) + 1
        if loss_count <= get_promised_loss_count(self._machine_count):
            host = self._rng.choice(list(filter(self._leaves_coordinator, cluster.hosts)))
            cluster.log_event("faults", "machine_lost", host=host.name, loss_count=loss_count)
            replace_machines(cluster, [host])

    def _leaves_coordinator(self, lost: Host) -> bool:
        hosts = self._cluster.hosts
        remaining = {host.name for host in hosts if host is not lost}
        return all(any(name in remaining for name, _ in host.seed_addresses) for host in hosts)
