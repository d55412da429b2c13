"""What a job's tensors need to give the results of plain PyTorch, in every process."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from stepmark.data.rules import get_rules_version
from stepmark.encoding import is_library_instance
from stepmark.worker.user_code import call_after_import

_PRELOADED_MODULES = ("torch", "torch._dynamo", "torchdata.stateful_dataloader")


def preload_torch_in_fork_server() -> None:
    """Call it after the job's import, so that loader processes do not import PyTorch in each epoch.

    The fork server preloads a script, but the job is not `__main__`. The job's own files stay out
    of the server, so each child still imports and logs them.
    """
    # The server of an earlier Python may ignore sys.path, and would import another copy.
    if sys.version_info >= (3, 14) and "torch" in sys.modules:
        from multiprocessing import forkserver

        names = forkserver._forkserver._preload_modules  # type: ignore[attr-defined]
        if names == ["__main__"]:  # Otherwise the job has called set_forkserver_preload.
            loaded_names = [name for name in _PRELOADED_MODULES if name in sys.modules]
            forkserver.set_forkserver_preload([*names, *loaded_names])


def disable_script_optimizer() -> None:
    """TorchScript optimizes a graph after its first call in each process, which changes bits."""
    if get_rules_version() >= (2 if "torch" in sys.modules else 5):
        # Unlike the optimizer's flag, this applies to all threads.
        call_after_import("torch", lambda: sys.modules["torch"]._C._jit_set_profiling_mode(False))


def wrap_communication_hooks() -> None:
    """Call it before the job's import. A DDP hook needs its wrapper with any process group."""

    def install_wrapper() -> None:
        if sys.modules["torch.distributed"].is_available():
            from stepmark.state.torch.ddp_hooks import install_hook_wrapper

            install_hook_wrapper()

    call_after_import("torch.nn.parallel.distributed", install_wrapper)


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
