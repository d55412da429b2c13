"""Decides which checkpoint is archived when, and how long a job that has ended waits for that."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from stepmark.coordinator.archive.agent_ranking import AgentRanking
from stepmark.coordinator.archive.checkpoint_copy import CheckpointCopy, OutputRange, list_segments
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.retention import retire_checkpoints
from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import UsageError
from stepmark.protocol.agent import ArchiveTask
from stepmark.protocol.archive import describe_other_owner
from stepmark.quorum.record import NO_VERSION, Checkpoint, ControlRecord, StoredObject

MAX_RETRY_DOUBLINGS = 5


class ArchiveSchedule:
    def __init__(
        self, context: CoordinatorContext, generation: int, is_importing: Callable[[], bool]
    ) -> None:
        self.copy: CheckpointCopy | None = None
        self._context = context
        self._generation = generation
        self._is_importing = is_importing
        self._url = context.config.archive_destination if context.config.target else None
        self._copy_count = self._failure_count = 0
        self._start_seconds = 0.0
        self._early_step = -1
        """The newest that was committed before the interval had passed."""
        self._retry_time = 0.0
        """Infinite while an attempt runs."""
        self._ranking = AgentRanking()
        self._error = self._final_error = ""
        self._end_time: float | None = None
        self._has_failed_since_end = False
        self._outdated_version = NO_VERSION
        """The write that follows this record notes the end of a copy."""

    def get_tasks(self) -> dict[int, ArchiveTask]:
        return self.copy.get_tasks() if self.copy else {}

    def get_error(self) -> str:
        """Return the last error since the last complete copy."""
        return (self.copy and self.copy.last_error) or self._error

    def is_pending(self, record: ControlRecord) -> bool:
        """Whether the nodes must stay up, even if the job has ended."""
        has_checkpoint = record.checkpoints and not self._is_importing()
        return bool(self._url and has_checkpoint and not record.archive.is_final)

    def check_owner(self, record: ControlRecord) -> None:
        """Raise UsageError if a launch starts with a URL that only another job has written."""
        context, state = self._context, record.archive
        context.has_started_launch |= record.launch_generation == self._generation
        if not (self._url and context.has_started_launch and context.archive_owner):
            return
        owner, context.archive_owner = context.archive_owner, None
        if (state.step is None or state.url != self._url) and not owner.accepts_job(record):
            raise UsageError(
                f"{describe_other_owner(self._url)}. To continue the archived job instead, "
                "pass its --dir, or --from-archive with an empty --dir"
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
        if record.outcome is None:
            self._end_time, self._has_failed_since_end = None, False
        elif self._end_time is None:
            self._end_time, self._failure_count = now, 0
            self._retry_time = now if self._retry_time < math.inf else math.inf
        if not self.is_pending(record) or record.version == self._outdated_version:
            return
        if copy := self.copy:
            self._advance_copy(now, record, copy)
        if now >= self._retry_time:
            self._start_attempt(now, record, storage, elapsed_seconds)
        if record.outcome and self._end_time is not None and self._has_failed_since_end:
            is_stopped = must_stop or record.outcome.state == "stopped"
            is_refused = self.copy and self.copy.failure and self.copy.failure.is_refusal
            is_late = now - self._end_time >= self._context.config.archive_timeout
            is_lost = all(
                any(map(storage.is_lost, _list_sources(record, c))) for c in _list_required(record)
            )
            if self._retry_time < math.inf and (is_stopped or is_refused or is_late or is_lost):
                self._final_error = self._error

    def update_record(self, record: ControlRecord, elapsed_seconds: float) -> ControlRecord:
        """Note a copy that has ended. The caller must propose the result."""
        state, final_error, self._final_error = record.archive, self._final_error, ""
        if record.outcome is None:
            state = replace(state, is_final=False, final_error="")
        if self._url and state.url != self._url:
            state = replace(state, url=self._url, step=None)
        if self.copy and self.copy.published:
            return self._complete_copy(replace(record, archive=state), self.copy, elapsed_seconds)
        if final_error and record.outcome:
            state = replace(state, is_final=True, final_error=final_error)
            self._outdated_version = record.version
            self._set_copy(None)
        return record if state == record.archive else replace(record, archive=state)

    def update_version_vector(self, record: ControlRecord) -> ControlRecord:
        """Call it for every write, also without an archive, which a later launch may add."""
        entry = {self._context.info.launch_id: record.version.sequence}
        state = replace(record.archive, version_vector=record.archive.version_vector | entry)
        return replace(record, archive=state)

    def _complete_copy(
        self, record: ControlRecord, copy: CheckpointCopy, elapsed_seconds: float
    ) -> ControlRecord:
        """The cluster no longer needs to retain the checkpoint, even if it is a milestone."""
        step, seconds = copy.checkpoint.step, elapsed_seconds - self._start_seconds
        self._context.log_event(
            "archive", step=step, seconds=seconds, archived_bytes=copy.written_bytes
        )
        self._error, self._failure_count, self._outdated_version = "", 0, record.version
        self._set_copy(None)
        checkpoints = tuple(
            replace(c, is_milestone=False) if c.step == step else c for c in record.checkpoints
        )
        state = replace(record.archive, elapsed_seconds=self._start_seconds)
        if step >= (state.step or 0):
            state = replace(state, step=step, unix_time=copy.checkpoint.unix_time)
        has_outcome = record.outcome and copy.published and copy.published.outcome
        if has_outcome and step == record.get_committed_step():
            errors = (_describe_unreadable(c) for c in checkpoints if c.is_milestone)
            state = replace(state, is_final=True, final_error=next(errors, ""))
        record = replace(record, checkpoints=checkpoints, archive=state)
        return retire_checkpoints(self._context, record)

    def _advance_copy(self, now: float, record: ControlRecord, copy: CheckpointCopy) -> None:
        current = next((c for c in record.checkpoints if c.step == copy.checkpoint.step), None)
        if current is None or (record.outcome and current not in _list_required(record)):
            self._set_copy(None)
            return
        copy.checkpoint = current
        copy.collect_results(now, record)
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
            return
        checkpoint = next((c for c in candidates if _is_readable(record, storage, c)), None)
        if checkpoint is None:
            self._handle_failure(now, candidates[-1].step, _describe_unreadable(candidates[-1]))
            return
        if copy is None or copy.checkpoint.step != checkpoint.step:
            self._set_copy(copy := CheckpointCopy(self._context, checkpoint, self._ranking))
            self._start_seconds = elapsed_seconds
        self._copy_count, self._retry_time = self._copy_count + 1, math.inf
        copy.start_attempt(now, self._generation, self._copy_count)

    def _is_newest_due(self, record: ControlRecord, elapsed_seconds: float) -> bool:
        """A scheduled copy starts just after a commit, while the parts stay longest in memory."""
        state, step = record.archive, record.get_committed_step()
        if elapsed_seconds - state.elapsed_seconds < self._context.config.archive_seconds:
            self._early_step = step
        is_first = state.step is None or state.url != self._url
        return is_first or record.outcome is not None or step not in (state.step, self._early_step)

    def _handle_failure(self, now: float, step: int, error: str) -> None:
        doublings = min(self._failure_count, MAX_RETRY_DOUBLINGS)
        self._retry_time = now + self._context.config.retry_seconds * 2**doublings
        self._error, self._failure_count = error, self._failure_count + 1
        self._has_failed_since_end = self._end_time is not None
        self._context.log_event("archive_failed", step=step, message=error)

    def _set_copy(self, copy: CheckpointCopy | None) -> None:
        self.copy, self._retry_time = copy, 0.0
        self._context.archiving_step = copy.checkpoint.step if copy else None
        if copy is None:
            self._ranking.clear_exclusions()


def _list_required(record: ControlRecord) -> list[Checkpoint]:
    """Return the milestones that are not archived yet, and then the newest checkpoint."""
    return [*(c for c in record.checkpoints[:-1] if c.is_milestone), record.checkpoints[-1]]


def _list_sources(record: ControlRecord, checkpoint: Checkpoint) -> list[StoredObject]:
    objects = checkpoint.list_objects()
    for rank, part in enumerate(checkpoint.parts):
        objects += (s.stored for s in list_segments(record, OutputRange(rank, 0, part.output_size)))
    return objects


def _is_readable(record: ControlRecord, storage: StorageMap, checkpoint: Checkpoint) -> bool:
    return all(storage.may_be_readable(record, o) for o in _list_sources(record, checkpoint))


def _describe_unreadable(checkpoint: Checkpoint) -> str:
    return f"the storage nodes cannot serve all of step {checkpoint.step}"
