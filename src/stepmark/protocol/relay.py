"""Messages between a machine's relay and a coordinator. Any may be lost, repeated or reordered."""

from typing import TYPE_CHECKING, Any, TypedDict, get_type_hints

from msgspec import Struct
from msgspec.structs import astuple, replace

from stepmark.protocol.agent import AgentDirective, AgentReport
from stepmark.protocol.control import Command, JobStatus
from stepmark.protocol.progress import Progress, StepTimes
from stepmark.quorum.messages import (
    FragmentsConfirmed,
    ManifestContents,
    MessageToStorage,
    ReadManifests,
    RecordContent,
    StorageReport,
)
from stepmark.transport.sockets import Address

ProcessReport = AgentReport | StorageReport
MessageToProcess = AgentDirective | MessageToStorage
StorageReply = RecordContent | ReadManifests | ManifestContents | FragmentsConfirmed
if TYPE_CHECKING:
    ReportFields = dict[str, Any]
else:  # The decoder checks each value against the type of the field that it names.
    ReportFields = TypedDict(
        "ReportFields", get_type_hints(AgentReport) | get_type_hints(StorageReport), total=False
    )


class AgentSample(Struct, frozen=True, array_like=True, gc=False):
    """The fields of AgentReport that change all the time, and that no decision waits for."""

    directive_sequence: int
    record_sequence: int
    progress: Progress
    step_times: StepTimes | None
    stalled_seconds: float
    suspended_seconds: float
    idle_seconds: float
    snapshot_age_seconds: float
    transferred_bytes: int
    archive_progress: int
    rewrite_progress: int
    steal_fraction: float


_HEARTBEAT_FIELDS = frozenset(("counter", *AgentSample.__struct_fields__))


class ReportUpdate(Struct, frozen=True, array_like=True, gc=False):
    """A report whose other fields equal those of each report since base_counter."""

    process_id: int
    base_counter: int
    counter: int
    age_seconds: float
    """Since the process sent it. A relay never renews a report: only its process does."""
    sample: AgentSample | None
    """None for a storage node."""
    changed_fields: ReportFields | None = None
    """None in a heartbeat. It is empty if only the worker's activity has changed."""


class WholeReport(Struct, frozen=True, array_like=True):
    report: ProcessReport
    age_seconds: float


class MachineReport(Struct, frozen=True, tag=True):
    counter: int
    process_ids: tuple[int, ...]
    """Of every process that exists, also if it is stopped."""
    whole_reports: tuple[WholeReport, ...] = ()
    updates: tuple[ReportUpdate, ...] = ()
    is_muted: bool = False
    needs_status: bool = False
    lacks_leader: bool = False
    """The machine's storage node hears no leader. No standby stays muted then."""
    renewed_ids: tuple[int, ...] = ()
    """Of the processes whose new heartbeat is left out, which only a large job does."""
    renewal_age_seconds: float = 0.0
    """Of the oldest of those heartbeats."""
    notice: Command | None = None
    """The launcher's request after SIGTERM. So no leader knows the nodes without knowing that."""


class RelayDirective(Struct, frozen=True, tag=True):
    coordinators: tuple[Address, ...]
    is_leader: bool = False
    """The list replaces those of other coordinators."""
    is_muted: bool = False
    """The relay reports only the start and the exit of a process."""
    needs_reports: bool = False
    """The sender lacks the base of an update."""
    status: JobStatus | None = None
    """For the launcher, from a leader with a quorum."""


class Delivery(Struct, frozen=True, tag=True, gc=False):
    process_id: int
    message: MessageToProcess


def create_sample(report: ProcessReport) -> AgentSample | None:
    if not isinstance(report, AgentReport):
        return None
    return AgentSample(*(getattr(report, name) for name in AgentSample.__struct_fields__))


def apply_update(base: ProcessReport, update: ReportUpdate) -> ProcessReport:
    """The result shares the unchanged values with base. Raises TypeError for a foreign field."""
    if (sample := update.sample) is None:
        return replace(base, counter=update.counter, **update.changed_fields or {})
    report = replace(
        base,
        counter=update.counter,
        directive_sequence=sample.directive_sequence,
        record_sequence=sample.record_sequence,
        progress=sample.progress,
        step_times=sample.step_times,
        stalled_seconds=sample.stalled_seconds,
        suspended_seconds=sample.suspended_seconds,
        idle_seconds=sample.idle_seconds,
        snapshot_age_seconds=sample.snapshot_age_seconds,
        transferred_bytes=sample.transferred_bytes,
        archive_progress=sample.archive_progress,
        rewrite_progress=sample.rewrite_progress,
        steal_fraction=sample.steal_fraction,
    )
    return replace(report, **update.changed_fields) if update.changed_fields else report


def list_changed_fields(previous: ProcessReport, report: ProcessReport) -> list[str] | None:
    """Return None if report fits a heartbeat. A new activity does not: a coordinator acts on it."""
    values = zip(report.__struct_fields__, astuple(previous), astuple(report), strict=True)
    names = [name for name, old, new in values if old != new and name not in _HEARTBEAT_FIELDS]
    if isinstance(previous, AgentReport) and isinstance(report, AgentReport):
        before, after = previous.progress, report.progress
        if (before.generation, before.activity) != (after.generation, after.activity):
            return names
    return names or None
