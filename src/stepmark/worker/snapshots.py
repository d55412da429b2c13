"""Copies a rank's state into the snapshot buffers, and back."""

import time
from functools import partial

from msgspec.structs import replace

from stepmark.errors import CorruptionError
from stepmark.parts.layout import FOOTER_BYTES, PartFooter, encode_footer, split_part
from stepmark.parts.shared_buffer import list_used_buffers, prefault_in_background
from stepmark.protocol.agent import Snapshot
from stepmark.protocol.worker import RestoredPart
from stepmark.state.loop_state import LoopState
from stepmark.worker.archive_trust import check_archive_trust
from stepmark.worker.background_copy import BackgroundCopier
from stepmark.worker.machine import TakeSnapshot
from stepmark.worker.output import OutputBuffer
from stepmark.worker.rank_variables import check_accelerate_size
from stepmark.worker.session import Session

IMPORTS_KEY = "<imports>"
"""A snapshot's cursor field is {IMPORTS_KEY: record, "cursor": cursor}, or only the cursor."""


class Snapshots:
    def __init__(
        self, session: Session, state: LoopState, input_fingerprint: dict[str, str]
    ) -> None:
        self._session = session
        self._state = state
        self._input_fingerprint = input_fingerprint
        self.copier = BackgroundCopier(
            session.config.copy_threads, session.config.job.background_copy
        )
        self._abort_count = self._part_size = 0
        session.cleanup.callback(self.copier.close)

    def restore_checkpoint(self, restored: RestoredPart | None) -> object:
        """Restore the newest checkpoint if there is one. Return the input cursor."""
        session, machine = self._session, self._session.machine
        if restored is None:
            # This also refuses an unsupported value before the first step.
            self._prefault_buffers(self._state.capture_snapshot(None).size_bytes)
            return None
        buffer = session.buffers[restored.buffer_index].get_view(restored.size)
        state, tail, footer = split_part(buffer)
        if (footer.rank, footer.step) != (session.assignment.rank, session.step):
            raise CorruptionError(f"expected the part of step {session.step}, found {footer}")
        check_archive_trust(session, self._state, state)
        cursor = self._state.restore_snapshot(state, session.config.copy_threads)
        if isinstance(cursor, dict) and IMPORTS_KEY in cursor:
            session.program.restore_record(cursor[IMPORTS_KEY])
            cursor = cursor["cursor"]
        machine.output = OutputBuffer(bytes(tail), footer.output_size)
        is_continued = session.config.job.continue_after == session.step
        machine.finish_called = bool(footer.finish_called) and not is_continued
        self._prefault_buffers(restored.size)
        return cursor

    def take_snapshot(self, action: TakeSnapshot, cursor: object) -> None:
        start_time = time.perf_counter()
        self.end_step()  # An abort may have become known at this boundary.
        session, machine = self._session, self._session.machine
        shared_buffer = session.buffers[session.link.directive.free_buffer_index]
        session.check_fence()  # The index must be of this generation.
        check_accelerate_size(session.assignment.world_size)
        cursor = {IMPORTS_KEY: session.program.capture_record(), "cursor": cursor}
        capture, output = self._state.capture_snapshot(cursor), machine.output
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
        self.copier.write_snapshot(capture, buffer, is_direct, shared_buffer.prefaulted_size)
        buffer[output_start:output_end] = output.data
        rank, output_size = session.assignment.rank, action.output_size
        buffer[part_size - FOOTER_BYTES : part_size] = encode_footer(
            PartFooter(rank, action.step, state_size, tail_size, output_size, machine.finish_called)
        )
        pause_seconds = time.perf_counter() - start_time
        digest_pause_seconds = session.cost.digest_pause_seconds
        session.cost.add_pause(pause_seconds, overlaps_upload=machine.uploading is not None)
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
            input_fingerprint=self._input_fingerprint,
            pause_seconds=pause_seconds,
            digest_pause_seconds=digest_pause_seconds,
            cost_seconds=session.cost.estimate_seconds(),
            work_seconds=session.cost.estimate_work_seconds(),
            local=action.local,
            local_cost_seconds=session.cost.estimate_local_seconds(),
            has_reference_step=session.config.job.replay_check and not action.final,
            named_code=tuple(self._state.named_code),
            unsaved_variables=tuple(names := self._state.changed_names),
            process_local=tuple(self._state.declarations.names) if names else (),
            needs_trial=self._state.needs_trial,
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
        session = self._session
        free_buffer = session.buffers[session.link.directive.free_buffer_index]
        prefault_in_background([free_buffer, *list_used_buffers(session.buffers)], size)

    def _report_snapshot(
        self, snapshot: Snapshot, pause_end_time: float, error: str | None
    ) -> None:
        seconds = time.perf_counter() - pause_end_time
        self._session.cost.add_background_copy(seconds)
        self._session.link.send(replace(snapshot, background_seconds=seconds, error=error))
