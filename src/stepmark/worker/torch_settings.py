"""What a job's tensors need to give the results of plain PyTorch, in every process."""

import importlib
import os
import sys
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import Any

from stepmark.data.rules import get_rules_version
from stepmark.encoding import is_library_instance
from stepmark.errors import UsageError

COMPILED_SHAPES_NAME = "torch.compile<shapes>"


def disable_script_optimizer() -> None:
    """TorchScript optimizes a graph after its first call in each process, which changes bits."""
    if (torch := sys.modules.get("torch")) and get_rules_version() >= 2:
        torch._C._jit_set_profiling_mode(False)  # Unlike the optimizer's flag, for all threads.


def require_static_shapes(process_local: Collection[str]) -> None:
    """Make the kernel of `torch.compile` independent of the shapes that the process saw before.

    A dynamic kernel is tuned for its first sizes. Beyond the limit of recompilations, the shapes
    that come last would run eagerly.
    """
    if get_rules_version() < 3 or COMPILED_SHAPES_NAME in process_local:
        return
    if "torch" not in sys.modules:  # A step may import it.
        os.environ["TORCH_DYNAMO_AUTOMATIC_DYNAMIC_SHAPES"] = "0"
        return
    torch, dynamo = sys.modules["torch"], importlib.import_module("torch._dynamo")
    dynamo.config.automatic_dynamic_shapes = False
    dynamo.config.fail_on_recompile_limit_hit = True
    graph_class = dynamo.output_graph.OutputGraph
    original = graph_class.call_user_compiler

    def compile_static_graph(graph: object, module: object, inputs: list[object]) -> object:
        if any(isinstance(value, torch.SymInt) for value in inputs):
            raise UsageError(
                "torch.compile has dynamic shapes, as with dynamic=True or mark_dynamic. Its "
                "kernels depend on the first sizes that a process sees, so a resume may compute "
                "other bits. Pass dynamic=False, or accept that with "
                f'worker.steps(..., process_local=["{COMPILED_SHAPES_NAME}"])'
            )
        return original(graph, module, inputs)

    graph_class.call_user_compiler = compile_static_graph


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


def get_dense_strides(value: Any) -> tuple[int, ...] | None:
    """Return the strides that `clone` gives a tensor, or None for C order and any other value."""
    if not is_library_instance(value, "torch", "Tensor"):
        return None
    torch = sys.modules["torch"]
    if value.layout != torch.strided or value.is_nested or value.is_contiguous():
        return None
    dense = torch.empty_like(value, device="meta")
    return None if dense.is_contiguous() else dense.stride()


def copy_with_strides(result: Any, strides: tuple[int, ...]) -> Any:
    if not is_library_instance(result, "torch", "Tensor"):
        return result
    return result.new_empty_strided(result.shape, strides).copy_(result)
