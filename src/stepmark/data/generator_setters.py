"""Reports the calls that seed or restore a global generator, in the thread that makes them.

A comparison of states misses them: a function that seeds ends in the same state when it is
repeated, and one that restores the state leaves no change at all.
"""

import functools
import importlib
import sys
from collections.abc import Callable
from contextvars import ContextVar
from types import FunctionType
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")

setter_observer: ContextVar[Callable[[str], None] | None] = ContextVar("observer", default=None)
"""It gets the generator's name before the call has any effect."""

_SETTERS = {
    "random": ("seed", "setstate"),
    "numpy.random": ("seed", "set_state", "set_bit_generator"),
}
_TORCH_FUNCTIONS = ("seed", "manual_seed", "set_rng_state")
_TORCH_METHODS = ("seed", "manual_seed", "set_state")
_observed_modules: set[str] = set()
_torch_seed = 0
"""The initial seed that PyTorch's generator had after the last call of one of its functions."""


def observe_setters() -> None:
    """Call it before the job is imported, so that each name that the job binds has a wrapper.

    Pickle refuses a function of NumPy that is no longer the one under its name.
    """
    for module_name in _SETTERS.keys() - _observed_modules:
        module = importlib.import_module(module_name)
        _observed_modules.add(module_name)
        for name in _SETTERS[module_name]:
            wrapper = _wrap_setter(getattr(module, name), module_name)
            wrapper.__module__, wrapper.__qualname__ = module_name, name  # For pickle.
            setattr(module, name, wrapper)


def observe_torch_setters() -> None:
    """It has no effect outside a job, or until PyTorch has been imported.

    The job may have bound these functions by then, so each keeps its identity and gets new code.
    """
    global _torch_seed
    module: Any = sys.modules.get("torch.random")
    # Another thread may be importing the module.
    is_imported = all(hasattr(module, name) for name in _TORCH_FUNCTIONS)
    if _observed_modules and is_imported and "torch" not in _observed_modules:
        for function in (getattr(module, name) for name in _TORCH_FUNCTIONS):
            function.__wrapped__ = original = FunctionType(function.__code__, function.__globals__)
            function.__kwdefaults__ = {"_setter": _wrap_setter(original, "torch")}
            function.__code__ = _forward_call.__code__
        _torch_seed = module.default_generator.initial_seed()
        _observed_modules.add("torch")


def trace_torch_methods(
    function: Callable[..., ResultT], is_forced: bool, *arguments: Any
) -> ResultT:
    """Call `function`, and report its calls of the setters of `torch.default_generator`.

    Only a profiler sees these. It is slow, so unless `is_forced` it runs only while the generator
    has a seed that none of PyTorch's functions has set.
    """
    if "torch" not in _observed_modules or sys.getprofile() is not None:
        return function(*arguments)
    generator = sys.modules["torch.random"].default_generator
    if not is_forced and generator.initial_seed() == _torch_seed:
        return function(*arguments)

    def check_event(_frame: object, event: str, callee: Any) -> None:
        is_setter = event == "c_call" and callee.__name__ in _TORCH_METHODS
        if is_setter and callee.__self__ is generator and (observer := setter_observer.get()):
            observer("torch")

    sys.setprofile(check_event)
    try:
        return function(*arguments)
    finally:
        sys.setprofile(None)


def _forward_call(*arguments: Any, _setter: Callable[..., Any], **options: Any) -> Any:
    return _setter(*arguments, **options)


def _wrap_setter(setter: Callable[..., Any], generator_name: str) -> Callable[..., Any]:
    @functools.wraps(setter)
    def call_setter(*arguments: Any, **options: Any) -> Any:
        global _torch_seed
        if observer := setter_observer.get():
            observer(generator_name)
        result = setter(*arguments, **options)
        if generator_name == "torch":
            _torch_seed = sys.modules["torch.random"].default_generator.initial_seed()
        return result

    return call_setter
