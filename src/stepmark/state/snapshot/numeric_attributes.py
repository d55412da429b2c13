"""Undoes assignments to numeric attributes between Worker.steps and a resume's first batch.

A resume repeats that code on the restored state. If a step has changed the attribute since, the
checkpoint's value applies. If none has, the new value may describe the process, as a port does.
"""

from collections.abc import Iterable, Iterator
from typing import Any

from stepmark.state.snapshot.fingerprints import FindPath, FingerprintReader, JobContext
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.owners import Owner, is_library_loader
from stepmark.state.snapshot.paths import join_attribute_path
from stepmark.state.variables.exemptions import is_clock_reading

_NUMERIC_TYPES = (int, float)
"""None and flags may mark what each process initializes, and mutable values may have aliases."""


class NumericAttributes:
    """Tracks the attributes that are numbers at the first batch.

    Attributes:
        changed_names: By the origin of their owner, those that a step of any process has changed.
    """

    def __init__(self, job: JobContext, find_path: FindPath) -> None:
        self.changed_names: dict[str, list[str]] = {}
        self._job, self._find_path = job, find_path
        self._initial_values: dict[str, dict[str, Any]] = {}
        self._restored: list[tuple[Owner, dict[str, Any], int]] = []
        self._state_ids: set[int] = set()

    def record_restored_values(self, graph: Graph) -> None:
        self._state_ids = graph.list_state_ids() if self.changed_names else set()
        for origin, owner in self._iterate_owners(graph):
            if not (names := self.changed_names.get(origin)):
                continue
            values = owner.read_attributes()
            paths = (f"state/{join_attribute_path(origin, name)}" for name in values)
            if any(path in self._job.declarations.names for path in paths):
                continue  # A number may describe an attribute that this process starts afresh.
            values = {name: values[name] for name in names if name in values}
            if (digest := self._digest_other_attributes(owner, values)) is not None:
                self._restored.append((owner, values, digest))

    def restore_values(self) -> None:
        """Skip an owner with other changes: a number may be the size of a cleared cache."""
        for owner, restored, digest in self._restored:
            numbers = _select_numbers(owner.read_attributes())
            names = [n for n in restored if n in numbers and numbers[n] is not restored[n]]
            names = [name for name in names if not is_clock_reading(numbers[name])]
            if names and self._digest_other_attributes(owner, restored) == digest:
                for name in names:
                    owner.write_attribute(name, restored[name])
        self._restored, self._state_ids = [], set()

    def start_loop(self, graph: Graph) -> None:
        self._initial_values = {
            origin: numbers
            for origin, owner in self._iterate_owners(graph)
            if (numbers := _select_numbers(owner.read_attributes()))
        }

    def list_changed_names(self, graph: Graph) -> dict[str, list[str]]:
        for origin, owner in self._iterate_owners(graph):
            if initial := self._initial_values.get(origin):
                numbers = _select_numbers(owner.read_attributes())
                if names := {name for name in initial if numbers.get(name) != initial[name]}:
                    names.update(self.changed_names.get(origin, ()))
                    self.changed_names[origin] = sorted(names)
        return dict(sorted(self.changed_names.items()))

    def _iterate_owners(self, graph: Graph) -> Iterator[tuple[str, Owner]]:
        for owner in graph.owners:
            origin = self._find_path(owner.root)
            if origin is not None and not is_library_loader(owner.root):
                yield origin, owner

    def _digest_other_attributes(self, owner: Owner, excluded_names: Iterable[str]) -> int | None:
        """Return None if a change cannot be ruled out, or if the loader's resume covers `owner`."""
        reader = FingerprintReader(self._job, self._find_path, self._state_ids, set())
        if reader.is_exempt(owner.root):
            return None
        values = owner.read_attributes()
        names = sorted(values.keys() - _select_numbers(values).keys() - set(excluded_names))
        is_module = not owner.is_object and hasattr(type(owner.root), "named_buffers")
        buffer_ids = list(map(id, owner.root.buffers())) if is_module else []
        return reader.compute_digest([[(name, values[name]) for name in names], buffer_ids])


def _select_numbers(values: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in values.items() if type(value) in _NUMERIC_TYPES}
