"""The globals of the job's modules that a step first imports.

A resume imports them at another step, where their code may compute other values, so all of their
globals are saved. Those that the loop left unchanged are restored only if no code was edited.
"""

import sys
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from stepmark.state.sources import import_observers
from stepmark.state.variables.inspection import Inspector

ChangeFields = tuple[str, str, Any, Any]


class LateModules:
    """`program` identifies the arguments, and the code that was imported before the loop."""

    def __init__(self, inspector: Inspector, program: str) -> None:
        self._inspector, self._program = inspector, program
        self._fingerprints: dict[str, str] = {}
        # By module name and global name: a list of the value after the import, and its digest.
        self._baselines: dict[tuple[str, str], tuple[list[Any], object]] = {}
        import_observers.add(self)

    def record_import(self, module: ModuleType, source_digest: str | None) -> None:
        self._fingerprints[module.__name__] = f"{self._program} {source_digest}"
        for name, value in _list_globals(module):
            self._record_baseline(module.__name__, name, value)

    def list_changes(self) -> Iterator[ChangeFields]:
        for module_name, fingerprint in self._fingerprints.copy().items():
            if (module := sys.modules.get(module_name)) is None:
                continue
            yield "import", module_name, None, fingerprint
            for name, value in _list_globals(module):
                holder, digest = self._baselines.get((module_name, name), ([], None))
                is_same = holder and holder[0] is value
                is_unchanged = is_same and digest == self._inspector.hash_deeply(holder)
                yield "define" if is_unchanged else "import", module_name, name, value

    def apply_changes(self, changes: list[ChangeFields]) -> None:
        is_edited = any(
            action == "import" and name is None and self._fingerprints.get(path) != value
            for action, path, name, value in changes
        )
        for action, module_name, name, value in changes:
            if action == "import" and name is not None:
                setattr(sys.modules[module_name], name, value)
                self._forget_baseline(module_name, name)
            elif action == "define" and not is_edited:
                setattr(sys.modules[module_name], name, value)
                self._record_baseline(module_name, name, value)

    def _record_baseline(self, module_name: str, name: str, value: object) -> None:
        self._forget_baseline(module_name, name)
        holder = [value]
        self._baselines[module_name, name] = holder, self._inspector.hash_deeply(holder)

    def _forget_baseline(self, module_name: str, name: str) -> None:
        if baseline := self._baselines.pop((module_name, name), None):
            self._inspector.forget_object(baseline[0])


def _list_globals(module: ModuleType) -> list[tuple[str, Any]]:
    return [item for item in vars(module).copy().items() if not item[0].startswith("__")]
