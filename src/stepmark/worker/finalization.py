"""Finalizes the job's globals, such as its open files, when the worker process exits.

The interpreter would not: daemon threads, caches and PyTorch's process group still refer to them.
"""

import gc
import sys
from collections.abc import Callable, Iterable
from types import ModuleType

from stepmark.worker.user_code import is_job_module


class _Finalizer(ModuleType):
    """The interpreter drops the entries of `sys.modules` after the last exit handler."""

    modules: list[ModuleType]

    def __del__(self) -> None:
        """Data goes first, because its finalizers may use the job's functions and classes."""
        classes = [
            value
            for module in self.modules
            for value in vars(module).values()
            if issubclass(type(value), type) and value.__module__ == module.__name__
        ]
        _release_attributes([*self.modules, *classes], _is_data)
        _release_attributes(self.modules, callable)


def _is_data(value: object) -> bool:
    cls = type(value)
    return not (callable(value) or issubclass(cls, ModuleType) or hasattr(cls, "__get__"))


def _release_attributes(owners: Iterable[object], is_selected: Callable[[object], bool]) -> None:
    """Newest first: an object may need the earlier ones, as a writer needs its file."""
    for owner in owners:
        base = type if isinstance(owner, type) else ModuleType
        for name in reversed(list(vars(owner))):
            if not name.endswith("__") and is_selected(vars(owner).get(name)):
                base.__setattr__(owner, name, None)


def finalize_globals_at_exit() -> None:
    gc.unfreeze()  # A file may be in a cycle.
    finalizer = _Finalizer("stepmark_finalizer")
    modules = [sys.modules[name] for name in reversed(list(sys.modules)) if is_job_module(name)]
    finalizer.modules = [module for module in modules if isinstance(module, ModuleType)]
    sys.modules[finalizer.__name__] = finalizer
