"""Decides whether the value of an attribute has changed."""

import contextlib
import enum
import io
import time
from collections.abc import Callable, Collection, Iterable
from typing import Any, NamedTuple

from stepmark.input_versions import LATEST_RULES_VERSION
from stepmark.state.variables.declarations import Declarations
from stepmark.state.variables.digest import Digester
from stepmark.state.variables.exemptions import is_exempt_class, is_output_file

FindPath = Callable[[Any], str | None]
_FILE_TYPES = frozenset({io.FileIO, io.BufferedReader, io.BufferedRandom, io.TextIOWrapper})


class JobContext(NamedTuple):
    """`list_verified_objects` returns the objects that the loader's resume verifies."""

    is_job_module: Callable[[str], bool]
    declarations: Declarations
    list_verified_objects: Callable[[], Iterable[object]]
    rules_version: int = LATEST_RULES_VERSION


class Fingerprint(NamedTuple):
    origin: str | None
    digest: int | None


class Baseline(NamedTuple):
    values: list[Any]
    """Each immutable value or Fingerprint that counts as unchanged."""
    ids: Collection[int] = ()
    """Of the mutable objects in the initial value."""


class FingerprintReader:
    """The digests of attribute values at one moment. An object in `state_ids` is not traversed."""

    def __init__(
        self, job: JobContext, find_path: FindPath, state_ids: set[int], function_ids: set[int]
    ) -> None:
        self._digester = Digester(job.is_job_module)
        self._exempt_ids = set(map(id, job.list_verified_objects()))
        self._find_path, self._state_ids = find_path, state_ids
        self._function_ids = function_ids
        self.seconds: dict[int, float] = {}
        """The CPU time of each fingerprint, by the id of its value."""
        # Each entry keeps its value alive, so that the id stays unique.
        self._fingerprints: dict[int, tuple[Fingerprint, object]] = {}

    def is_exempt(self, value: object) -> bool:
        return id(value) in self._exempt_ids or is_exempt_class(type(value))  # type: ignore[arg-type]

    def compute_fingerprint(self, value: object) -> Fingerprint:
        if id(value) not in self._fingerprints:
            start_time = time.thread_time()
            digest = self.compute_digest(value, uses_origins=True)
            self.seconds[id(value)] = time.thread_time() - start_time
            self._fingerprints[id(value)] = Fingerprint(self._find_path(value), digest), value
        return self._fingerprints[id(value)][0]

    def compute_digest(self, value: object, *, uses_origins: bool = False) -> int | None:
        """Return None if a change cannot be ruled out."""
        origins = []  # They show a change of identity, as when two equal buffers are swapped.

        def identify_object(item: Any) -> object:
            if id(item) in self._exempt_ids:
                return "exempt"
            if id(item) in self._state_ids or (uses_origins and id(item) in self._function_ids):
                return "state", uses_origins and self._find_path(item)
            if uses_origins and not (callable(item) or issubclass(type(item), enum.Enum)):
                origins.append(self._find_path(item))
            return _get_file_position(item) if type(item) in _FILE_TYPES else None

        self._digester.has_unreadable_iterator = False
        digest = self._digester.compute_digest(value, identify_object)
        digest ^= hash(tuple(origins)) if uses_origins else 0
        return None if self._digester.has_unreadable_iterator else digest

    def is_unchanged(self, value: object, baseline: Baseline) -> bool:
        for expected in baseline.values:
            if value is expected or (
                type(expected) is Fingerprint
                and expected.digest is not None
                and expected.origin == self._find_path(value)
                and expected == self.compute_fingerprint(value)
            ):
                return True
        return False


def _get_file_position(file: Any) -> tuple[str, int] | None:
    """Without a position, the digest treats an input file as an unreadable iterator."""
    with contextlib.suppress(OSError, AttributeError):
        return None if is_output_file(file) else (str(file.name), file.tell())
    return None
