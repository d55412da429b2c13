"""The tasks with which agents copy a checkpoint to the job's archive, and their results."""

from typing import NamedTuple

import xxhash
from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from stepmark.protocol.text import OTHER_ARCHIVE_ADVICE
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.record import (
    NO_VERSION,
    ArchiveState,
    Checkpoint,
    ControlRecord,
    DiagnosticsSection,
    IndexSection,
    LaunchSection,
    ObjectKey,
    Outcome,
    OutputSegment,
    StoredObject,
    Version,
)

IMPORTED_GENERATION = 0
"""That of the checkpoint which a job takes from an archive. No leader has it."""


class OpenCopy(Struct, frozen=True, tag=True):
    """Fence the earlier copies, and find out what the archive holds already."""

    version: Version
    state: ArchiveState
    commit_times: tuple[float, ...] = ()
    """The unix_time of each checkpoint that the job retains."""
    first_generation: int = 0
    """Of the job's launch."""


class CopyObject(Struct, frozen=True, tag=True):
    """Write the concatenation of the sources' first `sizes` bytes, from offset `start` on."""

    key: ObjectKey
    sources: tuple[StoredObject, ...]
    sizes: tuple[int, ...]
    start: int = 0
    existing: StoredObject | None = None
    """A file of the archive that should hold those bytes. If it does, nothing is written."""


class VerifyFiles(Struct, frozen=True, tag=True):
    """Read back files of the archive in order, up to the first damaged one."""

    files: tuple[StoredObject, ...]


class PublishCopy(Struct, frozen=True, tag=True):
    """Add the checkpoint and the output segments of `addition` to the archive, and prune it."""

    addition: ControlRecord
    state: ArchiveState
    damaged_files: tuple[StoredObject, ...] = ()
    """The older checkpoints that name one get the file of `addition` with the same digest."""


ArchiveWork = OpenCopy | CopyObject | VerifyFiles | PublishCopy


class ArchiveInventory(Struct, frozen=True):
    epoch: int
    outputs: dict[int, tuple[OutputSegment, ...]]
    """By rank, the archived segments up to the first whose file is missing or has another size."""
    objects: dict[bytes, tuple[int, str]]
    """By digest, the size and the suffix of each file that the new checkpoint may name."""
    later_outputs: dict[int, tuple[OutputSegment, ...]] = field(default_factory=dict)
    """By rank, the archived segments that follow those of outputs."""
    rolled_back_time: float = 0.0
    """The unix_time of the newest checkpoint if the copy would delete it for a rollback, or 0."""


class ArchiveOrigin(NamedTuple):
    """Identifies the newest checkpoint of an archive, for a job that is created from it."""

    position: tuple[int, Version, int]
    """The job id, the version and the step. Copies of a run directory may agree in all three."""
    digest: bytes

    def is_origin_of(self, state: ArchiveState) -> bool:
        """A job that release 0.3.0 created has no origin_digest."""
        return state.origin == self.position and state.origin_digest in (b"", self.digest)


def compute_origin(record: ControlRecord) -> ArchiveOrigin:
    contents = [
        (checkpoint.unix_time, [(part.digest, part.output_size) for part in checkpoint.parts])
        for checkpoint in record.checkpoints[-1:]
    ]
    position = (record.job_id, record.version, record.get_committed_step())
    return ArchiveOrigin(position, xxhash.xxh3_128_digest(msgpack.encode(contents)))


def create_origin_state(archived: ControlRecord, from_step: int | None = None) -> ArchiveState:
    """Return the state of a job that is created from the newest checkpoint of archived.

    With from_step, the job is a branch, and its origin matches no archive.
    """
    if from_step is not None:
        return ArchiveState(origin=(archived.job_id, NO_VERSION, from_step))
    origin = compute_origin(archived)
    return ArchiveState(origin=origin.position, origin_digest=origin.digest)


class ArchiveOwner(NamedTuple):
    job_id: int
    origin: ArchiveOrigin | None
    """With this origin, another job may continue the archive."""
    untracked_time: float | None = None
    """See get_untracked_time."""

    def find_refusal(self, record: ControlRecord, url: str) -> str:
        """Return why record's job may not continue the archive, or an empty string."""
        if self.origin is not None and self.origin.is_origin_of(record.archive):
            return ""
        if self.job_id != record.job_id:
            return (
                f"{describe_other_owner(url)}. To continue the archived job instead, "
                "pass its --dir. Unless it was rolled back since its last copy, --from-archive "
                "with an empty --dir and without --from-step does too"
            )
        is_known = self.untracked_time in (None, *list_commit_times(record))
        return "" if is_known else describe_untracked_history(url)


def get_untracked_time(archived: ControlRecord) -> float | None:
    """Return the unix_time of the newest checkpoint if archived has no version vector.

    Releases before 0.3.0 recorded no rollback either, so only a job that still retains this
    checkpoint is known to descend from it.
    """
    checkpoint = archived.get_newest_checkpoint()
    return checkpoint.unix_time if checkpoint and not archived.archive.version_vector else None


def list_commit_times(record: ControlRecord) -> tuple[float, ...]:
    return tuple(checkpoint.unix_time for checkpoint in record.checkpoints)


class ArchiveTaskId(NamedTuple):
    generation: int
    copy_number: int
    number: int


class ArchiveResult(Struct, frozen=True):
    task_id: ArchiveTaskId
    inventory: ArchiveInventory | None = None
    stored: StoredObject | None = None
    error: str = ""
    is_refusal: bool = False
    """Only an operator can remove the cause of the error."""
    is_other_store: bool = False
    """The agent does not see a file that this job has written."""
    intact_count: int = 0
    """VerifyFiles: the number of files before the first damaged one."""


def describe_other_owner(url: str) -> str:
    return f"{url} is the archive of another job; {OTHER_ARCHIVE_ADVICE}"


def describe_untracked_history(url: str) -> str:
    return (
        f"{url} holds a checkpoint of a release before 0.3.0 that this job no longer retains, "
        f"and may have rolled back; {OTHER_ARCHIVE_ADVICE}"
    )


def drop_later_outcome(record: ControlRecord, step: int) -> ControlRecord:
    """As after a rollback, a failed replay check does not block a step before the newest."""
    return record.replace_launch(outcome=None) if step < record.get_committed_step() else record


def create_archive_record(
    source: ControlRecord, checkpoint: Checkpoint, outputs: dict[int, tuple[OutputSegment, ...]]
) -> ControlRecord:
    """Keep the fields of source that describe the job, and none that describe its cluster."""
    is_newest = checkpoint.step == source.get_committed_step()
    if (outcome := source.outcome) and not outcome.blocking:
        # The text of the job's exception may hold secrets.
        outcome = Outcome(outcome.state) if is_newest and not outcome.is_interrupted else None
    options = source.launch.options  # A resume inherits two of them.
    return ControlRecord(
        job_id=source.job_id,
        version=source.version,
        launch=LaunchSection(
            world_size=len(checkpoint.parts),
            first_generation=source.launch.first_generation,
            finished=source.finished and is_newest,
            outcome=outcome and replace(outcome, refusal=""),
            options=options
            and LaunchOptions(
                milestone_steps=options.milestone_steps, keep_checkpoints=options.keep_checkpoints
            ),
        ),
        index=IndexSection(
            checkpoints=(checkpoint,),
            outputs=outputs,
            environment=source.index.environment,
            input_fingerprint=source.index.input_fingerprint,
            input_step=source.index.input_step,
            skipped_milestone_count=source.index.skipped_milestone_count,
            resizes=source.list_resizes_before(checkpoint.step),
            archive=ArchiveState(
                rollbacks=source.archive.rollbacks, version_vector=source.archive.version_vector
            ),
        ),
        diagnostics=DiagnosticsSection(
            lost_variables=source.diagnostics.lost_variables,
            failure_log=source.diagnostics.failure_log,
            timeline=source.diagnostics.timeline,
        ),
    )
