"""A rank's checkpoint decisions. No I/O happens here.

Each collective carries control bits, combined over all ranks with OR. All ranks therefore reach
the same decision at the next boundary, with no barrier of its own.
"""

import enum
from collections.abc import Callable, Iterator

from msgspec import Struct

from stepmark.protocol.agent import Permit
from stepmark.protocol.config import JobConfig
from stepmark.protocol.progress import Activity
from stepmark.protocol.worker import WorkerDirective
from stepmark.worker.output import OutputBuffer

NOT_READY, DUE, HOLD, FINISH, NOT_FINISH, REQUESTED, LOCAL = (1 << bit for bit in range(7))
UNVERIFIED = 1 << 7
"""In the barrier before the first step: the rank has no reference digests."""
THROTTLE, NO_THROTTLE = 1 << 8, 1 << 9
"""A rank that has yet to verify its resume could take no snapshot, so it prevents the wait."""
HAS_STRIDES = 1 << 20
"""The rank has passed a tensor that is not in C order to this collective."""
OUTPUT_CHECKPOINT_BYTES = 64 << 20
"""This much uncommitted output makes a checkpoint due."""
OUTPUT_LIMIT_BYTES = 256 << 20
"""With this much on one rank, all ranks wait until they can take a snapshot."""
UNCOMMITTED_STEP_LIMIT = 1_000_000
"""So they do after this many steps, because the replay check keeps the digests of each."""
PERMIT_WAIT_SECONDS = 1.0
"""A requested checkpoint waits for the previous one until this long after its reference step.

Short steps then miss no multiple of --checkpoint-steps. After a commit that took longer there is no
wait until one is fast again, so slow storage does not stall the job.
"""


class WorkerPhase(enum.Enum):
    VERIFYING = "The restored manifest's steps are being reproduced. No snapshot is allowed."
    READY = "A snapshot may be taken at the next boundary."
    REFERENCE = "The step after a snapshot runs. Its digests go into the manifest."
    COMMITTING = "Steps go on until the attempt commits, completes as a local set, or is aborted."
    HOLDING = "The rank waits for that result, and goes on only after an abort."
    STOPPED = "A held snapshot has committed. The job stops, or a generation starts."
    FINISHED = "The final checkpoint has committed."


class RunBarrier(Struct, frozen=True):
    control: int = 0


class TakeSnapshot(Struct, frozen=True):
    attempt: int
    step: int
    output_size: int
    held: bool
    final: bool
    local: bool


class WaitForDirective(Struct, frozen=True):
    """Block until a directive meets condition. Without a timeout, the rank is holding."""

    condition: Callable[[WorkerDirective], object]
    timeout: float | None = None
    activity: Activity = "holding"


WorkerAction = RunBarrier | TakeSnapshot | WaitForDirective


class WorkerMachine:
    """The caller performs each action that a method yields before it asks for the next."""

    def __init__(
        self,
        config: JobConfig,
        start_step: int | None,
        get_directive: Callable[[], WorkerDirective],
        read_clock: Callable[[], float],
    ) -> None:
        self.phase = WorkerPhase.VERIFYING
        self.step = start_step or 0
        self.step_count = 0
        self.output = OutputBuffer()
        self.pending: TakeSnapshot | None = None
        """The last snapshot, until its attempt is resolved or the next one is permitted."""
        self.uploading: TakeSnapshot | None = None
        """A snapshot whose upload goes on although the next one has been permitted."""
        self.committed_step = start_step
        self.abort_count = 0
        self.is_requested = self.finish_called = False
        self._config = config
        self._get_directive = get_directive
        self._read_clock = read_clock
        self._verified_step = self._last_attempt = 0
        self._permit: Permit | None = None
        self._control: int | None = None
        self._permit_deadline = 0.0
        self._was_commit_late = self._is_commit_late = False

    def start_stepping(self, reference_step_count: int) -> None:
        """The restored manifest holds the digests of reference_step_count steps."""
        milestone = self._config.find_next_milestone(self.step)
        self._verified_step, self._control = min(self.step + reference_step_count, milestone), None
        self.phase = WorkerPhase.VERIFYING if reference_step_count else WorkerPhase.READY
        self._reset_permit_deadline()

    def is_at_end(self) -> bool:
        return self.finish_called or self.step >= self.step_count

    def is_uploading(self) -> bool:
        return self.uploading is not None or (self.pending is not None and not self.pending.local)

    def has_unused_permit(self, directive: WorkerDirective) -> bool:
        return directive.permit is not None and directive.permit.attempt > self._last_attempt

    def is_resolved(self, directive: WorkerDirective) -> bool:
        """Whether the last snapshot has committed, or another one is permitted."""
        is_committed = directive.committed_attempt == self._last_attempt
        return is_committed or self.has_unused_permit(directive)

    def create_control(self) -> int:
        """Return this rank's bits for the next collective."""
        directive, control = self._get_directive(), REQUESTED * self.is_requested
        # The caller compares the last reference step before it calls end_step.
        may_snapshot = (
            self.phase is not WorkerPhase.VERIFYING or self.step + 1 == self._verified_step
        )
        control |= THROTTLE * (self.output.get_uncommitted_size() >= OUTPUT_LIMIT_BYTES)
        is_log_full = self.step - (self.committed_step or 0) >= UNCOMMITTED_STEP_LIMIT
        control |= THROTTLE * (is_log_full and self._config.replay_check)
        control |= NO_THROTTLE * (not may_snapshot)
        self._permit = directive.permit if self.has_unused_permit(directive) else None
        if self._permit is None or not may_snapshot:
            return control | NOT_READY
        return (
            control | DUE * self._permit.due | HOLD * self._permit.hold | LOCAL * self._permit.local
        )

    def observe_control(self, control: int) -> None:
        self._control = control

    def begin_step(self) -> None:
        """A collective of the input precedes the step's requests, so it replaces no barrier."""
        self._control = None

    def end_step(self) -> Iterator[WorkerAction]:
        """Count the batch as applied, once the step has passed the replay check."""
        if self.phase is WorkerPhase.REFERENCE:
            yield from self._end_reference()
        self._observe_directive()
        if self.output.get_uncommitted_size() >= OUTPUT_CHECKPOINT_BYTES:
            self.is_requested = True
        if not self.finish_called and (self._control is None or self.step + 1 >= self.step_count):
            yield RunBarrier(NOT_FINISH)
        self.step += 1
        if self.phase is WorkerPhase.VERIFYING and self.step == self._verified_step:
            self.phase = WorkerPhase.READY

    def decide_checkpoint(self) -> Iterator[WorkerAction]:
        """Call it between two steps. The permit is the one that the last collective saw."""
        while (self._control or 0) & NOT_READY and self._config.is_milestone(self.step):
            yield WaitForDirective(self.has_unused_permit)
            yield RunBarrier()
        while (self._control or 0) & (NOT_READY | THROTTLE | NO_THROTTLE) == NOT_READY | THROTTLE:
            yield WaitForDirective(self.has_unused_permit, activity="throttled")
            yield RunBarrier()
        if (self._control or 0) & NOT_READY and self._is_checkpoint_requested():
            timeout = max(0.0, self._permit_deadline - self._read_clock())
            timeout *= not self._was_commit_late
            is_local = self.pending is not None and self.pending.local and not self.uploading
            if is_local and not (self._control or 0) & REQUESTED:
                # Only a local snapshot's seal is missing. If it is late, a later step follows up.
                timeout, self.is_requested = self._config.failure_timeout / 2, True
            yield WaitForDirective(self.has_unused_permit, timeout)
            yield RunBarrier(NOT_READY * (self.phase is WorkerPhase.VERIFYING))
            is_late = self._read_clock() >= self._permit_deadline
            self._is_commit_late = is_late and self.phase is WorkerPhase.COMMITTING
        control = self._control or 0
        is_requested = self._is_checkpoint_requested()
        self._control = None
        if (control & DUE or is_requested) and self._permit and not control & NOT_READY:
            self._observe_directive()
            local = control & (LOCAL | HOLD) == LOCAL and not is_requested
            if local and self._is_checkpoint_scheduled(self.step + 1):
                return  # The ranks would wait there for the next permit.
            held = bool(control & HOLD) or self.step == self._config.stop_at_step
            yield self._open_attempt(self._permit, held=held, local=local)
            if not self._config.replay_check:
                yield from self._end_reference()

    def begin_phase(self) -> Iterator[WorkerAction]:
        """The boundary after a phase's last step is decided here, with the next phase's state."""
        if self.step != (self.committed_step or 0):
            self.is_requested = True
            yield RunBarrier(NOT_READY * (self.phase is WorkerPhase.VERIFYING))
            yield from self.decide_checkpoint()

    def end_input(self) -> Iterator[WorkerAction]:
        """No step follows decide_checkpoint. If its snapshot commits, that is the last one."""
        self.step_count = self.step
        if self.phase is WorkerPhase.REFERENCE:
            yield from self._end_reference()
        if self.pending and self.pending.step == self.step:
            attempt = self.pending.attempt
            yield WaitForDirective(lambda d: self.is_resolved(d) and d.open_attempt != attempt)
            self._close_attempt()

    def commit_final_checkpoint(self) -> Iterator[WorkerAction]:
        """Snapshot the last boundary, again after each abort, until it has committed."""
        while self.committed_step != self.step:
            yield WaitForDirective(self.has_unused_permit)
            if permit := self._get_directive().permit:
                self._observe_directive()
                yield self._open_attempt(permit, held=True, final=True)
                yield WaitForDirective(self.is_resolved)
                self._close_attempt()
        self.phase = WorkerPhase.FINISHED

    def _is_checkpoint_requested(self) -> bool:
        return self._is_checkpoint_scheduled(self.step) or bool((self._control or 0) & REQUESTED)

    def _is_checkpoint_scheduled(self, step: int) -> bool:
        interval = self._config.checkpoint_steps
        return bool(interval and step % interval == 0) or self._config.is_milestone(step)

    def _reset_permit_deadline(self) -> None:
        seconds = min(PERMIT_WAIT_SECONDS, self._config.failure_timeout / 2)
        self._permit_deadline = self._read_clock() + seconds

    def _open_attempt(
        self, permit: Permit, held: bool, final: bool = False, local: bool = False
    ) -> TakeSnapshot:
        self.phase = WorkerPhase.HOLDING if final else WorkerPhase.REFERENCE
        self._last_attempt, self.is_requested = permit.attempt, self.is_requested and local
        self._was_commit_late, self._is_commit_late = self._is_commit_late, False
        self.pending = TakeSnapshot(
            permit.attempt, self.step, self.output.get_size(), held, final, local
        )
        return self.pending

    def _end_reference(self) -> Iterator[WorkerAction]:
        self.phase = (
            WorkerPhase.HOLDING if self.pending and self.pending.held else WorkerPhase.COMMITTING
        )
        self._reset_permit_deadline()
        if self.phase is WorkerPhase.HOLDING:
            yield WaitForDirective(self.is_resolved)
            if self._close_attempt():
                self.phase = WorkerPhase.STOPPED
                yield WaitForDirective(lambda _: False)

    def _observe_directive(self) -> None:
        directive = self._get_directive()
        if self.phase is WorkerPhase.COMMITTING and self.is_resolved(directive):
            self._close_attempt()
        elif self.uploading:
            self._observe_upload(self.uploading, directive)

    def _close_attempt(self) -> bool:
        """Return whether the attempt has committed."""
        pending, self.pending, self.phase = self.pending, None, WorkerPhase.READY
        assert pending
        directive = self._get_directive()
        for snapshot in filter(None, (self.uploading, pending)):
            self._observe_upload(snapshot, directive)
        is_committed = directive.committed_attempt == pending.attempt
        self.abort_count += not is_committed and directive.local_attempt != pending.attempt
        return is_committed

    def _observe_upload(self, snapshot: TakeSnapshot, directive: WorkerDirective) -> None:
        if snapshot.attempt == directive.committed_attempt:
            self.output.discard_committed(snapshot.output_size)
            self.committed_step = snapshot.step
        if snapshot.attempt == directive.open_attempt:
            self.uploading = snapshot
        elif snapshot is self.uploading:
            self.uploading = None
