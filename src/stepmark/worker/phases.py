"""A job's phases: its successive loops. See journal/phases.md.

Each snapshot holds a record of every phase so far, and that of a finished phase has a snapshot of
its final state. So the coordinator and the storage nodes see one loop with one state.
"""

from collections.abc import Mapping
from typing import Any

import msgspec

from stepmark.data.resizing import PHASES_SETTING
from stepmark.errors import MismatchError, UsageError
from stepmark.parts.layout import split_part
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.protocol.text import join_names
from stepmark.state.loop_state import LoopState
from stepmark.state.snapshot.restore import read_cursor
from stepmark.state.variables.declarations import describe_remedy
from stepmark.worker.session import Session

PHASES_KEY = "<phases>"
"""The key of the records in a snapshot's cursor field."""


class PhaseRecord(msgspec.Struct):
    """What a resume needs of one phase.

    Attributes:
        step_count: That of its input, before the first step.
        program: Identifies the arguments and code that computed `variables`.
        variables: The digests of those that the code since the previous phase bound or changed.
        step_locals: The locals that only its steps have bound.
        snapshot: The bytes of its final state and cursor as an array. None until it has ended.
        packed_epochs: The result of get_packed_epochs. Release 0.5.0 stored none.
    """

    first_step: int
    input_fingerprint: dict[str, str]
    step_count: int
    program: str
    variables: dict[str, int | None]
    step_locals: list[str] = []
    snapshot: Any = None
    packed_epochs: str = ""


def read_restored_part(session: Session) -> memoryview:
    """Block until the agent has it. It is valid until this process takes a snapshot."""
    restored = session.wait_until(lambda directive: directive.restored).restored
    assert restored
    return session.buffers[restored.buffer_index].get_view(restored.size)


class Phases:
    """The phase whose loop is open has the index `len(finished)`."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self.finished: list[PhaseRecord] = []
        self.named_code: list[str] = []
        self._current: PhaseRecord | None = None
        self._ended_state: LoopState | None = None
        self._saved: list[PhaseRecord] = []
        assignment = session.assignment
        if assignment.start_step is not None and PHASES_SETTING in assignment.input_fingerprint:
            cursor: Any = read_cursor(split_part(read_restored_part(session))[0])
            self._saved = msgspec.convert(cursor.get(PHASES_KEY, []), list[PhaseRecord])

    @property
    def saved(self) -> PhaseRecord | None:
        """The checkpoint's record of the open phase."""
        index = len(self.finished)
        return self._saved[index] if index < len(self._saved) else None

    @property
    def is_skipped(self) -> bool:
        """Whether the open phase had ended before the checkpoint."""
        return len(self.finished) < len(self._saved) - 1

    @property
    def is_restored(self) -> bool:
        """Whether the checkpoint has a state of the open phase."""
        is_resume = self._session.assignment.start_step is not None
        return is_resume and (not self.finished or self.saved is not None)

    def get_first_step(self) -> int:
        if not self.finished:
            return 0
        return self.saved.first_step if self.saved else self._session.step

    def get_end_step(self) -> int:
        """Call it only if `is_skipped`."""
        return self._saved[len(self.finished) + 1].first_step

    def check_last_phase(self) -> None:
        if self.is_skipped:
            raise MismatchError(
                f"the checkpoint is in phase {len(self._saved) - 1}, but the worker.steps call of "
                f"phase {len(self.finished)} lacks last_phase=False"
            )

    def begin_phase(
        self,
        state: LoopState,
        input_fingerprint: Mapping[str, str],
        step_count: int,
        packed_epochs: str,
    ) -> None:
        """Call it before the restore."""
        ended_state, self._ended_state = self._ended_state, None
        variables = state.digest_variables_since(ended_state) if ended_state else None
        digests = variables.digests if variables else {}
        saved = self.saved
        self._current = PhaseRecord(
            self.get_first_step(), dict(input_fingerprint), step_count, state.program, digests
        )
        self._current.packed_epochs = packed_epochs
        if saved and self.is_skipped:
            self._check_length("step count", saved.step_count, step_count)
            self._check_length("epochs", saved.packed_epochs or packed_epochs, packed_epochs)
        if variables and saved and saved.program == state.program:
            state.lost_names += variables.list_differing_names(saved.variables)

    def _check_length(self, name: str, saved: object, current: object) -> None:
        if saved != current:
            raise MismatchError(
                f"phase {len(self.finished)} has ended at step {self.get_end_step()}, so its "
                f"{name} cannot change from {saved} to {current}. Restore the loader's "
                "arguments, or roll back to a checkpoint before that step"
            )

    def end_phase(self, state: LoopState, cursor: object) -> None:
        """A collective. Afterwards, the job's variables are as a resume would find them."""
        assert self._current
        record, session = self._current, self._session
        if saved := self.saved:
            record.step_locals, saved.snapshot = saved.step_locals, None
        record.snapshot = state.capture_final_state(cursor, session.config.copy_threads)
        if names := sorted(set[str]().union(*session.run_all_gather(state.changed_names))):
            raise UsageError(
                f"phase {len(self.finished)} has ended at step {session.step}, and the job could "
                f"not resume in a later one: {REFUSAL_REASON} {join_names(names)}. "
                f"{describe_remedy(names, state.declarations.names)}"
            )
        record.step_locals = state.invalidate_step_locals(record.step_locals)
        self.named_code += state.named_code
        self.finished.append(record)
        self._ended_state = state

    def encode_records(self) -> dict[str, object]:
        """Return the entries for a snapshot's cursor field. The first phase needs none."""
        assert self._current
        records = [msgspec.structs.asdict(r) for r in (*self.finished, self._current)]
        return {PHASES_KEY: records} if self.finished else {}
