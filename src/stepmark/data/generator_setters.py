"""Reports the calls that seed or restore a global generator, in the thread that makes them.

A comparison of states misses them: a function that seeds ends in the same state when it is
repeated, and one that restores the state leaves no change at all.
"""

import functools
import importlib
import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

setter_observer: ContextVar[Callable[[str], None] | None] = ContextVar("observer", default=None)
"""It gets the generator's name before the call has any effect."""

_SETTERS = {
    "random": ("seed", "setstate"),
    "numpy.random": ("seed", "set_state", "set_bit_generator"),
    # Pickle finds the originals in torch.random, so that module stays as it is.
    "torch": ("seed", "manual_seed", "set_rng_state"),
}
_observed_modules: set[str] = set()


def observe_setters() -> None:
    """Call it before the job is imported, so that each name that the job binds has a wrapper.

    Pickle refuses a function of NumPy that is no longer the one under its name.
    """
    for module_name in ("random", "numpy.random"):
        importlib.import_module(module_name)
        _observe_module(module_name)


def observe_torch_setters() -> None:
    """It has no effect outside a job, or until PyTorch has been imported."""
    if _observed_modules:
        _observe_module("torch")


def _observe_module(module_name: str) -> None:
    module, names = sys.modules.get(module_name), _SETTERS[module_name]
    # Another thread may be importing the module.
    if module_name not in _observed_modules and all(hasattr(module, name) for name in names):
        _observed_modules.add(module_name)
        for name in names:
            wrapper = _wrap_setter(getattr(module, name), module_name)
            wrapper.__module__, wrapper.__qualname__ = module_name, name  # For pickle.
            setattr(module, name, wrapper)


def _wrap_setter(setter: Callable[..., Any], generator_name: str) -> Callable[..., Any]:
    @functools.wraps(setter)
    def call_setter(*arguments: Any, **options: Any) -> Any:
        if observer := setter_observer.get():
            observer(generator_name)
        return setter(*arguments, **options)

    return call_setter
