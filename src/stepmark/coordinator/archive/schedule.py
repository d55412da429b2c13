"""Decides which checkpoint is archived when, and how long a job that has ended waits for that."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from stepmark.backoff import compute_backoff_seconds
from stepmark.coordinator.archive.agent_ranking import AgentRanking
from stepmark.coordinator.archive.checkpoint_copy import CheckpointCopy
from stepmark.coordinator.archive.permission import ArchivePermission
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.retention import retire_checkpoints
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import is_recovery
from stepmark.errors import UsageError
from stepmark.protocol.agent import ArchiveTask
from stepmark.protocol.archive import CopyObject
from stepmark.quorum.record import NO_VERSION, ArchiveState, Checkpoint, ControlRecord, ObjectKey

MAX_RETRY_DOUBLINGS = 5
NONCE_BITS = 32
"""Of a copy's number. Copies of a run directory share a job id and generations, but no process."""


class ArchiveSchedule:
    def __init__(
        self, context: CoordinatorContext, generation: int, is_importing: Callable[[], bool]
    ) -> None:
        self.copy: CheckpointCopy | None = None
        self._context = context
        self._generation = generation
        self._is_importing = is_importing
        self._url = context.config.archive_destination if context.config.target else None
        self._permission = ArchivePermission(context)
        self._has_checked_originals = False
        self._milestone_steps: set[int] = set()
        """At the start of the copy. Only unreadable ones precede its checkpoint."""
        self._copy_count = self._failure_count = 0
        self._start_seconds = 0.0
        self._verification_seconds = -math.inf
        """The start of the last complete copy that read back all archived output."""
        self._committed: ControlRecord | None = None
        self._early_step = -1
        """The newest that was committed before the interval had passed."""
        self._retry_time = 0.0
        """Infinite while an attempt runs."""
        self._ranking = AgentRanking()
        self._error = self._final_error = ""
        self._end_time: float | None = None
        self._has_failed_since_end = False
        self.is_blocked = False
        """False from one failure timeout after the first progress that follows an error."""
        self._was_retrying = False
        self._blocked_time = -math.inf
        self._outdated_version = NO_VERSION
        """The write that follows this record notes the end of a copy."""
        self._rolled_back_time = 0.0
        """Of the last inventory, until a copy is complete. A new URL may hold an old archive."""

    def get_tasks(self) -> dict[int, ArchiveTask]:
        return self.copy.get_tasks() if self.copy else {}

    def get_error(self) -> str:
        """Return the last error of the copies that are still required."""
        return (self.copy and self.copy.last_error) or self._error

    def is_pending(self, record: ControlRecord) -> bool:
        """Whether the nodes must stay up, even if the job has ended."""
        has_checkpoint = record.checkpoints and not self._is_importing()
        is_needed = self._url and has_checkpoint and not self._is_deferred(record)
        return bool(is_needed and not record.archive.is_final and self._permission.may_copy(record))

    def is_archive_in_use(self, record: ControlRecord) -> bool:
        """Whether the job has written to its URL, and this launch will write there again."""
        state = record.archive
        return state.url == self._url and bool(state.published_sequence) and self.is_pending(record)

    def check_owner(self, record: ControlRecord) -> None:
        """Raise UsageError if a launch starts with a URL that holds another job or history."""
        if record.launch.cleared_outcome and not self._has_checked_originals:
            self._has_checked_originals = True
            self._check_originals()
        owner, state = self._context.launch.take_archive_owner(record), record.archive
        if not (self._url and owner):
            return
        is_first = state.step is None or state.url != self._url
        if is_first and (refusal := owner.find_refusal(record, self._url)):
            raise UsageError(refusal)

    def _check_originals(self) -> None:
        """A single machine of the original may have copied its directory to another disk."""
        flags = [report.info.shares_archive for report in self._context.registry.storage.values()]
        if self._url and 2 * sum(flags) > len(flags):
            raise UsageError(
                f"the job's run directories are copies, and {self._url} is the archive of their "
                "originals; pass another --archive or none. To move the job to the copies, first "
                "rename or delete the originals"
            )

    def schedule_copy(
        self,
        now: float,
        record: ControlRecord,
        storage: StorageMap,
        elapsed_seconds: float,
        must_stop: bool,
    ) -> None:
        """elapsed_seconds is the failure log's clock. The caller then starts the copy's tasks."""
        self._committed = record
        if record.outcome is None:
            self._end_time, self._has_failed_since_end = None, False
        elif self._end_time is None:
            self._end_time, self._failure_count = now, 0
            self._retry_time = now if self._retry_time < math.inf else math.inf
        self._permission.observe_agents(now, record)
        if not self._permission.may_copy(record):
            if not record.archive.is_final:
                self._observe_interval(record, elapsed_seconds)
            if self.copy:
                self._end_copy()
        is_current = record.version != self._outdated_version and record.archive.url == self._url
        if not (self.is_pending(record) and is_current):
            return
        if copy := self.copy:
            self._advance_copy(now, record, storage, copy)
        if self._rolled_back_time and not self._may_apply_rollbacks(record):
            self._end_copy()
            return
        if now >= self._retry_time:
            self._start_attempt(now, record, storage, elapsed_seconds)
        copy = self.copy
        if copy is None or self._retry_time < math.inf or copy.failure or copy.is_retrying:
            self._blocked_time = now
        self.is_blocked = now - self._blocked_time < self._context.config.failure_timeout
        if record.outcome and self._end_time is not None and self._has_failed_since_end:
            is_stopped = must_stop or _is_stopped(record)
            is_refused = self.copy and self.copy.failure and self.copy.failure.is_refusal
            is_late = now - self._end_time >= self._context.config.archive_timeout
            output = self.copy.list_output_sources(record) if self.copy else []
            is_lost = all(
                any(map(storage.is_lost, (*c.list_objects(), *output)))
                for c in _list_required(record)
            )
            if self._retry_time < math.inf and (is_stopped or is_refused or is_late or is_lost):
                self._final_error = self._error

    def update_record(
        self, record: ControlRecord, elapsed_seconds: float, is_evacuating: bool = False
    ) -> ControlRecord:
        """Note a copy that has ended. The caller must propose the result.

        The launchers exit once the last copy has ended, so that waits while is_evacuating.
        """
        state, final_error, self._final_error = record.archive, self._final_error, ""
        if not (record.outcome or record.launch.cleared_outcome):
            state = reopen_archive(state)
        elif state.final_error and record.outcome:  # Serving machines may have restored it.
            state = replace(state, is_final=True)
            self._set_copy(None)
        elif state.final_error and state.is_final and self._context.registry.agents:
            state = replace(reopen_archive(state), final_error=state.final_error)
        if self._url and state.url != self._url and self._permission.may_record_url(record):
            state = replace(state, url=self._url, step=None, unix_time=0.0, published_sequence=0)
        elif self._url and state.rollbacks and self._has_committed_since_rollback(record):
            state = replace(state, confirmed_urls=tuple(sorted({*state.confirmed_urls, self._url})))
        if self._rolled_back_time and not self._may_apply_rollbacks(record):
            state = replace(state, step=None, unix_time=self._rolled_back_time)
            state = replace(state, published_sequence=state.published_sequence or 1)
        if record != self._committed or not self.copy:
            state = replace(state, source_keys=self._list_source_keys(record))
        is_last = (
            record.outcome
            and self.copy
            and self.copy.checkpoint.step == record.get_committed_step()
        )
        if self.copy and self.copy.published and not (is_evacuating and is_last):
            return self._complete_copy(
                record.replace_index(archive=state), self.copy, elapsed_seconds
            )
        if final_error and record.outcome and not is_evacuating:
            state = replace(state, is_final=True, final_error=final_error)
            self._outdated_version = record.version
            self._set_copy(None)
        return record if state == record.archive else record.replace_index(archive=state)

    def update_version_vector(self, record: ControlRecord) -> ControlRecord:
        """Call it for every write, also without an archive, which a later launch may add."""
        state = record.archive.add_write(self._context.info.launch_id, record.version.sequence)
        return record.replace_index(archive=state)

    def _is_deferred(self, record: ControlRecord) -> bool:
        """Whether the archive is known to hold rolled-back checkpoints that must stay for now."""
        state = record.archive
        is_rolled_back = state.rollbacks and state.unix_time and state.step is None
        is_known = is_rolled_back and state.url == self._url
        return bool(is_known and not self._may_apply_rollbacks(record))

    def _may_apply_rollbacks(self, record: ControlRecord) -> bool:
        """That deletes archived milestones, so a launch with the URL must commit or finish."""
        if record.outcome and record.outcome.get_launch_outcome().state == "finished":
            return True
        is_confirmed = self._url in record.archive.confirmed_urls
        return is_confirmed or self._has_committed_since_rollback(record)

    def _has_committed_since_rollback(self, record: ControlRecord) -> bool:
        is_at_target = record.get_committed_step() == record.archive.rollbacks[-1][1]
        return not is_at_target and is_recovery(self._context, record)

    def _list_source_keys(self, record: ControlRecord) -> tuple[ObjectKey, ...]:
        """Return the objects that record retires although the copy reads them, or is about to.

        A task that starts before record commits takes its sources from the committed record.
        """
        if not (self.copy and self._committed):
            return ()
        sources = [*self._committed.iterate_output_objects(), *self.copy.checkpoint.list_objects()]
        for task in self.copy.get_tasks().values():
            sources += task.work.sources if isinstance(task.work, CopyObject) else ()
        attempts = {stored.key[:2] for stored in sources}
        related = tuple(c for c in record.checkpoints if attempts & c.object_summary.attempts)
        live_keys = {s.key for s in record.replace_index(checkpoints=related).iterate_objects()}
        return tuple(sorted({stored.key for stored in sources} - live_keys))

    def _complete_copy(
        self, record: ControlRecord, copy: CheckpointCopy, elapsed_seconds: float
    ) -> ControlRecord:
        """The cluster no longer needs to retain the checkpoint, even if it is a milestone."""
        step, seconds = copy.checkpoint.step, elapsed_seconds - self._start_seconds
        self._context.log_event(
            "archive", step=step, seconds=seconds, archived_bytes=copy.written_bytes
        )
        self._outdated_version, self._rolled_back_time = record.version, 0.0
        self._end_copy()
        assert copy.published
        is_released = copy.published.checkpoints[0].is_milestone  # It may have become one since.
        checkpoints = tuple(
            replace(c, is_milestone=False) if c.step == step and is_released else c
            for c in record.checkpoints
        )
        state = replace(
            record.archive,
            elapsed_seconds=self._start_seconds,
            published_sequence=copy.published.version.sequence,
            source_keys=(),
            final_error="",
        )
        if copy.verifies_output:
            self._verification_seconds = self._start_seconds
        if step >= (state.step or 0):
            state = replace(state, step=step, unix_time=copy.checkpoint.unix_time)
        is_verified = copy.verifies_output or _is_stopped(record)
        has_outcome = record.outcome and copy.published.outcome
        is_last = step == record.get_committed_step() and self._milestone_steps.issuperset(
            c.step for c in checkpoints if c.is_milestone
        )
        if has_outcome and is_verified and is_last:
            errors = (_describe_unreadable(c) for c in checkpoints if c.is_milestone)
            state = replace(state, is_final=True, final_error=next(errors, ""))
        record = record.replace_index(checkpoints=checkpoints, archive=state)
        return retire_checkpoints(self._context, record)

    def _advance_copy(
        self, now: float, record: ControlRecord, storage: StorageMap, copy: CheckpointCopy
    ) -> None:
        current = next((c for c in record.checkpoints if c.step == copy.checkpoint.step), None)
        if current is None or (record.outcome and current not in _list_required(record)):
            self._set_copy(None)
            return
        copy.checkpoint = current
        copy.collect_results(now, record, storage)
        if copy.inventory:
            self._rolled_back_time = copy.inventory.rolled_back_time
        if copy.failure and not copy.get_tasks() and self._retry_time == math.inf:
            self._handle_failure(now, current.step, copy.failure.error)

    def _start_attempt(
        self, now: float, record: ControlRecord, storage: StorageMap, elapsed_seconds: float
    ) -> None:
        """A copy that has written files keeps its checkpoint, so failures cannot fill the store."""
        copy, is_due = self.copy, self._is_newest_due(record, elapsed_seconds)
        candidates = [copy.checkpoint] if copy and copy.written_bytes else []
        candidates += (c for c in _list_required(record) if c.is_milestone or is_due)
        if not candidates:
            self._end_copy()
            return
        checkpoint = next((c for c in candidates if _is_readable(record, storage, c)), None)
        if checkpoint is None:
            self._handle_failure(now, candidates[-1].step, _describe_unreadable(candidates[-1]))
            return
        if copy is None or copy.checkpoint.step != checkpoint.step:
            self._set_copy(copy := CheckpointCopy(self._context, checkpoint, self._ranking))
            self._start_seconds = elapsed_seconds
            self._milestone_steps = {c.step for c in record.checkpoints if c.is_milestone}
        self._copy_count, self._retry_time = self._copy_count + 1, math.inf
        nonce = self._context.info.process_id % (1 << NONCE_BITS)
        verifies_output = self._is_verification_due(record, checkpoint, elapsed_seconds)
        copy.start_attempt(
            now, self._generation, self._copy_count << NONCE_BITS | nonce, verifies_output
        )

    def _is_verification_due(
        self, record: ControlRecord, checkpoint: Checkpoint, elapsed_seconds: float
    ) -> bool:
        """The cluster keeps all output, so a later copy can still replace a damaged segment.

        A read of all of it for each milestone would take quadratic time, and a stop has a deadline.
        """
        if record.outcome:
            return not _is_stopped(record) and checkpoint.step == record.get_committed_step()
        return elapsed_seconds - self._verification_seconds >= self._context.config.archive_seconds

    def _is_newest_due(self, record: ControlRecord, elapsed_seconds: float) -> bool:
        """A scheduled copy starts just after a commit, while the parts stay longest in memory."""
        state, step = record.archive, record.get_committed_step()
        self._observe_interval(record, elapsed_seconds)
        return (
            state.step is None
            or record.outcome is not None
            or step not in (state.step, self._early_step)
        )

    def _observe_interval(self, record: ControlRecord, elapsed_seconds: float) -> None:
        if elapsed_seconds - record.archive.elapsed_seconds < self._context.config.archive_seconds:
            self._early_step = record.get_committed_step()

    def _handle_failure(self, now: float, step: int, error: str) -> None:
        self._retry_time = now + compute_backoff_seconds(
            self._context.config.retry_seconds,
            self._failure_count,
            max_exponent=MAX_RETRY_DOUBLINGS,
        )
        self._error, self._failure_count = error, self._failure_count + 1
        self._has_failed_since_end = self._end_time is not None
        self._context.log_event("archive_failed", step=step, message=error)

    def _end_copy(self) -> None:
        """The copy is complete or no longer required, so no retry would clear its error."""
        self._error, self._failure_count = "", 0
        self._set_copy(None)

    def _set_copy(self, copy: CheckpointCopy | None) -> None:
        if self.copy:
            self._was_retrying = self.copy.is_retrying
        if copy:
            copy.is_retrying = self._was_retrying
        self.copy, self._retry_time = copy, 0.0
        self._context.leases.set_archiving_step(copy.checkpoint.step if copy else None)
        if copy is None:
            self._ranking.clear_exclusions()


def reopen_archive(state: ArchiveState) -> ArchiveState:
    """The archive shows the previous launch's outcome until the next copy."""
    if not (state.is_final or state.final_error):
        return state
    return replace(state, is_final=False, final_error="", elapsed_seconds=-math.inf)


def _list_required(record: ControlRecord) -> list[Checkpoint]:
    """Return the milestones that are not archived yet, and then the newest checkpoint."""
    return [*(c for c in record.checkpoints[:-1] if c.is_milestone), record.checkpoints[-1]]


def _is_stopped(record: ControlRecord) -> bool:
    return record.outcome is not None and record.outcome.state == "stopped"


def _is_readable(record: ControlRecord, storage: StorageMap, checkpoint: Checkpoint) -> bool:
    """The copy checks the output, of which it needs only what the archive lacks."""
    return all(storage.may_be_readable(record, stored) for stored in checkpoint.list_objects())


def _describe_unreadable(checkpoint: Checkpoint) -> str:
    return f"the storage nodes cannot serve all of step {checkpoint.step}"
