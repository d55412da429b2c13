"""What an agent knows of its buffers. It outlives the agent, in a memory file of the launcher."""

from msgspec import Struct

from stepmark.protocol.agent import LocalSnapshot, Seal, Snapshot
from stepmark.protocol.config import DISK_FILE_COUNT


class BufferContent(Struct, frozen=True):
    """A restored part has only a seal and restored_size."""

    rank: int = 0
    snapshot: Snapshot | None = None
    seal: Seal | None = None
    reference: bytes = b""
    restored_size: int = 0

    @property
    def part_digest(self) -> bytes | None:
        return self.seal.part_digest if self.seal else None

    @property
    def size(self) -> int:
        return self.snapshot.buffer_size if self.snapshot else self.restored_size

    def describe_snapshot(self) -> LocalSnapshot | None:
        """Return None unless it has everything that a manifest needs."""
        snapshot = self.snapshot
        if (
            snapshot is None
            or not self.seal
            or (snapshot.has_reference_step and not self.reference)
        ):
            return None
        return LocalSnapshot(
            self.rank, snapshot.generation, snapshot.attempt, snapshot.step, snapshot.work_seconds
        )


class BufferIndex(Struct, frozen=True):
    """As an action: save it for the next agent process, before any later action."""

    job_id: int = 0
    rank: int | None = None
    contents: tuple[BufferContent, ...] = (BufferContent(),) * 2
    disk_contents: tuple[BufferContent, ...] = (BufferContent(),) * DISK_FILE_COUNT
    is_bounded: bool = False
    resident_index: int = 1
