"""Finalizes the job's globals, such as its open files, when the worker process exits.

The interpreter would not: daemon threads, caches and PyTorch's process group still refer to them.
"""

import ctypes
import gc
import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from stepmark.state.codec.instances import is_immutable
from stepmark.worker.user_code import is_job_module

_call_finalizer = ctypes.PYFUNCTYPE(None, ctypes.py_object)(
    ("PyObject_CallFinalizer", ctypes.pythonapi)
)
"""Unlike a call of `__del__`, it keeps the interpreter from calling that again."""


class _Finalizer(ModuleType):
    """The interpreter drops the entries of `sys.modules` after the last exit handler."""

    modules: list[ModuleType]

    def __del__(self) -> None:
        """The job's own finalizers run first, while its globals are intact. Code goes last."""
        owners: list[object] = list(self.modules)
        owners += [
            value
            for module in self.modules
            for value in vars(module).values()
            if issubclass(type(value), type | FunctionType) and value.__module__ == module.__name__
        ]
        for owner, name in _list_attributes(owners):
            if type(getattr(type(vars(owner).get(name)), "__del__", None)) is FunctionType:
                _call_finalizer(vars(owner)[name])
        for selected_owners, is_selected in ((owners, _is_data), (self.modules, callable)):
            for owner, name in _list_attributes(selected_owners):
                if is_selected(vars(owner).get(name)):
                    base: Any = type if isinstance(owner, type) else object
                    base.__setattr__(owner, name, None)


def _is_data(value: object) -> bool:
    cls = type(value)
    is_code = callable(value) or issubclass(cls, ModuleType) or hasattr(cls, "__get__")
    return not (is_code or is_immutable(value))


def _list_attributes(owners: Iterable[object]) -> list[tuple[object, str]]:
    """Newest first: an object may need the earlier ones, as a writer needs its file."""
    return [(o, name) for o in owners for name in reversed(vars(o)) if not name.endswith("__")]


def finalize_globals_at_exit() -> None:
    gc.unfreeze()  # A file may be in a cycle.
    finalizer = _Finalizer("stepmark_finalizer")
    modules = [sys.modules[name] for name in reversed(list(sys.modules)) if is_job_module(name)]
    finalizer.modules = [module for module in modules if isinstance(module, ModuleType)]
    sys.modules[finalizer.__name__] = finalizer
