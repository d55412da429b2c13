"""Names the objects that exist before the first step, by the key path at which each is found.

A resumed job runs the same code up to there, so it finds its own object under each name.
"""

import enum
import functools
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any

import msgspec
import numpy as np
from isal import isal_zlib

from stepmark.errors import MismatchError, UsageError
from stepmark.state.codec.containers import CUSTOM_FACTORY, find_class
from stepmark.state.codec.function_keys import compute_function_key
from stepmark.state.codec.instances import find_constant_name, get_class_name
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import get_address
from stepmark.state.snapshot.attributes import AttributeTracker
from stepmark.state.snapshot.fingerprints import JobContext
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    Array,
    AttributeTable,
    Composite,
    Node,
    Structure,
    Value,
    list_reachable,
)
from stepmark.state.snapshot.functions import compute_function_digests
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.outlines import encode_outline
from stepmark.state.snapshot.paths import ATTRIBUTES, SUBMODULES, index_paths, join_attribute_path
from stepmark.state.snapshot.portable_paths import find_portable_paths, list_unordered_members
from stepmark.state.torch.callables import list_hooks

_WRAPPER_FLAG = "_wrapped_by_lr_sched"


class Target:
    """The graph of a live state that a restore may write into."""

    def __init__(
        self, state: object, graph: Graph | None = None, *, has_attributes: bool = True
    ) -> None:
        self.graph = graph or Graph("target")
        self.root = self.graph.add_root("state", state)
        for owner in self.graph.iterate_owners() if has_attributes else ():
            members = owner.members.items()
            # A step may come to refer to a submodule, which then needs an origin.
            submodules = {key: item for key, item in members if key and "_modules" in vars(item)}
            extra = {SUBMODULES: submodules} if submodules else {}
            self.graph.add_table(owner, owner.read_attributes() | extra)

    def list_objects(self, *, open_objects: bool = False) -> dict[str, Any]:
        """Return the objects whose identity matters, by key path."""
        graph = self.graph
        return {
            path: graph.objects[index]
            for path, index in index_paths(
                graph.nodes, self.root, graph.tables, open_objects=open_objects
            ).items()
            if id(graph.objects[index]) in graph.references
            or graph.nodes[index].kind in ("reference", "global")
        }


class Origins:
    """Create it before any restore. `program` identifies the job's arguments and code."""

    @suspend_garbage_collection()
    def __init__(self, state: object, program: str, job: JobContext) -> None:
        self.target = Target(state, Graph("initial"))
        self._state, self.program = state, program
        self.classes = self.target.graph.classes
        self._has_nested_owners = self.target.graph.has_nested_owners
        self.objects: dict[str, Any] = {}
        # By id: the origin, the address of an array's data, and what keeps the id unique.
        self._entries: dict[int, tuple[str, int | None, Any]] = {}
        for path, value in self.target.list_objects().items():
            self.add_object(path, value)
        # By key path, the origin and class of each object that a restore could not create.
        self._replaceable = {
            path: (self._entries[id(value)][0], type(value))
            for path, value in self.objects.items()
            if (reference := self.target.graph.references.get(id(value)))
            and requires_target(self.target.graph.nodes[reference[0]])
        }
        self._submodules = {
            location: (origin, type(module))
            for location, module in self._list_submodules(self.target.graph)
            if (origin := self.find_path(module)) is not None
        }
        graph = self.target.graph
        self.attributes = AttributeTracker(graph, self.find_path, job)
        self._initial_functions = {
            compute_function_key(value): value for value in self.attributes.opaque_objects.values()
        }
        self._returned_origins = set(map(self.find_path, _list_returned_modules(graph)))
        self._initial_submodules: dict[str | None, Any] = {}
        for node, value in zip(graph.nodes, graph.objects, strict=True):
            if node.kind == "module":
                from stepmark.state.torch.submodules import InitialSubmodules

                initial = InitialSubmodules(value, self.find_path)
                self._initial_submodules[self.find_path(value)] = initial
        encode = functools.lru_cache(None, typed=True)(functools.partial(encode_outline, graph))
        self.outlines = {"": encode(self.target.root)} | {
            path: encode(value, graph.attributes_start)
            for path, value in self.list_attributes(graph)
        }
        self.attribute_names = {
            origin: sorted({name.rpartition(".")[2] for name in owner.read_attributes()})
            for owner in graph.owners
            if (origin := self.find_path(owner.root))
        }
        paths = find_portable_paths(graph.nodes, self.target.root, graph.tables)
        self.portable_paths = {origin: paths[origin] for origin in self.objects if origin in paths}
        encoded = isal_zlib.compress(msgspec.msgpack.encode(self.portable_paths), 1)
        self.encoded_portable_paths = encoded if self.portable_paths else b""
        self._unordered_ids = set(map(id, list_unordered_members(graph) if paths else ()))
        self._function_digests: dict[str, list[tuple[int, int]]] = {}

    def list_ambiguous_members(self) -> list[Any]:
        """Return the initial objects that a restore may fill with another member's contents."""
        ambiguous = [self.objects[o] for o, path in self.portable_paths.items() if not path]
        return [value for value in ambiguous if id(value) in self._unordered_ids]

    def select_moved_paths(self, saved_paths: dict[str, str]) -> dict[str, str]:
        """Return those that an unchanged program needs, because a set has another order now."""
        if not self._unordered_ids:
            return {}
        known_paths = {*self.objects, *self.portable_paths.values()} - {""}
        return {
            origin: path
            for origin, path in saved_paths.items()
            if path != self.portable_paths.get(origin)
            if path in known_paths or id(self.objects.get(origin)) in self._unordered_ids
        }

    def translate_origins(self, structure: Structure, saved_paths: dict[str, str]) -> list[Any]:
        """Let each origin in `saved_paths` lead to the initial object with that portable path.

        A node without one gets a new object. Return the initial objects that it may stand for.
        """
        saved = {i: origin for i, origin in structure.origins.items() if origin in saved_paths}
        initial = [(path, self.objects[origin]) for origin, path in self.portable_paths.items()]
        candidates, is_complete = self.objects | dict(initial), True
        for index, origin in saved.items():
            node, path = structure.nodes[index], saved_paths[origin]
            if path and path in candidates:
                self.objects[origin] = candidates[path]
            # Only the changed fields of an instance in an attribute are saved.
            elif requires_target(node) or (node.kind == "instance" and ATTRIBUTES in origin):
                raise MismatchError(
                    f"cannot find the initial object of state key {origin!r}, because its key "
                    "has changed or cannot be told from another; keep the earlier keys and order"
                )
            else:
                del structure.origins[index]
                is_complete = False
        if is_complete:
            return []
        kept_ids = {id(self.objects.get(origin)) for origin in structure.origins.values()}
        return [v for _, v in initial if id(v) not in kept_ids and not isinstance(v, enum.Enum)]

    def create_graph(self, mode: str) -> Graph:
        """Return an empty graph that tells the initial objects from those of the loop."""
        graph = Graph(mode)
        graph.is_initial = lambda value: self.find_path(value) is not None
        graph.list_deleted_names = self.attributes.list_deleted_names
        graph.find_submodule_changes = functools.partial(
            self.find_submodule_changes, list_roots=functools.cache(self._list_roots)
        )
        graph.select_added_fields = self.attributes.select_added_fields
        graph.find_equal_function = self._find_equal_function
        return graph

    def find_submodule_changes(
        self, root: Any, list_roots: Callable[[], list[Any]] | None = None
    ) -> Any:
        """Return the SubmoduleChanges of an initial module, or None."""
        initial = self._initial_submodules.get(origin := self.find_path(root))
        if not initial or origin is None:
            return None
        return initial.find_changes(root, self._initial_submodules, list_roots or self._list_roots)

    def _list_roots(self) -> list[Any]:
        """A `state_dict` may have a collective, and only this rank may need the roots."""
        if not self._has_nested_owners:
            graph = Graph("target")
            graph.calls_state_dict = False
            roots = [owner.root for owner in Target(self._state, graph).graph.owners]
            if self._returned_origins.issubset(map(self.find_path, roots)):
                return roots
        return [owner.root for owner in Target(self._state).graph.owners]

    def _find_equal_function(self, value: Any) -> Any:
        """Return the initial function or partial that can replace `value`, or else `value`."""
        if type(value) not in (FunctionType, functools.partial):
            return value
        initial = self._initial_functions.get(key := compute_function_key(value), value)
        return initial if compute_function_key(initial) == key else value

    def list_attributes(self, graph: Graph) -> Iterator[tuple[str, Value]]:
        """Yield the key path and the value of each attribute in the tables of `graph`."""
        for table in graph.tables:
            origin = self.find_path(graph.objects[table.owner]) or ""
            node: Any = graph.nodes[table.values[0]]
            for key, value in zip(node.keys, node.items, strict=True):
                yield join_attribute_path(origin, graph.get_object(key)), value

    def add_object(self, origin: str, value: Any) -> None:
        """An ndarray is known by its id and address alone, because any reference prevents `resize`.

        A later array can have both only after the initial one was freed. Nothing can then read
        the initial one, so it is harmless that a restore reuses it.
        """
        self.objects[origin] = value
        if self.find_path(value) is None:
            address = find_address(value)
            holder = value if address is None else type(value) is np.ndarray or weakref.ref(value)
            self._entries[id(value)] = origin, address, holder

    def add_code(self, job_code: Iterable[Any]) -> None:
        """Let the state come to refer to these classes and functions, which may be local ones."""
        for origin, code in name_code(job_code).items():
            if type(code) is FunctionType:
                digests = self._function_digests.setdefault(origin.rstrip("'"), [])
                digests.append(compute_function_digests(code))
            self.add_object(origin, code)
            if isinstance(code, type):
                # The methods of a dataclass with slots refer to a discarded class of the same name.
                found = find_class(name := get_class_name(code))
                self.classes.setdefault(name, found if isinstance(found, type) else code)

    def select_function_digests(self, origins: Iterable[str]) -> dict[str, list[tuple[int, int]]]:
        """Return the digests of all functions with the name of one of `origins`."""
        names = dict.fromkeys(origin.rstrip("'") for origin in origins if origin[:6] == "<code>")
        return {name: digests for name in names if (digests := self._function_digests.get(name))}

    def release_objects(self) -> None:
        """Call after the restore, so that the loop frees the arrays that it rebinds."""
        self.objects, self.target = {}, Target(None)

    def find_path(self, value: Any) -> str | None:
        """Return the origin of `value`, or None if the loop has created it."""
        if id(value) not in self._entries:
            return None
        path, address, holder = self._entries[id(value)]
        if address is None:
            return path
        if holder is True:
            return path if type(value) is np.ndarray and get_address(value) == address else None
        return path if holder() is value else None

    def match_replacements(self, graph: Graph, root: Value) -> bool:
        """Let a new module or state_dict object take the origin of the one that it replaced.

        Return whether `graph` may be outdated, because another module may hold one of the two.
        """
        previous_entries = self._entries
        list_paths = functools.cache(lambda: index_paths(graph.nodes, root, graph.tables).items())
        required = {i: graph.objects[i] for i, n in enumerate(graph.nodes) if requires_target(n)}
        claimed = set(map(self.find_path, required.values()))
        for index, value in required.items():
            if self.find_path(value) is not None:
                continue
            for path in (path for path, found in list_paths() if found == index):
                origin, cls = self._replaceable.get(path, ("", None))
                if cls is type(value) and origin not in claimed:
                    claimed.add(origin)
                    self._transfer_origins({origin: value})
                    # A scheduler replaces the step method of its optimizer by a wrapper.
                    if hasattr(step := getattr(value, "__dict__", {}).get("step"), _WRAPPER_FLAG):
                        self._transfer_origins({f"{origin}{ATTRIBUTES}/step": step})
                    break
            else:
                raise create_missing_target_error(graph.nodes, root, graph.tables, index)
        for index in graph.function_indexes:
            if graph.nodes[index].kind != "global" and self.find_path(graph.objects[index]) is None:
                raise create_missing_target_error(graph.nodes, root, graph.tables, index)
        replacements = {}
        for location, module in self._list_submodules(graph):
            origin, cls = self._submodules.get(location, ("", None))
            if cls is type(module) and self.find_path(module) != origin:
                replacements[origin] = module
        if replacements:
            self._transfer_origins(replacements)
        return self._entries is not previous_entries and len(self._initial_submodules) > 1

    def _transfer_origins(self, replacements: dict[str, Any]) -> None:
        self._entries = {i: e for i, e in self._entries.items() if e[0] not in replacements}
        self._entries |= {id(value): (path, None, value) for path, value in replacements.items()}

    def _list_submodules(self, graph: Graph) -> list[tuple[tuple[str | None, str], Any]]:
        """A restore loads each into the initial one at its root's origin and its prefix."""
        return [
            ((self.find_path(owner.root), prefix), member)
            for owner in graph.owners
            for prefix, member in owner.members.items()
            if id(member) not in graph.references and "_modules" in vars(member)
        ]

    def list_owners(self, graph: Graph) -> dict[str, Any]:
        """Return the objects of the state that may have hooks or code, by origin."""
        owners = {
            f"{self.find_path(owner.root)}/{prefix}".rstrip("./"): member
            for owner in graph.owners
            for prefix, member in owner.members.items()
            if type(member).__name__ != "Parameter"
            if prefix[:-1] not in graph.added_names.get(id(owner.root), ())
        }
        for index in graph.addresses:
            node, value = graph.nodes[index], graph.objects[index]
            if type(node) is Array and node.kind != "ndarray" and list_hooks(value):
                owners[self.find_path(value) or "a new tensor"] = value
        return owners

    def label_nodes(self, graph: Graph) -> dict[int, str]:
        """Return the origin of each node that has one. Marks what a restore could not provide."""
        paths = {}
        for index, (node, value) in enumerate(zip(graph.nodes, graph.objects, strict=True)):
            if id(value) in self._entries and (path := self.find_path(value)) is not None:
                paths[index] = path
                if type(node) is Array:
                    node.has_new_memory = graph.addresses[index] != self._entries[id(value)][1]
            elif node.kind == "reference" and (name := find_constant_name(value)):
                graph.nodes[index] = Composite("constant", [], [], name)
            elif node.kind == "reference" or requires_target(node):
                node.kind = "unsaved"
            elif node.kind in ("instance", "enum") and not self._can_find_class(type(value)):
                if index < graph.attributes_start:
                    raise UsageError(
                        f"cannot save an instance of {get_class_name(type(value))} that a step has "
                        "created: another class has the same module and __qualname__, so a restore "
                        "would use that one; give each class its own __qualname__"
                    )
                node.kind = "unsaved"
        return paths

    def _can_find_class(self, cls: type) -> bool:
        name = get_class_name(cls)
        found = self.classes.get(name) or find_class(name)
        return found is cls or not isinstance(found, type)

    def forget_unreachable(self, graph: Graph) -> None:
        """Free the initial containers that the loop has dropped, and the arrays in them."""
        self._entries = {
            identity: entry
            for identity, entry in self._entries.items()
            if identity in graph.references
            or identity in graph.unchanged_ids
            or identity in self.attributes.opaque_objects
            or callable(entry[2])
            or identity in graph.opaque_references
        }


def _list_returned_modules(graph: Graph) -> list[Any]:
    """Return the modules that the state_dict of another object has."""
    nodes: list[Any] = graph.nodes
    if not any(node.kind == "module" for node in nodes):
        return []
    values = (node.items[0] for node in nodes if node.kind in STATE_DICT_KINDS)
    indexes = list_reachable(nodes, [value for value in values if type(value) is tuple])
    return [graph.objects[index] for index in indexes if nodes[index].kind == "module"]


def name_code(job_code: Iterable[Any]) -> dict[str, Any]:
    """Return the classes and functions by origin. Their order tells those of one name apart."""
    named: dict[str, Any] = {}
    for code in job_code:
        origin = f"<code>{get_class_name(code)}"
        while origin in named:
            origin += "'"
        named[origin] = code
    return named


def find_address(value: Any) -> int | None:
    """Return the address of the data of an array or a strided tensor, and None for the rest."""
    if type(value) is np.ndarray:
        return get_address(value)
    torch = sys.modules.get("torch")
    is_tensor = torch and type(value) in (torch.Tensor, torch.nn.Parameter)
    return value.data_ptr() if torch and is_tensor and value.layout is torch.strided else None


def requires_target(node: Node) -> bool:
    """Whether `node` involves user code, and so can be restored only into an existing object."""
    return type(node) is Composite and (
        node.kind in STATE_DICT_KINDS
        or (node.kind == "defaultdict" and node.detail == CUSTOM_FACTORY)
    )


def create_missing_target_error(
    nodes: list[Node], root: Value, tables: list[AttributeTable], index: int
) -> UsageError:
    node: Any = nodes[index]
    paths = [path for path, found in index_paths(nodes, root, tables).items() if found == index]
    location = f"state key {paths[0]!r}" if paths else "a state_dict or the cursor"
    is_mapping = node.kind == "defaultdict"
    name = "defaultdict with a custom default_factory" if is_mapping else f"{node.detail} object"
    return UsageError(
        f"{location} holds a {name}, but the initial state has no separate object of that type "
        "there to restore it into; create it before the first step, or store plain data such as "
        "its state_dict()"
    )
