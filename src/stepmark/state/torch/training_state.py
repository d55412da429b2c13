"""Undoes `zero_grad()`, `train()` and `eval()` between Worker.steps and a resume's first batch."""

from typing import Any

from stepmark.state.snapshot.format import Array
from stepmark.state.snapshot.graph import Graph


class TrainingState:
    """The gradients and modes in `graph`, the restored state. It copies no tensor."""

    def __init__(self, graph: Graph) -> None:
        self._gradients: list[tuple[Any, Any]] = []
        self._modes: list[tuple[Any, bool]] = []
        for node, value in zip(graph.nodes, graph.objects, strict=True):
            if type(node) is Array and node.grad is not None:
                self._gradients.append((value, value.grad))
            elif node.kind == "module":
                self._modes += [(module, module.training) for module in value.modules()]

    def restore_values(self) -> None:
        for tensor, gradient in self._gradients:
            if tensor.grad is None:
                tensor.grad = gradient
        for module, is_training in self._modes:
            if module.training != is_training:
                module.training = is_training
