"""The one path from an attempt's start to its commit or abort. Subclasses decide when to start."""

import abc
import enum
from collections.abc import Callable, Set

from stepmark.coordinator.checkpoint.attempt import AttemptFailed, CheckpointAttempt
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport, Permit, Placement, Snapshot
from stepmark.quorum.record import ControlRecord


class AttemptPhase(enum.Enum):
    OPEN = "The attempt, if there is one, waits for snapshots, uploads or confirmations."
    PREPARED = "The next record write may add the manifest."
    PROPOSED = "The pending record holds the manifest, so the attempt can no longer be aborted."


class Committer(abc.ABC):
    def __init__(
        self, context: CoordinatorContext, generation: int, allocate_attempt: Callable[[], int]
    ) -> None:
        self.attempt: CheckpointAttempt | None = None
        self.permit: Permit | None = None
        """The subclass issues it. It ends with the attempt."""
        self.has_garbage = False
        """An aborted attempt has left fragments that the next record write retires."""
        self._context = context
        self._generation = generation
        self._allocate_attempt = allocate_attempt
        self._attempt_phase = AttemptPhase.OPEN
        self._had_similar_ranks = False

    def list_open_attempts(self) -> list[int]:
        return [self.attempt.number] if self.attempt and not self._is_proposed() else []

    def list_uploading_attempts(self) -> list[int]:
        return [self.attempt.number] if self.attempt and self.attempt.first_snapshot else []

    def get_proposed_snapshot(self) -> Snapshot | None:
        """Return that of rank 0 if a record that is not committed yet has the manifest."""
        return self.attempt.uploads[0].snapshot if self.attempt and self._is_proposed() else None

    def abort_if_stored_on(self, now: float, drained_nodes: Set[int]) -> None:
        """An agent may have started its upload just before it learned of the drain."""
        objects = self.attempt.list_objects() if self.attempt and drained_nodes else ()
        if self._is_prepared() and any(not drained_nodes.isdisjoint(s.holders) for s in objects):
            self._repeat_attempt(now, "a fragment is on a drained storage node")

    def check_placement(
        self, now: float, storage: StorageMap, redundancy: int, may_abort: bool
    ) -> None:
        """Let no attempt commit that the loss of the signalled nodes would leave less redundant.

        redundancy is that of the data which it replaces. Without may_abort, the attempt waits.
        """
        if (attempt := self.attempt) is None or self._is_proposed() or attempt.is_local:
            return
        if attempt.uploads:
            is_safe = storage.may_replace(attempt.list_objects(), redundancy)
        else:  # The commit would be refused, so the rest of the upload is not waited for.
            is_safe = not any(map(storage.is_endangered, self._predict_placements(storage)))
        if not is_safe and may_abort:
            self._repeat_attempt(now, "its fragments are on machines that got SIGTERM")
        elif not is_safe:
            self._attempt_phase = AttemptPhase.OPEN

    def observe_storage(self, storage: StorageMap) -> None:
        """Call it with the StorageMap of each tick's directives."""
        if self.attempt and not (self.attempt.first_snapshot and self.attempt.storage):
            self.attempt.storage = storage

    def handle_write_proposed(self) -> None:
        self.has_garbage = False

    def handle_write_committed(self, now: float) -> None:
        if self.attempt and self._is_proposed():
            self._handle_commit(now, self.attempt)
            self._close_attempt()

    @abc.abstractmethod
    def _handle_commit(self, now: float, attempt: CheckpointAttempt) -> None: ...

    @abc.abstractmethod
    def _handle_abort(self, now: float, attempt: CheckpointAttempt, reason: str) -> str:
        """Return the message of the abort event."""

    def _is_prepared(self) -> bool:
        return self._attempt_phase is AttemptPhase.PREPARED

    def _is_proposed(self) -> bool:
        return self._attempt_phase is AttemptPhase.PROPOSED

    def _create_attempt(self, timeout: float) -> CheckpointAttempt:
        return CheckpointAttempt(self._context, self._generation, self._allocate_attempt(), timeout)

    def _advance_attempt(
        self, now: float, record: ControlRecord, reports: list[AgentReport], may_commit: bool = True
    ) -> None:
        assert self.attempt
        checkpoint = record.get_launch_checkpoint()
        if checkpoint and not checkpoint.shared and not self._had_similar_ranks:
            self.attempt.sharing.plan_separate_uploads(record.world_size)
        try:
            is_prepared = self.attempt.prepare_commit(now, record, reports, may_commit)
        except AttemptFailed as error:
            self._abort_attempt(now, str(error))
        else:
            self._attempt_phase = AttemptPhase.PREPARED if is_prepared else AttemptPhase.OPEN

    def _add_manifest(
        self, now: float, record: ControlRecord, reports: list[AgentReport], storage: StorageMap
    ) -> ControlRecord:
        """Return record itself unless the attempt is prepared. The caller must propose another."""
        if self.attempt and self._is_prepared():
            unix_time = now + self._context.clock.unix_time_offset
            try:
                record = self.attempt.add_checkpoint(record, reports, storage, unix_time)
                self._attempt_phase = AttemptPhase.PROPOSED
            except AttemptFailed as error:
                self._abort_attempt(now, str(error))
        return record

    def _abort_attempt(self, now: float, reason: str) -> None:
        assert self.attempt and not self._is_proposed()
        message = self._handle_abort(now, self.attempt, reason)
        self._context.log_event("abort", attempt=self.attempt.number, message=message)
        self.has_garbage = True
        self._close_attempt()

    def _repeat_attempt(self, now: float, reason: str) -> None:
        """Abort an attempt that has not failed, so that another one starts at once."""
        self._abort_attempt(now, reason)

    def _predict_placements(self, storage: StorageMap) -> list[Placement]:
        """Estimate the placement of each rank. Return none if storage is that of the snapshot."""
        assert self.attempt
        old, count = self.attempt.storage, self._context.config.workers
        if old is None or not self.attempt.first_snapshot or old is storage:
            return []
        return [old.get_placement("", rank / count, is_even=True) for rank in range(count)]

    def _close_attempt(self) -> None:
        if self.attempt and self.attempt.sharing.has_similar_ranks is not None:
            self._had_similar_ranks = self.attempt.sharing.has_similar_ranks
        self.attempt = self.permit = None
        self._attempt_phase = AttemptPhase.OPEN
