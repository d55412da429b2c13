"""The agents' reports, with the summaries that save a tick from visiting each of them."""

from collections import Counter
from collections.abc import Iterable
from functools import lru_cache

from msgspec.structs import force_setattr

from stepmark.protocol.agent import AgentReport, Upload

MAX_INTERNED_HOLDER_SETS = 1 << 15
_BEFORE_SNAPSHOT = ("stepping",)
"""The stage of a rank that steps, and has no upload."""


class AgentIndex:
    def __init__(self) -> None:
        self.reports: dict[int, AgentReport] = {}
        """By process id."""
        self.membership_revision = 0
        """Grows when an agent is added or removed."""
        self.configuration_revision = 0
        """Grows when an agent is added, or changes its options, environment or load_error."""
        self._exceptional_ids: dict[int, None] = {}
        self._stages: dict[int, tuple[object, ...]] = {}
        """By process id."""
        self._stage_counts: Counter[tuple[object, ...]] = Counter()
        self._sequence_counts: Counter[tuple[int, int]] = Counter()
        """By job_id and record_sequence."""
        self._configured: AgentReport | None = None
        self._ranks: dict[int, int] = {}
        self._ranked_reports: list[AgentReport] = []

    def add_report(self, report: AgentReport) -> bool:
        """Return whether the report calls for a decision before the next tick."""
        process_id = report.info.process_id
        if (previous := self.reports.get(process_id)) is None:
            self.membership_revision += 1
            self.reports[process_id] = report
            self._sequence_counts[report.job_id, report.record_sequence] += 1
        self.renew_report(process_id, report)
        if previous is None or _get_configuration(previous) != _get_configuration(report):
            self.configuration_revision += 1
            self._share_configuration(report)
        if _is_exceptional(report):
            self._exceptional_ids[process_id] = None
        else:
            self._exceptional_ids.pop(process_id, None)
        if report.upload and (previous is None or report.upload is not previous.upload):
            _intern_holders(report.upload)
        is_urgent = self._set_stage(process_id, _get_upload_stage(report))
        return previous is None or is_urgent or _summarize(previous) != _summarize(report)

    def renew_report(self, process_id: int, report: AgentReport) -> None:
        """Replace the report of a known agent by one that fits a heartbeat."""
        previous, self.reports[process_id] = self.reports[process_id], report
        if previous.record_sequence != report.record_sequence or previous.job_id != report.job_id:
            self._remove_sequence(previous)
            self._sequence_counts[report.job_id, report.record_sequence] += 1
        if (rank := self._ranks.get(process_id)) is not None:
            self._ranked_reports[rank] = report

    def remove_agent(self, process_id: int) -> AgentReport | None:
        if report := self.reports.pop(process_id, None):
            self.membership_revision += 1
            self._exceptional_ids.pop(process_id, None)
            self._stage_counts[self._stages.pop(process_id)] -= 1
            self._remove_sequence(report)
        return report

    def track_ranks(self, process_ids: Iterable[int]) -> list[AgentReport]:
        """Return the last report of each, in a list that is kept current until the next call."""
        self._ranks = {process_id: rank for rank, process_id in enumerate(process_ids)}
        self._ranked_reports = [self.reports[process_id] for process_id in self._ranks]
        return self._ranked_reports

    def list_exceptional_reports(self) -> list[AgentReport]:
        """Return those for which _is_exceptional holds. In a healthy job, they are the spares'."""
        return [self.reports[process_id] for process_id in self._exceptional_ids]

    def get_highest_sequence(self, job_id: int) -> int:
        """Return the highest record_sequence among the agents of job_id."""
        return max((n for other_id, n in self._sequence_counts if other_id == job_id), default=0)

    def _share_configuration(self, report: AgentReport) -> None:
        """Each copy of a report touches its values, and shared ones are in the CPU's cache."""
        known, self._configured = self._configured, report
        for name in ("job_id", "environment", "options", "prestart"):
            if known and getattr(known, name) == getattr(report, name):
                force_setattr(report, name, getattr(known, name))

    def _remove_sequence(self, report: AgentReport) -> None:
        key = (report.job_id, report.record_sequence)
        self._sequence_counts[key] -= 1
        if not self._sequence_counts[key]:
            del self._sequence_counts[key]

    def _set_stage(self, process_id: int, stage: tuple[object, ...]) -> bool:
        """Return whether the change is urgent.

        An attempt waits for all ranks. So only the first snapshot is, and once every stepping rank
        has taken its own, the last rank to leave a stage.
        """
        if (previous := self._stages.get(process_id)) == stage:
            return False
        self._stages[process_id] = stage
        self._stage_counts[stage] += 1
        if previous is None:
            return False
        is_first = self._stage_counts[_BEFORE_SNAPSHOT] == len(self._ranks)
        self._stage_counts[previous] -= 1
        if self._stage_counts[_BEFORE_SNAPSHOT]:
            return is_first and previous == _BEFORE_SNAPSHOT
        return not self._stage_counts[previous]


def _is_exceptional(report: AgentReport) -> bool:
    """Whether the agent does more than step and take snapshots. No heartbeat changes that."""
    for upload in (report.upload, report.next_upload):
        if upload and (upload.snapshot.needs_trial or upload.snapshot.unsaved_variables):
            return True
    return report.progress.activity != "stepping" or bool(
        report.failure or report.store_error or report.file_list_requests
    )


def _intern_holders(upload: Upload) -> None:
    """A commit hashes and compares each object's holders many times, and few sets are distinct."""
    for stored in upload.prepared.list_objects() if upload.prepared else ():
        force_setattr(stored, "holders", _get_interned(stored.holders))


@lru_cache(MAX_INTERNED_HOLDER_SETS)
def _get_interned(holders: tuple[int, ...]) -> tuple[int, ...]:
    return holders


def _get_configuration(report: AgentReport) -> tuple[object, ...]:
    return report.load_error, report.options, report.environment


def _get_upload_stage(report: AgentReport) -> tuple[object, ...]:
    upload, next_upload = report.upload, report.next_upload
    if not (upload or next_upload) and report.progress.activity == "stepping":
        return _BEFORE_SNAPSHOT
    return (
        upload and (upload.seal is None, upload.prepared is None, bool(report.reference)),
        next_upload and report.has_local_snapshot(next_upload.snapshot),
    )


def _summarize(report: AgentReport) -> tuple[object, ...]:
    return (
        report.worker_is_ready,
        report.load_error,
        report.progress.generation,
        report.progress.activity,
        report.failure,
        report.upload and (report.upload.error or report.upload.unit_ids or None),
        report.rewrite and report.rewrite.key,
        report.archive_result and report.archive_result.task_id,
    )
