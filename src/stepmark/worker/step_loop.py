"""The loop behind Worker.steps: hands out batches, and takes snapshots between them."""

import time
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from stepmark.data.batch import Batch
from stepmark.data.index import load_changes
from stepmark.data.source import BatchSource, InputContext
from stepmark.errors import MismatchError, UsageError
from stepmark.protocol.agent import WAITING_FOR_UNKNOWN_RANK
from stepmark.protocol.fingerprint import describe_differences
from stepmark.protocol.worker import Notice
from stepmark.state import compute_state_digests
from stepmark.worker.boundary import NOT_FINISH, OUTPUT_CHECKPOINT_BYTES
from stepmark.worker.prefault import prefault_state
from stepmark.worker.session import Session
from stepmark.worker.snapshots import Snapshots

BatchT = TypeVar("BatchT")
NOTICE_SECONDS = 0.2
PERMIT_WAIT_SECONDS = 1.0
"""A requested checkpoint waits for the previous one until that one's snapshot is this old.

Short steps then miss no multiple of --checkpoint-steps. After a commit that took longer there is no
wait until one is fast again, so slow storage does not stall the job.
"""


class StepLoop(Generic[BatchT]):
    def __init__(self, session: Session, state: object, source: BatchSource[BatchT]) -> None:
        self.in_step = False
        self.is_complete = False
        """The final checkpoint has committed."""
        self.is_abandoned = False
        self._session = session
        self._resources = session.resources
        self._state = state
        self._source = source
        self._notice_time = self._snapshot_time = 0.0
        self._was_commit_late = self._is_commit_late = False
        self._unread_batch: weakref.ref[Batch] | None = None
        if session.assignment.start_step is not None:
            prefault_state(state)  # Before the wait for the other ranks.
        self.snapshots = Snapshots(session, state, self._open_source())

    def start(self) -> None:
        """Restore the state and the input position."""
        session = self._session
        cursor = self.snapshots.restore()
        if not self._is_at_end():
            self._source.start(session.step, cursor)
        session.run_barrier()
        session.schedule.decide(0)  # Discards the barrier's control bits.
        session.set_activity("stepping")
        self._resources.link.send(Notice())

    def iterate(self) -> Iterator[BatchT]:
        session, interrupter = self._session, self._resources.interrupter
        interrupter.in_user_code = False
        start_time, overlaps_checkpoint = time.perf_counter(), False
        self._snapshot_time = time.monotonic()
        while not self._is_at_end():
            batch = self._source.fetch_batch()
            session.check_fence()
            self._resources.replay.begin_step()
            self.in_step = True
            try:
                interrupter.in_user_code = True
                yield batch
                interrupter.in_user_code = False
            except GeneratorExit:
                self.is_abandoned = True
                raise
            finally:
                self.in_step = False
            self._check_not_collected(batch)
            self._end_step()
            end_time = time.perf_counter()
            self._resources.cost.add_step(end_time - start_time, overlaps_checkpoint)
            if not self._is_at_end() and (decision := self._decide_checkpoint()):
                self._take_snapshot(*decision)
            start_time, overlaps_checkpoint = end_time, self.snapshots.pending is not None
        if session.step != session.assignment.start_step:
            self._hold_until_committed(final=True)
        self._source.close()
        self.is_complete = True
        session.set_activity("finishing")
        interrupter.in_user_code = True

    def close(self) -> None:
        self._source.close()

    def _open_source(self) -> dict[str, str]:
        session, config = self._session, self._resources.config
        assignment, cache_directory = session.assignment, Path(config.run_dir) / "cache"
        self._source.open(
            InputContext(
                assignment.rank,
                assignment.world_size,
                cache_directory,
                session.run_all_gather,
                self._report_progress,
            )
        )
        fingerprint = self._source.get_fingerprint()
        session.step_count = self._source.get_step_count()
        self._compare_with_first_rank({**fingerprint, "step count": str(session.step_count)})
        if assignment.start_step is not None and (
            differences := describe_differences(
                assignment.input_fingerprint, fingerprint, config.job.allowed_changes
            )
        ):
            is_same_dataset = assignment.input_fingerprint.get("dataset") == fingerprint.get(
                "dataset"
            )
            if not is_same_dataset and (changes := load_changes(cache_directory)):
                differences += f"; {changes}"
            raise MismatchError(f"the loader differs from the checkpoint's: {differences}")
        return fingerprint

    def _compare_with_first_rank(self, settings: dict[str, str]) -> None:
        """Ranks with different step counts would wait for each other until a timeout."""
        session = self._session
        expected, _ = session.run_collective(
            lambda g, step, bits: g.broadcast(settings, 0, step, bits)
        )
        if differences := describe_differences(expected, settings, is_overridable=False):
            raise MismatchError(f"the loader differs from rank 0's: {differences}")

    def _report_progress(self, label: str, done: int, total: int) -> None:
        self._session.check_fence()
        self._session.set_activity("starting")
        if time.monotonic() - self._notice_time >= NOTICE_SECONDS:
            self._notice_time = time.monotonic()
            self._resources.link.send(Notice(f"{label} {done}/{total}"))

    def _is_at_end(self) -> bool:
        return self.snapshots.finish_called or self._session.step >= self._session.step_count

    def _check_not_collected(self, batch: BatchT) -> None:
        """Refuse list(worker.steps(...)) before it has committed the job with no batch applied."""
        previous, self._unread_batch = self._unread_batch, None
        if not isinstance(batch, Batch) or batch.was_read:
            return
        if previous and previous():
            raise UsageError(
                "batches are being collected without being read, as by list(worker.steps(...)). "
                "A batch counts as applied when the next batch is requested."
            )
        self._unread_batch = weakref.ref(batch)

    def _end_step(self) -> None:
        """Count the batch as applied."""
        session, snapshots, job = self._session, self.snapshots, self._resources.config.job
        session.check_fence()
        snapshots.copier.end_step()  # The agent must hear of a snapshot before its step digests.
        if job.replay_check:
            digests = self._resources.replay.end_step(session.step, session.assignment.rank)
            snapshots.report_step_digests(session.step, digests)
        if job.trace_state:
            self._trace_state()
        snapshots.observe_directive()
        output = snapshots.output
        if output.get_size() - output.committed_size >= OUTPUT_CHECKPOINT_BYTES:
            session.schedule.requested = True
        is_last = session.step + 1 >= session.step_count
        if not snapshots.finish_called and (is_last or session.schedule.needs_barrier()):
            session.run_barrier(NOT_FINISH)
        session.step += 1
        session.set_activity("stepping")

    def _decide_checkpoint(self) -> tuple[int, bool] | None:
        session, schedule = self._session, self._session.schedule
        if schedule.is_blocked(session.step):
            limit = min(PERMIT_WAIT_SECONDS, self._resources.config.job.failure_timeout / 2)
            deadline = self._snapshot_time + limit
            timeout = 0.0 if self._was_commit_late else max(0.0, deadline - time.monotonic())
            self._resources.page.set_waiting_for(WAITING_FOR_UNKNOWN_RANK)
            session.wait_until(lambda directive: schedule.is_unused(directive.permit), timeout)
            session.run_barrier()
            self._is_commit_late = time.monotonic() >= deadline
        return schedule.decide(session.step)

    def _take_snapshot(self, attempt: int, hold: bool) -> None:
        if hold:
            self._hold_until_committed(final=False, attempt=attempt)
            self._session.wait_until(lambda _: False)  # The job stops, or a generation starts.
        self.snapshots.take(attempt, self._source.get_cursor(), held=False, final=False)
        self._was_commit_late, self._is_commit_late = self._is_commit_late, False
        self._snapshot_time = time.monotonic()

    def _hold_until_committed(self, final: bool, attempt: int | None = None) -> None:
        """Snapshot this boundary, again after each abort, until it has committed."""
        session, snapshots = self._session, self.snapshots
        session.set_activity("holding")
        while True:
            if attempt is None:
                permit = session.wait_until(lambda d: session.schedule.is_unused(d.permit)).permit
                assert permit
                attempt = permit.attempt
            session.set_activity("stepping")  # The user's state_dict may hang, and must time out.
            snapshots.take(attempt, self._source.get_cursor(), held=True, final=final)
            session.set_activity("holding")
            session.wait_until(
                lambda directive: (
                    directive.committed_attempt == session.schedule.last_attempt
                    or session.schedule.is_unused(directive.permit)
                )
            )
            if snapshots.observe_directive():
                return
            attempt = None

    def _trace_state(self) -> None:
        session = self._session
        directory = Path(self._resources.config.run_dir) / "trace"
        directory.mkdir(exist_ok=True)
        entry = {
            "generation": session.generation,
            "step": session.step,
            "digests": compute_state_digests(self._state),
        }
        with (directory / f"rank-{session.assignment.rank}.jsonl").open("ab") as trace:
            trace.write(msgspec.json.encode(entry) + b"\n")
