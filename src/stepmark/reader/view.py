"""Reads the objects that a committed record names."""

from dataclasses import dataclass

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.parts.archive import Archive, find_checkpoint
from stepmark.parts.blocks import BlockView
from stepmark.parts.download import allocate_buffer, assemble_part, download_object, get_buffer_size
from stepmark.parts.fragment_source import FragmentSource
from stepmark.parts.transfer import Transfer
from stepmark.quorum.record import (
    Checkpoint,
    ControlRecord,
    OutputSegment,
    StoredObject,
    describe_gap,
)


class OutputCorruptionError(CorruptionError):
    """A segment of a rank's output is lost, and not just unreachable."""

    end_offset = 0


def check_rank(rank: int, rank_count: int) -> None:
    if not 0 <= rank < rank_count:
        raise UsageError(f"rank={rank} is outside 0 to {rank_count - 1}")


@dataclass(frozen=True)
class CommittedView:
    """A committed record, and access to the objects that it names."""

    record: ControlRecord
    source: FragmentSource | Archive
    live_timeline: bytes = b""
    """The leader's, which is newer than the record's."""
    unproven_step: int | None = None
    """The newest step of a later record that a missing disk may have helped to commit."""

    def describe_unproven_step(self) -> str:
        if self.unproven_step is None:
            return ""
        return (
            f"step {self.unproven_step} may be the newest commit, but the remaining storage nodes "
            f"prove only step {self.record.get_committed_step()}; put the missing disks back, "
            "or resume the job"
        )

    def check_newest(self) -> None:
        """Raise StepmarkError unless the record's newest checkpoint is known to be the job's."""
        if problem := self.describe_unproven_step():
            raise StepmarkError(f"{problem}. `export` and `archive` also accept --step")

    def is_importing(self) -> bool:
        """Whether some objects are only in the archive that the job is created from."""
        record = self.record
        return bool(record.index.archive_url) and not all(
            o.holders for o in record.iterate_objects()
        )

    def check_imported(self) -> None:
        if self.is_importing():
            raise UsageError(f"the job has not finished importing {self.record.index.archive_url}")

    def find_checkpoint(self, step: int | None = None) -> Checkpoint:
        if step is None:
            self.check_newest()
        return find_checkpoint(self.record, step)

    def count_output_ranks(self) -> int:
        """Include the ranks that a resize has retired."""
        newest = self.record.get_newest_checkpoint()
        return max(self.record.get_worker_count(), len(newest.output_sizes) if newest else 0)

    def read_object(self, stored: StoredObject) -> memoryview:
        buffer = allocate_buffer(stored.size)
        self._fill_view(stored, BlockView(buffer))
        return buffer

    def read_part(self, rank: int, step: int | None = None) -> memoryview:
        checkpoint = self.find_checkpoint(step)
        check_rank(rank, len(checkpoint.parts))
        part, contents = checkpoint.parts[rank], checkpoint.get_shared_contents(rank)
        buffer = allocate_buffer(get_buffer_size(part, contents))
        assemble_part(self._fill_view, part, buffer, contents)
        return buffer[: part.size]

    def read_output(self, rank: int, offset: int) -> memoryview:
        """Return rank's output from offset to the end of the segment that holds it."""
        for segment in self.record.outputs.get(rank, ()):
            if segment.offset <= offset < segment.offset + segment.size:
                return self._read_segment(segment)[offset - segment.offset : segment.size]
        raise StepmarkError(f"the output of rank {rank} was rolled back below offset {offset}")

    def _read_segment(self, segment: OutputSegment) -> memoryview:
        try:
            if segment.is_gap:
                raise CorruptionError(describe_gap(segment))
            return self.read_object(segment.stored)
        except CorruptionError as cause:
            error = OutputCorruptionError(f"{cause}; to read the rest, pass --accept-lost-output")
            error.end_offset = segment.offset + segment.size
            raise error from cause

    def _fill_view(self, stored: StoredObject, view: BlockView) -> list[bytes]:
        if isinstance(self.source, Archive):
            return self.source.read_object(stored, view)
        if not stored.holders:
            self.check_imported()
        return download_object(self.source, stored, view, Transfer(self.record.job_id))
