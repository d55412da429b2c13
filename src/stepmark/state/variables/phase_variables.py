"""The variables that the code between two phases sets. A resume must compute the same values."""

import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from stepmark.errors import UsageError
from stepmark.state.digests import compute_state_digests
from stepmark.state.snapshot.graph import Graph

Digests = dict[str, int | None]
ComputeDigest = Callable[[object], int | None]
IdentityTest = Callable[[object, ComputeDigest], bool]
MAX_RETAINED_BYTES = 4 << 20
_SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes)


class PhaseVariables(NamedTuple):
    """By name.

    Attributes:
        digests: Of the variables that are new or have changed since the previous phase.
        plain_digests: Of all checked variables, in the form that release 0.5.0 stored.
        listed_names: Those of `digests` that the previous phase did not check. One process may
            rebind such a variable to the object that it has already, and another may not.
    """

    digests: Digests
    plain_digests: Digests
    listed_names: set[str]

    def list_differing_names(self, saved: Digests) -> set[str]:
        """`saved` has the `digests` of the process that first began this phase."""
        matches = self.digests.items() | self.plain_digests.items()
        new_names = self.digests.keys() - saved.keys() - self.listed_names
        return new_names | {name for name, _ in saved.items() - matches}


class FinishedObjects:
    """The objects in the states of the finished phases.

    A restore reproduces their contents, but not which tuples they share, a view's whole storage
    or DDP's internals. So they count by the digest that the replay check uses.

    Attributes:
        graph: That of the phase that has just ended.
    """

    def __init__(self) -> None:
        self.graph = Graph("target")
        self._objects = weakref.WeakValueDictionary[int, Any]()

    def add_state(self, graph: Graph) -> None:
        self.graph = graph
        members = [member for owner in graph.owners for member in owner.members.values()]
        for value in (*members, *(graph.objects[index] for (index,) in graph.references.values())):
            if _allows_weak_reference(value):
                self._objects[id(value)] = value

    def release_graph(self) -> None:
        """The job may now free that state. Its modules and tensors stay known while they exist."""
        self.graph = Graph("target")

    def list_ids(self) -> set[int]:
        return {*self.graph.references, *self._objects}

    def identify_object(self, value: object) -> object:
        if id(value) not in self.graph.references and id(value) not in self._objects:
            return None
        try:
            return list(compute_state_digests([value]).items())
        except UsageError:  # Only an attribute can hold it.
            return None


def create_identity_test(value: object, compute_digest: ComputeDigest | None) -> IdentityTest:
    """It keeps only small plain data alive, because the job may free an object between phases.

    A larger list, dict or tuple, an ndarray and an iterator allow no weak reference, and another
    may get their address. So their contents must be unchanged too. `compute_digest` is None if
    the job cannot rebind the variable.
    """
    identity, cls = id(value), type(value)
    if compute_digest is None:
        return lambda other, _: type(other) is cls and id(other) == identity
    if issubclass(cls, int | float | complex | str | np.number) or _is_small_data(value):
        return lambda other, _: other is value
    if _allows_weak_reference(value):
        reference = weakref.ref(value)
        return lambda other, _: type(other) is cls and other is reference()
    digest = compute_digest(value)
    return lambda other, compute: (
        type(other) is cls and id(other) == identity and compute(other) == digest
    )


def _is_small_data(value: Any) -> bool:
    pending, size = [value], 0
    for item in pending:
        is_scalar = type(item) in _SCALAR_TYPES or issubclass(type(item), np.number)
        if not (is_scalar or type(item) in (list, tuple, dict)):
            return False
        if (size := size + sys.getsizeof(item)) > MAX_RETAINED_BYTES:
            return False
        if not is_scalar:
            pending += [*item, *item.values()] if type(item) is dict else item
    return True


def _allows_weak_reference(value: object) -> bool:
    """One would prevent an ndarray's `resize`."""
    return bool(type(value).__weakrefoffset__) and type(value) is not np.ndarray
