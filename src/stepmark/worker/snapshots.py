"""Copies a rank's state into the snapshot buffers, and back."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from stepmark.data.resizing import list_cursor_ranks, merge_cursors
from stepmark.errors import CorruptionError
from stepmark.parts.layout import FOOTER_BYTES, PartFooter, encode_footer, split_part
from stepmark.parts.shared_buffer import list_used_buffers, prefault_in_background
from stepmark.protocol.agent import Snapshot
from stepmark.state.loop_state import LoopState
from stepmark.state.resharding.request import ResizeContext
from stepmark.state.snapshot.capture import Capture
from stepmark.state.snapshot.final_weights import FinalSnapshot
from stepmark.worker.archive_trust import check_archive_trust, check_structure_trust
from stepmark.worker.background_copy import BackgroundCopier
from stepmark.worker.change_consent import ChangeConsent
from stepmark.worker.machine import TakeSnapshot
from stepmark.worker.output import OutputBuffer
from stepmark.worker.phases import Phases, read_restored_part
from stepmark.worker.rank_variables import check_accelerate_size
from stepmark.worker.resharding import ReshardingRules, open_saved_parts
from stepmark.worker.session import Session

IMPORTS_KEY = "<imports>"
"""A snapshot's cursor field is {IMPORTS_KEY: record, "cursor": cursor}, or only the cursor."""
NON_FINITE_KEY = "<non-finite>"


class Snapshots:
    def __init__(
        self, session: Session, state: LoopState, phases: Phases, consent: ChangeConsent
    ) -> None:
        self._session, self._consent = session, consent
        self._state = state
        self._phases = phases
        self.copier = BackgroundCopier(
            session.config.copy_threads, session.config.job.background_copy
        )
        self._abort_count, self._part_size = session.machine.abort_count, 0
        self.final_snapshot: FinalSnapshot | None = None
        session.cleanup.callback(self.copier.close)

    def restore_checkpoint(self, rules: ReshardingRules) -> object:
        """Restore the newest checkpoint if there is one. Return the input cursor."""
        assignment, cursor = self._session.assignment, None
        if assignment.saved_world_size:
            cursor = self._reshard_parts(rules)
        elif (saved := self._phases.saved) and self._phases.is_skipped:
            return self._restore_state(memoryview(saved.snapshot))
        elif self._phases.is_restored:
            return self._restore_part()
        # This also refuses an unsupported value before the first step.
        self._prefault_buffers(self._state.capture_snapshot(None).size_bytes)
        return cursor

    def _restore_part(self) -> object:
        session = self._session
        buffer = read_restored_part(session)
        state, tail, footer = split_part(buffer)
        self._restore_footer(footer, session.assignment.rank)
        cursor = self._restore_imports(self._restore_state(state))
        session.machine.output = OutputBuffer(bytes(tail), footer.output_size)
        self._prefault_buffers(len(buffer))
        return cursor

    def _restore_state(self, snapshot: memoryview) -> object:
        check_archive_trust(self._session, self._state, snapshot)
        return self._state.restore_snapshot(snapshot, self._session.config.copy_threads)

    def _reshard_parts(self, rules: ReshardingRules) -> object:
        session, assignment = self._session, self._session.assignment
        position = (assignment.rank, assignment.world_size, assignment.saved_world_size)
        context = ResizeContext(
            assignment.rank,
            assignment.world_size,
            session.step,
            session.run_all_gather,
            rules.replicated_keys,
            rules.reshard,
            partial(check_structure_trust, session, self._state),
        )
        old_ranks = list_cursor_ranks(*position)
        with open_saved_parts(session) as parts:
            self._restore_footer(parts.read_footer(old_ranks[0]), old_ranks[0])
            saved_cursors = self._state.restore_resized(parts, context, session.config.copy_threads)
        session.machine.output = OutputBuffer(committed_size=assignment.output_size)
        cursors = [self._restore_imports(saved_cursors[rank]) for rank in old_ranks]
        return merge_cursors(cursors, *position)

    def _restore_footer(self, footer: PartFooter, rank: int) -> None:
        session = self._session
        if (footer.rank, footer.step) != (rank, session.step):
            raise CorruptionError(f"expected the part of step {session.step}, found {footer}")
        is_continued = session.config.job.continue_after == session.step
        session.machine.finish_called = bool(footer.finish_called) and not is_continued

    def _restore_imports(self, saved_cursor: object) -> object:
        """Return the source's own cursor."""
        if not (isinstance(saved_cursor, dict) and IMPORTS_KEY in saved_cursor):
            return saved_cursor
        self._session.program.restore_record(saved_cursor[IMPORTS_KEY])
        self._consent.restore_record(saved_cursor)
        self._session.finiteness.restore_state(saved_cursor.get(NON_FINITE_KEY, ()))
        return saved_cursor["cursor"]

    def freeze_state(self, cursor: object, get_modules: Callable[[], dict[str, Any]]) -> None:
        """Set `final_snapshot`, which `take_snapshot` then writes in place of the live state."""
        thread_count = self._session.config.copy_threads
        self.final_snapshot = FinalSnapshot(self._capture_state(cursor), get_modules, thread_count)

    def _capture_state(self, cursor: object) -> Capture:
        session = self._session
        check_accelerate_size(session.assignment.world_size)
        cursor = {IMPORTS_KEY: session.program.capture_record(), "cursor": cursor}
        self._consent.check_defects()
        cursor |= self._phases.encode_records() | self._consent.encode_record()
        if lasting_values := session.finiteness.save_state():
            cursor[NON_FINITE_KEY] = lasting_values
        return self._state.capture_snapshot(cursor, session.machine.output.metric_names)

    def take_snapshot(self, action: TakeSnapshot, get_cursor: Callable[[], object]) -> None:
        start_time = time.perf_counter()
        self.end_step()  # An abort may have become known at this boundary.
        session, machine = self._session, self._session.machine
        shared_buffer = session.buffers[session.link.directive.free_buffer_index]
        session.check_fence()  # The index must be of this generation.
        capture, output = self.final_snapshot or self._capture_state(get_cursor()), machine.output
        state_size = capture.size_bytes
        tail_size = 0 if output.is_full_segment() else len(output.data)
        self._part_size = part_size = state_size + tail_size + FOOTER_BYTES
        if action.local:
            session.buffers[-1].get_view(part_size)  # Marks the third buffer as used.
        output_start = part_size if output.is_full_segment() else state_size
        output_end = output_start + len(output.data)
        buffer = shared_buffer.get_view(max(part_size, output_end))
        # A write during a background copy would abort a milestone, and again in each repetition.
        is_direct = action.held or session.config.job.is_milestone(action.step)
        if isinstance(capture, FinalSnapshot):
            capture.write_into(buffer, session.config.copy_threads)
        else:
            self.copier.write_snapshot(capture, buffer, is_direct, shared_buffer.prefaulted_size)
        buffer[output_start:output_end] = output.data
        rank, output_size = session.assignment.rank, action.output_size
        buffer[part_size - FOOTER_BYTES : part_size] = encode_footer(
            PartFooter(rank, action.step, state_size, tail_size, output_size, machine.finish_called)
        )
        pause_seconds = time.perf_counter() - start_time
        digest_pause_seconds = session.cost.digest_pause_seconds
        permit = session.link.directive.permit
        session.cost.add_pause(pause_seconds, permit.cost_seconds if permit else 0.0)
        snapshot = Snapshot(
            session.generation,
            action.attempt,
            action.step,
            part_size,
            output_start,
            output.offset,
            output_size,
            held=action.held,
            final=action.final,
            input_fingerprint=session.input_fingerprint,
            pause_seconds=pause_seconds,
            digest_pause_seconds=digest_pause_seconds,
            cost_seconds=session.cost.estimate_seconds(),
            work_seconds=session.cost.estimate_work_seconds(),
            local=action.local,
            local_cost_seconds=session.cost.estimate_local_seconds(),
            has_reference_step=session.config.job.replay_check and not action.final,
            named_code=tuple(dict.fromkeys(self._phases.named_code + self._state.named_code)),
            unsaved_variables=tuple(names := self._state.changed_names),
            process_local=tuple(self._state.declarations.names) if names else (),
            non_finite=session.finiteness.list_values(),
            needs_trial=self._state.needs_trial,
            step_log=None if action.local else session.timer.restart_log(action.step, rank),
        )
        self.copier.call_when_copied(partial(self._report_snapshot, snapshot, time.perf_counter()))

    def end_step(self) -> None:
        """Once this returns, the agent has been told of the last snapshot."""
        machine = self._session.machine
        self.copier.end_step()
        if machine.abort_count > self._abort_count:
            self._abort_count = machine.abort_count
            self.copier.back_off()
        if self._part_size and machine.pending is None:
            # A state that grew has touched only the buffer of its snapshot.
            self._prefault_buffers(self._part_size)
            self._part_size = 0

    def _prefault_buffers(self, size: int) -> None:
        """Start with the buffer of the next snapshot."""
        buffers, directive = self._session.buffers, self._session.link.directive
        first = [buffers[directive.free_buffer_index]] if directive.resident_index is None else []
        prefault_in_background(first + list_used_buffers(buffers, directive.resident_index), size)

    def _report_snapshot(
        self, snapshot: Snapshot, pause_end_time: float, error: str | None
    ) -> None:
        seconds = time.perf_counter() - pause_end_time
        self._session.cost.add_background_copy(seconds)
        self._session.link.send(replace(snapshot, background_seconds=seconds, error=error))
