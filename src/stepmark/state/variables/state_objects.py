"""Recognizes the objects of the state, and views of their memory, in the job's variables."""

import bisect
import datetime
import functools
from collections.abc import Iterable, Iterator
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.state.codec.jax_values import is_tree_definition_class
from stepmark.state.memory.ranges import describe_array, get_layout
from stepmark.state.snapshot.capture import Region, group_regions
from stepmark.state.snapshot.format import Composite, list_reachable
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins, requires_target
from stepmark.state.torch.callables import list_hooks
from stepmark.state.variables.library_values import is_tokenizer_backend, read_tokenizer_backend

_CONSTANT_KINDS = ("enum", "global")


def list_immutable_indexes(graph: Graph) -> list[int]:
    """Return the libraries' values that a copy can replace, because nothing changes them."""
    return [
        index
        for index, node in enumerate(graph.nodes)
        if node.kind in ("jax.Array", "reduced", "instance") and _is_immutable(graph, index)
    ]


def _is_immutable(graph: Graph, index: int) -> bool:
    kind, value = graph.nodes[index].kind, graph.objects[index]
    cls: Any = type(value)
    if kind != "reduced":
        return kind == "jax.Array" or is_tree_definition_class(cls)
    return (
        cls.__hash__ not in (None, object.__hash__)
        or isinstance(value, datetime.tzinfo)
        or is_library_instance(value, "pandas", "Index")
    )


class StateObjects:
    """A restore refills the state's initial objects, so a variable may refer to those.

    Attributes:
        lost_alias_count: Counts the other objects of the state that `identify_object` has met.
            A restore creates them anew, which separates them from the variable.
    """

    def __init__(
        self, graph: Graph, origins: Origins, immutable_indexes: Iterable[int] = ()
    ) -> None:
        """The immutable nodes and their parts count as constants."""
        self.lost_alias_count = 0
        self._graph, self._origins = graph, origins
        self._owner_ids = {id(item) for owner in graph.owners for item in owner.members.values()}
        # A restore refills the parameter groups too, although they have no nodes.
        self._group_paths = {
            id(group): f"{origins.find_path(owner.root)}<group {index}>"
            for owner in graph.owners
            if graph.nodes[graph.references[id(owner.root)][0]].kind == "optimizer"
            for index, group in enumerate(vars(owner.root).get("param_groups", ()))
        }
        roots = [(index,) for index in immutable_indexes]
        self._constant_indexes = list_reachable(graph.nodes, roots, self._may_be_constant)
        self._ids = (self._owner_ids | graph.unchanged_ids).union(
            identity
            for identity, (index,) in graph.references.items()
            if graph.nodes[index].kind not in _CONSTANT_KINDS
            if index not in self._constant_indexes
        )

    def __contains__(self, value: object) -> bool:
        return id(value) in self._ids

    def list_ids(self) -> set[int]:
        return self._ids.union(self._group_paths)

    def list_classes(self) -> list[type]:
        owners = (member for owner in self._graph.owners for member in owner.members.values())
        return [*self._graph.classes.values(), *map(type, owners)]

    def list_unsaved_objects(self) -> Iterator[tuple[str, Any]]:
        """Yield the origin and the value of each hook, function or other object that only stays."""
        for (index,) in self._graph.opaque_references.values():
            if (origin := self._origins.find_path(value := self._graph.objects[index])) is not None:
                is_wrapped = is_tokenizer_backend(value) and self._is_wrapped_backend(value)
                yield origin, read_tokenizer_backend(value) if is_wrapped else value
        for node, value in zip(self._graph.nodes, self._graph.objects, strict=True):
            if node.kind == "defaultdict" and requires_target(node):
                yield f"{self._origins.find_path(value)}<factory>", value.default_factory
        for origin, owner in self._origins.list_owners(self._graph).items():
            for index, hook in enumerate(list_hooks(owner)):
                module_name = str(getattr(getattr(hook, "func", hook), "__module__", ""))
                if not module_name.startswith(("torch.", "stepmark.")):
                    yield f"{origin}<hook {index}>", hook

    def _is_wrapped_backend(self, backend: object) -> bool:
        """A module with a model of `transformers` saves that library's objects by their fields."""
        return any(
            is_library_instance(value, "transformers", "PreTrainedTokenizerBase")
            and vars(value).get("_tokenizer") is backend
            for node, value in zip(self._graph.nodes, self._graph.objects, strict=True)
            if node.kind == "instance"
        )

    def identify_owner(self, value: object) -> str | None:
        """Return the origin of the state itself, or of an object with `state_dict`."""
        origin = self._origins.find_path(value)
        return origin if origin == "" or id(value) in self._owner_ids else None

    def identify_object(self, value: Any) -> object:
        """Return what stands for `value` in a digest, or None if its contents count."""
        if id(value) in self._ids:
            if (origin := self._origins.find_path(value)) is not None:
                return origin
            self.lost_alias_count += id(value) not in self._reduction_ids
        elif found := describe_array(value.data if hasattr(type(value), "grad_fn") else value):
            node, address = found
            low, high, _ = get_layout(node)
            if low < high and (location := self._locate_memory(address + low, address + high)):
                return *location, node.dtype, node.shape, node.strides
        return self._group_paths.get(id(value))

    def _may_be_constant(self, index: int) -> bool:
        value = self._graph.objects[index]
        return self._origins.find_path(value) is None or _is_immutable(self._graph, index)

    def _locate_memory(self, start: int, end: int) -> tuple[str, int] | None:
        """Return the origin of an array that contains the range, and the offset in it."""
        position = bisect.bisect_right(self._regions, start, key=lambda region: region.end)
        if position == len(self._regions) or self._regions[position].start >= end:
            return None
        graph, has_new_member = self._graph, False
        for index in self._regions[position].members:
            if index in self._constant_indexes:
                continue
            node: Any = graph.nodes[index]
            low, high, is_dense = get_layout(node)
            address, origin = graph.addresses[index], self._origins.find_path(graph.objects[index])
            if origin is None or node.has_new_memory:
                has_new_member = True
            elif is_dense and address + low <= start and end <= address + high:
                return origin, start - address
        self.lost_alias_count += has_new_member
        return None

    @functools.cached_property
    def _reduction_ids(self) -> set[int]:
        """The parts of a library's value include constants, such as a dtype, that others share."""
        nodes, indexes = self._graph.nodes, set[int]()
        for index in reversed(range(len(nodes))):
            if type(node := nodes[index]) is Composite and (
                node.kind == "reduced" or index in indexes
            ):
                indexes.update(item[0] for item in node.items if type(item) is tuple)
        return {id(self._graph.objects[index]) for index in indexes - self._graph.addresses.keys()}

    @functools.cached_property
    def _regions(self) -> list[Region]:
        return [region for region in group_regions(self._graph) if region.start < region.end]
