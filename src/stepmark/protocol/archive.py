"""The tasks with which agents copy a checkpoint to the job's archive, and their results."""

from typing import NamedTuple

from msgspec import Struct

from stepmark.protocol.text import OTHER_ARCHIVE_ADVICE
from stepmark.quorum.record import (
    ArchiveState,
    Checkpoint,
    ControlRecord,
    ObjectKey,
    Outcome,
    OutputSegment,
    StoredObject,
    Version,
)


class OpenCopy(Struct, frozen=True, tag=True):
    """Fence the earlier copies, and find out what the archive holds already."""

    version: Version
    state: ArchiveState


class CopyObject(Struct, frozen=True, tag=True):
    """Write the concatenation of the sources' first `sizes` bytes, from offset `start` on."""

    key: ObjectKey
    sources: tuple[StoredObject, ...]
    sizes: tuple[int, ...]
    start: int = 0


class PublishCopy(Struct, frozen=True, tag=True):
    """Add the checkpoint and the output segments of `addition` to the archive, and prune it."""

    addition: ControlRecord
    state: ArchiveState


class ArchiveInventory(Struct, frozen=True):
    epoch: int
    output_sizes: dict[int, int]
    """By rank, the bytes of output that need no copy."""
    objects: dict[bytes, tuple[int, str]]
    """By digest, the size and the suffix of each file that the new checkpoint may name."""


class ArchiveOwner(NamedTuple):
    job_id: int
    origin: tuple[int, Version, int] | None
    """The ArchiveState.origin with which another job may continue the archive."""

    def accepts_job(self, record: ControlRecord) -> bool:
        is_successor = self.origin is not None and self.origin == record.archive.origin
        return is_successor or self.job_id == record.job_id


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
    """The agent does not see the file that the opening of the copy has written."""


def describe_other_owner(url: str) -> str:
    return f"{url} is the archive of another job; {OTHER_ARCHIVE_ADVICE}"


def create_archive_record(
    source: ControlRecord, checkpoint: Checkpoint, outputs: dict[int, tuple[OutputSegment, ...]]
) -> ControlRecord:
    """Keep the fields of source that describe the job, and none that describe its cluster."""
    is_newest = checkpoint.step == source.get_committed_step()
    if (outcome := source.outcome) and not outcome.blocking:
        # The text of the job's exception may hold secrets.
        outcome = Outcome(outcome.state) if is_newest else None
    return ControlRecord(
        job_id=source.job_id,
        version=source.version,
        world_size=source.world_size,
        voters=(),
        checkpoints=(checkpoint,),
        outputs=outputs,
        environment=source.environment,
        input_fingerprint=source.input_fingerprint,
        input_step=source.input_step,
        finished=source.finished and is_newest,
        outcome=outcome,
        lost_variables=source.lost_variables,
        failure_log=source.failure_log,
        timeline=source.timeline,
        archive=ArchiveState(version_vector=source.archive.version_vector),
    )
