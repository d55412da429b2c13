"""What an agent's two snapshot buffers hold, and who may use them. No I/O happens here.

Invariants:
- The buffer of the last committed part is never offered to the worker.
- A buffer has one writer, and no writer while it is being uploaded.
- A part is checked against the manifest's digest before the worker may restore from it.
"""

from stepmark.agent.actions import AgentAction, Cancel, StartRestore, StartUpload
from stepmark.protocol.agent import AgentDirective, Assignment, Permit, Restore, Snapshot, Upload
from stepmark.protocol.worker import RestoredPart


class BufferState:
    def __init__(self) -> None:
        self.free_index = 1
        self.restored: RestoredPart | None = None
        self.upload: Upload | None = None
        """The snapshot of the current attempt, and its result once there is one."""
        self.running_upload: StartUpload | None = None
        self.running_restore: StartRestore | None = None
        self._digests: list[bytes | None] = [None, None]
        self._restored_digest = b""
        self._damaged: tuple[Restore, Assignment | None] | None = None
        """A preload that found damage is repeated after the assignment, which then reports it."""

    def enter_generation(self) -> None:
        self.restored = self._damaged = None

    def list_part_digests(self) -> tuple[bytes, ...]:
        restoring = [self.running_restore.restore.part.digest] if self.running_restore else []
        return (*filter(None, self._digests), *restoring)

    def offer_free_buffer(self, directive: AgentDirective) -> Permit | None:
        """Return the permit if the worker may write a snapshot to the buffer at free_index."""
        assignment = directive.assignment
        if assignment is None or (assignment.start_step is not None and self.restored is None):
            return None
        if self.upload or self.running_upload or self.running_restore or not directive.permit:
            return None
        self._digests[self.free_index] = None
        return directive.permit

    def start_upload(self, directive: AgentDirective, snapshot: Snapshot) -> StartUpload:
        assert directive.assignment and directive.placement
        rank, placement = directive.assignment.rank, directive.placement
        self.upload = Upload(snapshot)
        self.running_upload = StartUpload(
            snapshot, rank, self.free_index, placement, directive.delta_base
        )
        return self.running_upload

    def finish_upload(self, upload: Upload) -> None:
        started, self.running_upload = self.running_upload, None
        if started and upload.prepared:
            self._digests[started.buffer_index] = upload.prepared.digest
        if self.upload and self.upload.snapshot == upload.snapshot:
            self.upload = upload

    def finish_restore(self, directive: AgentDirective, verified: bool, is_damaged: bool) -> bool:
        """Return whether the part is the one that directive asks for."""
        started, self.running_restore = self.running_restore, None
        assert started
        part, index = started.restore.part, started.buffer_index
        self._digests[index] = part.digest if verified else None
        if directive.restore is None or directive.restore.part != part:
            return False
        if verified:
            self.free_index = 1 - index
            self.restored = RestoredPart(index, part.size)
            self._restored_digest = part.digest
        elif is_damaged:
            self._damaged = (directive.restore, directive.assignment)
        return True

    def reconcile_upload(self, directive: AgentDirective) -> list[AgentAction]:
        if self.upload is None or is_permitted(directive, self.upload.snapshot):
            return []
        snapshot, self.upload = self.upload.snapshot, None
        committed = (directive.generation, directive.committed_attempt)
        if (snapshot.generation, snapshot.attempt) == committed:
            self.free_index = 1 - self.free_index
        return [Cancel("upload")] if self.running_upload else []

    def reconcile_restore(self, directive: AgentDirective, may_download: bool) -> list[AgentAction]:
        restore = directive.restore
        if restore and self.restored and self._restored_digest != restore.part.digest:
            self.restored = None  # A preloaded part of another rank or checkpoint.
        if running := self.running_restore:
            # Until the ranks are assigned, a preload is likely to be needed.
            is_current = (
                restore.part == running.restore.part if restore else not directive.has_group
            )
            return [] if is_current else [Cancel("restore")]
        if restore is None or self.restored or (restore, directive.assignment) == self._damaged:
            return []
        if restore.part.digest in self._digests:
            index = self._digests.index(restore.part.digest)
            self.running_restore = StartRestore(restore, index, download=False)
        elif may_download and not self.running_upload:
            self._digests = [None, None]
            self.running_restore = StartRestore(restore, self.free_index, download=True)
        return [self.running_restore] if self.running_restore else []


def is_permitted(directive: AgentDirective, snapshot: Snapshot) -> bool:
    return (
        directive.permit is not None
        and directive.permit.attempt == snapshot.attempt
        and directive.generation == snapshot.generation
    )
