"""What a job's tensors need to give the results of plain PyTorch, in every process."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.encoding import is_library_instance


def disable_script_optimizer() -> None:
    """TorchScript optimizes a graph after its first call in each process, which changes bits."""
    if (torch := sys.modules.get("torch")) and get_rules_version() >= 2:
        torch._C._jit_set_profiling_mode(False)  # Unlike the optimizer's flag, for all threads.


@contextmanager
def disable_persistent_workers() -> Iterator[None]:
    """A DataLoader that is created in the block starts its processes for each pass.

    Only the first pass of a persistent loader draws a seed, and a resumed job would create the
    loader again. Nothing shows whether the interrupted one would have kept it.
    """
    module = sys.modules.get("torch.utils.data")
    if module is None or get_rules_version() < 2:
        yield
        return
    original = module.DataLoader.__setattr__

    def set_attribute(loader: object, name: str, value: object) -> None:
        original(loader, name, False if name == "persistent_workers" else value)

    module.DataLoader.__setattr__ = set_attribute
    try:
        yield
    finally:
        module.DataLoader.__setattr__ = original


def copy_layout(result: Any, argument: Any) -> Any:
    """Give a collective's result the memory order of this rank's tensor, as `clone` would.

    A fused optimizer assumes that a gradient has its parameter's order, and does not check it.
    """
    if not all(is_library_instance(value, "torch", "Tensor") for value in (result, argument)):
        return result
    if argument.is_contiguous() or (result.shape, result.dtype) != (argument.shape, argument.dtype):
        return result
    ordered = sys.modules["torch"].empty_like(argument)
    defect = "a collective returns a tensor in C order, whatever the order of its argument"
    if ordered.is_contiguous() or not apply_rule(2, defect):
        return result
    return ordered.copy_(result)
