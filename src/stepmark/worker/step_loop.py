"""The loop of one rank: hands out batches, and takes snapshots between them.

Worker.steps iterates over it. An adapter for a framework calls begin_step, end_step and close.
"""

import sys
import time
import weakref
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from stepmark.data.batch import Batch
from stepmark.data.index.written_files import record_loop_boundary
from stepmark.data.loader import Loader, get_packed_epochs
from stepmark.data.record_copies import set_state_test
from stepmark.data.resizing import PHASES_SETTING, check_resizable
from stepmark.data.rules import describe_rules_version
from stepmark.data.source import UNKNOWN_STEP_COUNT, BatchSource, EndOfInput
from stepmark.errors import MismatchError, UsageError
from stepmark.protocol.file_lists import FirstInput
from stepmark.protocol.fingerprint import describe_differences
from stepmark.protocol.metric_records import MetricRecord
from stepmark.protocol.progress import WAITING_FOR_UNKNOWN_RANK
from stepmark.protocol.worker import ProgressMessage
from stepmark.state.codec.generators import get_global_states, set_global_states
from stepmark.state.loop_state import LoopState
from stepmark.state.torch.sharding import reshard_modules
from stepmark.state.variables.clock_readings import clock_history
from stepmark.worker.change_consent import ChangeConsent
from stepmark.worker.compiled_code import check_compilations, clear_compiled_code
from stepmark.worker.input_changes import check_input
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.lost_variables import check_lost_variables
from stepmark.worker.machine import (
    UNVERIFIED,
    RunBarrier,
    TakeSnapshot,
    WaitForDirective,
    WorkerAction,
)
from stepmark.worker.phases import Phases
from stepmark.worker.read_ahead import ConsumerTrace
from stepmark.worker.replay import ReplayCheck
from stepmark.worker.resharding import ReshardingRules
from stepmark.worker.session import Session
from stepmark.worker.snapshots import Snapshots
from stepmark.worker.stop_watcher import StopWatcher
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
        options: LoopOptions,
        previous: "StepLoop[Any] | None" = None,
    ) -> None:
        """Restore the state and the input position. `previous` is the phase that has ended."""
        self.in_step = self.is_abandoned = self.is_closed = self._has_started = False
        self.is_last_phase = options.last_phase
        self.final_metrics: list[MetricRecord] = []
        """Those of a framework's end hooks, which `close` commits."""
        self._start_time, self._overlaps_checkpoint = 0.0, False
        self._session = session
        self._state = state
        self._source = source
        self._unverified_keys = options.unverified_keys
        self._unread_batch: weakref.ref[Batch] | None = None
        assignment = session.assignment
        if assignment.saved_world_size:
            phases_entry = {} if self.is_last_phase else {PHASES_SETTING: "several"}
            check_resizable(assignment.input_fingerprint | phases_entry, assignment.world_size)
        self._phases: Phases = previous._phases if previous else Phases(session)
        self._replay: ReplayCheck = (
            previous._replay if previous else ReplayCheck(session, state, self._unverified_keys)
        )
        self._consent: ChangeConsent = previous._consent if previous else ChangeConsent(session)
        phases, replay = self._phases, self._replay
        if self.is_last_phase:
            phases.check_last_phase()
        self._first_step = phases.get_first_step()
        self._is_skipped, self._is_restored = phases.is_skipped, phases.is_restored
        session.cleanup.callback(source.close)
        set_state_test(state.is_initial_object)
        session.cleanup.callback(set_state_test, None)
        replay.add_packed_epochs(get_packed_epochs(source))
        fingerprint = self._open_later_source() if previous else self._open_first_source()
        phases.begin_phase(state, fingerprint, source.get_step_count(), get_packed_epochs(source))
        self._snapshots = Snapshots(session, state, phases, self._consent)
        rules = ReshardingRules(options.replicated_keys, options.reshard)
        self._start_source(self._snapshots.restore_checkpoint(rules))
        if not self._is_skipped and (self._is_restored or not previous):
            self._consent.check_names()
            saved = (
                phases.saved.input_fingerprint
                if previous and phases.saved
                else assignment.input_fingerprint
            )
            self._consent.check_dataset(saved, fingerprint)
            self._consent.check_defects()
        control = session.run_barrier(0 if replay.reference_steps else UNVERIFIED)
        if self._is_restored:
            replay.record_restored_state(has_steps=not self._is_skipped)
        session.wait_until(lambda directive: not directive.is_provisional)
        if self._is_skipped:
            return
        if self._is_restored and session.step and control & UNVERIFIED:
            state.needs_trial = True  # No replay check shows whether this resume was exact.
        if self._is_restored and assignment.rank == 0:
            self._explain_resume(is_unverified=bool(control & UNVERIFIED))
        if not session.link.directive.is_resize_pending:
            session.set_activity("stepping")
            session.link.send(ProgressMessage())

    @property
    def step(self) -> int:
        """The number of steps that this loop has applied."""
        end_step = self._phases.get_end_step() if self._is_skipped else self._session.step
        return end_step - self._first_step

    @property
    def is_frozen(self) -> bool:
        """Whether the final checkpoint has its state, but still takes metrics."""
        return self._snapshots.final_snapshot is not None

    @property
    def is_continued(self) -> bool:
        """Whether --continue-after names the job's current step."""
        return self._session.config.job.continue_after == self._session.step

    def is_at_end(self) -> bool:
        return self._is_skipped or self._session.machine.is_at_end()

    def begin_step(self) -> BatchT:
        """Return the next batch, or raise EndOfInput. The caller must then call `close`."""
        session, machine = self._session, self._session.machine
        self._check_between_steps("begin_step")
        self._start_stepping()
        if self.is_at_end():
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
        self.update_step_count()
        session.check_fence()
        self._replay.begin_step(batch)
        session.finiteness.begin_step(session.step, batch)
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
        clock_history.record_clocks()
        check_compilations()
        session.finiteness.end_step()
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

    def freeze_state(self, get_modules: Callable[[], dict[str, Any]]) -> None:
        """Fix the final checkpoint's state, so that a framework's end hooks may precede `close`.

        If they change the weights of `get_modules()`, those are saved too, for an export.
        """
        self._check_at_end("freeze_state")
        if self._session.machine.committed_step != self._session.step:
            self._snapshots.freeze_state(self._source.get_cursor(), get_modules)
        self._session.set_activity("finishing")
        if self.is_frozen:
            self._stop_watcher = StopWatcher(self._session, self._commit_before_end_hooks)

    def _commit_before_end_hooks(self) -> None:
        assert self._snapshots.final_snapshot
        self._snapshots.final_snapshot.add_refusal("a stop or a drain has interrupted them")
        self._execute_actions(self._session.machine.commit_final_checkpoint())
        self._session.set_activity("finishing")

    def close(self) -> None:
        """Call it after the last step. In the last phase, it waits for the final checkpoint."""
        self._check_at_end("close")
        session, machine = self._session, self._session.machine
        if not self.is_last_phase:
            session.set_activity("starting")  # The code before the next loop is set-up.
            self._snapshots.copier.close()
            self._phases.end_phase(self._state, self._source.get_cursor())
            clear_compiled_code()
            machine.finish_called = False
        elif self._phases.finished and not self.step:
            raise UsageError(
                "the last phase has no step, so no checkpoint could hold its state; give it a "
                "batch, or make the previous phase the last"
            )
        else:
            if final_snapshot := self._snapshots.final_snapshot:
                session.run_barrier()  # An attempt would time out while one rank runs a long hook.
                self._stop_watcher.close()
                if machine.committed_step != session.step:
                    final_snapshot.add_changed_weights()
                    for record in self.final_metrics:
                        machine.output.append_metrics(record)
            self._execute_actions(machine.commit_final_checkpoint())
            self._snapshots.final_snapshot = None
            self._state.end_loop()
            session.set_activity("finishing")
        record_loop_boundary()
        self._source.close()
        self.is_closed = True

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
            if trace and (trace.is_result_kept or trace.is_callback):
                self._state.check_comprehension()
            self._check_not_collected(batch)
            self.end_step()
        self.close()

    def _check_between_steps(self, method: str) -> None:
        if self.in_step:
            raise UsageError(f"{method}() was called before end_step() of step {self.step}")

    def _check_at_end(self, method: str) -> None:
        self._check_between_steps(method)
        self._start_stepping()
        if not self.is_at_end():
            raise UsageError(
                f"the loop was closed at step {self.step}, before its end; to stop early, call "
                "worker.finish() on every rank"
            )

    def _start_stepping(self) -> None:
        if self._has_started:
            return
        self._has_started, session = True, self._session
        self._state.start_loop()
        if self._restored_generators:  # The code since the restore had run before the snapshot.
            set_global_states(self._restored_generators)
        if self._restore_source_generators:
            self._restore_source_generators()
        if self._is_restored:
            check_lost_variables(session, self._state)
            self._replay.check_restored_state()
        if session.link.directive.is_resize_pending:
            self._wait_for_resize()
        is_first_phase = not self._phases.finished
        if is_first_phase:
            session.cleanup.enter_context(disable_persistent_workers())
        record_loop_boundary()
        if is_first_phase or self._is_restored:
            session.machine.start_stepping(len(self._replay.reference_steps))
        elif not self.is_at_end():
            self._execute_actions(session.machine.begin_phase())
        self._start_time = time.perf_counter()

    def _execute_actions(self, actions: Iterator[WorkerAction]) -> None:
        session = self._session
        for action in actions:
            match action:
                case RunBarrier():
                    session.run_barrier(action.control)
                case TakeSnapshot():
                    self._snapshots.take_snapshot(action, self._source.get_cursor)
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
        if machine.finish_called and step < machine.step_count and self.is_last_phase:
            advice = f"to run further steps, pass --continue-after {step}"
            print(f"worker.finish() ended the job at step {step}; {advice}", file=sys.stderr)
        elif is_checked and not machine.is_at_end() and is_unverified:
            reason = "the checkpoint has no digests of its next step that apply to this run"
            print(f"the resume from step {step} is unverified: {reason}", file=sys.stderr)

    def _open_first_source(self) -> dict[str, str]:
        """The control record has this input's fingerprint for the whole job."""
        session, assignment, replay = self._session, self._session.assignment, self._replay
        saved_fingerprint = dict(assignment.input_fingerprint)
        fingerprint = self._open_source(saved_fingerprint)
        if assignment.start_step is not None or saved_fingerprint:
            check_input(
                session, self._source, fingerprint, saved_fingerprint, replay.is_rolled_back
            )
        session.input_fingerprint = fingerprint
        if assignment.start_step is None and assignment.rank == 0:
            session.link.send(FirstInput(session.generation, fingerprint))
        session.index_exchange.close()
        replay.open_log(fingerprint)
        if replay.is_rolled_back:  # Only a digest of the checkpoint's own fingerprint is known.
            saved_fingerprint |= fingerprint if replay.has_input(fingerprint) else {"dataset": ""}
        elif assignment.may_precede_input and not assignment.reference:
            saved_fingerprint |= fingerprint  # check_input has required the user's confirmation.
        return fingerprint

    def _open_later_source(self) -> dict[str, str]:
        saved = self._phases.saved
        saved_fingerprint = saved.input_fingerprint if saved else {}
        self._replay.begin_phase(self._state, self._unverified_keys, saved_fingerprint)
        fingerprint = self._open_source(saved_fingerprint)
        if saved:
            check_input(self._session, self._source, fingerprint, saved_fingerprint, False)
        return fingerprint

    def _open_source(self, saved_fingerprint: dict[str, str]) -> dict[str, str]:
        session, replay = self._session, self._replay
        is_resumed = self._is_restored and not self._is_skipped
        references = replay.reference_steps.values() if is_resumed else ()
        context = replace(
            session.input_context,
            reference_batches=tuple(entry.batch for entry in references),
            is_input_changed=replay.is_input_changed or not session.config.job.replay_check,
            saved_dataset=saved_fingerprint.get("dataset", ""),
            saved_fingerprint=saved_fingerprint,
            accepted_changes=session.accepted_changes,
            check_dataset_consent=self._consent.check_dataset_consent,
            create_origin_finder=self._state.create_origin_finder,
            is_last_snapshot=self._is_last_snapshot,
        )
        self._source.open(context)
        fingerprint = self._source.get_fingerprint() | describe_rules_version()
        if context.sampler_version > 1:  # With any source, the job may also iterate over a Loader.
            fingerprint = fingerprint | {"sampler_version": str(context.sampler_version)}
        if not (self.is_last_phase or self._phases.finished):
            fingerprint = fingerprint | {PHASES_SETTING: "several"}
        self.update_step_count()
        settings = {"step count": str(self._source.get_step_count())}
        if self._phases.finished:
            settings["last_phase"] = str(self.is_last_phase)
        self._compare_with_first_rank(fingerprint | settings)
        return fingerprint

    def _is_last_snapshot(self) -> bool:
        machine = self._session.machine
        return machine.is_at_end() or bool(machine.pending and machine.pending.held)

    def _start_source(self, cursor: object) -> None:
        source, machine = self._source, self._session.machine
        has_run = self._is_restored and self._session.step > 0
        self._restored_generators = get_global_states() if has_run else None
        # After a change of the input, only its cursor tells a Loader how many steps remain.
        may_continue = isinstance(source, Loader) and not (
            machine.finish_called or self._is_skipped
        )
        # The code after the loop may read the objects that the source's resume reproduces.
        if may_continue or not self.is_at_end() or hasattr(source, "list_verified_objects"):
            source.start(self.step, cursor)
            self.update_step_count()
        self._restore_source_generators: Callable[[], None] | None = None
        if has_run and hasattr(source, "save_generators"):
            self._restore_source_generators = source.save_generators()

    def update_step_count(self) -> None:
        """An adapter calls it before `end_step` if the step may have changed its source's count."""
        step_count = self._first_step + self._source.get_step_count()
        self._session.machine.step_count = min(step_count, UNKNOWN_STEP_COUNT)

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
