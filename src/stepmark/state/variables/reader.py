"""The digests of the job's variables at one moment."""

import functools
from collections.abc import Callable
from types import FunctionType
from typing import Any

from stepmark.state.variables.digest import Digester
from stepmark.state.variables.phase_variables import FinishedObjects
from stepmark.state.variables.scopes import Scopes
from stepmark.state.variables.state_objects import StateObjects
from stepmark.state.variables.variable_digest import VariableDigester


class VariableReader:
    """Objects of the state, and objects that are scopes themselves, count by identity."""

    def __init__(
        self,
        digester: Digester,
        scopes: Scopes,
        state_objects: StateObjects,
        exempt_types: dict[int, type],
        exempt_indexes: dict[int, int],
    ) -> None:
        """Both dicts have the ids of the exempt objects as keys.

        Args:
            exempt_types: An exempt iterator may have been freed. Any object can then get its id,
                also a temporary one that a digest creates.
            exempt_indexes: Numbers them, so that rebinding one to another counts.
        """
        self._exempt_indexes = exempt_indexes
        self._local_cell_ids: set[int] = set()
        self.state_objects = state_objects
        self.digester = digester
        self._scopes, self._exempt_types = scopes, exempt_types
        self.has_state_data = False
        """Whether the value of the last `compute_digest` reaches data of the state."""
        self.reached_exempt_ids: set[int] = set()
        """Those that the value of the last `compute_digest` reaches."""
        self.finished_objects = FinishedObjects()
        """Assign it before the first digest."""

    def is_read(self, value: object) -> bool:
        return not self._is_exempt(value) and value not in self.state_objects

    def compute_digest(self, value: object) -> int | None:
        """Return None if a change cannot be ruled out."""
        self.has_state_data, self.reached_exempt_ids = False, set()
        self.digester.opaque_classes.clear()
        if not isinstance(digester := self.digester, VariableDigester):
            return self._compute_digest(value, self._identify_with_data)
        digester.has_scipy_cache = digester.has_other_stored_digest = False
        digest = self._compute_digest(value, self._identify_with_data)
        if self.has_state_data and digester.has_scipy_cache:
            # A cache of the state's data depends on the step that filled it.
            digester.includes_scipy_caches = True
            digest = self._compute_digest(value, self._identify_with_data)
            digester.includes_scipy_caches = False
        return digest

    def compute_stored_digest(self, value: object, digest: int | None) -> int | None:
        """Convert the last result of `compute_digest`. A stored digest keeps its released form."""
        if (
            isinstance(digester := self.digester, VariableDigester)
            and digester.has_other_stored_digest
        ):
            digester.computes_stored_digest = True
            digest = self.compute_digest(value)
            digester.computes_stored_digest = False
        return digest

    def compute_content_digest(self, value: object) -> int | None:
        """Return the digest that it has once the state has dropped its data.

        After `state["w"] = state["w"] + 1`, a variable for the initial array holds a constant.
        """
        return self._compute_digest(value, self._identify_object)

    def _compute_digest(
        self, value: object, identify_object: Callable[[Any], object]
    ) -> int | None:
        self.digester.has_unreadable_iterator, self.state_objects.lost_alias_count = False, 0
        digest = self.digester.compute_digest(value, identify_object, self._known_ids)
        digest ^= self.state_objects.lost_alias_count
        return None if self.digester.has_unreadable_iterator else digest

    @functools.cached_property
    def _known_ids(self) -> set[int]:
        """Instances become scopes before the first digest."""
        state_ids = self.state_objects.list_ids(), self.finished_objects.list_ids()
        return set(self._exempt_types).union(self._scopes.list_ids(), *state_ids)

    def _is_exempt(self, value: object) -> bool:
        return self._exempt_types.get(id(value)) is type(value)

    def _identify_object(self, value: object) -> object:
        if self._is_exempt(value):
            self.reached_exempt_ids.add(id(value))
            return self._exempt_indexes.setdefault(id(value), len(self._exempt_indexes))
        if id(value) in self._local_cell_ids:
            return "local"
        if value in self.state_objects:
            return self.state_objects.identify_owner(value)
        if type(value) is FunctionType:
            self._local_cell_ids.update(map(id, self._scopes.list_local_cells(value)))
        return self._scopes.get_prefix(value)

    def _identify_with_data(self, value: object) -> object:
        if (token := self._identify_object(value)) is None:
            token = self.state_objects.identify_object(value)
            self.has_state_data |= token is not None
        return self.finished_objects.identify_object(value) if token is None else token
