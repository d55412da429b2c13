"""Everything that a job's loop carries from one step to the next. The worker uses only this."""

import functools
import itertools
import re
import sys
import weakref
from collections.abc import Callable, Collection, Generator, Iterable, Iterator
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from stepmark.errors import UsageError
from stepmark.input_versions import LATEST_RULES_VERSION
from stepmark.state.codec.placeholders import EndedLocal
from stepmark.state.compat.evidence import RELEASE_CHANGE, check_evidence, list_created_arrays
from stepmark.state.compat.variables import SavedVariables
from stepmark.state.digests import (
    DIGEST_VERSION,
    DeferBlocks,
    compute_state_digests,
    start_state_digests,
)
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.library_settings import LibrarySettings, Settings
from stepmark.state.resharding.parts import OldParts
from stepmark.state.resharding.request import ResizeContext
from stepmark.state.resharding.resize import Resize
from stepmark.state.snapshot.capture import Capture, describe_state
from stepmark.state.snapshot.consent import Consent
from stepmark.state.snapshot.fingerprints import JobContext
from stepmark.state.snapshot.format import Structure, get_version
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.named_code import NamedCodeFinder
from stepmark.state.snapshot.origins import Origins, Target, name_code
from stepmark.state.snapshot.paths import index_paths
from stepmark.state.snapshot.restore import StateRestore
from stepmark.state.torch.callables import (
    check_callables,
    describe_callables,
    describe_change,
    list_callables,
    list_unverified_paths,
)
from stepmark.state.torch.data_loaders import (
    find_loaders,
    list_started_loaders,
    list_unsaved_names,
    start_loaders,
)
from stepmark.state.torch.gradient_flags import GradientFlags
from stepmark.state.torch.hook_tables import HookLayout, HookTables
from stepmark.state.torch.loader_generators import LoaderGenerators
from stepmark.state.torch.optimizer_layouts import OptimizerLayouts
from stepmark.state.torch.schedule_functions import check_schedules, digest_schedules
from stepmark.state.torch.training_state import TrainingState
from stepmark.state.variables.attribute_resets import AttributeResets
from stepmark.state.variables.block_users import BlockUsers
from stepmark.state.variables.check import VariableCheck
from stepmark.state.variables.code_names import import_submodules
from stepmark.state.variables.constant_links import ConstantLinks, find_linked_objects
from stepmark.state.variables.declarations import (
    COMPREHENSION_NAME,
    CONTAINERS_SUFFIX,
    HOOKS_SUFFIX,
    LOOPS_NAME,
    Declarations,
    format_declaration,
)
from stepmark.state.variables.name_orders import check_name_orders, find_name_orders
from stepmark.state.variables.phase_variables import FinishedObjects, PhaseVariables
from stepmark.state.variables.positions import check_positions, find_variable_origins
from stepmark.state.variables.shared_memory import list_separated_names
from stepmark.state.variables.state_objects import StateObjects
from stepmark.state.variables.step_locals import decode_step_locals, locate_loop, read_step_locals

if TYPE_CHECKING:
    from stepmark.state.resharding.gradients import GradientGuard

BatchT = TypeVar("BatchT")
NO_DECLARATIONS = Declarations()
MAX_NAME_TRIAL_COUNT = 5
RELEASED_VERSION = 3
"""That of the snapshots of release 0.3.0. Earlier ones have no digests of variables."""


def _list_names(names: Iterable[str]) -> str:
    ordered = sorted(names)
    return ", ".join(ordered[:8]) + (" and more" if ordered[8:] else "")


def _remove_digits(name: str) -> str:
    """Numbered layers or metrics cause one trial together."""
    return re.sub(r"\d+", "", name)


class LoopState:
    """Created inside Worker.steps, before any restore.

    Args:
        program: Identifies the job's arguments and code.
        is_job_module: Whether the module of that name is the job's code, and not a library.
        list_verified_objects: Returns the objects that the loader's resume verifies.
        accepted_changes: The arguments of --allow-change that apply to the checkpoint.
        loop_module: The module that calls Worker.steps. The variables of its package are checked,
            even if it is installed.
        rules_version: A job that began before version 5 goes on without the later declarations.

    Attributes:
        changed_names: The undeclared variables that had changed at the last `capture_snapshot`.
        lost_names: The undeclared variables that lack their values after the restore. It is
            complete once the loop has asked for its first batch.
        needs_trial: Whether a snapshot has `omitted_names` that the restored one lacked.
        repeated_hooks: What `list_repeated_hooks` returned when the first step after the restored
            snapshot first ran. The worker assigns it before the loop asks for its first batch.
    """

    @suspend_garbage_collection()
    def __init__(
        self,
        state: object,
        program: str,
        is_job_module: Callable[[str], bool],
        declarations: Declarations = NO_DECLARATIONS,
        list_verified_objects: Callable[[], Iterable[object]] = tuple,
        accepted_changes: Collection[str] = (),
        loop_module: str = "",
        rules_version: int = LATEST_RULES_VERSION,
    ) -> None:
        self._consent = Consent(accepted_changes)
        self._is_release_accepted = RELEASE_CHANGE in accepted_changes
        self._earlier_arrays: list[str] | None = None
        """None unless the restored snapshot needs `check_earlier_format`."""
        self.declarations = declarations
        self.changed_names: list[str] = []
        self.lost_names: list[str] = []
        self.needs_trial = False
        self.repeated_hooks: list[str] = []
        self.program = program
        self._omitted_names: set[str] = set()
        self._phase_names: set[str] = set()
        self._finished_objects = FinishedObjects()
        self._state = state
        is_job_module = functools.cache(is_job_module)
        job = JobContext(is_job_module, declarations, list_verified_objects, rules_version)
        self._origins = origins = Origins(state, program, job)
        if "torch" in sys.modules:
            from stepmark.state.torch.ddp import fix_buckets

            for member in (m for o in origins.target.graph.owners for m in o.members.values()):
                fix_buckets(member)
        self.code_finder = NamedCodeFinder(origins.target.graph)
        self.named_code: list[str] = []
        self._job = job
        self._gradient_flags = GradientFlags(origins.objects)
        self._optimizer_layouts = OptimizerLayouts(origins.objects)
        self._check = VariableCheck(state, origins, _add_loop_package(job, loop_module))
        self._saved_check = self._check
        """The one that computes the digests of the restored snapshot's version."""
        self._check.record_digests(origins.target.graph)
        self._variable_origins = find_variable_origins(self._check.scopes.list_variables(), origins)
        self._name_orders = find_name_orders(self._check.scopes.list_variables(), origins)
        self._schedule_digests = digest_schedules(origins.objects, is_job_module)
        origins.add_code(self._check.job_code.values())
        self._resets = AttributeResets(origins.attributes, origins.target.graph)
        self._saved_settings: Settings = {}
        self._training_state: TrainingState | None = None
        self._saved_digests: dict[str, int | None] | None = None
        self._saved_location = ""
        self._saved_callables: dict[str, str] = {}
        self._saved_hook_layouts: dict[str, HookLayout] = {}
        self._gradient_guard: GradientGuard | None = None
        self._placeholders: dict[str, Any] = {}
        self._list_verified_objects = list_verified_objects
        self._loaders: dict[str, Any] = {}
        self._started_loaders: list[str] | None = None
        self._reported_names: set[str] = set()
        self._placeholder_indexes: set[int] = set()
        self._initial_callables: dict[str, str] | None = None
        """None until the loop has asked for its first batch."""

    def restore_resized(
        self, parts: OldParts, context: ResizeContext, thread_count: int
    ) -> list[object]:
        """Restore a checkpoint of another worker count, and return the cursor of each old rank.

        Every new rank calls it in place of `restore_snapshot`.
        """
        resize = Resize(parts, context, self._origins, self.declarations.names)
        self.restore_snapshot(resize.read_snapshot(), thread_count, resize)
        return resize.cursors

    @suspend_garbage_collection()
    def restore_snapshot(
        self, buffer: memoryview, thread_count: int, resize: Resize | None = None
    ) -> object:
        """Return the saved cursor. Called inside Worker.steps; buffer is invalid afterwards."""
        origins = self._origins
        if get_version(buffer) == RELEASED_VERSION:
            self._saved_check = VariableCheck(self._state, origins, self._job, is_released=True)
            self._saved_check.record_digests(origins.target.graph)
            origins.objects |= name_code(self._saved_check.job_code.values())
        self._check.record_initial_contents(origins.target.graph)
        saved_variables = SavedVariables(
            self._check.scopes.list_variables(), self.declarations, origins.objects
        )
        restore = StateRestore(
            self._state,
            buffer,
            thread_count,
            self._origins,
            saved_variables,
            self._consent,
            self._match_variables,
            resize.resharded_keys if resize else (),
            lambda structure: find_linked_objects(
                structure, dict(self._list_named_variables()).get
            ),
        )
        structure = restore.structure
        if structure.missing_gradients or (resize and resize.has_gradients):
            from stepmark.state.resharding.gradients import GradientGuard

            self._gradient_guard = GradientGuard(origins, structure.missing_gradients)
        if resize:
            resize.finish_restore(self._state, self._gradient_guard)
        if structure.program != origins.program:
            self._gradient_flags.apply_changes(structure, origins.objects, self._consent)
            if structure.outlines and not self._consent.keeps_saved_values:
                check_name_orders(structure.name_orders, self._name_orders, origins)
                check_schedules(structure.schedule_digests, self._schedule_digests, origins.objects)
        if get_version(buffer) <= RELEASED_VERSION and not self._is_release_accepted:
            self._earlier_arrays = list_created_arrays(structure)
        graph = self._read_state().graph
        self._check.record_digests(graph)
        self._resets = AttributeResets(origins.attributes, graph)
        self._saved_callables = structure.callables
        self._saved_hook_layouts = structure.hook_layouts
        self._placeholders = restore.placeholders | decode_step_locals(structure)
        self._saved_settings = structure.library_settings
        self._omitted_names = set(structure.omitted_names)
        self._check.mapped_files.writes = structure.mapped_writes
        self._started_loaders = structure.started_loaders
        if structure.program == self._origins.program:
            self._saved_digests = structure.derived_digests
            self._saved_location = structure.loop_location
            self._training_state = None if self._consent.accepts_setup else TrainingState(graph)
        self.lost_names += [
            n for n in structure.changed_names if not self.declarations.covers_name(n)
        ]
        separated_objects = restore.list_separated_objects(graph)
        self.lost_names += self._check.list_referring_names(graph, separated_objects)
        self.lost_names += restore.lost_names
        if self._saved_check is not self._check:
            # No read of `_check` may come between this pass and that in `_start_loop`. It leaves
            # traces that the digests of release 0.3.0 cover, such as a SQLite connection's cursor.
            self._saved_check.record_digests(graph)
        return restore.cursor

    def check_earlier_format(self, are_arrays_verified: bool) -> None:
        """Call it at the first request of a batch."""
        if self._earlier_arrays is not None:
            check_evidence(self._loaders, [] if are_arrays_verified else self._earlier_arrays)

    def wrap_batches(self, batches: Iterator[BatchT]) -> Iterator[BatchT]:
        """Return the iterator that Worker.steps hands to the loop."""

        def iterate_batches() -> Iterator[BatchT]:
            self.start_loop(get_iterator())
            while self._saved_callables or self._gradient_guard or self._hook_tables.restored_hooks:
                has_step = yield from self._yield_step(batches)
                self.check_first_step()
                if not has_step:
                    break
            yield from batches

        iterator = iterate_batches()
        get_iterator = weakref.ref(iterator)  # A loop that is left must free it at once.
        return iterator

    def start_loop(self, iterator: Any = None) -> None:
        """Call it at the first request of a batch. `iterator` is None in a framework's loop."""
        if self._initial_callables is None:
            self._start_loop(iterator)

    def _yield_step(self, batches: Iterator[BatchT]) -> Generator[BatchT, None, bool]:
        """Return whether there was a batch."""
        for batch in itertools.islice(batches, 1):
            if self._gradient_guard:
                self._gradient_guard.begin_step()
            yield batch
            return True
        return False

    def end_loop(self) -> None:
        """Call it after the last snapshot. Later code must not read a missing gradient as None."""
        guard, self._gradient_guard = self._gradient_guard, None
        if guard:
            guard.end_loop()

    def check_comprehension(self) -> None:
        """Call it if a comprehension or `reduce` keeps a result of each step."""
        if self._job.rules_version >= 6 and not self.declarations.covers_name(COMPREHENSION_NAME):
            raise UsageError(
                "a comprehension, or a function such as reduce, collects a result of each step, "
                "and would lack the earlier ones after a resume. Iterate in a `for` statement and "
                "keep the results in `state`. If it applies each batch and no result depends on "
                "what it collects, list it: "
                + format_declaration([COMPREHENSION_NAME], self.declarations.names)
            )

    def check_first_step(self) -> None:
        """Call it after a step. The first may install the snapshot's hooks and functions again."""
        if guard := self._gradient_guard:
            guard.end_step()
            self._gradient_guard = guard if guard.list_missing_keys() else None
        self._hook_tables.end_first_step()
        if saved_callables := self._saved_callables:
            self._saved_callables = {}
            owners = self._origins.list_owners(self._read_state().graph)
            check_callables(saved_callables, owners, self._is_release_accepted)

    def list_repeated_hooks(self) -> list[str]:
        """Call it after a step. Name the last snapshot's hooks that a module has more than once."""
        return self._hook_tables.list_repeated_hooks()

    @suspend_garbage_collection()
    def capture_snapshot(self, cursor: object, metric_names: Iterable[str] = ()) -> Capture:
        """Called between two steps, and once inside Worker.steps for a new job.

        A new one of `metric_names` shows that other code has run, such as the first evaluation.
        """
        graph, structure = describe_state(self._state, cursor, self._origins)
        structure.origins = self._origins.label_nodes(graph)
        self.named_code = self.code_finder.list_names(structure)
        structure.function_digests = self._origins.select_function_digests(
            structure.origins.values()
        )
        self._gradient_flags.describe_initial_values(structure)
        self._optimizer_layouts.describe_layouts(graph, structure)
        structure.variable_origins = self._variable_origins
        structure.name_orders = self._name_orders
        structure.schedule_digests = self._schedule_digests
        if self._gradient_guard:
            structure.missing_gradients = self._gradient_guard.list_missing_keys()
        if (initial := self._initial_callables) is None:
            return Capture(graph, structure)
        self._check.compare_variables(graph)
        self._check.changed_names.update(self._list_loader_names(graph))
        new_locals = self._block_users.read_new_locals()
        step_locals = read_step_locals(self._check.scopes, new_locals, self.declarations)
        structure.step_numbers, structure.step_values = step_locals.numbers, step_locals.values
        if self._job.rules_version >= 5:
            structure.loop_location = locate_loop(self._check.scopes) if self._has_own_loop else ""
            self._check.report_names(step_locals.carried_names)
            self._check.report_names(self._list_unverified_names(graph))
        structure.constant_links = self._links.find_links(
            self._list_named_variables(), graph, structure
        )
        structure.derived_digests = self._check.derived_digests
        structure.block_users = self._block_users.find_users(graph)
        structure.mapped_writes = dict(self._check.mapped_files.writes)
        structure.library_settings = self._settings.list_changes()
        structure.started_loaders = list_started_loaders(self._loaders)
        owners = self._origins.list_owners(graph)
        saved_objects = itertools.chain(
            graph.objects, self._origins.attributes.opaque_objects.values()
        )
        structure.hook_layouts = self._hook_tables.describe_layouts(owners, saved_objects)
        callables = list_callables(owners)  # After the layouts, which may collect garbage.
        self.named_code = (
            self.code_finder.list_names(structure) if structure.hook_layouts else self.named_code
        )
        for path in structure.hook_layouts:
            callables[path][1:] = self._hook_tables.list_initial_hooks(path)
        paths = list_unverified_paths(callables, self._known_callables)
        self._check.report_names(f"state/{path}{HOOKS_SUFFIX}" for path in paths)
        origins = map(self._origins.find_path, self._optimizer_layouts.list_detached_wrappers())
        self._check.report_names(f"state/{origin}{CONTAINERS_SUFFIX}" for origin in origins)
        self._check.report_names(self._resets.list_changed_names(graph))
        self._check.report_names(list_separated_names(graph, structure))
        structure.changed_names = self.changed_names = sorted(self._check.changed_names)
        self._origins.forget_unreachable(graph)
        # A tensor whose last hook was removed has no description.
        # A module that has become another's submodule is an instance, whose fields have its hooks.
        # A reference stands for an object that another node saves, or that no step has changed.
        nodes, kinds = structure.nodes, ("instance", "reference")
        paths = [path for i, path in structure.origins.items() if nodes[i].kind not in kinds]
        current = {path: "" for path in (*paths, *owners) if path in initial}
        current |= describe_callables(callables)
        structure.callables = {path: d for path, d in current.items() if d != initial.get(path)}
        for path, description in structure.callables.items():
            reason = describe_change(path, description, initial.get(path))
            self._print_warning(path, f"this checkpoint may not resume exactly: {reason}")
        names = self._announce_placeholders(structure)
        names.update(structure.callables, new_locals, self._phase_names)
        names |= self._select_trial_names(metric_names)
        self.needs_trial |= not names <= self._omitted_names
        self._omitted_names |= names
        structure.omitted_names = sorted(self._omitted_names)
        for name, seconds in self._check.expensive_seconds.items():
            declaration = format_declaration([name], self.declarations.names)
            self._print_warning(
                name,
                f"each snapshot takes {seconds:.2f} s to check that {name} is unchanged. If the "
                f"loop never changes it, list it: {declaration}",
            )
        return Capture(graph, structure)

    def capture_final_state(self, cursor: object, thread_count: int) -> NDArray[np.uint8]:
        """Return the snapshot of a phase that has ended, which a resume restores without a step."""
        self._has_own_loop = False  # A resume passes through every loop of this phase.
        capture = self.capture_snapshot(cursor)
        if changes := capture.structure.callables:
            raise UsageError(
                f"a step has changed the hooks, functions or class of {_list_names(changes)}. "
                "A resume in a later phase cannot repeat that; do it before or between the loops"
            )
        snapshot = np.empty(capture.size_bytes, np.uint8)
        capture.write_into(snapshot.data, thread_count)
        self._finished_objects.add_state(self._read_state().graph)
        self._check.record_final_ids(self._finished_objects.graph)
        return snapshot

    def invalidate_step_locals(self, earlier_names: Iterable[str]) -> list[str]:
        """Make a use of the locals that only steps have bound fail, and return their names."""
        names = sorted({*earlier_names, *self._block_users.read_new_locals()})
        for name in names:
            self._check.scopes.bind_local(name, EndedLocal(name, ""))
        return names

    def digest_variables_since(self, previous: "LoopState") -> PhaseVariables:
        """Digest those that the code since the previous phase has set. Call it before a restore."""
        self._finished_objects = finished = previous._finished_objects
        self._phase_names = {"<later phase>"}  # Only a resume repeats the code between the loops.
        variables = self._check.read_phase_variables(
            previous._check, finished, self._origins.target.graph
        )
        finished.release_graph()
        return variables

    def compute_digests(
        self, thread_count: int, excluded_paths: Collection[str], version: int = DIGEST_VERSION
    ) -> dict[str, int]:
        """Return a 64-bit digest for each key path of the state, in the state's order."""
        return compute_state_digests(self._state, thread_count, excluded_paths, version)

    def start_digests(
        self, thread_count: int, excluded_paths: Collection[str], defer: DeferBlocks
    ) -> Callable[[], dict[str, int]]:
        return start_state_digests(self._state, thread_count, excluded_paths, defer)

    def is_initial_object(self, value: object) -> bool:
        """Whether the state had it at `worker.steps`. Every process gives the same answer."""
        return self._origins.find_path(value) is not None

    def create_origin_finder(self) -> Callable[[object], str | None]:
        """Its result gives the origin of an initial object that is still in the state."""
        origins = self._origins
        get_objects = functools.cache(lambda: StateObjects(self._read_state().graph, origins))

        def find_origin(value: object) -> str | None:
            origin = origins.find_path(value)
            return origin if origin is not None and value in get_objects() else None

        return find_origin

    def list_unsaved_variables(self) -> list[str]:
        """Name the variables that may have had other values when a repeated step first ran."""
        return list(self.declarations.names)

    def _select_trial_names(self, metric_names: Iterable[str]) -> set[str]:
        """Return the new attributes and metrics, and a name that counts the trial which they cause.

        The job may compute such names without end, so they cause at most MAX_NAME_TRIAL_COUNT.
        """
        attribute_names = self._origins.attributes.changed_names
        names = {*attribute_names, *(f"<metric>{name}" for name in metric_names)}
        attribute_names.clear()
        names = set(map(_remove_digits, names)) - self._omitted_names
        counters = (f"<trial>{index}" for index in range(MAX_NAME_TRIAL_COUNT))
        counter = next(itertools.filterfalse(self._omitted_names.__contains__, counters), None)
        if counter is None:
            return set()
        return names | {counter} if names and not self.needs_trial else names

    def _list_loader_names(self, graph: Graph) -> Iterator[str]:
        names = list_unsaved_names(
            self._loaders, graph, self._origins, self._list_verified_objects()
        )
        return itertools.filterfalse(self.declarations.covers_name, names)

    def _list_unverified_names(self, graph: Graph) -> Iterator[str]:
        yield from self._check.unverified_names
        if listed := self._list_named_variables():
            excluded = [self._state, *self._list_verified_objects()]
            yield from self._loader_generators.list_names(listed, excluded, graph)
        for owner in graph.owners if self._optimizer_layouts.replaced_containers else ():
            values = self._origins.attributes.list_declared_values(owner)
            if self._optimizer_layouts.has_replaced_container(values):
                yield f"state/{self._origins.find_path(owner.root)}{CONTAINERS_SUFFIX}"

    def _list_declared(self) -> list[tuple[str, object]]:
        variables = self._check.scopes.list_variables()
        return [(v.name, v.value) for v in variables if self.declarations.covers_name(v.name)]

    def _list_named_variables(self) -> list[tuple[str, object]]:
        """Return those in `process_local`. With `save_variables=False`, nothing is searched."""
        has_names = self.declarations.names and not self.declarations.covers_all
        return self._list_declared() if has_names else []

    def _match_variables(self, structure: Structure) -> None:
        origins = self._origins
        import_submodules(structure.nodes, self._check.job_code.values())
        if not self._consent.keeps_saved_values and structure.program != origins.program:
            check_positions(structure, self._variable_origins, origins)

    def _announce_placeholders(self, structure: Structure) -> set[str]:
        """Return the attributes with new ones. Whether a later step reads those is unknown."""
        indexes = {index for index, node in enumerate(structure.nodes) if node.kind == "unsaved"}
        if indexes <= self._placeholder_indexes:
            return set()
        self._placeholder_indexes = indexes
        paths = index_paths(structure.nodes, structure.state, structure.attributes)
        names = [f"state/{path}" for path, index in paths.items() if index in indexes]
        names = list(itertools.filterfalse(self._reported_names.__contains__, names))
        if names:
            self._reported_names.update(names)
            print(
                f"warning: a checkpoint cannot hold {_list_names(names)}, so a resumed job fails "
                "if it uses the value before it assigns a new one",
                file=sys.stderr,
            )
        return {re.sub(r"(<attributes>/\w+).*", r"\1", name) for name in names}

    def _print_warning(self, name: str, message: str) -> None:
        if name not in self._reported_names:
            self._reported_names.add(name)
            print(f"warning: {message}", file=sys.stderr)

    def _read_state(self) -> Target:
        target = Target(self._state, self._origins.create_graph("target"))
        self._origins.match_replacements(target.graph, target.root)
        return target

    @suspend_garbage_collection()
    def _start_loop(self, iterator: Any) -> None:
        if self._training_state:
            self._training_state.restore_values()
            self._training_state = None
        self._has_own_loop = iterator is not None
        location = self._saved_location and locate_loop(self._check.scopes)
        if location not in ("", self._saved_location) and not self.declarations.covers_name(
            LOOPS_NAME
        ):
            self.lost_names.append(LOOPS_NAME)
        excluded = [self._state, *self._list_verified_objects()]
        if declared := self._list_declared():
            self._loaders = find_loaders(declared, excluded)
            start_loaders(self._loaders, self._started_loaders or ())
        self._links = ConstantLinks(self._list_named_variables())
        self._loader_generators = LoaderGenerators(self._loaders, excluded)
        graph = self._read_state().graph
        if self._started_loaders is not None:  # The snapshot's program may have listed them.
            self.lost_names = sorted({*self.lost_names, *self._list_loader_names(graph)})
        self._settings = LibrarySettings(self._saved_settings)
        if self._saved_digests is not None and self._saved_check is not self._check:
            self._saved_check.start_loop(graph, iterator)
        self.lost_names += self._check.start_loop(graph, iterator)
        reset_names = self._resets.start_loop(graph)
        self.lost_names += itertools.filterfalse(self.declarations.covers_name, reset_names)
        owners = self._origins.list_owners(graph)
        # A step may attach an initial submodule again that the restore has removed.
        earlier = self._origins.list_owners(self._origins.target.graph).items()
        initial_owners = {p: v for p, v in earlier if hasattr(type(v), "named_modules")} | owners
        self._known_callables = list_callables(initial_owners)
        self._initial_callables = describe_callables(self._known_callables)
        self._hook_tables = HookTables(initial_owners, self._origins.find_path)
        for path, layout in self._saved_hook_layouts.items():
            if not self._hook_tables.restore_layout(
                path, owners.get(path), layout, self._origins.objects, self.repeated_hooks
            ):
                self.lost_names.append(f"state/{path}{HOOKS_SUFFIX}")
        if self._saved_digests is not None:
            differing_names = self._saved_check.list_differing_names(self._saved_digests)
            self.lost_names = sorted({*self.lost_names, *differing_names})
        self._saved_check = self._check
        self._block_users = BlockUsers(self._check.scopes, self._placeholders)
        self._placeholders = {}
        self._origins.release_objects()


def create_member_finder(state: object) -> Callable[[object], str | None]:
    """Like `LoopState.create_origin_finder`, before the objects have origins."""
    graph = Target(state).graph
    member_ids = {id(member) for owner in graph.owners for member in owner.members.values()}
    return lambda value: "" if id(value) in graph.references or id(value) in member_ids else None


def _add_loop_package(job: JobContext, loop_module: str) -> JobContext:
    if not loop_module or job.is_job_module(loop_module):
        return job
    prefix = f"{loop_module.partition('.')[0]}."

    @functools.cache
    def is_job_module(name: str) -> bool:
        return f"{name}.".startswith(prefix) or job.is_job_module(name)

    return job._replace(is_job_module=is_job_module)
