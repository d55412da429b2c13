"""A fleet without spares: machines are lost, get notices and join, and nothing replaces them."""

import random
from collections.abc import Callable
from dataclasses import replace

from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.event_loop import Host
from tests.simulation.notice_faults import send_notice
from tests.simulation.packing_model import add_random_packing

FAULT_SECONDS = 25.0
FLEET_FAULT_KINDS = ("machine_removed", "notice", "machine_joined", "extra_agent")
MACHINE_ROLES = ("storage", "agent")


def draw_fleet_without_spares(settings: Settings, rng: random.Random) -> Settings:
    machine_count = rng.choice((6, 8, 12))
    settings.options.update(data_fragments=None, checkpoint_steps=rng.choice((5, 12, None)))
    spares = rng.choice((0, 0, 1))
    return replace(
        settings,
        workers=machine_count - spares,
        spares=spares,
        storage_nodes=machine_count,
        coordinators=3,
        colocated=True,
        step_count=80,
        step_seconds=0.2,
        setup_seconds=rng.choice((0.0, 0.0, 3.0)),
    )


class FleetFaults:
    """Half of the machines remain. The operator adds one only if the job says that none has room.

    Other faults may keep a machine's data from moving. That machine restarts with its disk.
    """

    def __init__(
        self, cluster: Cluster, rng: random.Random, can_lose_disk: Callable[[Host], bool]
    ) -> None:
        self._cluster = cluster
        self._rng = rng
        self._can_lose_disk = can_lose_disk
        self._signalled_hosts: set[Host] = set()
        add_random_packing(cluster, rng)
        kinds = (self._lose_machine, self._lose_machine, self._signal_machine, self._add_machine)
        for _ in range(rng.randint(2, 5)):
            kind, start_time = rng.choice(kinds), rng.uniform(2, FAULT_SECONDS)
            spread_seconds = rng.choice((0.0, 0.3, 3.0))
            for _ in range(rng.randint(1, len(cluster.hosts) // 2 - 1)):
                cluster.loop.schedule(start_time + spread_seconds * rng.random(), None, kind)
        self._run_operator()

    def _draw_host(self) -> Host | None:
        cluster = self._cluster
        hosts = [host for host in cluster.hosts if host not in self._signalled_hosts]
        may_shrink = cluster.checker.newest and len(hosts) > cluster.settings.storage_nodes // 2
        return self._rng.choice(hosts) if may_shrink else None

    def _lose_machine(self) -> None:
        if host := self._draw_host():
            self._remove_machine(host)

    def _signal_machine(self) -> None:
        if (host := self._draw_host()) and host.processes:
            self._signalled_hosts.add(host)
            send_notice(self._cluster, host, reclaim_host=self._remove_machine)

    def _remove_machine(self, host: Host) -> None:
        cluster = self._cluster
        self._signalled_hosts.discard(host)
        if host not in cluster.hosts:
            return
        if self._can_lose_disk(host):
            cluster.log_event("faults", "machine_removed", host=host.name)
            cluster.destroy_host(host)
        else:
            cluster.cut_power(host)
            cluster.loop.schedule(6 * FAILURE_TIMEOUT, None, cluster.start, host)

    def _add_machine(self) -> None:
        if self._cluster.checker.newest:
            (host,) = self._cluster.add_hosts([MACHINE_ROLES])
            self._cluster.log_event("faults", "machine_joined", host=host.name)

    def _run_operator(self) -> None:
        cluster = self._cluster
        cluster.loop.schedule(2 * FAILURE_TIMEOUT, None, self._run_operator)
        if any("; no machine " in status.message for status in cluster.list_statuses()):
            cluster.log_event("operator", "memory_shortage")
            self._add_machine()
