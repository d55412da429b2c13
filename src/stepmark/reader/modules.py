"""Reads a saved module as if neither DistributedDataParallel nor torch.compile had wrapped it."""

from collections import OrderedDict
from typing import Any

from stepmark.state.snapshot.builder import Builder

# Among the saved attributes of a module, this one identifies DistributedDataParallel.
_DDP_ATTRIBUTE = "require_backward_grad_sync"


class ModuleWeights(OrderedDict[str, Any]):
    attributes: dict[str, Any]
    """The plain attributes of the module and its submodules, by unwrapped name."""

    def __reduce__(self) -> Any:
        """`torch.load` accepts only known classes."""
        return OrderedDict(self).__reduce__()


class UnwrappingBuilder(Builder):
    def read_module(self, state_dict: Any, *other_items: Any) -> ModuleWeights:
        attributes = other_items[1] if len(other_items) > 1 else {}

        def unwrap_name(name: str) -> str:
            prefix, parts = "", []
            for part in name.split("."):
                is_ddp = part == "module" and prefix + _DDP_ATTRIBUTE in attributes
                if part != "_orig_mod" and not is_ddp:
                    parts.append(part)
                prefix += f"{part}."
            return ".".join(parts)

        weights = ModuleWeights((unwrap_name(name), value) for name, value in state_dict.items())
        weights.attributes = {unwrap_name(name): value for name, value in attributes.items()}
        return weights
