"""The loop of one rank: hands out batches, and takes snapshots between them.

Worker.steps iterates over it. An adapter for a framework calls begin_step, end_step and close.
"""

import sys
import time
import weakref
from collections.abc import Callable, Collection, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from stepmark.data.batch import Batch
from stepmark.data.index.written_files import record_loop_boundary
from stepmark.data.loader import Loader
from stepmark.data.resizing import check_resizable
from stepmark.data.rules import describe_rules_version
from stepmark.data.source import BatchSource, EndOfInput, InputContext
from stepmark.errors import MismatchError, UsageError
from stepmark.protocol.file_lists import FirstInput
from stepmark.protocol.fingerprint import describe_differences
from stepmark.protocol.progress import WAITING_FOR_UNKNOWN_RANK
from stepmark.protocol.worker import ProgressMessage
from stepmark.state.codec.generators import get_global_states, set_global_states
from stepmark.state.loop_state import LoopState
from stepmark.state.torch.sharding import reshard_modules
from stepmark.worker.input_changes import check_input
from stepmark.worker.lost_variables import check_lost_variables
from stepmark.worker.machine import (
    UNVERIFIED,
    RunBarrier,
    TakeSnapshot,
    WaitForDirective,
    WorkerAction,
)
from stepmark.worker.read_ahead import ConsumerTrace
from stepmark.worker.replay import ReplayCheck
from stepmark.worker.resharding import ReshardingRules
from stepmark.worker.session import Session
from stepmark.worker.snapshots import Snapshots
from stepmark.worker.torch_settings import disable_persistent_workers

BatchT = TypeVar("BatchT")
_READ_AHEAD_ERROR = (
    "the next batch was requested before any code could apply the first, as by "
    "list(worker.steps(...)) or a look-ahead wrapper. A batch counts as applied when the next "
    "batch is requested."
)


class StepLoop(Generic[BatchT]):
    def __init__(
        self,
        session: Session,
        state: LoopState,
        source: BatchSource[BatchT],
        unverified_keys: Collection[str],
        rules: ReshardingRules,
    ) -> None:
        """Restore the state and the input position."""
        self.in_step = self.is_abandoned = self._has_started = False
        self._start_time, self._overlaps_checkpoint = 0.0, False
        self._session = session
        self._state = state
        self._source = source
        self._unverified_keys = unverified_keys
        self._unread_batch: weakref.ref[Batch] | None = None
        assignment, machine = session.assignment, session.machine
        if assignment.saved_world_size:
            check_resizable(assignment.input_fingerprint, assignment.world_size)
        self._replay = replay = ReplayCheck(session, state, unverified_keys)
        saved_fingerprint = dict(assignment.input_fingerprint)
        context = replace(
            session.input_context,
            reference_batches=tuple(entry.batch for entry in replay.reference_steps.values()),
            is_input_changed=replay.is_input_changed or not session.config.job.replay_check,
            saved_fingerprint=saved_fingerprint,
            accepted_changes=session.accepted_changes,
            create_origin_finder=state.create_origin_finder,
        )
        session.cleanup.callback(source.close)
        session.input_fingerprint = fingerprint = self._open_source(context)
        if assignment.start_step is None and assignment.rank == 0:
            session.link.send(FirstInput(session.generation, fingerprint))
        session.index_exchange.close()
        replay.open_log(fingerprint)
        if replay.is_rolled_back:  # Only a digest of the checkpoint's own fingerprint is known.
            saved_fingerprint |= fingerprint if replay.has_input(fingerprint) else {"dataset": ""}
        elif assignment.may_precede_input and not assignment.reference:
            saved_fingerprint |= fingerprint  # check_input has required the user's confirmation.
        self._snapshots = Snapshots(session, state, fingerprint)
        cursor = self._snapshots.restore_checkpoint(rules)
        self._restored_generators = get_global_states() if session.step else None
        # After a change of the input, only its cursor tells a Loader how many steps remain.
        may_continue = isinstance(source, Loader) and not machine.finish_called
        # The code after the loop may read the objects that the source's resume reproduces.
        if may_continue or not machine.is_at_end() or hasattr(source, "list_verified_objects"):
            source.start(session.step, cursor)
            machine.step_count = source.get_step_count()
        self._restore_source_generators: Callable[[], None] | None = None
        if session.step and hasattr(source, "save_generators"):
            self._restore_source_generators = source.save_generators()
        control = session.run_barrier(0 if replay.reference_steps else UNVERIFIED)
        if assignment.start_step is not None and assignment.rank == 0:
            self._explain_resume(is_unverified=bool(control & UNVERIFIED))
        replay.record_restored_state()
        if not session.link.directive.is_resize_pending:
            session.set_activity("stepping")
            session.link.send(ProgressMessage())

    @property
    def step(self) -> int:
        """The number of steps that have been applied."""
        return self._session.step

    def is_at_end(self) -> bool:
        return self._session.machine.is_at_end()

    def begin_step(self) -> BatchT:
        """Return the next batch, or raise EndOfInput. The caller must then call `close`."""
        session, machine = self._session, self._session.machine
        self._check_between_steps("begin_step")
        self._start_stepping()
        if machine.is_at_end():
            raise EndOfInput
        session.timer.begin_step()
        try:
            batch = self._source.fetch_batch()
        except EndOfInput:
            self._snapshots.end_step()
            self._replay.end_input()
            self._execute_actions(machine.end_input())
            raise
        machine.begin_step()
        session.timer.end_input()
        machine.step_count = self._source.get_step_count()
        session.check_fence()
        self._replay.begin_step(batch)
        self.in_step = True
        if session.step_observer:
            session.step_observer.begin_step(session)
        return batch

    def end_step(self) -> None:
        """Count the batch as applied. A snapshot may follow, so the state must be complete."""
        session, machine = self._session, self._session.machine
        if not self.in_step:
            raise UsageError("end_step() was called without begin_step()")
        if session.step_observer:
            session.step_observer.end_step(session)
        self.in_step = False
        self._state.check_first_step()
        reshard_modules()
        session.check_fence()
        self._snapshots.end_step()  # The agent must hear of a snapshot before its digests.
        session.program.check_imports()  # Its error is more specific than the replay check's.
        self._replay.end_step(self._snapshots.copier)
        if session.config.job.trace_state:
            self._trace_state()
        self._execute_actions(machine.end_step())
        end_time = time.perf_counter()
        session.cost.add_collective(session.timer.end_step(self._overlaps_checkpoint))
        session.set_activity("stepping")  # The gate's lease depends on this step's duration.
        session.page.set_totals(session.timer.totals)
        session.cost.add_step(end_time - self._start_time, self._overlaps_checkpoint)
        if not machine.is_at_end():
            self._execute_actions(machine.decide_checkpoint())
        self._start_time, self._overlaps_checkpoint = end_time, machine.is_uploading()

    def close(self) -> None:
        """Call it after the last step. It returns once the final checkpoint has committed."""
        self._check_between_steps("close")
        self._start_stepping()
        if not self.is_at_end():
            raise UsageError(
                f"the loop was closed at step {self.step}, before its end; to stop early, call "
                "worker.finish() on every rank"
            )
        self._execute_actions(self._session.machine.commit_final_checkpoint())
        self._source.close()
        record_loop_boundary()
        self._session.set_activity("finishing")

    def iterate_batches(self) -> Iterator[BatchT]:
        """The request for a batch ends the step of the previous one."""
        is_first_step = True
        while True:
            try:
                batch = self.begin_step()
            except EndOfInput:
                break
            trace, is_first_step = ConsumerTrace() if is_first_step else None, False
            try:
                yield batch
            except GeneratorExit:
                self.in_step, self.is_abandoned = False, True
                raise
            finally:
                is_unapplied = trace is not None and trace.stop_tracing()
            if is_unapplied:
                raise UsageError(_READ_AHEAD_ERROR)
            self._check_not_collected(batch)
            self.end_step()
        self.close()

    def _check_between_steps(self, method: str) -> None:
        if self.in_step:
            raise UsageError(f"{method}() was called before end_step() of step {self.step}")

    def _start_stepping(self) -> None:
        if self._has_started:
            return
        self._has_started, session = True, self._session
        self._state.start_loop()
        if self._restored_generators:  # The code since the restore had run before the snapshot.
            set_global_states(self._restored_generators)
        if self._restore_source_generators:
            self._restore_source_generators()
        check_lost_variables(session, self._state)
        self._replay.check_restored_state()
        if session.link.directive.is_resize_pending:
            self._wait_for_resize()
        session.cleanup.enter_context(disable_persistent_workers())
        record_loop_boundary()
        session.machine.start_stepping(len(self._replay.reference_steps))
        self._start_time = time.perf_counter()

    def _execute_actions(self, actions: Iterator[WorkerAction]) -> None:
        session = self._session
        for action in actions:
            match action:
                case RunBarrier():
                    session.run_barrier(action.control)
                case TakeSnapshot():
                    self._snapshots.take_snapshot(action, self._source.get_cursor())
                case WaitForDirective(timeout=None):
                    self._replay.complete_reference(self._snapshots.copier)
                    session.set_activity(action.activity)
                    session.wait_until(action.condition)
                    session.set_activity("stepping")  # A state_dict may hang, and must time out.
                case WaitForDirective():
                    session.page.set_waiting_for(WAITING_FOR_UNKNOWN_RANK)
                    session.wait_until(action.condition, action.timeout)

    def _wait_for_resize(self) -> None:
        """The leader commits it once no rank is starting, so each check must precede this."""
        session = self._session
        session.set_activity("holding")
        session.link.send(ProgressMessage())
        session.wait_until(lambda directive: not directive.is_resize_pending)
        session.set_activity("stepping")
        if (assignment := session.assignment).rank == 0:
            message = (
                f"the job's worker count is {assignment.world_size} from step {session.step} on"
            )
            print(message, file=sys.stderr)

    def _explain_resume(self, is_unverified: bool) -> None:
        machine, step = self._session.machine, self._session.step
        is_resharded = bool(self._session.assignment.saved_world_size)
        is_checked = self._session.config.job.replay_check and not is_resharded
        if machine.finish_called and step < machine.step_count:
            advice = f"to run further steps, pass --continue-after {step}"
            print(f"worker.finish() ended the job at step {step}; {advice}", file=sys.stderr)
        elif is_checked and not machine.is_at_end() and is_unverified:
            reason = "the checkpoint has no digests of its next step that apply to this run"
            print(f"the resume from step {step} is unverified: {reason}", file=sys.stderr)

    def _open_source(self, context: InputContext) -> dict[str, str]:
        session, assignment = self._session, self._session.assignment
        self._source.open(context)
        fingerprint = self._source.get_fingerprint() | describe_rules_version()
        if context.sampler_version > 1:  # With any source, the job may also iterate over a Loader.
            fingerprint = fingerprint | {"sampler_version": str(context.sampler_version)}
        session.machine.step_count = step_count = self._source.get_step_count()
        self._compare_with_first_rank({**fingerprint, "step count": str(step_count)})
        if assignment.start_step is not None or assignment.input_fingerprint:
            check_input(session, self._source, fingerprint, self._replay.is_rolled_back)
        return fingerprint

    def _compare_with_first_rank(self, settings: dict[str, str]) -> None:
        """Ranks with different step counts would wait for each other until a timeout."""
        session = self._session
        expected, _ = session.run_collective(
            lambda g, step, bits: g.broadcast(settings, 0, step, bits)
        )
        if differences := describe_differences(expected, settings, is_overridable=False):
            raise MismatchError(f"the loader differs from rank 0's: {differences}")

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

    def _trace_state(self) -> None:
        session = self._session
        directory = Path(session.config.run_dir) / "trace"
        directory.mkdir(exist_ok=True)
        entry = {
            "generation": session.generation,
            "step": session.step,
            "output_size": session.machine.output.pop_emitted_size(),
            "digests": self._state.compute_digests(
                session.config.copy_threads, self._unverified_keys
            ),
        }
        with (directory / f"rank-{session.assignment.rank}.jsonl").open("ab") as trace:
            trace.write(msgspec.json.encode(entry) + b"\n")
