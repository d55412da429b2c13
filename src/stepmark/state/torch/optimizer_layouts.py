"""Saves which containers an optimizer has, once a step has replaced one or has stored an alias.

A restore binds them before any `load_state_dict`, and `OptimizerContainers` then keeps them.
"""

import sys
from collections import Counter, defaultdict
from typing import Any
from weakref import WeakValueDictionary

from stepmark.encoding import is_library_instance
from stepmark.state.snapshot.format import (
    STATE_DICT_KINDS,
    OptimizerContainer,
    Structure,
    list_reachable,
)
from stepmark.state.snapshot.graph import Graph
from stepmark.state.torch.optimizer_containers import get_field
from stepmark.state.variables.digest import Digester

_FIELDS = ("state", "param_groups")
_HOOKS_FIELD = "_optimizer_load_state_dict_pre_hooks"


class OptimizerLayouts:
    """Names the containers of the optimizers in `objects`, by their origin and their slot."""

    def __init__(self, objects: dict[str, Any]) -> None:
        self._containers = _name_containers(objects)
        names = _index_names(self._containers)
        self._initial_layouts = {
            origin: _describe_layout(optimizer, names, {})
            for origin, optimizer in _select_optimizers(objects).items()
        }
        self._optimizers = WeakValueDictionary(
            {id(v): v for v in _select_optimizers(objects).values()}
        )
        self._shared_slots = self._list_shared_slots()
        self.replaced_containers: list[Any] = []
        """Those that the last snapshot found replaced. A restore refills and binds them again."""

    def has_replaced_container(self, values: list[Any]) -> bool:
        """Whether `values` still reach one, which would come back into use at a restore."""
        ids, found = set(map(id, self.replaced_containers)), []

        def identify_object(value: object) -> str | None:
            found.append(id(value) in ids)
            return "tensor" if is_library_instance(value, "torch", "Tensor") else None

        Digester(lambda _: False).compute_digest(values, identify_object, ids)
        return any(found)

    def list_detached_wrappers(self) -> list[Any]:
        """An own `state_dict` may rely on another optimizer, which has dropped a container."""
        slots = self._shared_slots - self._list_shared_slots()
        optimizers = (self._optimizers[i] for i, _ in slots if i in self._optimizers)
        return [o for o in optimizers if type(o).state_dict.__module__ != "torch.optim.optimizer"]

    def describe_layouts(self, graph: Graph, structure: Structure) -> None:
        optimizers = {
            index: graph.objects[index]
            for index in structure.origins
            if graph.nodes[index].kind == "optimizer"
        }
        current = _name_containers({structure.origins[i]: o for i, o in optimizers.items()})
        used_ids = [set(map(id, current.values())), graph.references, graph.unchanged_ids]
        names, self.replaced_containers = _index_names(self._containers), []
        # A container takes the name of the unused one that it has replaced. A restore then refills
        # the initial one, so an alias in process_local stays valid.
        for slot, container in current.items():
            previous_id = id(self._containers.get(slot, container))
            if id(container) not in names and not any(previous_id in ids for ids in used_ids):
                self.replaced_containers.append(self._containers[slot])
                names[id(container)] = names.pop(previous_id)
                self._containers = {
                    name: container if id(value) == previous_id else value
                    for name, value in self._containers.items()
                }
        names = {i: f"<new>{slot}" for i, slot in _index_names(current).items()} | names
        structure.optimizer_layouts = {
            index: layout
            for index, optimizer in optimizers.items()
            if (layout := _describe_layout(optimizer, names, graph.references))
            != self._initial_layouts.get(structure.origins[index])
        }

    def _list_shared_slots(self) -> set[tuple[int, str]]:
        """Return an optimizer's id and its slot, for each dict that several optimizers have."""
        ids = {
            (identity, slot): id(container)
            for identity, optimizer in self._optimizers.items()
            for slot, container in _list_slots(vars(optimizer)).items()
            if slot != "param_groups"
        }
        counts = Counter(ids.values())
        return {key for key, container_id in ids.items() if counts[container_id] > 1}


class LayoutRestore:
    """Binds the saved containers, and adds those that are nodes to `targets`.

    Attributes:
        group_indexes: The nodes of the groups that it has added to `targets`.
        loaded_indexes: The nodes that are part of a state_dict.
    """

    def __init__(
        self, structure: Structure, objects: dict[str, Any], targets: dict[int, Any]
    ) -> None:
        self._layouts = [
            (targets[index], layout)
            for index, layout in structure.optimizer_layouts.items()
            if index in targets
        ]
        self.group_indexes: set[int] = set()
        self.loaded_indexes: set[int] = set()
        if not self._layouts:
            return
        nodes: list[Any] = structure.nodes
        roots = [node.items[0] for node in nodes if node.kind in STATE_DICT_KINDS]
        self.loaded_indexes = list_reachable(nodes, [r for r in roots if type(r) is tuple])
        self._containers, self._targets = _name_containers(objects), targets
        self._target_ids = set(map(id, targets.values()))
        initial_slots = [
            _list_slots({name: get_field(optimizer, name) for name in _FIELDS})
            for optimizer, _ in self._layouts
        ]
        for (optimizer, layout), initial in zip(self._layouts, initial_slots, strict=True):
            # An added group gets its parameters only from the load of its optimizer.
            slots = {
                slot: self._find_container(saved, initial.get(slot, ()))
                for slot, saved in layout.items()
                if slot in initial or slot == "state"
            }
            vars(optimizer).update({name: slots.pop(name) for name in _FIELDS if name in slots})
            if slots:
                optimizer.param_groups[:] = slots.values()
            if layout.keys() - initial.keys():
                vars(optimizer).get(_HOOKS_FIELD, {})[__name__] = _add_missing_groups

    def finish_groups(self, built_objects: dict[int, Any]) -> None:
        """Call it after the last load. It shares the added groups, and orders each group's keys."""
        added: dict[str, Any] = {}
        for optimizer, layout in self._layouts:
            vars(optimizer).get(_HOOKS_FIELD, {}).pop(__name__, None)
            for index, group in enumerate(groups := vars(optimizer).get("param_groups", ())):
                if (saved := layout.get(str(index))) is None or saved.params_index is None:
                    continue
                items = [item for item in group.items() if item[0] != "params"]
                items.insert(saved.params_index, ("params", group["params"]))
                if saved.name not in self._containers:
                    if saved.node is not None and saved.node not in self.loaded_indexes:
                        added[saved.name] = built_objects[saved.node]
                    groups[index] = added.setdefault(saved.name, group)
                groups[index].clear()
                groups[index].update(items)

    def _find_container(self, saved: OptimizerContainer, initial: Any) -> Any:
        if saved.name not in self._containers:
            if saved.node is not None and saved.node in self._targets:
                container = self._targets[saved.node]
            elif saved.kind == "defaultdict":
                container = defaultdict(dict, initial)
            else:
                container = list(initial) if saved.kind == "list" else dict(initial)
                if saved.params_index is not None:
                    # A load refills this list in place, and `initial` may now be in another slot.
                    container = initial | {"params": list(initial["params"])}
            self._containers[saved.name] = container
        container = self._containers[saved.name]
        # A load_state_dict must not get the container that it may clear before it reads it.
        is_unassigned = saved.node not in self._targets and saved.node not in self.loaded_indexes
        if saved.node is not None and is_unassigned and id(container) not in self._target_ids:
            self._targets[saved.node] = container
            self._target_ids.add(id(container))
            if saved.params_index is not None:
                self.group_indexes.add(saved.node)
        return container


def _add_missing_groups(optimizer: Any, state_dict: dict[str, Any]) -> None:
    """A wrapper may load `optimizer` first. The load of its own node replaces the placeholders."""
    for group in state_dict["param_groups"][len(optimizer.param_groups) :]:
        placeholders = [sys.modules["torch"].empty(0) for _ in group["params"]]
        optimizer.param_groups.append({"params": placeholders})


def _select_optimizers(objects: dict[str, Any]) -> dict[str, Any]:
    return {o: v for o, v in objects.items() if is_library_instance(v, "torch.optim", "Optimizer")}


def _list_slots(fields: dict[str, Any]) -> dict[str, Any]:
    """Return an optimizer's containers of built-in types. The slot of a group is its index."""
    state, groups = map(fields.get, _FIELDS)
    slots: dict[str, Any] = {}
    if type(state) is dict or (type(state) is defaultdict and state.default_factory is dict):
        slots["state"] = state
    if type(groups) is list and all(type(group) is dict for group in groups):
        slots |= {"param_groups": groups} | {str(i): group for i, group in enumerate(groups)}
    return slots


def _name_containers(objects: dict[str, Any]) -> dict[str, Any]:
    return {
        f"{origin}<{slot}>": container
        for origin, optimizer in _select_optimizers(objects).items()
        for slot, container in _list_slots(vars(optimizer)).items()
    }


def _index_names(containers: dict[str, Any]) -> dict[int, str]:
    """Return the first name of each container, by id."""
    return {id(container): name for name, container in reversed(containers.items())}


def _describe_layout(
    optimizer: Any, names: dict[int, str], references: dict[int, tuple[int]]
) -> dict[str, OptimizerContainer]:
    return {
        slot: OptimizerContainer(
            names[id(value)],
            type(value).__name__,
            references.get(id(value), (None,))[0],
            list(value).index("params") if slot not in _FIELDS and "params" in value else None,
        )
        for slot, value in _list_slots(vars(optimizer)).items()
    }
