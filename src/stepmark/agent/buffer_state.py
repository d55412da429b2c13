"""What an agent's snapshot buffers hold, and who may use them. No I/O happens here.

Invariants:
- The newest snapshot that all ranks hold, committed or local, is never offered to the worker. With
  three buffers, neither is the last committed part.
- A buffer has one writer, and no writer while it is being sealed or uploaded.
- A part is checked against the manifest's digest before the worker may restore from it, and an
  earlier generation's snapshot against its seal before it is uploaded.
"""

from msgspec.structs import replace

from stepmark.agent.actions import (
    AgentAction,
    CancelTransfer,
    StartRestore,
    StartSeal,
    StartUnitListing,
    StartUpload,
)
from stepmark.agent.buffer_content import BufferContent
from stepmark.protocol.agent import (
    AgentDirective,
    Assignment,
    LocalSnapshot,
    Permit,
    Restore,
    Seal,
    Snapshot,
    Upload,
)
from stepmark.protocol.worker import RestoredPart


class BufferState:
    def __init__(self, contents: list[BufferContent]) -> None:
        self.contents = contents
        self.free_index = 1
        self.restored: RestoredPart | None = None
        self.upload: Upload | None = None
        """The snapshot of the current attempt, and its result once there is one."""
        self.running_upload: StartSeal | StartUnitListing | StartUpload | None = None
        self.running_restore: StartRestore | None = None
        self._upload_index = self._committed_index = 0
        self._restored_digest = b""
        self._damaged: tuple[Restore, Assignment | None] | None = None
        """A preload that found damage is repeated after the assignment, which then reports it."""

    def enter_generation(self) -> None:
        self.restored = self._damaged = None

    def list_part_digests(self) -> tuple[bytes, ...]:
        restoring = [self.running_restore.restore.part.digest] if self.running_restore else []
        return (
            *(content.seal.part_digest for content in self.contents if content.seal),
            *restoring,
        )

    def list_local_snapshots(self) -> tuple[LocalSnapshot, ...]:
        return tuple(filter(None, (content.describe_snapshot() for content in self.contents)))

    def get_reference(self) -> bytes:
        return self.contents[self._upload_index].reference if self.upload else b""

    def set_reference(self, reference: bytes) -> None:
        index = self._upload_index
        self.contents[index] = replace(self.contents[index], reference=reference)

    def offer_free_buffer(self, directive: AgentDirective) -> Permit | None:
        """Return the permit if the worker may write a snapshot to the buffer at free_index."""
        assignment = directive.assignment
        if assignment is None or (assignment.start_step is not None and self.restored is None):
            return None
        if self.upload or self.running_upload or self.running_restore or not directive.permit:
            return None
        self.contents[self.free_index] = BufferContent()
        return directive.permit

    def start_seal(self, assignment: Assignment, snapshot: Snapshot) -> StartSeal:
        self.upload, self._upload_index = Upload(snapshot), self.free_index
        saved = replace(snapshot, environment=assignment.environment)
        self.contents[self.free_index] = BufferContent(assignment.rank, saved)
        self.running_upload = StartSeal(snapshot, self.free_index)
        return self.running_upload

    def finish_upload(self, upload: Upload) -> None:
        """Take the result of running_upload."""
        started, self.running_upload = self.running_upload, None
        if isinstance(started, StartSeal):
            index = started.buffer_index
            self.contents[index] = replace(self.contents[index], seal=upload.seal)
        if self.upload and self.upload.snapshot == upload.snapshot:
            self.upload = upload

    def finish_restore(self, directive: AgentDirective, verified: bool, is_damaged: bool) -> bool:
        """Return whether the part is the one that directive asks for."""
        started, self.running_restore = self.running_restore, None
        assert started
        part, index = started.restore.part, started.buffer_index
        self.contents[index] = BufferContent(seal=Seal(part.digest) if verified else None)
        if directive.restore is None or not directive.restore.has_same_objects(started.restore):
            return False
        if verified:
            self._retain_buffer(index, is_committed=True)
            self.restored = RestoredPart(index, part.size)
            self._restored_digest = part.digest
        elif is_damaged:
            self._damaged = (directive.restore, directive.assignment)
        return True

    def reconcile_upload(self, directive: AgentDirective, has_no_writer: bool) -> list[AgentAction]:
        """has_no_writer: every worker of an earlier generation has been reaped."""
        if self.upload and not is_permitted(directive, self.upload.snapshot):
            snapshot, self.upload = self.upload.snapshot, None
            attempts = (directive.committed_attempt, directive.local_attempt)
            if snapshot.generation == directive.generation and snapshot.attempt in attempts:
                self._retain_buffer(self._upload_index, snapshot.attempt == attempts[0])
            if self.running_upload:
                return [CancelTransfer("upload")]
        if self.running_upload:
            return []
        if self.upload is None and has_no_writer:
            self._adopt_local_snapshot(directive)
        upload, permit = self.upload, directive.permit
        if not (upload and upload.seal and permit) or upload.prepared or upload.error:
            return []
        if upload.snapshot.local and (permit.local or not permit.due):  # Its permit may be late.
            return []
        sharing = directive.sharing
        if upload.seal.sample and (sharing is None or sharing.contents is None):
            if sharing is None or upload.unit_ids:
                return []
            self.running_upload = StartUnitListing(
                upload.snapshot, upload.seal, self._upload_index, sharing.stride
            )
            return [self.running_upload]
        self.upload = replace(upload, unit_ids=b"")
        assert directive.placement
        paced = None if upload.snapshot.held or permit.hold else directive.paced_placement
        self.running_upload = StartUpload(
            upload.snapshot,
            upload.seal,
            self.contents[self._upload_index].rank,
            self._upload_index,
            paced or directive.placement,
            directive.delta_base,
            sharing,
        )
        return [self.running_upload]

    def reconcile_restore(
        self, directive: AgentDirective, has_no_writer: bool
    ) -> list[AgentAction]:
        restore = directive.restore
        if restore and self.restored and self._restored_digest != restore.part.digest:
            self.restored = None  # A preloaded part of another rank or checkpoint.
        if running := self.running_restore:
            # Until the ranks are assigned, a preload is likely to be needed.
            is_current = (
                restore.has_same_objects(running.restore) if restore else not directive.has_group
            )
            return [] if is_current else [CancelTransfer("restore")]
        if restore is None or self.restored or (restore, directive.assignment) == self._damaged:
            return []
        digests = [content.seal and content.seal.part_digest for content in self.contents]
        if restore.part.digest in digests:
            index = digests.index(restore.part.digest)
            self.running_restore = StartRestore(restore, index, download=False)
        elif has_no_writer and not self.running_upload:
            self.contents = [BufferContent()] * len(self.contents)
            self.running_restore = StartRestore(restore, 1, download=True)
        return [self.running_restore] if self.running_restore else []

    def _retain_buffer(self, index: int, is_committed: bool) -> None:
        """The lowest free index is offered, so a job without local snapshots touches only two."""
        if is_committed:
            self._committed_index = index
        others = (other for other in range(len(self.contents)) if other != index)
        self.free_index = min(others, key=lambda other: other == self._committed_index)

    def _adopt_local_snapshot(self, directive: AgentDirective) -> None:
        local, permit = directive.local_snapshot, directive.permit
        for index, content in enumerate(self.contents):
            if local and permit and content.snapshot and content.describe_snapshot() == local:
                snapshot = replace(
                    content.snapshot,
                    generation=directive.generation,
                    attempt=permit.attempt,
                    held=True,
                    local=False,
                )
                self.upload, self._upload_index = Upload(snapshot, seal=content.seal), index


def is_permitted(directive: AgentDirective, snapshot: Snapshot) -> bool:
    return (
        directive.permit is not None
        and directive.permit.attempt == snapshot.attempt
        and directive.generation == snapshot.generation
    )
