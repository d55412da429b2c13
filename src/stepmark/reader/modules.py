"""Reads a saved module as if neither DistributedDataParallel nor torch.compile had wrapped it."""

from collections import OrderedDict
from typing import Any

from stepmark.state.snapshot.builder import Builder

# Among the saved attributes of a module, this one identifies DistributedDataParallel.
_DDP_ATTRIBUTE = "require_backward_grad_sync"


class ModuleWeights(OrderedDict[str, Any]):
    attributes: dict[str, Any]
    """The plain attributes of the module and its submodules, by unwrapped name."""
    parameters: dict[str, Any]
    """By unwrapped name. Those that the state_dict holds come first, under its keys."""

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
        saved = other_items[0]["parameters"] if other_items else {}
        ids = {id(parameter) for parameter in saved.values() if parameter is not None}
        entries = [*weights.items(), *((unwrap_name(name), p) for name, p in saved.items())]
        weights.parameters = {name: value for name, value in entries if id(value) in ids}
        return weights
