"""The variables that the code between two phases sets. A resume must compute the same values."""

import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from stepmark.errors import UsageError
from stepmark.state.digests import compute_state_digests
from stepmark.state.snapshot.graph import Graph

Digests = dict[str, int | None]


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


def create_identity_test(value: object) -> Callable[[object], bool]:
    """It keeps only a scalar alive, because the job may free a large object between phases.

    A list, dict, tuple or ndarray is known by its id and type, which another may get afterwards.
    """
    identity, cls = id(value), type(value)
    if issubclass(cls, int | float | complex | str | np.number):
        return lambda other: other is value
    if _allows_weak_reference(value):
        reference = weakref.ref(value)
        return lambda other: type(other) is cls and other is reference()
    return lambda other: type(other) is cls and id(other) == identity


def _allows_weak_reference(value: object) -> bool:
    """One would prevent an ndarray's `resize`."""
    return bool(type(value).__weakrefoffset__) and type(value) is not np.ndarray
