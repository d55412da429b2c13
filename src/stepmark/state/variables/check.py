"""Compares the job's variables with their digests from the start of the loop."""

import time
from collections.abc import Iterable, Iterator
from itertools import filterfalse
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from stepmark.errors import UsageError
from stepmark.state.codec.generators import list_global_generators
from stepmark.state.snapshot.fingerprints import JobContext
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.owners import is_library_loader
from stepmark.state.sources import import_observers
from stepmark.state.variables.clock_readings import (
    is_clock_reading,
    is_in_clock_range,
    is_later_reading,
)
from stepmark.state.variables.control_flow import find_constant_locals
from stepmark.state.variables.declarations import IDENTITY_SUFFIX, LOADER_SUFFIX, WRITES_SUFFIX
from stepmark.state.variables.digest import Digester
from stepmark.state.variables.environment import EnvironmentCheck
from stepmark.state.variables.exemptions import is_handle_class
from stepmark.state.variables.mapped_files import MappedFiles
from stepmark.state.variables.phase_variables import (
    ComputeDigest,
    FinishedObjects,
    IdentityTest,
    PhaseVariables,
    create_identity_test,
)
from stepmark.state.variables.reader import VariableReader
from stepmark.state.variables.scopes import Scopes, Variable
from stepmark.state.variables.shared_instances import SharedInstances
from stepmark.state.variables.snapshot_costs import SnapshotCosts
from stepmark.state.variables.state_objects import StateObjects, list_immutable_indexes
from stepmark.state.variables.variable_digest import VariableDigester
from stepmark.state.variables.wrappers import find_wrappers, list_names


class VariableBaseline(NamedTuple):
    name: str
    digests: list[int | None]
    """Each value that counts as unchanged."""
    clock_reading: object
    """The value, if it is in a clock's range."""
    slot_descriptor: MemberDescriptorType | None
    """The value, if it is one. A class has one for each slot, and they are immutable."""

    def needs_digest(self, value: object) -> bool:
        if self.slot_descriptor is not None:
            return value is not self.slot_descriptor
        return self.clock_reading is None or not is_later_reading(value, self.clock_reading)


class VariableCheck:
    """Created inside Worker.steps, before any restore. Each `graph` is that of the state.

    Args:
        is_released: Computes the `derived_digests` and `job_code` of release 0.3.0.

    Attributes:
        changed_names: The undeclared variables that a snapshot has found changed, the types of
            the undeclared iterators that wrap the batches, and the undeclared loaders in the state.
        derived_digests: By name, the variables that were bound or changed between Worker.steps and
            the first batch, and so may depend on the restored state.
        expensive_seconds: By name, the CPU time of each unchanged variable that takes long.
        unverified_names: Those that the last snapshot could not show to be unchanged, and that
            releases up to 0.5.0 accepted.
        job_code: The job's classes and functions, by id.
    """

    def __init__(
        self, state: object, origins: Origins, job: JobContext, *, is_released: bool = False
    ) -> None:
        is_job_module, declarations, list_verified_objects, self._rules_version = job
        self.changed_names: set[str] = set()
        self.derived_digests: dict[str, int | None] = {}
        self.expensive_seconds: dict[str, float] = {}
        self.unverified_names: list[str] = []
        self._costs = SnapshotCosts()
        self.job_code: dict[int, Any] = {}
        self._state, self._origins, self._declarations = state, origins, declarations
        self._is_job_module, self._is_released = is_job_module, is_released
        self._list_verified_objects = list_verified_objects
        self.scopes = Scopes(is_job_module, is_released)
        self._wrapper_types: dict[int, type] = {}
        self._wrapper_keys: set[tuple[object, str]] = set()
        self._identity_tests: dict[tuple[object, str], IdentityTest] = {}
        self._exempt_indexes: dict[int, int] = {}
        self._latest_digests: dict[str, int | None] = {}
        self._baselines: dict[tuple[object, str], VariableBaseline] = {}
        self._earlier_readings: dict[tuple[object, str], object] = {}
        """The clock readings of the previous phase, which the job may have advanced since."""
        self._state_keys: set[object] = set()
        self.mapped_files = MappedFiles()
        self._alias_names: set[str] = set()
        self._initial_content_digests: dict[str, int | None] = {}
        import_observers.add(self)

    def record_digests(self, graph: Graph) -> None:
        """Call inside Worker.steps, and again after a restore."""
        reader = self._create_reader(graph)
        self._latest_digests, self._alias_names = {}, set()
        for _, name, value in self._find_variables(reader):
            digest = reader.compute_digest(value)
            self._latest_digests[name] = reader.compute_stored_digest(value, digest)
            if reader.has_state_data:
                self._alias_names.add(name)

    def record_initial_contents(self, graph: Graph) -> None:
        """Call before a restore. The next process has these contents, not the restored ones."""
        reader = self._create_reader(graph)
        self._initial_content_digests = {
            name: reader.compute_content_digest(value)
            for _, name, value in self._list_variables(reader)
            if name in self._alias_names
        }

    def start_loop(self, graph: Graph, batches: Iterator[Any] | None) -> list[str]:
        """Call at the request for the first of `batches`. Return the names that lost a file.

        `batches` is None if a framework runs the loop. Its own frames are not checked.
        """
        is_unchecked = self._declarations.covers_all
        wrappers = [] if batches is None or is_unchecked else find_wrappers(batches)
        # A reference would delay the `finally` block of a generator that the job has dropped.
        self._wrapper_types = {id(wrapper): type(wrapper) for wrapper in wrappers}
        self._environment = EnvironmentCheck()
        self.report_names([*list_names(wrappers), *self._list_loader_names(graph)])
        if batches is not None and not self._is_released:
            self.scopes.add_loop_frames()
        variables = () if self._declarations.covers_all else self.scopes.list_variables()
        self._shared_instances = SharedInstances(variables, self._origins, self._is_job_module)
        self._state_keys = {v.key for v in self.scopes.list_variables() if v.value is self._state}
        reader, early_digests = self._create_reader(graph), self._latest_digests
        self._latest_digests, addresses = {}, {}
        for variable in self._find_variables(reader):
            self._record_baseline(reader, variable, early_digests)
            if type(digester := reader.digester) is VariableDigester and digester.mapped_addresses:
                addresses[variable.name], digester.mapped_addresses = digester.mapped_addresses, []
        self.derived_digests = dict(sorted(self._latest_digests.items() - early_digests.items()))
        return self.mapped_files.record_baselines(addresses)

    def list_differing_names(self, derived_digests: dict[str, int | None]) -> list[str]:
        """Call after `start_loop`, with the `derived_digests` of the restored snapshot."""
        return [
            name
            for name in self._latest_digests.keys() & {*derived_digests, *self.derived_digests}
            if self._latest_digests[name] != derived_digests.get(name)
        ]

    def record_import(self, module: ModuleType) -> None:
        reader = self._create_reader(Graph())
        for variable in self._follow_code(reader, self.scopes.add_and_list_module(vars(module))):
            self._record_baseline(reader, variable, {})

    def compare_variables(self, graph: Graph) -> None:
        """Call at a snapshot. It extends `changed_names`."""
        reader, unvisited = self._create_reader(graph), self._baselines.copy()
        self.unverified_names = self._environment.list_written_names(self._is_job_module)
        seconds = self._origins.attributes.unchanged_seconds | self.mapped_files.compare_files()
        self.unverified_names += (n + WRITES_SUFFIX for n in self.mapped_files.written_names)
        for key, name, value in self._list_variables(reader):
            baseline = unvisited.pop(key, None)
            if key in self._state_keys and _is_new_state(value, self._state):
                raise UsageError(
                    f"{name} was the state and has been rebound inside the loop, so checkpoints "
                    "would hold the initial object; change it in place, as in state.update(...)"
                )
            if name in self.changed_names or self._declarations.covers_name(name):
                continue
            if baseline is None:
                # The module `step_locals` covers a new local.
                if type(key[0]) is int and type(value) is not ModuleType:
                    self.changed_names.add(name)
            elif baseline.needs_digest(value):
                start_time = time.thread_time()
                digest = reader.compute_digest(value)
                if digest is None or digest not in baseline.digests:
                    self.changed_names.add(name)
                    continue
                seconds[name] = seconds.get(name, 0) + time.thread_time() - start_time
                if not all(map(is_handle_class, reader.digester.opaque_classes)):
                    self.unverified_names.append(name)
        self.changed_names |= self._origins.attributes.credential_names
        job_code, variables = self.job_code.values(), self.scopes.list_variables()
        names = self._environment.list_mentioned_names(job_code, variables)
        shared_names = self._shared_instances.list_new_names(self.scopes.list_variables(), graph)
        self.report_names([*names, *(name + IDENTITY_SUFFIX for name in shared_names)])
        self.expensive_seconds = self._costs.add_snapshot(seconds)
        deleted_names = (
            baseline.name for key, baseline in unvisited.items() if type(key[0]) is int
        )
        self.changed_names.update(deleted_names)

    def record_final_ids(self, graph: Graph) -> None:
        """Call at the end of a phase. Afterwards only a rebinding of these variables counts.

        They are listed, or reach the loop's iterators, whose ids other objects may now get.
        """
        self._wrapper_types = {}
        compute_digest = self._create_listed_digester(self._create_reader(graph))
        constant_keys = {  # Only the outermost function cannot return and be called again.
            (prefix, name)
            for prefix, frame in list(self.scopes.name_frames().items())[-1:]
            for name in find_constant_locals(frame.f_code, frame.f_lasti)
        }
        self._identity_tests = {
            key: create_identity_test(value, None if key in constant_keys else compute_digest)
            for key, name, value in self.scopes.list_variables()
            if self._declarations.covers_name(name) or key in self._wrapper_keys
        }

    def _create_listed_digester(self, reader: VariableReader) -> ComputeDigest:
        """With `save_variables=False`, no variable is read."""
        return (lambda _: None) if self._declarations.covers_all else reader.compute_digest

    def read_phase_variables(
        self, previous: "VariableCheck", finished: FinishedObjects, graph: Graph
    ) -> PhaseVariables:
        """Call after `record_digests`. `previous` is the check of the phase that has ended."""
        keys, reader = previous._list_changed_keys(finished.graph), self._create_reader(graph)
        reader.finished_objects = finished
        self._earlier_readings = {key: b.clock_reading for key, b in previous._baselines.items()}
        variables = list(self.scopes.list_variables())
        prefixes = tuple(f"{name}." for key, name, _ in variables if key in keys)
        values = {
            name: value
            for _, name, value in variables
            if f"{name}.".startswith(prefixes) and name in self._latest_digests
            if not is_clock_reading(value)
        }
        reset_names = tuple(
            f"{name}." for key, name, _ in variables if key in previous._identity_tests
        )
        return PhaseVariables(
            {name: reader.compute_digest(value) for name, value in values.items()},
            self._latest_digests,
            {name for name in values if f"{name}.".startswith(reset_names)},
        )

    def _list_changed_keys(self, graph: Graph) -> set[tuple[object, str]]:
        """Call after the loop. Return the variables that are new or have changed since its end."""
        reader = self._create_reader(graph)

        def has_changed(key: tuple[object, str], value: object) -> bool:
            if key in self._identity_tests:
                return not self._identity_tests[key](value, self._create_listed_digester(reader))
            if (baseline := self._baselines.get(key)) is None:
                return True
            return (
                baseline.needs_digest(value)
                and reader.compute_digest(value) not in baseline.digests
            )

        return {key for key, _, value in self.scopes.list_variables() if has_changed(key, value)}

    def report_names(self, names: Iterable[str]) -> None:
        """Add the undeclared ones to `changed_names`."""
        self.changed_names.update(filterfalse(self._declarations.covers_name, names))

    def list_referring_names(self, graph: Graph, objects: list[Any]) -> list[str]:
        """Return the undeclared variables that reach one of `objects`."""
        if not objects:
            return []
        reader, marking_reader = self._create_reader(graph), self._create_reader(graph, objects)
        return [
            name
            for _, name, value in self._find_variables(reader)
            if reader.compute_digest(value) != marking_reader.compute_digest(value)
        ]

    def _list_loader_names(self, graph: Graph) -> Iterator[str]:
        """Nothing verifies the state_dict of a library's loader, unless it supplies the batches."""
        for loader in filter(is_library_loader, (o.root for o in graph.owners if o.is_object)):
            if id(loader) not in map(id, self._list_verified_objects()):
                yield f"state/{self._origins.find_path(loader)}{LOADER_SUFFIX}"

    def _record_baseline(
        self, reader: VariableReader, variable: Variable, early_digests: dict[str, int | None]
    ) -> None:
        key, name, value = variable
        digests = [reader.compute_digest(value)]
        if not self._wrapper_types.keys().isdisjoint(reader.reached_exempt_ids):
            self._wrapper_keys.add(key)
        stored_digest = reader.compute_stored_digest(value, digests[0])
        if reader.has_state_data:
            is_initial = (
                name in self._initial_content_digests and early_digests.get(name) == stored_digest
            )
            digests.append(
                self._initial_content_digests[name]
                if is_initial
                else reader.compute_content_digest(value)
            )
        slot_descriptor = value if type(value) is MemberDescriptorType else None
        clock_reading = self._earlier_readings.get(key)
        is_inherited = clock_reading is not None and is_later_reading(value, clock_reading)
        if not is_inherited:
            clock_reading = value if is_in_clock_range(value) else None
        self._baselines[key] = VariableBaseline(name, digests, clock_reading, slot_descriptor)
        if not (is_inherited or is_clock_reading(value)):
            self._latest_digests[name] = stored_digest

    def _create_reader(self, graph: Graph, skipped: Iterable[object] = ()) -> VariableReader:
        exempt_objects = [*list_global_generators(), *self._list_verified_objects(), *skipped]
        exempt_types = self._wrapper_types | {id(value): type(value) for value in exempt_objects}
        digester = (Digester if self._is_released else VariableDigester)(self._is_job_module)
        if isinstance(digester, VariableDigester):
            digester.reads_positions = self._rules_version >= 5
        immutable_indexes = [] if self._is_released else list_immutable_indexes(graph)
        objects = StateObjects(graph, self._origins, immutable_indexes)
        return VariableReader(digester, self.scopes, objects, exempt_types, self._exempt_indexes)

    def _list_variables(self, reader: VariableReader) -> Iterator[Variable]:
        for origin, value in reader.state_objects.list_unsaved_objects():
            yield Variable(("<state>", origin), f"state/{origin}", value)
        yield from self.scopes.list_variables()

    def _find_variables(self, reader: VariableReader) -> Iterator[Variable]:
        for variable in self._list_variables(reader):
            if not self._declarations.covers_name(variable.name) and reader.is_read(variable.value):
                self.scopes.add_instance(variable)
        reader.compute_digest(reader.state_objects.list_classes())
        return self._follow_code(reader, self._list_variables(reader))

    def _follow_code(
        self, reader: VariableReader, variables: Iterator[Variable]
    ) -> Iterator[Variable]:
        """Yield the undeclared ones, and add the scopes that the caller's digests of them reach."""
        for variable in variables:
            if not self._declarations.covers_name(variable.name):
                yield variable
            elif issubclass(type(variable.value), type | FunctionType):
                reader.digester.split_code(variable.value)
            while reader.digester.job_code:
                identity, code = reader.digester.job_code.popitem()
                self.job_code[identity] = code
                self.scopes.add_code(code)


def _is_new_state(value: Any, state: Any) -> bool:
    """The name may also be reused for something else, as in `state = optimizer.state[p]`."""
    if value is state or type(value) is not type(state):
        return False
    return not isinstance(state, dict) or value.keys() >= state.keys()
