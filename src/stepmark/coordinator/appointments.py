"""Chooses the machines that run a coordinator, and the voters that succeed them.

The launchers start and stop the processes; see launch/succession.py.
"""

from collections import Counter
from collections.abc import Collection, Sequence

from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.config import ABSENCE_TIMEOUTS, MAX_COORDINATORS, MAX_PARITY_FRAGMENTS
from stepmark.quorum.coordinators import CoordinatorSet
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, Drain
from stepmark.transport.sockets import Address

SUCCESSOR_COUNT = MAX_PARITY_FRAGMENTS + 1
"""One remains after the largest loss that a job survives."""
MAX_FORMER_MACHINES = 1024


class Appointments:
    """Lasts for one term."""

    def __init__(self, context: CoordinatorContext, join_addresses: Sequence[Address]) -> None:
        """join_addresses is empty unless this coordinator is one of the first hosts of --join."""
        self._context = context
        self._join_addresses = tuple(join_addresses)
        self._seen_times: dict[Address, float] = {}
        """When each machine last ran a coordinator in this term, or was appointed."""
        self._machines: dict[Address, NodeInfo] = {}
        self._successors: dict[int, Address] = {}
        self._successors_key: object = None

    def choose_coordinators(
        self, now: float, record: ControlRecord, drains: Sequence[Drain], ranks: Collection[int]
    ) -> CoordinatorSet:
        """ranks has the process ids of the agents that have a rank."""
        current = record.membership.coordinators
        if self._context.info.coordinator_address is None:  # A local cluster has one machine.
            return current
        appointed = self._choose_appointed(now, current.appointed, drains, ranks)
        key = (appointed, record.voters, self._context.registry.storage_revision)
        if key != self._successors_key:
            self._successors, self._successors_key = self._choose_successors(record, appointed), key
        join_addresses = current.join_addresses or self._find_join_addresses()
        return CoordinatorSet(appointed, self._successors, join_addresses)

    def follow_served_job(self, record: ControlRecord) -> CoordinatorSet:
        """After an outcome, only a new address or voter changes the set. An exit does not."""
        current, context = record.membership.coordinators, self._context
        if context.info.coordinator_address is None:
            return current
        live = [context.info, *(r.info for r in context.registry.coordinators.values())]
        self._machines = {info.address: info for info in live}
        successors = self._choose_successors(record, self._machines)
        storage = context.registry.storage
        is_current = len(successors) <= len(current.successors) and all(
            node in record.voters
            and (node not in storage or storage[node].info.coordinator_address == address)
            for node, address in current.successors.items()
        )
        if is_current:
            return current
        return CoordinatorSet(tuple(sorted(self._machines)), successors, current.join_addresses)

    def _find_join_addresses(self) -> tuple[Address, ...]:
        reports = self._context.registry.coordinators.values()
        return self._join_addresses or max((r.join_addresses for r in reports), default=())

    def _choose_appointed(
        self,
        now: float,
        current: Sequence[Address],
        drains: Sequence[Drain],
        ranks: Collection[int],
    ) -> tuple[Address, ...]:
        own, registry, config = self._context.info, self._context.registry, self._context.config
        live = {report.info.address: report.info for report in registry.coordinators.values()}
        live[own.address] = own
        self._machines |= live
        self._seen_times = dict.fromkeys(current, now) | self._seen_times | dict.fromkeys(live, now)
        leaving = {drain.launcher for drain in drains}
        absence_seconds = ABSENCE_TIMEOUTS * config.failure_timeout
        listed = [r.info.address for r in registry.coordinators.values() if r.is_listed]
        chosen: list[Address] = []

        def add_machines(addresses: Collection[Address], limit: int) -> None:
            for address in addresses:
                info = self._machines.get(address)
                is_leaving = info and (info.machine, info.launch_id) in leaving
                if len(chosen) < limit and address not in chosen and not is_leaving:
                    chosen.append(address)

        count = config.coordinator_count
        add_machines([own.address, *sorted(listed)], MAX_COORDINATORS)
        add_machines([address for address in current if address in live], count)
        for address in sorted(live):  # A successor has started it, so a named one may be gone.
            if live[address].failure_domain not in self._count_domains(chosen):
                add_machines([address], count)
        add_machines([a for a in current if now - self._seen_times[a] <= absence_seconds], count)
        # The other hosts of --join may have yet to start.
        is_starting = now - registry.start_time <= absence_seconds and len(chosen) >= len(current)
        if len(chosen) < count and not is_starting:
            candidates = self._list_candidates(leaving)
            busy = {
                r.info.coordinator_address for key, r in registry.agents.items() if key in ranks
            }
            while len(chosen) < count and (options := candidates.keys() - set(chosen)):
                domains = self._count_domains(chosen)
                *_, address = min(
                    (
                        a not in live and a in self._seen_times,  # It may be unable to run one.
                        domains[candidates[a].failure_domain],
                        a not in live,
                        not candidates[a].has_target,
                        a in busy,
                        a,
                    )
                    for a in options
                )
                chosen.append(address)
                self._machines[address], self._seen_times[address] = candidates[address], now
        if len(self._machines) > len(live) + len(chosen) + MAX_FORMER_MACHINES:
            self._forget_oldest_machine({*live, *current, *chosen})
        return tuple(sorted({own.address, *chosen}))

    def _forget_oldest_machine(self, needed: Collection[Address]) -> None:
        for address in sorted(self._machines.keys() - needed, key=self._seen_times.__getitem__)[:1]:
            del self._machines[address], self._seen_times[address]

    def _list_candidates(self, leaving: Collection[tuple[str, int]]) -> dict[Address, NodeInfo]:
        return {
            info.coordinator_address: info
            for info in self._context.registry.list_processes()
            if info.coordinator_address and (info.machine, info.launch_id) not in leaving
        }

    def _count_domains(self, addresses: Collection[Address]) -> Counter[str]:
        return Counter(self._machines[a].failure_domain for a in addresses if a in self._machines)

    def _choose_successors(
        self, record: ControlRecord, appointed: Collection[Address]
    ) -> dict[int, Address]:
        """Take one voter of each domain in turn. The coordinators' own machines come last."""
        storage, previous = self._context.registry.storage, record.membership.coordinators
        used_domains, counts = self._count_domains(appointed), Counter[tuple[bool, str]]()
        order = []
        for node in sorted(record.voters):
            if report := storage.get(node):
                address, domain = report.info.coordinator_address, report.info.failure_domain
            elif address := previous.successors.get(node):
                domain = record.get_location(node).failure_domain
            if address:
                is_appointed = address in appointed
                counts[is_appointed, domain] += 1
                rank = (is_appointed, counts[is_appointed, domain], domain in used_domains)
                order.append((rank, node, address))
        return {node: address for _, node, address in sorted(order)[:SUCCESSOR_COUNT]}
