"""Copies a rank's state into the snapshot buffers, and back."""

import time
from functools import partial

from msgspec.structs import replace

from stepmark.errors import CorruptionError
from stepmark.parts.layout import FOOTER_BYTES, PartFooter, encode_footer, split_part
from stepmark.parts.shared_buffer import prefault_in_background
from stepmark.protocol.agent import Snapshot
from stepmark.protocol.worker import StepDigest
from stepmark.state import Origins, capture_state, restore_state
from stepmark.worker.background_copy import BackgroundCopier
from stepmark.worker.boundary import OutputBuffer
from stepmark.worker.session import Session

MANIFEST_DIGEST_STEPS = 4
"""The manifest carries the replay digests of at most this many steps after its boundary."""


class Snapshots:
    def __init__(self, session: Session, state: object, input_fingerprint: dict[str, str]) -> None:
        self.output = OutputBuffer()
        self.finish_called = False
        self.pending: Snapshot | None = None
        """The last snapshot, until its attempt is resolved."""
        self._session = session
        self._resources = session.resources
        self._state = state
        self._origins = Origins(state, session.resources.program)
        self._input_fingerprint = input_fingerprint
        config = session.resources.config
        self.copier = BackgroundCopier(config.copy_threads, config.job.background_copy)
        session.cleanup.callback(self.copier.close)

    def restore(self) -> object:
        """Restore the newest checkpoint if there is one. Return the input cursor."""
        session, resources = self._session, self._resources
        if session.assignment.start_step is None:
            # This also refuses an unsupported value before the first step.
            size = capture_state(self._state, None, self._origins).size_bytes
            prefault_in_background(resources.buffers, size)
            return None
        restored = session.wait_until(lambda directive: directive.restored).restored
        assert restored
        buffer = resources.buffers[restored.buffer_index].get_view(restored.size)
        state, tail, footer = split_part(buffer)
        if (footer.rank, footer.step) != (session.assignment.rank, session.step):
            raise CorruptionError(f"expected the part of step {session.step}, found {footer}")
        cursor = restore_state(self._state, state, resources.config.copy_threads, self._origins)
        self.output = OutputBuffer(bytes(tail), footer.output_size)
        self.finish_called = bool(footer.finish_called)
        if not resources.config.job.allowed_changes:
            resources.replay.add_earlier_digests(session.step, restored.step_digests)
        prefault_in_background(resources.buffers, restored.size)
        return cursor

    def take(self, attempt: int, cursor: object, held: bool, final: bool) -> None:
        start_time = time.perf_counter()
        session, resources, output = self._session, self._resources, self.output
        self.observe_directive()
        buffer_index = resources.link.directive.free_buffer_index
        session.check_fence()  # The index must be of this generation.
        capture = capture_state(self._state, cursor, self._origins)
        state_size = capture.size_bytes
        tail_size = 0 if output.is_full_segment() else len(output.data)
        part_size = state_size + tail_size + FOOTER_BYTES
        output_start = part_size if output.is_full_segment() else state_size
        output_end = output_start + len(output.data)
        shared_buffer = resources.buffers[buffer_index]
        buffer = shared_buffer.get_view(max(part_size, output_end))
        self.copier.write_snapshot(capture, buffer, held, shared_buffer.prefaulted_size)
        buffer[output_start:output_end] = output.data
        rank, output_size = session.assignment.rank, output.get_size()
        buffer[part_size - FOOTER_BYTES : part_size] = encode_footer(
            PartFooter(rank, session.step, state_size, tail_size, output_size, self.finish_called)
        )
        pause_seconds = time.perf_counter() - start_time
        resources.cost.add_pause(pause_seconds)
        session.schedule.record_snapshot(attempt)
        self.pending = Snapshot(
            session.generation,
            attempt,
            session.step,
            part_size,
            output_start,
            output.offset,
            output_size,
            has_new_output=output_size > output.committed_size,
            held=held,
            final=final,
            input_fingerprint=self._input_fingerprint,
            pause_seconds=pause_seconds,
            cost_seconds=resources.cost.estimate_seconds(),
            work_seconds=resources.cost.estimate_work_seconds(),
        )
        self.copier.call_when_copied(partial(self._report, self.pending, time.perf_counter()))

    def _report(self, snapshot: Snapshot, pause_end_time: float, error: str | None) -> None:
        if error:  # The coordinator retries only the checkpoints that it has asked for.
            self._session.schedule.requested = True
        seconds = time.perf_counter() - pause_end_time
        self._resources.cost.add_background_copy(seconds)
        self._resources.link.send(replace(snapshot, background_seconds=seconds, error=error))

    def observe_directive(self) -> bool:
        """Return whether the pending snapshot has just been found committed."""
        directive, pending = self._resources.link.directive, self.pending
        if pending is None or directive.generation != pending.generation:
            return False
        is_committed = directive.committed_attempt == pending.attempt
        if is_committed:
            self.output.commit(pending.output_size)
            self._resources.replay.discard_before(pending.step)
            # A state that grew has touched only the buffer of this snapshot.
            prefault_in_background(self._resources.buffers, pending.part_size)
        if is_committed or self._session.schedule.is_unused(directive.permit):
            self.pending = None
            if not is_committed:
                self.copier.back_off()
        return is_committed

    def report_step_digests(self, step: int, digests: tuple[int, int]) -> None:
        if (pending := self.pending) and step < pending.step + MANIFEST_DIGEST_STEPS:
            self._resources.link.send(StepDigest(pending.generation, pending.attempt, digests))
