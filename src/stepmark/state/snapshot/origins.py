"""Names the objects that exist before the first step, by the key path at which each is found.

A resumed job runs the same code up to there, so it finds its own object under each name.
"""

import functools
import sys
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from stepmark.errors import UsageError
from stepmark.state.codec.containers import CUSTOM_FACTORY
from stepmark.state.codec.instances import get_class_name
from stepmark.state.garbage_collection import suspend_garbage_collection
from stepmark.state.memory.ranges import get_address
from stepmark.state.snapshot.format import STATE_DICT_KINDS, Array, Composite, Node, Value
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.paths import ATTRIBUTES, index_paths
from stepmark.state.snapshot.settings import encode_settings, list_settings
from stepmark.state.torch.callables import list_hooks

_WRAPPER_FLAG = "_wrapped_by_lr_sched"


class Target:
    """The graph of a live state that a restore may write into."""

    def __init__(self, state: object) -> None:
        self.graph = Graph(is_target=True)
        self.root = self.graph.add_root("state", state)

    def list_objects(self, *, open_objects: bool = False) -> dict[str, Any]:
        """Return the objects whose identity matters, by key path."""
        graph = self.graph
        return {
            path: graph.objects[index]
            for path, index in index_paths(
                graph.nodes, self.root, open_objects=open_objects
            ).items()
            if id(graph.objects[index]) in graph.references
            or graph.nodes[index].kind in ("reference", "global")
        }


class Origins:
    """Create it before any restore. `program` identifies the job's arguments and code."""

    @suspend_garbage_collection()
    def __init__(self, state: object, program: str = "") -> None:
        self.target = Target(state)
        self.program = program
        self.settings = encode_settings(list_settings(self.target.graph.nodes, self.target.root))
        self.classes = self.target.graph.classes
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
        for code in job_code:
            origin = f"<code>{get_class_name(code)}"
            while origin in self.objects:
                origin += "'"
            self.add_object(origin, code)
            if isinstance(code, type):
                # The methods of a dataclass with slots refer to a discarded class of the same name.
                self.classes.setdefault(get_class_name(code), code)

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

    def match_replacements(self, graph: Graph, root: Value) -> None:
        """Let a new module or state_dict object take the origin of the one that it replaced."""
        list_paths = functools.cache(lambda: index_paths(graph.nodes, root).items())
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
                raise create_missing_target_error(graph.nodes, root, index)
        for index in graph.function_indexes:
            if graph.nodes[index].kind != "global" and self.find_path(graph.objects[index]) is None:
                raise create_missing_target_error(graph.nodes, root, index)
        replacements = {}
        for location, module in self._list_submodules(graph):
            origin, cls = self._submodules.get(location, ("", None))
            if cls is type(module) and self.find_path(module) != origin:
                replacements[origin] = module
        if replacements:
            self._transfer_origins(replacements)

    def _transfer_origins(self, replacements: dict[str, Any]) -> None:
        self._entries = {i: e for i, e in self._entries.items() if e[0] not in replacements}
        self._entries |= {id(value): (path, None, value) for path, value in replacements.items()}

    def _list_submodules(self, graph: Graph) -> list[tuple[tuple[str | None, str], Any]]:
        """A restore loads each into the initial one at its root's origin and its prefix."""
        return [
            ((self.find_path(root), prefix), owner)
            for root, members in graph.owners
            for prefix, owner in members.items()
            if id(owner) not in graph.references and "_modules" in vars(owner)
        ]

    def list_owners(self, graph: Graph) -> dict[str, Any]:
        """Return the objects of the state that may have hooks or code, by origin."""
        owners = {
            f"{self.find_path(root)}/{prefix}".rstrip("./"): owner
            for root, members in graph.owners
            for prefix, owner in members.items()
            if type(owner).__name__ != "Parameter"
        }
        for index in graph.addresses:
            node, value = graph.nodes[index], graph.objects[index]
            if type(node) is Array and node.requires_grad and list_hooks(value):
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
            elif node.kind == "reference" or requires_target(node):
                node.kind = "unsaved"
        return paths

    def forget_unreachable(self, graph: Graph) -> None:
        """Free the initial containers that the loop has dropped, and the arrays in them."""
        self._entries = {
            identity: entry
            for identity, entry in self._entries.items()
            if identity in graph.references
            or callable(entry[2])
            or identity in graph.opaque_references
        }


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


def create_missing_target_error(nodes: list[Node], root: Value, index: int) -> UsageError:
    node: Any = nodes[index]
    paths = [path for path, found in index_paths(nodes, root).items() if found == index]
    location = f"state key {paths[0]!r}" if paths else "a state_dict or the cursor"
    is_mapping = node.kind == "defaultdict"
    name = "defaultdict with a custom default_factory" if is_mapping else f"{node.detail} object"
    return UsageError(
        f"{location} holds a {name}, but the initial state has no separate object of that type "
        "there to restore it into; create it before the first step, or store plain data such as "
        "its state_dict()"
    )
