"""Saves and restores what the job's loop has changed outside `state`.

When the loop asks for its first batch, a baseline records every object that its live variables
reach. A snapshot then holds the differences from the baseline, as a list of changes. A resumed job
builds the same baseline, and applies the changes to it.
"""

import contextlib
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.instances import get_class_name, get_package, is_immutable
from stepmark.state.codec.library_objects import has_data_fields, is_resource
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins, find_address
from stepmark.state.torch.callables import list_hooks
from stepmark.state.variables import frames, iterators
from stepmark.state.variables.accessors import MODULE_NAMES, get_accessors
from stepmark.state.variables.inspection import Global, Inspector, Locals, write_field
from stepmark.state.variables.late_modules import ChangeFields, LateModules

CHANGED = object()
"""In a baseline, it differs from every value."""
BINDING_SUFFIX = "<binding>"
_MEMBER_INFIX = "<member>"


@dataclass(slots=True, eq=False)
class Baseline:
    path: str
    value: Any
    fields: dict[Any, Any]
    links: dict[Any, Any]
    digest: object = None
    is_opaque: bool = False
    was_in_state: bool = False
    library_path: str | None = None
    """The path of the library object without which the job's variables do not reach this one."""


class Variables:
    """Created inside Worker.steps. Objects that exist by then get an origin before any restore."""

    def __init__(
        self,
        state: object,
        origins: Origins,
        is_job_module: Callable[[str], bool],
        is_enabled: bool,
    ) -> None:
        self.state, self.origins, self.is_enabled = state, origins, is_enabled
        self.inspector = Inspector(is_job_module)
        self.late_modules = LateModules(self.inspector, origins.program)
        self.baselines: dict[int, Baseline] = {}
        self.by_path: dict[str, Baseline] = {}
        self.unsaved: dict[str, str] = {}
        """The type of each value that the last snapshot lacks, by path."""
        self.running_packages: set[str] = set()
        self.code_objects: set[types.CodeType] = set()
        self.module_names = set(sys.modules)
        self._state_code: dict[str, Any] = {}
        self._locals: dict[str, Locals] = {}
        graph = origins.target.graph
        self._walk_objects(self.list_roots(graph, origins.list_owners(graph)), "<before steps>")
        self._early_ids = {
            path: {name: id(value) for name, value in self.by_path[path].fields.items()}
            for path in self._locals
        }
        self.baselines, self.by_path = {}, {}

    def record_baseline(self, graph: Graph, owners: dict[str, Any]) -> None:
        """Call at the request for the first batch, with the graph of the state."""
        self._locals.clear()
        self._walk_objects(self.list_roots(graph, owners), "<before loop>")
        for baseline in self.baselines.values() if self.is_enabled else ():
            if self.is_unreadable_iterator(baseline.value):
                baseline.digest = CHANGED
            elif baseline.digest is None:
                baseline.digest = self.inspector.compute_digest(baseline.value)
        for path, scope in self._locals.items():
            self._mark_derived_variables(scope, self._early_ids.get(path, {}))

    def list_roots(self, graph: Graph, owners: dict[str, Any]) -> dict[str, Any]:
        """Return the loops' iterators, the job's frames, and the code and objects of the state."""
        loops: list[Any] = []
        roots: dict[str, Any] = {}
        for frame in frames.list_frames():
            if self.inspector.is_job_frame(frame):
                path = frame.f_code.co_name + "()"
                while path in roots:
                    path += "'"
                if path not in self._locals:
                    names = [n for n, v in frames.read_locals(frame).items() if v is self.state]
                    self._locals[path] = Locals(frame, names)
                roots[path] = self._locals[path]
                roots[path].frame = frame
                self.code_objects.add(frame.f_code)
                if not self.baselines:
                    self.inspector.used_names.update(frame.f_code.co_names)
            elif not roots or (package := frames.get_package(frame)) == "stepmark":
                continue
            else:
                self.running_packages.add(package)
            loops += frames.list_loop_iterators(frame)
        self.inspector.state_ids = state_ids = graph.list_saved_ids()
        roots |= {f"state/{path}": obj for path, obj in owners.items() if id(obj) not in state_ids}
        if not self.baselines:
            self._state_code = graph.classes | {
                f"state/{self.origins.find_path(graph.objects[index])}": graph.objects[index]
                for (index,) in graph.opaque_references.values()
            }
            for path, owner in owners.items():
                self._state_code[get_class_name(type(owner))] = type(owner)
                for index, hook in enumerate(list_hooks(owner)):
                    self._state_code[f"state/{path}<hook {index}>"] = hook
            self._state_code |= {n: sys.modules[n] for n in MODULE_NAMES if n in sys.modules}
        roots |= self._state_code
        return {f"<loop {index}>": iterator for index, iterator in enumerate(loops)} | roots

    def list_owners(self) -> dict[str, Any]:
        """Return the modules, optimizers and tensors outside the state, which may have hooks."""
        return {
            baseline.path: baseline.value
            for identity, baseline in self.baselines.items()
            if identity not in self.inspector.state_ids and not baseline.was_in_state
            if any(hasattr(type(baseline.value), name) for name in ("zero_grad", "register_hook"))
        }

    def is_unreadable_iterator(self, value: object) -> bool:
        """Whether it may have advanced unseen. A running one passes the batches on."""
        cls = type(value)
        if cls is types.GeneratorType or not issubclass(cls, Iterator) or is_resource(value):
            return False
        is_opaque = self.inspector.read_contents(value) is None
        return is_opaque and get_package(cls) not in self.running_packages

    def apply_changes(self, changes: list[ChangeFields]) -> None:
        """Each change has the fields of a Change, with the key and value as objects."""
        self.late_modules.apply_changes(changes)
        for action, path, key, value in changes:
            if action == "refuse":
                raise MismatchError(describe_refusal(path, value))
            if action in ("advance", "import", "define") or not (
                baseline := self.by_path.get(path)
            ):
                continue
            baseline.fields[key] = CHANGED
            if action != "delete":
                write_field(baseline.value, key, value)
            elif type(baseline.value) is not Global:
                with contextlib.suppress(AttributeError):
                    delattr(baseline.value, key)
        zips = [entry.value for entry in self.baselines.values() if type(entry.value) is zip]
        for _, path, description, position in (c for c in changes if c[0] == "advance"):
            iterator = self.by_path[path].value if path in self.by_path else None
            if iterators.describe_iterator(iterator).startswith(description):
                iterators.write_position(iterator, position, zips)
            else:
                raise MismatchError(describe_refusal(path, description.partition("[")[0]))

    def list_unsaved(self) -> list[str]:
        opaque = {
            baseline.path: type(baseline.value).__name__
            for baseline in self.baselines.values()
            if baseline.is_opaque and baseline.digest is None and not is_resource(baseline.value)
            if not issubclass(type(baseline.value), type | types.ModuleType | types.GeneratorType)
        }
        return [f"{path} ({name})" for path, name in (self.unsaved | opaque).items()]

    def name_member(self, value: object) -> None:
        """Give an origin to an initial object inside a large container, which has no baseline."""
        for identity, index in self.inspector.indexes.items():
            if identity in self.baselines and (position := index.find_member(value)) is not None:
                path = f"{self.baselines[identity].path}{_MEMBER_INFIX}{position}"
                self.origins.add_object(path, value)
                del self.origins.objects[path]

    def resolve_members(self, origins: Iterable[str]) -> None:
        for origin in origins:
            path, _, position = origin.rpartition(_MEMBER_INFIX)
            if path in self.by_path:
                with contextlib.suppress(LookupError):  # Changed code may create fewer objects.
                    members = self.inspector.indexes[id(self.by_path[path].value)].members
                    self.origins.add_object(origin, members[int(position)])

    def ignore_library_object(self, library_path: str) -> None:
        """Some of its changes cannot be saved, and the others alone would leave it inconsistent."""
        for baseline in self.baselines.values():
            if baseline.library_path == library_path:
                baseline.fields, baseline.links = {}, {}
                baseline.is_opaque, baseline.digest = True, None

    def _walk_objects(self, roots: dict[str, Any], origin_prefix: str) -> None:
        """Library objects come last, so that they own only what the job reaches in no other way."""
        self.inspector.library_objects.clear()
        opaque = self._add_baselines(roots, origin_prefix, None)
        for baseline in opaque:
            path, value = baseline.path, baseline.value
            is_loaded = hasattr(type(value), "load_state_dict")
            if not is_loaded and has_data_fields(value, self.inspector.is_job_module):
                self.inspector.library_objects[id(value)] = self.baselines.pop(id(value)).value
                library_path = baseline.library_path or path
                opaque += self._add_baselines({path: value}, origin_prefix, library_path)

    def _add_baselines(
        self, roots: dict[str, Any], origin_prefix: str, library_path: str | None
    ) -> list[Baseline]:
        """Return those of the opaque objects."""
        pending, opaque = list(roots.items())[::-1], []
        while pending:
            path, value = pending.pop()
            if type(value) is Global:
                path = f"{value.namespace.get('__name__')}.{value.name}"
            if type(value) in (Global, types.CellType):
                path += BINDING_SUFFIX
            if id(value) not in self.baselines:
                self.baselines[id(value)] = baseline = self._create_baseline(path, value)
                baseline.library_path = library_path
                if baseline.is_opaque:
                    opaque.append(baseline)
                fields = {} if get_accessors(value) else baseline.fields
                children = [*baseline.links.items(), *fields.items()]
                for index, (key, child) in reversed(list(enumerate(children))):
                    if not is_immutable(child):
                        pending.append((join_variable_path(baseline, key, index), child))
            self.by_path[path] = self.baselines[id(value)]
            if id(value) not in self.inspector.state_ids and type(value) not in (Locals, Global):
                self.origins.add_object(origin_prefix + path, value)
        return opaque

    def _create_baseline(self, path: str, value: Any) -> Baseline:
        if id(value) in self.inspector.state_ids:
            return Baseline(path, value, {}, {}, CHANGED, was_in_state=True)
        if issubclass(type(value), type):
            # The methods of a dataclass with slots refer to a discarded class of the same name.
            self.origins.classes.setdefault(get_class_name(value), value)
        elif type(value) is types.FunctionType:
            self.code_objects.add(value.__code__)
        fields, links = (contents := self.inspector.read_contents(value)) or ({}, {})
        # Only load_state_dict can keep the fields consistent with an iterator or a file.
        is_loaded = path.startswith("state/") and hasattr(type(value), "state_dict")
        if is_loaded and any(issubclass(type(field), Iterator) for field in fields.values()):
            return Baseline(path, value, {}, {}, is_opaque=True)
        return Baseline(path, value, fields, links, is_opaque=contents is None)

    def _mark_derived_variables(self, scope: Locals, early_ids: dict[str, int]) -> None:
        """After `start = state["step"]`, a resumed job would have another `start`."""
        fields = self.baselines[id(scope)].fields
        for name in frames.find_derived_names(scope.frame.f_code, scope.state_names) & set(fields):
            value = fields[name]
            if early_ids.get(name) == id(value):
                continue
            fields[name] = CHANGED
            if (baseline := self.baselines.get(id(value))) is None:
                continue
            if type(value) in CONTAINERS or find_address(value) is not None:
                baseline.digest = CHANGED
            elif issubclass(type(value), Iterator) and not iterators.is_restorable(value):
                baseline.is_opaque, baseline.digest = True, None  # The job has positioned it.


def join_variable_path(owner: Baseline, key: object, index: int = 0) -> str:
    """A key that has no stable text is named by its index."""
    if type(owner.value) in (Global, types.CellType):
        return owner.path.removesuffix(BINDING_SUFFIX)
    if type(key) is str and type(owner.value) not in CONTAINERS:
        return f"{owner.path}.{key}"
    return f"{owner.path}[{repr(key) if type(key) in (str, int) else f'<key {index}>'}]"


def describe_refusal(path: str, type_name: str) -> str:
    return (
        f"the loop had advanced or changed {path} ({type_name}), which a resume cannot repeat; "
        "keep its position in the state, and compute each item from that"
    )
