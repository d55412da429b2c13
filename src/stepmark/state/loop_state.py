"""Everything that a job's loop carries from one step to the next. The worker uses only this."""

from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

from stepmark.state.capture import Capture, capture_state
from stepmark.state.digests import compute_state_digests
from stepmark.state.origins import Origins
from stepmark.state.restore import restore_state

BatchT = TypeVar("BatchT")


class LoopState:
    """Created inside Worker.steps, before any restore.

    Args:
        program: Identifies the job's arguments and code.
        is_job_module: Whether the module of that name is the job's code, and not a library.
    """

    def __init__(self, state: object, program: str, is_job_module: Callable[[str], bool]) -> None:
        self._state = state
        self._origins = Origins(state, program)

    def restore(self, buffer: memoryview, thread_count: int) -> object:
        """Return the saved cursor. Called inside Worker.steps; buffer is invalid afterwards."""
        return restore_state(self._state, buffer, thread_count, self._origins)

    def wrap_batches(self, batches: Iterator[BatchT]) -> Iterator[BatchT]:
        """Return the iterator that Worker.steps hands to the loop."""
        return batches

    def capture(self, cursor: object) -> Capture:
        """Called between two steps, and once inside Worker.steps for a new job."""
        return capture_state(self._state, cursor, self._origins)

    def compute_digests(self, thread_count: int, excluded_paths: Collection[str]) -> dict[str, int]:
        """Return a 64-bit digest for each key path of the state, in the state's order."""
        prefixes = tuple(path + separator for path in excluded_paths for separator in "/[<")
        return {
            path: digest
            for path, digest in compute_state_digests(self._state).items()
            if path not in excluded_paths and not path.startswith(prefixes)
        }

    def list_unsaved_variables(self) -> list[str]:
        """Describe what the loop may carry and no snapshot holds, as "name (type)"."""
        return []
