"""Replaces every machine at a new address, and destroys all coordinators' machines at once."""

import random
from collections.abc import Callable
from dataclasses import replace

from tests.simulation.cluster import FAILURE_TIMEOUT, Settings
from tests.simulation.event_loop import Host
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.tolerance import count_unrepaired_losses, get_promised_loss_count

FAULT_SECONDS = 40.0
REPLACEMENT_FAULT_KINDS = ("machine_replaced", "coordinators_lost", "all_machines_replaced")


def draw_replacement_settings(settings: Settings, rng: random.Random) -> Settings:
    machine_count = rng.choice((4, 5, 7, 12))
    settings.options.update(data_fragments=None, checkpoint_steps=rng.choice((5, 12, None)))
    return replace(
        settings,
        storage_nodes=machine_count,
        coordinators=rng.randint(1, 3 if machine_count > 4 else 2),
        colocated=True,
        step_count=150,
        step_seconds=0.2,
    )


class ReplacementFaults:
    def __init__(
        self, cluster: MovingCluster, rng: random.Random, can_lose_disk: Callable[[Host], bool]
    ) -> None:
        self._cluster = cluster
        self._rng = rng
        self._can_lose_disk = can_lose_disk
        self._original_hosts = list(cluster.hosts)
        cluster.has_group_name = rng.random() < 0.3
        cluster.loop.schedule(rng.uniform(1, 10), None, self._replace_next_machine)
        for _ in range(rng.randint(1, 3)):
            cluster.loop.schedule(rng.uniform(1, FAULT_SECONDS), None, self._lose_coordinators)
        if rng.random() < 0.3:
            cluster.loop.schedule(rng.uniform(1, FAULT_SECONDS), None, self._move_machines)

    def _replace_next_machine(self) -> None:
        cluster = self._cluster
        remaining = [host for host in self._original_hosts if host in cluster.hosts]
        if not remaining:
            cluster.log_event("faults", "all_machines_replaced")
            return
        if self._count_affordable_losses() and self._can_lose_disk(remaining[0]):
            cluster.log_event("faults", "machine_replaced", host=remaining[0].name)
            cluster.replace_machine(remaining[0])
        delay = self._rng.uniform(0.3, 3) * FAILURE_TIMEOUT
        cluster.loop.schedule(delay, None, self._replace_next_machine)

    def _lose_coordinators(self) -> None:
        """A machine whose disk the job cannot afford to lose returns, but much later."""
        cluster, lost = self._cluster, self._cluster.list_coordinator_hosts()
        if not cluster.checker.newest or len(lost) > self._count_affordable_losses():
            if cluster.loop.now < FAULT_SECONDS:
                cluster.loop.schedule(0.5, None, self._lose_coordinators)
            return
        cluster.log_event("faults", "coordinators_lost", hosts=[host.name for host in lost])
        cluster.cut_power(*lost)
        for host in lost:
            if self._can_lose_disk(host):
                cluster.replace_machine(host)
            else:
                cluster.loop.schedule(10 * FAILURE_TIMEOUT, None, cluster.start, host)

    def _move_machines(self) -> None:
        if self._cluster.checker.newest:
            self._cluster.log_event("faults", "machines_moved")
            self._cluster.move_machines()

    def _count_affordable_losses(self) -> int:
        cluster, count = self._cluster, self._cluster.settings.storage_nodes
        if cluster.checker.newest is None:
            return 0
        tolerance = get_promised_loss_count(count) if count >= 12 else 2 if count >= 5 else 1
        return max(0, tolerance - count_unrepaired_losses(cluster, count))
