"""The latest report of every live process."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from stepmark.coordinator.agent_index import AgentIndex
from stepmark.coordinator.scheduling.memory import RankPeaks
from stepmark.coordinator.shared_kernels import SharedKernels
from stepmark.coordinator.voters import choose_witnesses
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.config import ABSENCE_TIMEOUTS, Role
from stepmark.protocol.control import CoordinatorReport
from stepmark.protocol.packing import is_extra_agent, is_repair_agent
from stepmark.quorum.identities import is_replaced
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import ControlRecord

Report = StorageReport | AgentReport | CoordinatorReport
VERIFICATION_FAILURE_LIMIT = 2
AVOID_SECONDS = 600.0
MAX_FORMER_LAUNCHERS = 1024


def get_job_id(report: Report) -> int:
    """Return 0 for a process that belongs to no job yet."""
    return report.job_id or report.info.job_id


class Registry:
    def __init__(self, failure_timeout: float) -> None:
        self.storage: dict[int, StorageReport] = {}
        """By node identity. Nodes that hold another job are left out."""
        self.witnesses: dict[int, StorageReport] = {}
        self.excluded: dict[int, StorageReport] = {}
        """By process id: the storage nodes and witnesses that may hold another copy of the job."""
        self.duplicates: dict[int, StorageReport] = {}
        """By process id: those whose identity a node under another name has too, or has taken."""
        self.named_witnesses: tuple[int, ...] = ()
        """Those of the highest known record. On an old disk image, one may hold no job."""
        self.agent_index = AgentIndex()
        self.agents: Mapping[int, AgentReport] = self.agent_index.reports
        """Those that have worked for another job are left out: they ignore every directive."""
        self.repair_agents: dict[int, AgentReport] = {}
        """They have no worker. Those without a target serve a job that has ended."""
        self.node_names: Mapping[int, str] = {}
        """Those of the highest known record."""
        self.coordinators: dict[int, CoordinatorReport] = {}
        self.muted: dict[int, NodeInfo] = {}
        """By process id: those that exist, but send this standby no reports."""
        self.stable_generation = 0
        """The highest that another coordinator has reported while it was stable."""
        self.storage_revision = 0
        """Grows when a change affects where fragments are, or may be put."""
        self.process_revision = 0
        """Grows when a process is added or removed."""
        self.job_id = 0
        self.is_bound = False
        """job_id is final: the run directory names it, or this coordinator has seen it led."""
        self.launch_ids: set[int] = set()
        """Of the processes that have reported, and of the last launchers that are gone."""
        self._former_launch_ids: dict[int, None] = {}
        """In the order in which their last process was removed."""
        self.timed_out: dict[int, float] = {}
        """Seconds of silence of the processes that the last check removed."""
        self.agent_exit_time = float("-inf")
        """The time of the last report of the agents that are gone."""
        self.agent_join_time = float("-inf")
        """The time of the newest regular agent's first report."""
        self.rank_peaks = RankPeaks()
        self.exited_agent: tuple[float, NodeInfo] | None = None
        """The last that closed its connection, with the time of its last report."""
        self.unreliable_nodes: dict[int, float] = {}
        """Until when fragments avoid each node that has failed consecutive verifications."""
        self.start_time = 0.0
        """Of this coordinator."""
        self.paused_seconds = 0.0
        """The total that extend_deadlines has discounted."""
        self.round_trip_seconds = 0.0
        """The median of a sample of the machines' connections."""
        self._removed: dict[str, tuple[float, Role, NodeInfo]] = {}
        """By name: the processes that have recently ended or timed out, with their last report."""
        self._removed_disks: dict[int, tuple[float, StorageReport]] = {}
        """The same for storage nodes and witnesses, by node identity."""
        self._departed_nodes: set[int] = set()
        """The storage nodes of node_names that have reported to this coordinator, and are gone."""
        self._displaced_process_ids: set[int] = set()
        """Of the storage nodes whose identity exchange_duplicate has given to another disk."""
        self._process_counts: Counter[int] = Counter()
        """By launch id."""
        self._exited_verifiers: dict[int, int] = {}
        """By node id: the last process that disappeared before it had answered a check."""
        self._verification_failures: Counter[int] = Counter()
        self._kernels = SharedKernels()
        self._kernel_revision: int | None = None
        self._failure_timeout = failure_timeout
        self._record: ControlRecord | None = None
        self._reports: dict[int, Report] = {}
        self._report_times: dict[int, float] = {}
        self._first_report_times: dict[int, float] = {}
        self._oldest_report_time = -math.inf
        """No report time is lower."""

    def bind_job(self, job_id: int) -> None:
        self.job_id, self.is_bound = job_id, True

    def set_start_time(self, now: float) -> None:
        self.start_time = now

    def set_round_trip_seconds(self, seconds: float) -> None:
        self.round_trip_seconds = seconds

    def add_report(self, now: float, report: Report) -> bool:
        """Return whether the report calls for a decision before the next tick."""
        process_id = report.info.process_id
        previous = self._reports.get(process_id)
        if previous and previous.counter >= report.counter:
            return False
        if isinstance(report, StorageReport):
            report = self._kernels.apply_domain(report)
        self._reports[process_id] = report
        self._set_report_time(process_id, now)
        if previous is None:
            self._add_process(now, report.info)
        if isinstance(report, StorageReport):
            return self._add_storage_report(report)
        if isinstance(report, CoordinatorReport):
            self.coordinators[process_id] = report
            if report.is_stable and report.job_id == self.job_id:
                self.stable_generation = max(self.stable_generation, report.generation)
            was_stable = isinstance(previous, CoordinatorReport) and previous.is_stable
            return previous is None or was_stable != report.is_stable
        if previous is None and not is_extra_agent(report.info.name):
            self.agent_join_time = now
        return self._add_agent_report(report)

    def renew_process(self, report_time: float, previous: Report, report: Report) -> bool:
        """A fast add_report for a report that fits a heartbeat. Return whether it applies."""
        process_id = report.info.process_id
        if report.job_id != self.job_id:
            return False
        if isinstance(report, AgentReport) and self.agents.get(process_id) is previous:
            self.agent_index.renew_report(process_id, report)
        elif isinstance(report, StorageReport) and self.storage.get(report.node_id) is previous:
            self.storage[report.node_id] = report
        else:
            return False
        self._reports[process_id] = report
        self._set_report_time(process_id, report_time)
        return True

    def renew_report_times(self, report_time: float, process_ids: Iterable[int]) -> None:
        """A process that has been removed returns only with a report."""
        for process_id in process_ids:
            if self._report_times.get(process_id, report_time) < report_time:
                self._report_times[process_id] = report_time

    def mute_process(self, info: NodeInfo) -> None:
        self.remove_process(info.process_id)
        self.muted[info.process_id] = info

    def remove_process(self, process_id: int) -> None:
        report = self._reports.pop(process_id, None)
        self.process_revision += report is not None
        self.muted.pop(process_id, None)
        report_time = self._report_times.pop(process_id, 0.0)
        self._first_report_times.pop(process_id, None)
        if report:
            self._remove_from_launcher(report.info.launch_id)
        if report and (role := self._find_role(report)):
            self._removed[report.info.name] = (report_time, role, report.info)
        if agent := self.agent_index.remove_agent(process_id):
            self.agent_exit_time = max(self.agent_exit_time, report_time)
            if process_id not in self.timed_out:
                self.exited_agent = (report_time, agent.info)
        self.repair_agents.pop(process_id, None)
        self.coordinators.pop(process_id, None)
        self.excluded.pop(process_id, None)
        self.duplicates.pop(process_id, None)
        if isinstance(report, StorageReport) and self.storage.get(report.node_id) is report:
            self._removed_disks[report.node_id] = (report_time, self.storage.pop(report.node_id))
            self._departed_nodes.add(report.node_id)
            self.storage_revision += 1
        if isinstance(report, StorageReport) and self.witnesses.get(report.node_id) is report:
            self._removed_disks[report.node_id] = (report_time, self.witnesses.pop(report.node_id))

    def find_agent(self, process_id: int) -> AgentReport | None:
        return self.agents.get(process_id) or self.repair_agents.get(process_id)

    def get_acceptors(self) -> dict[int, StorageReport]:
        """Return the nodes that get the record. Of many new witnesses, only a few are needed."""
        reports = self.witnesses.values() if self.job_id else ()
        used = [r for r in reports if r.job_id == self.job_id or r.node_id in self.named_witnesses]
        unused = [r for r in reports if not r.job_id and r.disk_is_healthy and self._may_join(r)]
        chosen = choose_witnesses([r for r in used if r.disk_is_healthy] + unused, _get_domain)
        return self.storage | {report.node_id: report for report in used + chosen}

    def list_job_disks(self) -> dict[int, StorageReport]:
        """Return the storage nodes and witnesses of this job, or of none, also if excluded."""
        reports = (*self.excluded.values(), *self.witnesses.values(), *self.storage.values())
        return {report.node_id: report for report in reports if report.job_id in (0, self.job_id)}

    def list_proven_duplicates(self) -> list[StorageReport]:
        """Leave out a process that may be the predecessor or successor of the one in use."""
        return [report for report in self.duplicates.values() if not self._may_be_restart(report)]

    def list_unseen_nodes(self, now: float, node_ids: Iterable[int]) -> set[int]:
        """Return those that have never reported to this coordinator, once they are overdue."""
        if now - self.start_time < ABSENCE_TIMEOUTS * self._failure_timeout:
            return set()
        return set(node_ids) - self.list_job_disks().keys() - self._departed_nodes

    def find_untried_duplicate(self) -> StorageReport | None:
        """Return an ignored disk that may have fragments which its node's disk in use lacks."""
        for report in self.list_proven_duplicates():
            is_untried = report.info.process_id not in self._displaced_process_ids
            if is_untried and report.node_id in self.storage and report.disk_is_healthy:
                return report
        return None

    def exchange_duplicate(self, duplicate: StorageReport) -> None:
        """Ignore the disk in use instead. duplicate then joins like any old image of that node."""
        displaced = self.storage.pop(duplicate.node_id)
        self._displaced_process_ids.add(displaced.info.process_id)
        self.duplicates[displaced.info.process_id] = displaced
        self._removed_disks.pop(duplicate.node_id, None)
        self.storage_revision += 1
        self._add_storage_report(duplicate)

    def set_known_record(self, record: ControlRecord) -> None:
        self._record, self.node_names = record, record.membership.node_names
        self._departed_nodes &= self.node_names.keys()
        self.named_witnesses = record.membership.witnesses + record.membership.next_witnesses
        for nodes in (self.storage, self.witnesses):
            for report in [report for report in nodes.values() if is_replaced(record, report)]:
                self.duplicates[report.info.process_id] = nodes.pop(report.node_id)
                self.storage_revision += 1
        for report in list(self.duplicates.values()):
            self._add_storage_report(report)

    def merge_shared_kernels(self) -> None:
        """Give the storage nodes of one kernel one failure domain."""
        if self._kernel_revision == self.storage_revision:
            return
        if self._kernels.update_domains([r.info for r in self.storage.values()]):
            for node_id, report in self.storage.items():
                merged = self._kernels.apply_domain(report)
                self.storage[node_id] = self._reports[report.info.process_id] = merged
            self.storage_revision += 1
        self._kernel_revision = self.storage_revision

    def set_excluded_nodes(self, node_ids: Collection[int]) -> None:
        admitted = [report for report in self.excluded.values() if report.node_id not in node_ids]
        for report in admitted:
            del self.excluded[report.info.process_id]
            if report.node_id not in self.storage and report.node_id not in self.witnesses:
                self._add_storage_report(report)
        for node_id in node_ids:
            if removed := self.storage.pop(node_id, None) or self.witnesses.pop(node_id, None):
                self.excluded[removed.info.process_id] = removed
                self.storage_revision += 1

    def remove_silent_processes(
        self, now: float, awaited: Collection[int] = (), read_time: float = math.inf
    ) -> None:
        """Reports that have arrived since read_time may be unread, so that time is no silence."""
        deadline = min(now, read_time) - self._failure_timeout
        silent = (key for key in self.list_silent_processes(deadline) if key not in awaited)
        self.timed_out = {key: now - self._report_times[key] for key in silent}
        for process_id in self.timed_out:
            self.remove_process(process_id)
        deadline = now - ABSENCE_TIMEOUTS * self._failure_timeout
        self._removed = {name: e for name, e in self._removed.items() if e[0] > deadline}
        self._removed_disks = {n: e for n, e in self._removed_disks.items() if e[0] > deadline}

    def list_expected_nodes(self) -> list[tuple[Role, NodeInfo]]:
        """Return the live nodes, and those whose launcher may be restarting them."""
        nodes = {name: (role, info) for name, (_, role, info) in self._removed.items()}
        for report in self._reports.values():
            if role := self._find_role(report):
                nodes[report.info.name] = (role, report.info)
        return list(nodes.values())

    def record_verification(self, now: float, node_id: int, has_passed: bool) -> None:
        """A disk that accepts writes and cannot read them back would abort every attempt."""
        unreliable = {node: end for node, end in self.unreliable_nodes.items() if end > now}
        if has_passed:
            del self._verification_failures[node_id]
        else:
            self._verification_failures[node_id] += 1
        if self._verification_failures[node_id] >= VERIFICATION_FAILURE_LIMIT:
            unreliable[node_id] = now + AVOID_SECONDS
        self.storage_revision += unreliable.keys() != self.unreliable_nodes.keys()
        self.unreliable_nodes = unreliable

    def record_exit_during_check(self, now: float, node_id: int, process_id: int) -> None:
        """Each process counts once, however many checks it was running."""
        if self._exited_verifiers.get(node_id) != process_id:
            self._exited_verifiers[node_id] = process_id
            self.record_verification(now, node_id, has_passed=False)

    def extend_deadlines(self, seconds: float) -> None:
        """Discount time in which this process was paused and could hear nobody."""
        self.paused_seconds += seconds
        for process_id in self._report_times:
            self._report_times[process_id] += seconds
            self._first_report_times[process_id] += seconds

    def get_silence_seconds(self, now: float, process_id: int) -> float:
        return now - self._report_times[process_id]

    def list_silent_processes(self, since_time: float) -> list[int]:
        if self._oldest_report_time < since_time:
            self._oldest_report_time = min(self._report_times.values(), default=math.inf)
        if self._oldest_report_time >= since_time:
            return []
        return [key for key, report_time in self._report_times.items() if report_time < since_time]

    def list_processes(self) -> list[NodeInfo]:
        return [report.info for report in self._reports.values()]

    def list_job_ids(self) -> set[int]:
        return set(map(get_job_id, self._reports.values())) - {0}

    def select_most_common_job(self) -> None:
        """Before this coordinator has led, follow the job that most storage nodes hold."""
        reports = [
            r for r in self._reports.values() if isinstance(r, StorageReport) and not r.is_witness
        ]
        counts = Counter(report.job_id for report in reports if report.job_id)
        if counts and not self.is_bound and counts[self.job_id] < max(counts.values()):
            self.job_id = counts.most_common(1)[0][0]
            self.excluded = {}
            self.storage = {r.node_id: r for r in reports if self._may_join(r)}
            self.storage_revision += 1

    def _set_report_time(self, process_id: int, report_time: float) -> None:
        self._report_times[process_id] = report_time
        if report_time < self._oldest_report_time:
            self._oldest_report_time = report_time

    def _add_process(self, now: float, info: NodeInfo) -> None:
        self.process_revision += 1
        self.muted.pop(info.process_id, None)
        self._first_report_times[info.process_id] = now
        self.launch_ids.add(info.launch_id)
        self._process_counts[info.launch_id] += 1
        self._former_launch_ids.pop(info.launch_id, None)

    def _remove_from_launcher(self, launch_id: int) -> None:
        self._process_counts[launch_id] -= 1
        if self._process_counts[launch_id]:
            return
        del self._process_counts[launch_id]
        self._former_launch_ids[launch_id] = None
        if len(self._former_launch_ids) > MAX_FORMER_LAUNCHERS + len(self.muted):
            del self._former_launch_ids[oldest := next(iter(self._former_launch_ids))]
            self.launch_ids.discard(oldest)

    def _may_join(self, report: StorageReport) -> bool:
        """Serving must not make the job depend on another disk, unless that replaces one."""
        if report.job_id or not self.job_id:
            return self.job_id in (0, report.job_id)
        if report.info.has_target or report.node_id in self.node_names:
            return True
        former_names = self._record.membership.former_names if self._record else ()
        return report.info.name in (*self.node_names.values(), *former_names)

    def _find_role(self, report: Report) -> Role | None:
        """Return None for a witness, and for a node that does not count for this job."""
        if isinstance(report, StorageReport):
            return "storage" if self.storage.get(report.node_id) is report else None
        if report.info.process_id in self.agents:
            return "agent"
        return "coordinator" if report.info.process_id in self.coordinators else None

    def _add_agent_report(self, report: AgentReport) -> bool:
        if report.job_id not in (0, self.job_id) and self.job_id:
            self.repair_agents.pop(report.info.process_id, None)
            return self.agent_index.remove_agent(report.info.process_id) is not None
        if not report.info.has_target or is_repair_agent(report.info.name):
            self.repair_agents[report.info.process_id] = report
            return report.rewrite is not None
        self.rank_peaks.add_report(report.memory)
        return self.agent_index.add_report(report)

    def _is_duplicate(self, report: StorageReport) -> bool:
        """Two disks must not vote as one node. The record's name wins, and else the first."""
        if report.info.process_id in self._displaced_process_ids:
            return True
        live = self.storage.get(report.node_id) or self.witnesses.get(report.node_id)
        is_known = live and live.info.process_id == report.info.process_id
        if self._record and not is_known and is_replaced(self._record, report):
            return True
        if live and live.confirmed and not is_known and live.info.name == report.info.name:
            return True  # A clone, or a late report of a process that has ended.
        _, removed = self._removed_disks.get(report.node_id, (0.0, None))
        if not live and removed and report.accepted < removed.accepted:
            live = removed  # It may be restarting. A disk that has moved is not older than it was.
        names = (live.info.name, self.node_names.get(report.node_id)) if live else ()
        return bool(names) and report.info.name not in names

    def _may_be_restart(self, report: StorageReport) -> bool:
        """Whether the node's process in use has the name of report, and no overlapping reports."""
        live = self.storage.get(report.node_id) or self.witnesses.get(report.node_id)
        if live is None or live.info.name != report.info.name:
            return False
        process_ids = (live.info.process_id, report.info.process_id)
        overlap_start = max(self._first_report_times[key] for key in process_ids)
        return min(self._report_times[key] for key in process_ids) <= overlap_start

    def _add_storage_report(self, report: StorageReport) -> bool:
        if report.info.process_id in self.excluded:
            self.excluded[report.info.process_id] = report
            return False
        self.duplicates.pop(report.info.process_id, None)
        if self._is_duplicate(report):
            self.duplicates[report.info.process_id] = report
            return False
        if report.is_witness:
            known, self.witnesses[report.node_id] = self.witnesses.get(report.node_id), report
            return known is None or _get_vote(known) != _get_vote(report)
        if not self._may_join(report):
            self.storage_revision += self.storage.pop(report.node_id, None) is not None
            return False
        previous = self.storage.get(report.node_id)
        self.storage[report.node_id] = report
        if previous is None or _get_availability(previous) != _get_availability(report):
            self.storage_revision += 1
            return True
        return _get_vote(previous) != _get_vote(report)


def _get_domain(report: StorageReport) -> str:
    return report.info.failure_domain


def _get_availability(report: StorageReport) -> tuple[object, ...]:
    return (
        report.info.process_id,
        report.confirmed,
        report.disk_is_healthy,
        report.can_read_disk,
        report.missing_keys,
        report.unreadable_keys,
        report.refuses_fragments,
        report.wiped_fragments,
        report.is_catching_up,
    )


def _get_vote(report: StorageReport) -> tuple[object, ...]:
    return (
        report.promised_generation,
        report.accepted,
        report.probe,
        report.leader_is_silent,
        report.has_committed_outcome,
        report.catalogs,
    )
