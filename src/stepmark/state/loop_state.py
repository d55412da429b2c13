"""Everything that a job's loop carries from one step to the next. The worker uses only this."""

import itertools
import sys
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

from stepmark.state.digests import DeferBlocks, compute_state_digests, start_state_digests
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.snapshot.capture import Capture, describe_state
from stepmark.state.snapshot.origins import Origins, Target
from stepmark.state.snapshot.restore import Restore
from stepmark.state.torch.callables import check_callables, describe_callables, describe_change
from stepmark.state.variables.baselines import Variables, describe_refusal
from stepmark.state.variables.changes import ChangeFinder, LibraryChangeError, omit_setup_flags

BatchT = TypeVar("BatchT")


class LoopState:
    """Created inside Worker.steps, before any restore.

    Args:
        program: Identifies the job's arguments and code.
        is_job_module: Whether the module of that name is the job's code, and not a library.
        save_variables: If False, only the variables that refer to objects of the state are saved.
    """

    @suspend_garbage_collection()
    def __init__(
        self,
        state: object,
        program: str,
        is_job_module: Callable[[str], bool],
        save_variables: bool = True,
    ) -> None:
        self._state = state
        self._origins = Origins(state, program)
        self._variables = Variables(state, self._origins, is_job_module, save_variables)
        self.restored_paths: list[str] = []
        self._restore: Restore | None = None
        self._reported_paths: set[str] = set()
        self._initial_callables: dict[str, str] | None = None
        """None until the loop has asked for its first batch."""

    def restore(self, buffer: memoryview, thread_count: int) -> object:
        """Return the saved cursor. Called inside Worker.steps; buffer is invalid afterwards."""
        self._restore = Restore(self._state, buffer, thread_count, self._origins)
        return self._restore.cursor

    def wrap_batches(self, batches: Iterator[BatchT]) -> Iterator[BatchT]:
        """Return the iterator that Worker.steps hands to the loop.

        It restores the variables at the request for the first batch, when all of them exist.
        """
        callables = self._restore.structure.callables if self._restore else {}
        self._start_loop()
        if callables:  # The first step may install them again.
            yield from itertools.islice(batches, 1)
            self._check_callables(callables)
        yield from batches

    @suspend_garbage_collection()
    def capture(self, cursor: object) -> Capture:
        """Called between two steps, and once inside Worker.steps for a new job."""
        graph, structure = describe_state(self._state, cursor, self._origins)
        if (initial := self._initial_callables) is None:
            structure.origins = self._origins.label_nodes(graph)
            return Capture(graph, structure)
        owners = self._origins.list_owners(graph)
        try:
            structure.changes = ChangeFinder(self._variables, graph).find_changes(owners)
        except LibraryChangeError as error:
            self._variables.ignore_library_object(path := error.args[0])
            self._report_refusal(path, f"the changes inside {path} cannot be saved")
            return self.capture(cursor)
        structure.origins = self._origins.label_nodes(graph)
        self._origins.forget_unreachable(graph, self._variables.baselines)
        owners |= self._variables.list_owners()
        # A tensor whose last hook was removed has no description.
        current = {path: "" for path in (*structure.origins.values(), *owners) if path in initial}
        current |= describe_callables(owners)
        structure.callables = {path: d for path, d in current.items() if d != initial.get(path)}
        code = list(structure.callables.values())
        structure.changes = omit_setup_flags(structure.changes, self._variables, code)
        for path, description in structure.callables.items():
            self._report_refusal(path, describe_change(path, description, initial.get(path)))
        for change in (change for change in structure.changes if change.action == "refuse"):
            self._report_refusal(change.path, describe_refusal(change.path, str(change.value)))
        return Capture(graph, structure)

    def compute_digests(self, thread_count: int, excluded_paths: Collection[str]) -> dict[str, int]:
        """Return a 64-bit digest for each key path of the state, in the state's order."""
        return compute_state_digests(self._state, thread_count, excluded_paths)

    def start_digests(
        self, thread_count: int, excluded_paths: Collection[str], defer: DeferBlocks
    ) -> Callable[[], dict[str, int]]:
        return start_state_digests(self._state, thread_count, excluded_paths, defer)

    def list_unsaved_variables(self) -> list[str]:
        """Describe what the loop may carry and no snapshot holds, as "name (type)"."""
        return self._variables.list_unsaved()

    def _report_refusal(self, path: str, reason: str) -> None:
        """It is no error yet: the job may never resume, or may repeat the change itself."""
        if path not in self._reported_paths:
            self._reported_paths.add(path)
            print(f"warning: this checkpoint may not resume exactly: {reason}", file=sys.stderr)

    def _check_callables(self, saved: dict[str, str]) -> None:
        owners = self._list_owners(Target(self._state)) | self._variables.list_owners()
        check_callables(saved, describe_callables(owners))

    def _list_owners(self, target: Target) -> dict[str, object]:
        self._origins.match_replacements(target.graph, target.root)
        return self._origins.list_owners(target.graph)

    @suspend_garbage_collection()
    def _start_loop(self) -> None:
        owners = self._list_owners(target := Target(self._state))
        self._variables.record_baseline(target.graph, owners)
        owners |= self._variables.list_owners()
        self._initial_callables = describe_callables(owners)
        if restore := self._restore:
            self._variables.resolve_members(restore.structure.origins.values())
            is_enabled = self._variables.is_enabled
            self._variables.apply_changes(restore.build_changes(only_aliases=not is_enabled))
            self.restored_paths = [
                change.get_name()
                for change in restore.structure.changes
                if is_enabled and change.action in ("assign", "follow")
                if change.value != restore.structure.state
            ]
        self._restore = None
        self._origins.release_objects()
