"""What an agent's snapshot buffers hold, and who may use them. No I/O happens here.

Invariants:
- The newest snapshot that all ranks hold, committed or local, is never offered to the worker. With
  three buffers, the last committed part is offered only for a second snapshot during one upload.
- A buffer has one writer, and no writer from its snapshot until that attempt's I/O has ended.
- An offered buffer stays the free one until it has a snapshot, because a worker may use a permit
  that has been withdrawn.
- A part is checked against the manifest's digest before the worker may restore from it, and an
  earlier generation's snapshot against its seal before it is uploaded.
- A provisional worker's part is checked against the digest that the manifest will have. Its buffer
  is neither written nor released while that assignment lasts.

When memory is bounded, only the resident buffer is offered, and the others are released:
- The newest snapshot and the last committed part are copied to the disk first, unless the ranks
  wait or the disk fails.
- The offered buffer keeps its content until the next snapshot is reported. It may be torn, so it is
  checked only after its writer has exited.
- No buffer is released while the worker may still restore from it.
"""

from msgspec.structs import replace

from stepmark.agent.actions import (
    AgentAction,
    CancelTransfer,
    StartRelease,
    StartRestore,
    StartSave,
    StartSeal,
    StartUnitListing,
    StartUpload,
    StartVerification,
)
from stepmark.agent.buffer_content import BufferContent, BufferIndex
from stepmark.agent.buffer_copies import DiskCopies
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
from stepmark.quorum.record import Part


def _describe_restored_part(part: Part) -> BufferContent:
    return BufferContent(seal=Seal(part.digest), restored_size=part.size)


class BufferState:
    def __init__(self, index: BufferIndex) -> None:
        self.contents = list(index.contents)
        self.copies = DiskCopies(index.disk_contents)
        self.is_bounded = index.is_bounded
        self.resident_index = index.resident_index
        """Of the buffer that was last offered or restored."""
        self.allocated_indexes: set[int] = set()
        """The I/O layer sets those of the buffers that take memory."""
        self._running_eviction: StartSave | StartRelease | None = None
        self.free_index = 1
        self.restored: RestoredPart | None = None
        self.running_upload: StartUnitListing | StartUpload | None = None
        self.running_restore: StartRestore | None = None
        self._running_seal: StartSeal | None = None
        self._verification: StartVerification | None = None
        """Of the provisional snapshot. After a mismatch, the worker waits for the commit."""
        self._is_verifying = self._is_verified = False
        self._uploads: dict[int, Upload] = {}
        """By buffer index: the snapshot of each open attempt, and its result once there is one."""
        self._newest_index = self._committed_index = 0
        self._is_offered = False
        self._restored_digest = b""
        self._damaged: tuple[Restore, Assignment | None] | None = None
        """A preload that found damage is repeated after the assignment, which then reports it."""

    def enter_generation(self) -> None:
        self.restored = self._damaged = self._verification = None
        self.copies.abandoned_digests.clear()

    def create_index(self, job_id: int, rank: int | None) -> BufferIndex:
        contents = (tuple(self.contents), tuple(self.copies.contents))
        return BufferIndex(job_id, rank, *contents, self.is_bounded, self.resident_index)

    def list_part_digests(self) -> tuple[bytes, ...]:
        restoring = [self.running_restore.restore.part.digest] if self.running_restore else []
        return (*(c.seal.part_digest for c in self._list_contents() if c.seal), *restoring)

    def list_local_snapshots(self) -> tuple[LocalSnapshot, ...]:
        return tuple(filter(None, (c.describe_snapshot() for c in self._list_contents())))

    def get_upload(self, permit: Permit | None) -> tuple[Upload | None, bytes]:
        """Return the snapshot of permit with its result, and its reference digests."""
        if permit is None or (index := self._find_index(permit.attempt)) is None:
            return None, b""
        return self._uploads[index], self.contents[index].reference

    def set_reference(self, attempt: int, reference: bytes) -> None:
        if (index := self._find_index(attempt)) is not None:
            self.contents[index] = replace(self.contents[index], reference=reference)

    def offer_free_buffer(self, directive: AgentDirective) -> Permit | None:
        """Return the permit if the worker may write a snapshot to the buffer at free_index."""
        if (permit := self._get_unused_permit(directive)) is None:
            return None
        if self._running_seal or self.running_restore or self._has_obsolete_upload(directive):
            return None
        if not self._is_offered:
            if (index := self._choose_free_index()) is None:
                return None
            self.free_index = self.resident_index = index
            self._is_offered = True
        if not self.is_bounded:
            self.contents[self.free_index] = BufferContent()
        return permit

    def start_seal(self, assignment: Assignment, snapshot: Snapshot) -> StartSeal:
        self._uploads[self.free_index], self._is_offered = Upload(snapshot), False
        saved = replace(snapshot, environment=assignment.environment)
        self.contents[self.free_index] = BufferContent(assignment.rank, saved)
        self._running_seal = StartSeal(snapshot, self.free_index)
        return self._running_seal

    def finish_upload(self, upload: Upload) -> None:
        """Take the result of the running seal, or of running_upload."""
        if self._running_seal and self._running_seal.snapshot == upload.snapshot:
            index, self._running_seal = self._running_seal.buffer_index, None
            self.contents[index] = replace(self.contents[index], seal=upload.seal)
        else:
            assert self.running_upload
            index, self.running_upload = self.running_upload.buffer_index, None
        if index in self._uploads:
            self._uploads[index] = upload

    def finish_restore(self, directive: AgentDirective, verified: bool, is_damaged: bool) -> bool:
        """Return whether the part is the one that directive asks for."""
        started, self.running_restore = self.running_restore, None
        assert started
        part, index = started.restore.part, started.buffer_index
        self.contents[index] = _describe_restored_part(part) if verified else BufferContent()
        if directive.restore is None or not directive.restore.has_same_objects(started.restore):
            return False
        if verified:
            self._accept_part(index, part)
        elif is_damaged:
            self._damaged = (directive.restore, directive.assignment)
        return True

    def finish_verification(self, verified: bool) -> None:
        self._is_verifying, self._is_verified = False, verified

    def get_worker_part(self, directive: AgentDirective) -> RestoredPart | None:
        """Return the part of directive.worker_assignment, once it is verified."""
        if (provisional := directive.provisional) is None:
            return self.restored
        if checked := self._get_verified_snapshot(provisional.part_digest):
            return RestoredPart(checked.buffer_index, checked.size)
        return self.restored if self._restored_digest == provisional.part_digest else None

    def reconcile_verification(
        self, directive: AgentDirective, has_no_writer: bool
    ) -> list[AgentAction]:
        """Call it after reconcile_upload, which chooses the buffer of a snapshot on the disk."""
        provisional = directive.provisional
        if not (provisional and has_no_writer) or self._verification or self._is_verifying:
            return []
        for index, content in enumerate(self.contents):
            if content.snapshot and content.part_digest == provisional.part_digest:
                size, self._is_verifying, self._is_verified = (
                    content.snapshot.part_size,
                    True,
                    False,
                )
                self._verification = StartVerification(index, size, provisional.part_digest)
                return [self._verification]
        return []

    def reconcile_upload(self, directive: AgentDirective, has_no_writer: bool) -> list[AgentAction]:
        """has_no_writer: every worker of an earlier generation has been reaped."""
        if self._close_resolved_attempts(directive) and self._has_obsolete_upload(directive):
            return [CancelTransfer("upload")]
        if self.running_upload:
            return []
        if not self._uploads and has_no_writer:
            self._adopt_local_snapshot(directive)
        permit = directive.permit
        if permit is None or (index := self._find_index(permit.attempt)) is None:
            return []
        upload = self._uploads[index]
        if not upload.seal or upload.prepared or upload.error:
            return []
        if upload.snapshot.local and (permit.local or not permit.due):  # Its permit may be late.
            return []
        sharing, local = directive.sharing, directive.local_snapshot
        disk_index = self.copies.find_snapshot(local) if local else None
        if upload.seal.sample and (sharing is None or sharing.contents is None):
            if sharing is None or upload.unit_ids:
                return []
            self.running_upload = StartUnitListing(
                upload.snapshot,
                upload.seal,
                index,
                sharing.stride,
                sharing.includes_pages,
                disk_index,
            )
            return [self.running_upload]
        self._uploads[index] = replace(upload, unit_ids=b"")
        assert directive.placement
        paced = None if upload.snapshot.held or permit.hold else directive.paced_placement
        self.running_upload = StartUpload(
            upload.snapshot,
            upload.seal,
            self.contents[index].rank,
            index,
            paced or directive.placement,
            directive.delta_base,
            sharing,
            directive.placement,
            disk_index,
        )
        return [self.running_upload]

    def reconcile_restore(
        self, directive: AgentDirective, has_no_writer: bool
    ) -> list[AgentAction]:
        restore, provisional = directive.restore, directive.provisional
        if restore and provisional and restore.part.digest != provisional.part_digest:
            restore = None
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
        digests = [content.part_digest for content in self.contents]
        if self._is_verifying:
            return []
        if checked := self._get_verified_snapshot(restore.part.digest):
            if directive.assignment:  # Until then, the commit may need the snapshot.
                self.contents[checked.buffer_index] = _describe_restored_part(restore.part)
                self._accept_part(checked.buffer_index, restore.part)
        elif restore.part.digest in digests:
            index = digests.index(restore.part.digest)
            if has_no_writer or not (self._is_offered and index == self.free_index):
                self.running_restore = StartRestore(restore, index, download=False)
        elif self._running_eviction:
            return [CancelTransfer("eviction")]
        elif has_no_writer and not (self.running_upload or self._running_seal):
            self.contents, self._verification = [BufferContent()] * len(self.contents), None
            index = self.resident_index = self.resident_index if self.is_bounded else 1
            disk_index = self.copies.find_part(restore.part.digest)
            self.running_restore = StartRestore(restore, index, True, disk_index)
        return [self.running_restore] if self.running_restore else []

    def reconcile_eviction(
        self, directive: AgentDirective, has_no_writer: bool, has_stepped: bool, is_waiting: bool
    ) -> list[AgentAction]:
        """has_stepped and is_waiting describe the worker of the directive's generation."""
        permit = self._get_unused_permit(directive)
        is_urgent = permit is not None and (permit.hold or is_waiting or directive.has_deadline)
        if self._running_eviction:
            return [CancelTransfer("eviction")] if is_urgent else []
        if not self.is_bounded and self.copies.newest_digest:
            self.copies.drop_superseded_copies()
        # Before the ranks are assigned, any snapshot may belong to a set that is yet to commit.
        is_settled = directive.has_group or directive.bounds_memory
        if not (self.is_bounded and is_settled and has_no_writer) or self.running_restore:
            return []
        if directive.provisional or (directive.restore and not self.restored):
            return []
        busy_indexes = {*self._uploads, *([self.free_index] if self._is_offered else [])}
        busy_indexes |= {t.buffer_index for t in (self.running_upload, self._running_seal) if t}
        needed_indexes = {self.resident_index}
        if self.restored and not has_stepped:
            needed_indexes.add(self.restored.buffer_index)
        for index in sorted(self.allocated_indexes - needed_indexes - busy_indexes):
            return [self._start_eviction(index, may_save=not is_urgent)]
        index = self.resident_index
        is_next = permit is not None and index not in busy_indexes and not is_urgent
        if is_next and self.copies.needs_save(self.contents[index]):
            return [self._start_eviction(index, may_save=True)]
        return []

    def finish_eviction(self, has_succeeded: bool) -> None:
        started, self._running_eviction = self._running_eviction, None
        assert started
        if isinstance(started, StartSave):
            self.copies.finish_save(started, has_succeeded)
        else:
            self.allocated_indexes.discard(started.buffer_index)

    def _accept_part(self, index: int, part: Part) -> None:
        self._newest_index = self._committed_index = self.resident_index = index
        self.copies.newest_digest = self.copies.committed_digest = part.digest
        self._is_offered, self._verification = False, None
        self.restored = RestoredPart(index, part.size)
        self._restored_digest = part.digest

    def _get_verified_snapshot(self, digest: bytes) -> StartVerification | None:
        checked = self._verification if self._is_verified else None
        is_held = (
            checked and checked.digest == digest == self.contents[checked.buffer_index].part_digest
        )
        return checked if is_held else None

    def _start_eviction(self, index: int, may_save: bool) -> AgentAction:
        if may_save and self.copies.needs_save(self.contents[index]):
            self._running_eviction = self.copies.start_save(index, self.contents[index])
        else:
            self._running_eviction, self.contents[index] = StartRelease(index), BufferContent()
        return self._running_eviction

    def _list_contents(self) -> list[BufferContent]:
        return [*self.contents, *(c for c in self.copies.contents if c not in self.contents)]

    def _get_unused_permit(self, directive: AgentDirective) -> Permit | None:
        assignment, permit = directive.assignment, directive.next_permit or directive.permit
        if assignment is None or (assignment.needs_part and self.restored is None):
            return None
        return permit if permit and self._find_index(permit.attempt) is None else None

    def _find_index(self, attempt: int) -> int | None:
        uploads = self._uploads.items()
        return next((i for i, upload in uploads if upload.snapshot.attempt == attempt), None)

    def _choose_free_index(self) -> int | None:
        """The lowest index is preferred, so a job without local snapshots touches only two."""
        if self._running_eviction:
            return None
        if self.is_bounded:
            return None if self.resident_index in self._uploads else self.resident_index
        indexes = set(range(len(self.contents))) - {self._newest_index, *self._uploads}
        return min(indexes, key=lambda index: (index == self._committed_index, index), default=None)

    def _has_obsolete_upload(self, directive: AgentDirective) -> bool:
        running = self.running_upload
        return running is not None and not directive.is_permitted(running.snapshot)

    def _close_resolved_attempts(self, directive: AgentDirective) -> bool:
        """Return whether there was one. Also note which snapshots all ranks hold."""
        open_uploads = list(self._uploads.items())
        for index, upload in open_uploads:
            snapshot = upload.snapshot
            if snapshot.generation == directive.generation:
                if snapshot.attempt == directive.committed_attempt:
                    self._committed_index = index
                    self.copies.committed_digest = self.contents[index].part_digest
                if snapshot.attempt == max(directive.committed_attempt, directive.local_attempt):
                    self._newest_index = index
                    self.copies.newest_digest = self.contents[index].part_digest
            if not directive.is_permitted(snapshot):
                del self._uploads[index]
        return len(self._uploads) < len(open_uploads)

    def _adopt_local_snapshot(self, directive: AgentDirective) -> None:
        local, permit = directive.local_snapshot, directive.permit
        if not (local and permit):
            return
        is_in_memory = any(content.describe_snapshot() == local for content in self.contents)
        if (disk_index := self.copies.find_snapshot(local)) is not None:
            if self.running_restore or isinstance(self._running_eviction, StartRelease):
                return
            if not is_in_memory:  # The upload loads it.
                self.contents[self.resident_index] = self.copies.contents[disk_index]
                self.restored = self._verification = None
        for index, content in enumerate(self.contents):
            if content.snapshot and content.describe_snapshot() == local:
                self._is_offered &= index != self.free_index
                snapshot = replace(
                    content.snapshot,
                    generation=directive.generation,
                    attempt=permit.attempt,
                    held=True,
                    local=False,
                )
                self._uploads[index] = Upload(snapshot, seal=content.seal)
