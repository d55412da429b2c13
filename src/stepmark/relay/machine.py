"""Decisions of a machine's relay. No I/O happens here.

Invariants:
- A coordinator gets only reports that a process has sent, each with its counter and its age. So
  a stopped process is as silent as it would be on a connection of its own.
- A reply follows the reports that its process sent before it.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from stepmark.protocol.agent import AgentReport
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, CoordinatorList, JobStatus
from stepmark.protocol.relay import (
    Delivery,
    MachineReport,
    ProcessReport,
    RelayDirective,
    ReportUpdate,
    StorageReply,
    WholeReport,
    create_sample,
    list_changed_fields,
)
from stepmark.quorum.messages import StorageReport
from stepmark.relay.messages import (
    AddressedReply,
    Disconnected,
    LauncherPoll,
    LauncherReply,
    Received,
)
from stepmark.transport.sockets import Address

MessageToRelay = Delivery | RelayDirective | CoordinatorList
BATCH_SECONDS_PER_WORKER = 2e-5
"""A report waits this long for those of the other processes, up to a tenth of a heartbeat."""
SAMPLE_SECONDS_PER_WORKER = 200e-6
MAX_SAMPLE_HEARTBEATS = 2.5
"""Within that time after a sample, an uneventful heartbeat only renews its process."""
UPLOAD_FIELDS = frozenset(("upload", "reference", "part_digests", "local_snapshots"))
KEEPALIVE_HEARTBEATS = 1.25
"""Above 1, so that a relay sends a message of its own only if all of its processes are silent."""


@dataclass(frozen=True, slots=True)
class SendToProcess:
    process_id: int
    message: Received | Disconnected


@dataclass(frozen=True, slots=True)
class SendToCoordinator:
    address: Address
    messages: tuple[MachineReport | StorageReply, ...]


@dataclass(slots=True)
class _Process:
    report: ProcessReport
    report_time: float
    change_counter: int
    """Of the last report that did not fit a heartbeat."""
    sample: ProcessReport
    """The last report that is more than a renewal."""
    sample_time: float
    field_counters: dict[str, int] = field(default_factory=dict)
    """For each field that has changed, that of the report in which it last did."""


@dataclass(slots=True)
class _Connection:
    is_muted: bool = False
    sent_counters: dict[int, int] = field(default_factory=dict)
    """By process id."""
    sent_change_counters: dict[int, int] = field(default_factory=dict)
    """The base of each process's next change. So a lost heartbeat does not invalidate it."""
    is_report_due: bool = True
    replies: list[StorageReply] = field(default_factory=list)
    status: JobStatus | None = None
    status_time: float = -math.inf


class RelayMachine:
    def __init__(self, config: JobConfig, seeds: Iterable[Address]) -> None:
        self.deadline = -math.inf
        """When to call handle_deadline. Any other call may bring it forward."""
        self.addresses = self._seeds = tuple(seeds)
        """Of the coordinators to stay connected to."""
        self._config = config
        self._batch_seconds = min(
            config.heartbeat_seconds / 10, config.workers * BATCH_SECONDS_PER_WORKER
        )
        self._sample_seconds = _choose_sample_seconds(config)
        self._announced_addresses: tuple[Address, ...] = ()
        self._has_launcher = False
        self._notice: Command | None = None
        self._processes: dict[int, _Process] = {}
        self._connections: dict[Address, _Connection] = {}
        self._reporting_ids: set[int] = set()
        """Of the processes that have reported since the last deadline."""
        self._unchanged_agent_ids: set[int] = set()
        """Of the agents that have sent only heartbeats since then."""
        self._report_count = 0

    def handle_report(self, now: float, report: ProcessReport) -> None:
        process_id = report.info.process_id
        known = self._processes.get(process_id)
        names = list_changed_fields(known.report, report) if known else []
        process = known or _Process(report, now, report.counter, report, now)
        self._processes[process_id] = process
        process.report, process.report_time, is_urgent = report, now, False
        if names is not None or self._needs_sample(now, process):
            process.sample, process.sample_time = report, now
        if names is not None:
            process.change_counter = report.counter
            process.field_counters.update(dict.fromkeys(names, report.counter))
            if self._sample_seconds and _can_wait_for_heartbeat(report, names):
                return
            self._unchanged_agent_ids.discard(process_id)
            is_urgent = not (
                isinstance(report, AgentReport) and self._unchanged_agent_ids and not report.failure
            )
        self._reporting_ids.add(process_id)
        is_complete = len(self._reporting_ids) >= len(self._processes)
        self._schedule_report(now if is_urgent or is_complete else now + self._batch_seconds)

    def handle_reply(self, now: float, reply: AddressedReply) -> None:
        if connection := self._connections.get(reply.coordinator):
            connection.replies.append(reply.message)
            self._schedule_report(now)

    def handle_exit(self, now: float, process_id: int) -> list[SendToCoordinator]:
        """The last report goes first: a failure in it may explain the exit."""
        actions = self.handle_deadline(now) if process_id in self._reporting_ids else []
        self._processes.pop(process_id, None)
        for connection in self._connections.values():
            connection.sent_counters.pop(process_id, None)
            connection.sent_change_counters.pop(process_id, None)
            connection.is_report_due = True
        self._schedule_report(now)
        return actions

    def handle_poll(self, now: float, poll: LauncherPoll) -> LauncherReply:
        """Return the recent status of the job's newest leader."""
        if poll.notice and not self._notice:
            for connection in self._connections.values():  # A standby may have muted the relay.
                connection.is_report_due = True
            self._schedule_report(now)
        self._has_launcher, self._notice = True, poll.notice
        replies = [
            (status.generation, LauncherReply(status, connection.status_time))
            for connection in self._connections.values()
            if (status := connection.status) and status.job_id == poll.job_id
            if now - connection.status_time < self._config.failure_timeout
        ]
        return max(replies, key=lambda entry: entry[0])[1] if replies else LauncherReply(None)

    def has_running_job(self, now: float) -> bool:
        """Whether a leader with a quorum has sent a running job's status within half a timeout."""
        return any(
            connection.status
            and connection.status.state == "running"
            and now - connection.status_time < self._config.failure_timeout / 2
            for connection in self._connections.values()
        )

    def set_seeds(self, seeds: Iterable[Address]) -> None:
        """seeds are the coordinators that the launcher knows. No working connection is closed."""
        connected = (address for address in self._seeds if address in self._connections)
        self._seeds = tuple(dict.fromkeys((*seeds, *connected)))
        self._update_addresses()

    def handle_connect(self, now: float, address: Address) -> None:
        self._connections[address] = _Connection()
        self._schedule_report(now)

    def handle_disconnect(self, address: Address) -> list[SendToProcess]:
        self._connections.pop(address, None)
        for connection in self._connections.values():  # It shows whether a standby has rebooted.
            connection.is_report_due = True
        return [SendToProcess(process_id, Disconnected(address)) for process_id in self._processes]

    def handle_message(
        self, now: float, address: Address, message: MessageToRelay
    ) -> list[SendToProcess]:
        if isinstance(message, Delivery):
            return [SendToProcess(message.process_id, Received(address, message.message))]
        is_replacement = isinstance(message, RelayDirective) and message.is_leader
        kept = () if is_replacement else self._announced_addresses
        self._announced_addresses = tuple(dict.fromkeys(kept + message.coordinators))
        self._update_addresses()
        if isinstance(message, RelayDirective) and (connection := self._connections.get(address)):
            connection.status, connection.status_time = message.status, now
            if not message.is_muted and (connection.is_muted or message.needs_reports):
                connection.sent_counters.clear()
                connection.is_report_due = True
                self._schedule_report(now)
            connection.is_muted = message.is_muted
        return []

    def handle_deadline(self, now: float) -> list[SendToCoordinator]:
        self._report_count += 1
        lacks_leader = any(_lacks_leader(process.report) for process in self._processes.values())
        actions = []
        for address, connection in self._connections.items():
            is_due = connection.is_report_due or lacks_leader or not connection.is_muted
            is_due = is_due or len(connection.sent_counters) < len(self._processes)
            reports = (self._create_report(now, connection, lacks_leader),) if is_due else ()
            if messages := (*reports, *connection.replies):
                actions.append(SendToCoordinator(address, messages))
            connection.is_report_due, connection.replies = False, []
        self._reporting_ids.clear()
        self._unchanged_agent_ids = {
            key for key, entry in self._processes.items() if isinstance(entry.report, AgentReport)
        }
        self.deadline = now + KEEPALIVE_HEARTBEATS * self._config.heartbeat_seconds
        return actions

    def _create_report(
        self, now: float, connection: _Connection, lacks_leader: bool
    ) -> MachineReport:
        whole_reports, updates, renewal_ages = [], [], {}
        for process_id, process in self._processes.items():
            report, age_seconds = process.report, now - process.report_time
            sent_counter = connection.sent_counters.get(process_id, 0)
            if _lacks_leader(report) and not connection.is_muted:
                sent_counter = 0  # After a partition, a standby must not hear the voter first.
            if sent_counter == report.counter or (sent_counter and connection.is_muted):
                continue
            connection.sent_counters[process_id] = report.counter
            if sent_counter >= process.sample.counter:
                renewal_ages[process_id] = age_seconds
            elif sent_counter:
                base_counter = connection.sent_change_counters[process_id]
                updates.append(_create_update(process, base_counter, age_seconds))
            else:
                whole_reports.append(WholeReport(report, age_seconds))
            connection.sent_change_counters[process_id] = process.change_counter
        return MachineReport(
            self._report_count,
            tuple(self._processes),
            tuple(whole_reports),
            tuple(updates),
            connection.is_muted,
            self._has_launcher,
            lacks_leader,
            tuple(renewal_ages),
            max(renewal_ages.values(), default=0.0),
            self._notice,
        )

    def _needs_sample(self, now: float, process: _Process) -> bool:
        """A stall is reported in each heartbeat from before it can count, and so is its end."""
        previous, report = process.sample, process.report
        if now - process.sample_time >= self._sample_seconds:
            return True
        if not (isinstance(previous, AgentReport) and isinstance(report, AgentReport)):
            return False
        return (
            previous.directive_sequence != report.directive_sequence
            or previous.progress.suspended != report.progress.suspended
            or 2 * max(previous.stalled_seconds, report.stalled_seconds)
            >= min(self._config.failure_timeout, self._config.step_timeout or math.inf)
        )

    def _schedule_report(self, deadline: float) -> None:
        self.deadline = min(self.deadline, deadline)

    def _update_addresses(self) -> None:
        self.addresses = tuple(dict.fromkeys(self._seeds + self._announced_addresses))


def _choose_sample_seconds(config: JobConfig) -> float:
    seconds, heartbeat = SAMPLE_SECONDS_PER_WORKER * config.workers, config.heartbeat_seconds
    return min(seconds, MAX_SAMPLE_HEARTBEATS * heartbeat) if seconds > heartbeat else 0.0


def _can_wait_for_heartbeat(report: ProcessReport, changed_names: list[str]) -> bool:
    """Whether an upload has advanced to a stage that it leaves without the leader's help."""
    if not (isinstance(report, AgentReport) and (upload := report.upload)):
        return False
    needs_leader = upload.seal and (upload.snapshot.local or upload.seal.sample)
    is_uneventful = not (upload.prepared or upload.error or needs_leader)
    return is_uneventful and bool(changed_names) and UPLOAD_FIELDS.issuperset(changed_names)


def _lacks_leader(report: ProcessReport) -> bool:
    """Witnesses are left out, because a leader addresses only a few of them."""
    return isinstance(report, StorageReport) and report.leader_is_silent and not report.is_witness


def _create_update(process: _Process, base_counter: int, age_seconds: float) -> ReportUpdate:
    report, changed_fields = process.report, None
    if process.change_counter > base_counter:
        names = (name for name, counter in process.field_counters.items() if counter > base_counter)
        changed_fields = {name: getattr(report, name) for name in names}
    counters, sample = (base_counter, report.counter), create_sample(report)
    return ReportUpdate(report.info.process_id, *counters, age_seconds, sample, changed_fields)
