"""Keeps the processes of other jobs, which share this job's token and addresses, out of it."""

import random
from collections import Counter

from stepmark.coordinator.registry import Registry, Report, get_job_id
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.control import CoordinatorReport
from stepmark.protocol.packing import is_repair_agent
from stepmark.protocol.text import join_names
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import ControlRecord

MAX_RANDOM_JOB_ID = 1 << 62
"""Of release 0.5.0 and earlier."""


def create_job_id(unix_time: float, rng: random.Random) -> int:
    """Return an id above those of the jobs that this host has created before.

    Bit 62 is set, and is followed by 32 bits of seconds and 30 random ones.
    """
    return MAX_RANDOM_JOB_ID | int(unix_time) % (1 << 32) << 30 | rng.getrandbits(62) >> 32


class OtherJobs:
    def __init__(self, info: NodeInfo, registry: Registry, failure_timeout: float) -> None:
        self.joined_job_ids: set[int] = set()
        """Of the coordinators that this one's --join leads to."""
        self._info = info
        self._registry = registry
        self._failure_timeout = failure_timeout
        self._reports: dict[int, tuple[float, Report]] = {}
        self._shortage_time: float | None = None

    def __contains__(self, process_id: int) -> bool:
        return process_id in self._reports

    def filter_report(self, now: float, report: Report) -> bool:
        """Return whether the report is another job's, and must stay out of the registry.

        A coordinator that has no job yet ignores one with another --join, unless it has joined it:
        that job's nodes may only be looking for a coordinator that once had this address.
        """
        registry, job_id, info = self._registry, get_job_id(report), report.info
        is_candidate = self._has_same_join(report) or job_id in self.joined_job_ids
        if job_id in (0, registry.job_id) or (is_candidate and not registry.is_bound):
            self._reports.pop(info.process_id, None)
            return False
        self._reports[info.process_id] = (now, report)
        registry.remove_process(info.process_id)
        return True

    def remove_silent_processes(self, now: float) -> None:
        deadline = now - self._failure_timeout
        self._reports = {key: entry for key, entry in self._reports.items() if entry[0] > deadline}

    def list_machines(self) -> tuple[str, ...]:
        """Return those that were started with this job's --join, but belong to another job."""
        return tuple(sorted({report.info.machine for report in self._list_reports()}))

    def find_conflict(self, now: float, record: ControlRecord, is_creator: bool) -> str:
        """Return why the job should not have been created, if machines that came late show it.

        Both jobs may be in their first launch. The later one yields: that of the process which has
        just created it, which is_creator tells, or else the one with the higher id.
        """
        origin_id = record.archive.origin[0] if record.archive.origin else 0
        reports = [report for report in self._list_reports() if get_job_id(report) != origin_id]
        has_committed = any(checkpoint.generation for checkpoint in record.checkpoints)
        is_first_launch = record.job_id > MAX_RANDOM_JOB_ID and not record.launch.is_resume
        rivals = [
            report
            for report in _list_rivals(self._list_reports())
            if is_creator or (is_first_launch and get_job_id(report) < record.job_id)
        ]
        missing_count = record.world_size - len(self._registry.agents)
        names = (report.info.name for report in reports if isinstance(report, AgentReport))
        is_short = 0 < missing_count <= sum(not is_repair_agent(name) for name in names)
        is_short &= not has_committed
        self._shortage_time = (self._shortage_time or now) if is_short else None
        is_blocked = now - (self._shortage_time or now) > self._failure_timeout
        if not (is_blocked or rivals):
            return ""
        machines = join_names({report.info.machine for report in reports + rivals})
        return (
            f"this job is new, but {machines} with "
            "the same --join belong to an earlier one. To resume that, empty the --dir of the "
            "other machines, and omit --create. To discard it, empty theirs."
        )

    def _list_reports(self) -> list[Report]:
        return [report for _, report in self._reports.values() if self._has_same_join(report)]

    def _has_same_join(self, report: Report) -> bool:
        digest = self._info.join_digest
        is_announced = isinstance(report, CoordinatorReport) and report.job_join_digest == digest
        return report.info.join_digest == digest or bool(is_announced and digest)


def _list_rivals(reports: list[Report]) -> list[Report]:
    """Return the reports of each job that has a leader with a quorum, or a majority of voters."""
    voters = [r for r in reports if isinstance(r, StorageReport) and r.voter_count]
    counts = Counter(report.job_id for report in voters)
    job_ids = {r.job_id for r in voters if 2 * counts[r.job_id] > r.voter_count}
    job_ids.update(r.job_id for r in reports if isinstance(r, CoordinatorReport) and r.has_quorum)
    return [report for report in reports if get_job_id(report) in job_ids]
