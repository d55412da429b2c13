"""The flags of a module in `reshard`, which its function neither gets nor returns."""

from collections.abc import Collection, Iterable
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.resharding.module_nodes import list_entries, list_runtime_values
from stepmark.state.resharding.old_values import find_entry
from stepmark.state.resharding.parts import OldSnapshot
from stepmark.state.snapshot.format import Structure, get_node_index


class ModuleFlags:
    """Those of one old rank. Create it before the values at `keys` are removed."""

    def __init__(self, snapshot: OldSnapshot, keys: Collection[str]) -> None:
        structure, self._rank = snapshot.structure, snapshot.rank
        # By key path, and then by the qualified name of a submodule or parameter.
        self._modes: dict[str, dict[str, bool]] = {}
        self._gradient_flags: dict[str, dict[str, bool]] = {}
        for key in keys:
            entry = find_entry(structure, key)
            index = get_node_index(entry[0].items[entry[1]]) if entry else -1
            node: Any = structure.nodes[index] if index in structure.origins else None
            if node and node.kind == "module":
                modes = list_entries(structure, node.items[1])["training"]
                self._modes[key] = snapshot.read_value(modes)
                self._gradient_flags[key] = _list_changed_gradient_flags(structure, index)

    def compare_with(self, other: "ModuleFlags") -> list[tuple[str, str]]:
        """Refuse different gradient flags. Return the submodules whose modes differ."""
        for key, flags in self._gradient_flags.items():
            if differences := flags.items() ^ other._gradient_flags.get(key, {}).items():
                raise MismatchError(
                    f"the steps have changed requires_grad of {min(differences)[0]!r} in state key "
                    f"{key!r} differently on the old ranks {self._rank} and {other._rank}; make "
                    "that change on all ranks"
                )
        return [
            (key, name)
            for key, modes in self._modes.items()
            for name, mode in modes.items()
            if other._modes.get(key, {}).get(name) != mode
        ]

    def remove_modes(self, submodules: Iterable[tuple[str, str]]) -> None:
        for key, name in submodules:
            self._modes[key].pop(name, None)

    def apply_to(self, key: str, module: Any) -> None:
        if key not in self._modes:
            return
        for name, submodule in module.named_modules():
            submodule.training = self._modes[key].get(name, submodule.training)
        for name, parameter in module.named_parameters():
            parameter.requires_grad = self._gradient_flags[key].get(name, parameter.requires_grad)


def _list_changed_gradient_flags(structure: Structure, index: int) -> dict[str, bool]:
    if structure.trainable_nodes is None:
        return {}
    nodes: list[Any] = structure.nodes
    trainable_indexes, flags = set(structure.trainable_nodes), {}
    for name, value in list_runtime_values(structure, index, "parameters").items():
        if type(value) is tuple:
            node = nodes[value[0]]
            flag = node.items[3] if node.kind == "DTensor" else node.requires_grad
            if flag != (value[0] in trainable_indexes):
                flags[name] = flag
    return flags
