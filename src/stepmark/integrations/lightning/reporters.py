"""Saves the attributes that a job has added to its loggers, progress bars and profiler."""

import ast
import functools
import inspect
import sys
from typing import Any

from stepmark.state.codec.instances import get_package
from stepmark.state.variables.exemptions import is_exempt_class
from stepmark.worker.user_code import is_job_module

_DATA_PACKAGES = (
    *("builtins", "collections", "types", "argparse", "datetime", "decimal", "pathlib", "random"),
    *("numpy", "pandas", "torch"),
)
_MAX_SEARCHED_ITEM_COUNT = 64


def has_job_class(reporter: object) -> bool:
    return any(is_job_module(cls.__module__) for cls in type(reporter).__mro__)


class ReporterAttributes:
    """Copies the data of `reporter` to attributes of `holder` whose names begin with `prefix`.

    What a library's base class assigns belongs to the process, and so does an output, such as a
    file, a writer or a connection.
    """

    def __init__(self, reporter: object, holder: object, prefix: str) -> None:
        self._fields, self._saved, self._prefix = vars(reporter), vars(holder), prefix
        bases = (cls for cls in type(reporter).__mro__[:-1] if not is_job_module(cls.__module__))
        self._library_names = {"log_metrics"}.union(*map(_list_assigned_names, bases))
        self._initial_output_names = self._list_output_names()
        self.collect()

    def collect(self) -> None:
        """Call it before StepLoop.end_step."""
        omitted_names = self._list_output_names()
        if omitted_names - self._initial_output_names:  # A flag may say that an output is open.
            omitted_names.update(name for name, v in self._fields.items() if type(v) is bool)
        for name in [name for name in self._saved if name.startswith(self._prefix)]:
            del self._saved[name]
        for name, value in self._fields.items():
            if name not in omitted_names and name not in self._library_names:
                self._saved[self._prefix + name] = value

    def apply(self) -> None:
        """Call it after open_loop, which has restored the holder."""
        for name, value in self._saved.items():
            if name.startswith(self._prefix):
                self._fields[name.removeprefix(self._prefix)] = value

    def _list_output_names(self) -> set[str]:
        names = self._fields.keys() - self._library_names
        return {name for name in names if any(map(_is_output, _list_items(self._fields[name])))}


def _list_items(value: Any) -> list[Any]:
    if isinstance(value, list | tuple | dict) and len(value) <= _MAX_SEARCHED_ITEM_COUNT:
        return list(value.values() if isinstance(value, dict) else value)
    return [value]


def _is_output(value: object) -> bool:
    return _is_output_class(type(value))  # type: ignore[arg-type]


@functools.cache
def _is_output_class(cls: type) -> bool:
    is_data = get_package(cls) in _DATA_PACKAGES or is_job_module(cls.__module__)
    return is_exempt_class(cls) or not (is_data or hasattr(cls, "state_dict"))


@functools.cache
def _list_assigned_names(cls: type) -> set[str]:
    tree = ast.parse(inspect.getsource(sys.modules[cls.__module__]))
    definitions = (n for n in ast.walk(tree) if type(n) is ast.ClassDef and n.name == cls.__name__)
    nodes = (node for definition in definitions for node in ast.walk(definition))
    return {n.attr for n in nodes if type(n) is ast.Attribute and type(n.ctx) is ast.Store}
