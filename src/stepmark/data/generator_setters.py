"""Reports the calls that seed or restore a global generator, in the thread that makes them.

A comparison of states misses them: a function that seeds ends in the same state when it is
repeated, and one that restores the state leaves no change at all.
"""

import functools
import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

setter_observer: ContextVar[Callable[[str], None] | None] = ContextVar("observer", default=None)
"""It gets the generator's name before the call has any effect."""

_TORCH_SETTERS = ("seed", "manual_seed", "set_rng_state")
_SETTERS = {
    "random": ("random", ("seed", "setstate")),
    "numpy.random": ("numpy.random", ("seed", "set_state", "set_bit_generator")),
    "torch": ("torch", _TORCH_SETTERS),
    "torch.random": ("torch", _TORCH_SETTERS),
}
"""By module: the name of its generator, and its functions."""
_observed_modules: set[str] = set()


def observe_setters() -> None:
    """Wrap the functions of the modules that have been imported since the last call."""
    for module_name in _SETTERS.keys() - _observed_modules:
        generator_name, names = _SETTERS[module_name]
        module = sys.modules.get(module_name)
        if all(hasattr(module, name) for name in names):  # Another thread may be importing it.
            _observed_modules.add(module_name)
            for name in names:
                wrapper = _wrap_setter(getattr(module, name), generator_name)
                wrapper.__module__, wrapper.__qualname__ = module_name, name  # For pickle.
                setattr(module, name, wrapper)


def _wrap_setter(setter: Callable[..., Any], generator_name: str) -> Callable[..., Any]:
    @functools.wraps(setter)
    def call_setter(*arguments: Any, **options: Any) -> Any:
        if observer := setter_observer.get():
            observer(generator_name)
        return setter(*arguments, **options)

    return call_setter
