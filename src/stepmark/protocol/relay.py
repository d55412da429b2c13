"""Messages between a machine's relay and a coordinator. Any may be lost, repeated or reordered."""

from msgspec import Struct
from msgspec.structs import replace

from stepmark.protocol.agent import AgentDirective, AgentReport
from stepmark.protocol.control import JobStatus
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
LARGE_FIELDS = ("environment", "upload", "next_upload", "first_input")
"""The optional fields of AgentReport that a ChangedReport may omit."""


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


class Heartbeat(Struct, frozen=True, array_like=True, gc=False):
    """A report whose other fields equal those of each report since base_counter."""

    process_id: int
    base_counter: int
    counter: int
    age_seconds: float
    sample: AgentSample | None
    """None for a storage node."""


class ChangedReport(Struct, frozen=True, array_like=True):
    report: ProcessReport
    age_seconds: float
    """Since the process sent it. A relay never renews a report: only its process does."""
    omitted_fields: tuple[str, ...] = ()
    """They equal those of each report since base_counter."""
    base_counter: int = 0


class MachineReport(Struct, frozen=True, tag=True):
    counter: int
    process_ids: tuple[int, ...]
    """Of every process that exists, also if it is stopped."""
    changes: tuple[ChangedReport, ...] = ()
    heartbeats: tuple[Heartbeat, ...] = ()
    is_muted: bool = False
    needs_status: bool = False
    lacks_leader: bool = False
    """The machine's storage node hears no leader. No standby stays muted then."""


class RelayDirective(Struct, frozen=True, tag=True):
    coordinators: tuple[Address, ...]
    is_leader: bool = False
    """The list replaces those of other coordinators."""
    is_muted: bool = False
    """The relay reports only the start and the exit of a process."""
    needs_reports: bool = False
    """The sender lacks the base of a heartbeat."""
    status: JobStatus | None = None
    """For the launcher, from a leader with a quorum."""


class Delivery(Struct, frozen=True, tag=True):
    process_id: int
    message: MessageToProcess


def create_sample(report: ProcessReport) -> AgentSample | None:
    if not isinstance(report, AgentReport):
        return None
    return AgentSample(*(getattr(report, name) for name in AgentSample.__struct_fields__))


def apply_sample(base: ProcessReport, counter: int, sample: AgentSample | None) -> ProcessReport:
    if sample is None or not isinstance(base, AgentReport):
        return replace(base, counter=counter)
    return replace(
        base,
        counter=counter,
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
    )


def expand_change(change: ChangedReport, base: ProcessReport | None) -> ProcessReport | None:
    """Return the whole report, or None if base lacks the omitted fields."""
    if not change.omitted_fields:
        return change.report
    if not isinstance(base, AgentReport) or base.counter < change.base_counter:
        return None
    names = (name for name in LARGE_FIELDS if name in change.omitted_fields)
    return replace(change.report, **{name: getattr(base, name) for name in names})


def fits_heartbeat(previous: ProcessReport, report: ProcessReport) -> bool:
    """A new activity is left out, because a coordinator acts on it at once."""
    if isinstance(previous, AgentReport) and isinstance(report, AgentReport):
        before, after = previous.progress, report.progress
        if (before.generation, before.activity) != (after.generation, after.activity):
            return False
    return apply_sample(previous, report.counter, create_sample(report)) == report
