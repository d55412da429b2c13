"""Lets changed arguments or code freeze or unfreeze a tensor, whose flag a restore sets."""

from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.state.snapshot.format import Structure


class GradientFlags:
    """Create it before any restore, with the state's initial `objects` by origin."""

    def __init__(self, objects: dict[str, Any]) -> None:
        self._flags: dict[str, bool] = {
            origin: value.requires_grad
            for origin, value in objects.items()
            if is_library_instance(value, "torch", "Tensor")
        }

    def list_trainable_nodes(self, structure: Structure) -> list[int]:
        return [index for index, origin in structure.origins.items() if self._flags.get(origin)]

    def apply_changes(self, structure: Structure, objects: dict[str, Any]) -> list[str]:
        """Call it after the restore for a changed program. Return the flags that it replaces."""
        if structure.trainable_nodes is None:
            return []
        trainable_nodes, names = set(structure.trainable_nodes), []
        for index, origin in structure.origins.items():
            flag = self._flags.get(origin)
            is_changed = flag is not None and flag != (index in trainable_nodes)
            if is_changed and (tensor := objects[origin]).requires_grad != flag:
                tensor.requires_grad, tensor.grad = flag, None  # An optimizer would still apply it.
                names.append(f"{origin}.requires_grad")
        return names
