"""A coordinator's side of the machines' connections. No I/O happens here.

It turns MachineReports back into whole reports, so CoordinatorMachine sees processes, not relays.
A standby mutes the relays while it and all storage nodes hear a stable leader. It then knows as
little as a coordinator that has just started, and starts no election until they have reported.
"""

import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from itertools import islice
from statistics import median_high
from typing import Generic, TypeVar, cast

from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.protocol.actions import Publish, Send
from stepmark.protocol.control import JobStatus
from stepmark.protocol.relay import (
    Delivery,
    MachineReport,
    MessageToProcess,
    ProcessReport,
    RelayDirective,
    apply_update,
)
from stepmark.quorum.proposer import ProposerPhase

STATUSES_PER_SECOND = 200
"""For all launchers, as long as each gets four in a failure timeout."""
EARLY_BROADCAST_FRACTION = 0.6
ROUND_TRIP_SAMPLES = 9
KeyT = TypeVar("KeyT", bound=Hashable)


@dataclass(frozen=True, slots=True)
class SendToRelay(Generic[KeyT]):
    key: KeyT
    messages: list[Delivery | RelayDirective]


@dataclass(slots=True)
class _Connection:
    counter: int = 0
    report_time: float = 0.0
    process_ids: tuple[int, ...] = ()
    reports: dict[int, ProcessReport] = field(default_factory=dict)
    """By process id."""
    is_muted: bool = False
    """As last sent."""
    needs_status: bool = False
    lacks_base: bool = False
    has_notice: bool = False


class MachineConnections(Generic[KeyT]):
    """The I/O layer names each connection by a key."""

    def __init__(self, machine: CoordinatorMachine) -> None:
        self._machine = machine
        self._config = machine.context.config
        self._connections: dict[KeyT, _Connection] = {}
        self._routes: dict[int, KeyT] = {}
        """By process id. A relay that knows two names of this coordinator has two connections."""
        self._due_keys: dict[KeyT, None] = {}
        """Of the connections that need a RelayDirective."""
        self._awaited_keys: set[KeyT] = set()
        """Of those that have not reported since they were unmuted."""
        self._is_muted = self._may_be_stable = False
        self._stable_time: float | None = None
        self._unmute_time = self._broadcast_time = -math.inf
        self._broadcast_state: tuple[object, ...] = ()
        self._status: JobStatus | None = None

    def handle_report(self, now: float, key: KeyT, report: MachineReport) -> bool:
        """Return whether handle_tick should be called before the next tick."""
        if (connection := self._connections.get(key)) is None:
            connection = self._connections[key] = _Connection()
        machine, reports = self._machine, connection.reports
        machine.observe_clock(now)
        is_urgent = is_due = False
        if report.counter > connection.counter:
            is_due = report.is_muted != connection.is_muted
            is_due |= bool(report.whole_reports and not reports)
            is_urgent = self._update_connection(now, key, report)
            machine.registry.renew_report_times(
                now - report.renewal_age_seconds, report.renewed_ids
            )
        for whole in report.whole_reports:
            process_id = whole.report.info.process_id
            base = reports.get(process_id)
            is_outdated = base is not None and base.counter > whole.report.counter
            if not is_outdated and process_id in connection.process_ids:
                reports[process_id], self._routes[process_id] = whole.report, key
                is_urgent |= self._add_report(now, whole.report, whole.age_seconds)
        renew_process = machine.registry.renew_process
        for update in report.updates:
            process_id = update.process_id
            base = reports.get(process_id)
            if base is None or base.counter < update.base_counter:
                is_due = connection.lacks_base = True
                continue
            if base.counter >= update.counter:
                continue
            try:
                reports[process_id] = current = apply_update(base, update)
            except TypeError:
                is_due = connection.lacks_base = True
                continue
            if update.changed_fields is not None:
                self._routes[process_id] = key
            elif renew_process(now - update.age_seconds, base, current):
                continue
            self._routes.setdefault(process_id, key)
            is_urgent |= self._add_report(now, current, update.age_seconds)
        if report.notice and not self._is_foreign(connection):
            is_urgent |= machine.handle_message(now, report.notice) and not connection.has_notice
            connection.has_notice = True
        if report.lacks_leader and not self._is_foreign(connection):
            self._stable_time, is_urgent = None, is_urgent or self._is_muted
        if is_due:
            self._due_keys[key] = None
        return is_urgent or is_due

    def handle_disconnect(self, now: float, key: KeyT) -> None:
        self._due_keys.pop(key, None)
        self._awaited_keys.discard(key)
        if connection := self._connections.pop(key, None):
            for report in connection.reports.values():
                self._remove_process(now, key, report)

    def handle_tick(self, now: float) -> list[SendToRelay[KeyT] | LogEvent | Publish]:
        """Call it in place of CoordinatorMachine.handle_tick."""
        machine = self._machine
        machine.observe_clock(now)
        self._update_muting(now)
        actions: list[SendToRelay[KeyT] | LogEvent | Publish] = []
        batches: dict[KeyT, list[Delivery | RelayDirective]] = {}
        for action in machine.handle_tick(now):
            if not isinstance(action, Send):
                actions.append(action)
            elif (key := self._routes.get(action.process_id)) is not None:
                delivery = Delivery(action.process_id, cast(MessageToProcess, action.message))
                batches.setdefault(key, []).append(delivery)
        self._schedule_broadcast(now, len(batches))
        for key in self._due_keys:
            batches.setdefault(key, []).append(self._create_directive(self._connections[key]))
        self._due_keys.clear()
        if machine.may_be_stable() != self._may_be_stable:  # A successor must not wait for it.
            self._may_be_stable = not self._may_be_stable
            actions.append(Publish(machine.create_report()))
        return actions + [SendToRelay(key, messages) for key, messages in batches.items()]

    def check_silent_agents(self, now: float) -> list[KeyT]:
        """Call it every retry_seconds. Return the connections of those whose relay is silent too.

        Send each a message for its kernel to acknowledge, and call handle_acknowledgement.
        """
        leader, silent_keys = self._machine.leader, dict[KeyT, None]()
        stopped = leader.group.stopped_agents if leader and leader.group else None
        for process_id in stopped.list_silent_agents(now) if stopped else ():
            if stopped and (key := self._routes.get(process_id)) is not None:
                report_time = self._connections[key].report_time
                stopped.observe_process(process_id, report_time)
                if now - report_time > self._config.failure_timeout / 3:
                    silent_keys[key] = None
        return list(silent_keys)

    def measure_round_trip(self, read_seconds: Callable[[KeyT], float]) -> None:
        """Call it every retry_seconds. read_seconds returns the round trip of a connection."""
        samples = [read_seconds(key) for key in islice(self._connections, ROUND_TRIP_SAMPLES)]
        self._machine.registry.set_round_trip_seconds(median_high(samples or [0.0]))

    def handle_acknowledgement(self, key: KeyT, acknowledgement_time: float) -> None:
        """The relay is stopped, perhaps with its whole machine, and has reported no exit."""
        if (leader := self._machine.leader) and leader.group:
            for process_id in self._connections[key].reports:
                leader.group.stopped_agents.observe_process(process_id, acknowledgement_time)

    def _update_connection(self, now: float, key: KeyT, report: MachineReport) -> bool:
        """Return whether a process has started or exited, or no relay is awaited any more."""
        connection = self._connections[key]
        connection.counter, connection.report_time = report.counter, now
        connection.needs_status = report.needs_status
        if is_urgent := report.process_ids != connection.process_ids:
            connection.process_ids = report.process_ids
            for process_id in [
                known for known in connection.reports if known not in report.process_ids
            ]:
                self._remove_process(now, key, connection.reports.pop(process_id))
        if key in self._awaited_keys and not report.is_muted:
            self._awaited_keys.remove(key)
            is_urgent |= not self._awaited_keys
        return is_urgent

    def _add_report(self, now: float, report: ProcessReport, age_seconds: float) -> bool:
        if age_seconds > self._config.failure_timeout:
            return False
        is_urgent = self._machine.handle_report(now - age_seconds, report)
        if self._is_muted and report.info.process_id not in self._machine.other_jobs:
            self._machine.registry.mute_process(report.info)
            return False
        return is_urgent

    def _remove_process(self, now: float, key: KeyT, report: ProcessReport) -> None:
        machine, process_id = self._machine, report.info.process_id
        if self._routes.get(process_id) == key:
            del self._routes[process_id]
            if process_id in machine.registry.muted:  # A successor must know that it may restart.
                machine.handle_report(now, report)
            machine.handle_disconnect(process_id)

    def _update_muting(self, now: float) -> None:
        machine, timeout = self._machine, self._config.failure_timeout
        registry = machine.registry
        has_stable_leader = machine.proposer.phase is ProposerPhase.STANDBY and any(
            report.is_stable
            and report.job_id == registry.job_id
            and registry.get_silence_seconds(now, process_id) < timeout / 2
            for process_id, report in registry.coordinators.items()
        )
        self._stable_time = (self._stable_time or now) if has_stable_leader else None
        is_muted = now - (self._stable_time or now) > timeout
        if is_muted and not self._is_muted:
            for connection in self._connections.values():
                for process_id, report in connection.reports.items():
                    if process_id not in machine.other_jobs:
                        registry.mute_process(report.info)
        elif self._is_muted and not is_muted:
            self._unmute_time = now
            # A leader that has not said why it is gone may have lost its whole machine.
            silent = {r.info.machine for r in registry.coordinators.values() if r.is_stable}
            self._awaited_keys = {
                key
                for key, connection in self._connections.items()
                if connection.is_muted
                and silent.isdisjoint(r.info.machine for r in connection.reports.values())
            }
        if self._awaited_keys and now - self._unmute_time > self._config.retry_seconds:
            self._awaited_keys.clear()
        self._is_muted = is_muted
        machine.set_lacks_reports(is_muted or bool(self._awaited_keys))

    def _schedule_broadcast(self, now: float, receiver_count: int) -> None:
        """It comes early if that lets it share the packets which receiver_count relays get now."""
        machine, config, connections = self._machine, self._config, self._connections
        is_leader = machine.proposer.is_incumbent
        state = (machine.proposer.coordinators, is_leader, self._is_muted)
        interval = config.failure_timeout / 4
        has_launchers = is_leader and any(c.needs_status for c in connections.values())
        if has_launchers:
            shortest = max(machine.context.repeat_seconds, len(connections) / STATUSES_PER_SECOND)
            interval = min(interval, shortest)
        if 2 * receiver_count > len(connections):
            interval *= EARLY_BROADCAST_FRACTION
        is_due = not self._is_muted and now - self._broadcast_time >= interval
        if is_due or state != self._broadcast_state:
            self._broadcast_time, self._broadcast_state = now, state
            status = machine.get_status(now, include_nodes=False) if has_launchers else None
            self._status = status if status and status.has_quorum else None
            self._due_keys = dict.fromkeys(connections)

    def _is_foreign(self, connection: _Connection) -> bool:
        return all(process_id in self._machine.other_jobs for process_id in connection.reports)

    def _create_directive(self, connection: _Connection) -> RelayDirective:
        """Another job's machine is told nothing, and goes on reporting: `status` names it."""
        machine, lacks_base, connection.lacks_base = self._machine, connection.lacks_base, False
        if self._is_foreign(connection):
            connection.is_muted = False
            return RelayDirective((), needs_reports=lacks_base)
        connection.is_muted = self._is_muted
        return RelayDirective(
            machine.proposer.coordinators,
            machine.proposer.is_incumbent,
            self._is_muted,
            lacks_base,
            self._status if connection.needs_status else None,
        )
