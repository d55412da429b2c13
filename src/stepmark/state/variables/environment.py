"""Finds the entries of `os.environ` that the job has changed. Libraries set others on import."""

import functools
import os
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from stepmark.state.variables.code_names import list_code_objects
from stepmark.state.variables.scopes import Variable

_MAPPING_MODULES = ("os", "collections.abc", "_collections_abc")
_writers: dict[str, set[str]] = defaultdict(set)
"""By key, the modules that have written it since the newest loop began."""


@functools.cache
def _record_writers() -> None:
    """`os.environ` calls these functions. An audit hook would also slow each call of `id`."""

    def wrap_function(function: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(function)
        def record_writer(key: Any, *value: Any) -> None:
            function(key, *value)
            frame = sys._getframe().f_back
            while frame and frame.f_globals.get("__name__") in _MAPPING_MODULES:
                frame = frame.f_back
            _writers[os.fsdecode(key)].add(str(frame and frame.f_globals.get("__name__")))

        return record_writer

    os.putenv, os.unsetenv = wrap_function(os.putenv), wrap_function(os.unsetenv)


class EnvironmentCheck:
    """Create it at the request for the first batch."""

    def __init__(self) -> None:
        _record_writers()
        _writers.clear()
        self._initial = dict(os.environ)
        self._examined_keys: set[str] = set()

    def list_written_names(self, is_job_module: Callable[[str], bool]) -> list[str]:
        """Return the changed entries that the job's own code has written."""
        keys = self._list_changed_keys()
        return [f"os.environ.{k}" for k in keys if any(map(is_job_module, _writers[k].copy()))]

    def list_mentioned_names(
        self, job_code: Iterable[Any], variables: Iterable[Variable]
    ) -> list[str]:
        """Return the changed entries whose keys the job has as strings. Each is examined once."""
        if not (keys := self._list_changed_keys() - self._examined_keys):
            return []
        self._examined_keys |= keys
        values = [value for code in list_code_objects(job_code) for value in code.co_consts]
        values += [item for value in values if type(value) is tuple for item in value]
        values += (variable.value for variable in variables)
        return [f"os.environ.{key}" for key in keys & {v for v in values if type(v) is str}]

    def _list_changed_keys(self) -> set[str]:
        return {key for key, _ in os.environ.copy().items() ^ self._initial.items()}
