"""The replay check: a repeated step must reproduce its batch, collectives, output and state."""

import time
from collections.abc import Callable, Collection
from functools import partial

import msgspec
import xxhash

from stepmark.arguments import format_arguments
from stepmark.data.digests import compute_batch_digest, compute_released_batch_digest
from stepmark.errors import MismatchError, ReplayError
from stepmark.protocol.fingerprint import ARITHMETIC_SETTING
from stepmark.protocol.text import join_names
from stepmark.protocol.worker import ReferenceDigests
from stepmark.state.digests import DIGEST_VERSION
from stepmark.state.loop_state import LoopState
from stepmark.state.snapshot.consent import SETUP_CHANGE
from stepmark.worker.background_copy import BackgroundCopier
from stepmark.worker.digests import (
    MANIFEST_KEY_GROUPS,
    DigestLog,
    Reference,
    StateDigest,
    StepDigests,
)
from stepmark.worker.machine import TakeSnapshot
from stepmark.worker.session import Session

MAX_REFERENCE_STEPS = 4
"""Bounds a manifest. The first or the second of these steps has the digests of the state."""
LOG_CHECKPOINT_STEPS = 100_000
"""This many uncommitted steps make a checkpoint due, which bounds the log of their digests."""
_SUBJECTS = {
    "batch": "the batch",
    "sent": "its input to a collective",
    "received": "a collective's result",
    "output": "its output",
}


class StepReplayError(ReplayError):
    is_origin = False
    """The difference began on this rank, and did not arrive through a collective."""


def _hash_settings(settings: dict[str, str]) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(settings, order="sorted"))


def _list_earlier_program_digests(session: Session) -> list[int]:
    """Return what Reference.program is for this program in a format before version 4.

    Those digests cover the text of the arguments, so none may be stored.
    """
    settings = session.assignment.environment | {"args": format_arguments(session.config.job.args)}
    digests = [_hash_settings(settings)]
    if ARITHMETIC_SETTING in session.accepted_changes:
        settings.pop(ARITHMETIC_SETTING, None)
    return [*digests, _hash_settings(settings)]


class ReplayCheck:
    def __init__(
        self, session: Session, state: LoopState, unverified_keys: Collection[str]
    ) -> None:
        self._session = session
        self._state = state
        self._unverified_keys = unverified_keys
        self._batch_digest = 0
        self._send_reference: Callable[[dict[str, int]], None] | None = None
        """Between two steps, if the first has left the state's digests to the background."""
        assignment = session.assignment
        self._next_reference = own = reference = Reference(
            _hash_settings(assignment.environment),
            _hash_settings(assignment.input_fingerprint),
            [],
            session.generation,
            has_released_batch_digests=False,
            has_released_checksums=False,
        )
        if assignment.reference:
            reference = msgspec.msgpack.decode(assignment.reference, type=Reference)
        self._has_released_batch_digests = reference.has_released_batch_digests
        self._has_released_checksums = reference.has_released_checksums
        self._snapshot_generation: int | None = None
        """None if the agent's digest log must not be adopted."""
        accepted = set(session.accepted_changes)
        committing = assignment.checkpoint_generation
        if committing is not None and "replay" not in accepted:
            # An archive's reference has a generation of the job that the archive was made from.
            self._snapshot_generation = min(committing, reference.generation)
        input_settings = {"dataset", *assignment.input_fingerprint}
        self.is_input_changed = bool(accepted & input_settings)
        self._saved_input, self._saved_packed_epochs = reference.input, reference.packed_epochs
        self.is_rolled_back = not self.has_input(assignment.input_fingerprint)
        """A newer checkpoint, which a rollback has deleted, had other input."""
        is_same_program = reference.program in (
            own.program,
            *_list_earlier_program_digests(session),
        )
        # Before format version 4, a rollback left the fingerprints of a later checkpoint.
        self._is_program_changed = "code" in accepted or bool(accepted and not is_same_program)
        is_checked = session.config.job.replay_check and "replay" not in accepted
        applies = is_checked and not self.is_input_changed
        self.reference_steps = {entry.step: entry for entry in reference.steps if applies}
        self._repeated_hooks = reference.repeated_hooks if reference.steps else []
        self._log = DigestLog(session.digest_descriptor, session.generation)
        self._log_start_step: int | None = None
        self._restored_digests: dict[str, int] | None = None

    def begin_phase(
        self, state: LoopState, unverified_keys: Collection[str], input_settings: Collection[str]
    ) -> None:
        """The repeated steps and a snapshot's reference may span several phases."""
        self._state, self._unverified_keys = state, unverified_keys
        if not set(input_settings).isdisjoint(self._session.accepted_changes):
            self.is_input_changed, self.reference_steps = True, {}

    def add_packed_epochs(self, epochs: str) -> None:
        """Call it for each phase. Other `epochs` change the batches after a stream's old end."""
        self._next_reference.packed_epochs.append(epochs)
        pairs = zip(self._saved_packed_epochs, self._next_reference.packed_epochs, strict=False)
        if self._is_program_changed and any(saved != current for saved, current in pairs):
            self.reference_steps = {}

    def has_input(self, fingerprint: dict[str, str]) -> bool:
        """Whether the checkpoint was taken with this input."""
        return self._saved_input == _hash_settings(fingerprint)

    def open_log(self, input_fingerprint: dict[str, str]) -> None:
        own, assignment = self._next_reference, self._session.assignment
        own.input = _hash_settings(input_fingerprint)
        self._log.open([assignment.rank, own.program, own.input], self._snapshot_generation)

    def record_restored_state(self, has_steps: bool) -> None:
        """Prepare `check_restored_state`, unless a repeated step will compare the state."""
        session = self._session
        self._state.repeated_hooks = self._repeated_hooks
        is_compared = has_steps and any(entry.state for entry in self.reference_steps.values())
        is_waived = SETUP_CHANGE in session.accepted_changes or not session.config.job.replay_check
        if session.step and not is_waived and (self._is_program_changed or not is_compared):
            self._restored_digests = self._digest_state()

    def check_restored_state(self) -> None:
        """Call it at the first request of a batch. The checkpoint has that code's effect."""
        is_compared = any(entry.state for entry in self.reference_steps.values())
        self._state.check_earlier_format(
            self._session.machine.is_at_end() or (is_compared and not self._is_program_changed)
        )
        if (restored := self._restored_digests) is None:
            return
        current, self._restored_digests = self._digest_state(), None
        if keys := [key for key in restored | current if restored.get(key) != current.get(key)]:
            raise MismatchError(
                "the code between worker.steps() and the first batch has changed the restored "
                f"state key {keys[0]!r}, which a run without this resume would not do. Move that "
                "code before worker.steps(), or pass --allow-change setup if it should run again"
            )

    def begin_step(self, batch: object) -> None:
        self._send_reference = None
        if self._session.config.job.replay_check:
            self._batch_digest = compute_batch_digest(batch)
            self._session.hashers.reset()
            stored = self.reference_steps.get(self._session.machine.step)
            is_released = self._has_released_batch_digests
            if stored and is_released and stored.batch == compute_released_batch_digest(batch):
                stored.batch = self._batch_digest

    def end_step(self, copier: BackgroundCopier) -> None:
        """Raise StepReplayError if the step differs from its first execution."""
        session, machine = self._session, self._session.machine
        if not session.config.job.replay_check:
            return
        step, state_digests = machine.step, {}
        actual = StepDigests(step, self._batch_digest, *session.hashers.compute_digests())
        expected, stored = self._log.steps.get(step), self.reference_steps.get(step)
        if stored and self._has_released_checksums and session.hashers.has_checksums():
            stored.sent = actual.sent
        if stored and not (self._is_program_changed or session.program.has_changed):
            expected = stored
        elif stored and stored.batch != actual.batch:
            expected = msgspec.structs.replace(actual, batch=stored.batch)
        if expected and expected.state:
            size, version = expected.state.group_size, expected.state.version
            state_digests = self._digest_state(version)
            actual.state = StateDigest.combine_digests(state_digests, size, version)
        if expected:
            self._compare_step(expected, actual, list(state_digests))
        if machine.pending:
            self._extend_reference(machine.pending, actual, copier)
        if self._log_start_step != (committed_step := machine.committed_step or 0):
            self._log_start_step = committed_step
            self._log.discard_before(committed_step)
        self._log.append(actual)
        has_open_attempt = machine.pending or machine.uploading
        # After a rollback the log also has later steps, which no checkpoint would remove.
        if step + 1 - committed_step >= LOG_CHECKPOINT_STEPS and not has_open_attempt:
            machine.is_requested = True

    def complete_reference(self, copier: BackgroundCopier) -> None:
        """Call it before a wait for a commit: no further step would replace voided digests."""
        if send_reference := self._send_reference:
            self._send_reference = None
            copier.end_step()
            if not any(entry.state for entry in self._next_reference.steps):
                send_reference(self._digest_state())

    def end_input(self) -> None:
        """No step follows, so the last snapshot's reference is complete, and may be empty."""
        self._send_reference, reference = None, self._next_reference
        if pending := self._session.machine.pending:
            reference.steps = [entry for entry in reference.steps if entry.step >= pending.step]
            self._report_reference(pending)

    def _report_reference(self, pending: TakeSnapshot) -> None:
        session, encoded = self._session, msgspec.msgpack.encode(self._next_reference)
        session.link.send(ReferenceDigests(session.generation, pending.attempt, encoded))

    def _digest_state(self, version: int = DIGEST_VERSION) -> dict[str, int]:
        thread_count = self._session.config.copy_threads
        return self._state.compute_digests(thread_count, self._unverified_keys, version)

    def _extend_reference(
        self, pending: TakeSnapshot, digests: StepDigests, copier: BackgroundCopier
    ) -> None:
        """If a write voids the state's digests in the background, the next step's replace them."""
        session, steps, start_time = self._session, self._next_reference.steps, time.perf_counter()
        if (index := digests.step - pending.step) >= MAX_REFERENCE_STEPS:
            return
        steps[index:] = [digests]
        if index == 0:
            self._next_reference.repeated_hooks = self._state.list_repeated_hooks()

        def send_reference(state_digests: dict[str, int] | None = None) -> None:
            if state_digests is not None:
                size = 1 + len(state_digests) * session.assignment.world_size // MANIFEST_KEY_GROUPS
                digests.state = StateDigest.combine_digests(state_digests, size)
            self._report_reference(pending)

        if any(entry.state for entry in steps):
            send_reference()
            return
        is_last = session.machine.finish_called or digests.step + 1 >= session.machine.step_count
        start = partial(
            self._state.start_digests, session.config.copy_threads, self._unverified_keys
        )
        if index or is_last or not copier.digest_in_background(start, send_reference):
            send_reference(self._digest_state())
        else:
            self._send_reference = send_reference
        session.cost.add_digests(time.perf_counter() - start_time)

    def _compare_step(self, expected: StepDigests, actual: StepDigests, paths: list[str]) -> None:
        fields = [name for name in _SUBJECTS if getattr(expected, name) != getattr(actual, name)]
        if not fields and expected.state in (None, actual.state):
            return
        subjects, advice = [_SUBJECTS[name] for name in fields], []
        if "batch" in fields:
            advice.append(
                "The dataset and its transform must give the same records each time. If you have "
                "changed them on purpose, pass --allow-change dataset. If their order has changed "
                "too, that skips some records of the current epoch and repeats others."
            )
        else:
            advice.append(
                "The step depends on something that a restore does not repeat, such as the clock, "
                "an unseeded generator or a library's object. Seed it, or put it in `state`."
            )
        if unsaved := self._state.list_unsaved_variables():
            advice.append(f"These variables are not saved: {join_names(unsaved)}.")
        if expected.state and actual.state and expected.state != actual.state:
            keys = actual.state.find_first_difference(expected.state, paths)
            span = " to ".join(map(repr, dict.fromkeys(keys[:1] + keys[-1:])))
            subjects.insert(0, f"state key {span}" if keys else "the state's set of keys")
            advice.append(
                "If a key may differ, as a wall-clock time does, exclude it: "
                f"worker.steps(state, loader, unverified_keys={keys[:1] or ['KEY']!r})."
            )
        if "sent" in fields:
            advice.append("Put a collective that may differ inside `with worker.unverified():`.")
        error = StepReplayError(
            f"replay check failed: step {actual.step} ran again, and on rank "
            f"{self._session.assignment.rank} there is a difference in {', '.join(subjects)}. "
            f"{' '.join(advice)} To resume after this failure, pass --allow-change replay."
        )
        error.is_origin = "batch" in fields or "sent" in fields
        raise error
