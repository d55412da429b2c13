"""Tells whether the references that led from the variables to an object still lead to it."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from stepmark.state.variables.scopes import Variable


class ReferencePaths:
    """Stores ids and indexes, so it keeps no object alive.

    Args:
        objects: By id, the targets and all objects through which the variables may reach them.
        list_children: Returns the objects to which an object refers, in a stable order.
    """

    def __init__(
        self,
        variables: Iterable[Variable],
        objects: Mapping[int, Any],
        target_ids: Iterable[int],
        list_children: Callable[[Any], list[Any]],
    ) -> None:
        self._list_children = list_children
        self._root_ids = {key: id(value) for key, _, value in variables if id(value) in objects}
        # By the id of a child: the id of each parent, and the child's index in it.
        self._parents: dict[int, list[tuple[int, int]]] = {}
        for parent_id, parent in objects.items():
            for index, child_id in enumerate(map(id, list_children(parent))):
                if child_id in objects:
                    self._parents.setdefault(child_id, []).append((parent_id, index))
        self._parents = {i: self._parents.get(i, []) for i in self._find_ancestor_ids(target_ids)}

    def find_moved_ids(self, variables: Iterable[Variable], target_ids: set[int]) -> set[int]:
        """Return the targets for which an initial path now leads to another object, or to none.

        The paths of a variable that no longer exists do not count.
        """
        ancestor_ids = self._find_ancestor_ids(target_ids)
        edges = defaultdict(list)
        for child_id in ancestor_ids:
            for parent_id, index in self._parents[child_id]:
                edges[parent_id].append((index, child_id))
        # Each item has an initial id, and the object to which one of its paths leads now.
        pending = [(self._root_ids[k], value) for k, _, value in variables if k in self._root_ids]
        visited, moved_ids = set(), set()
        for initial_id, value in pending:
            if initial_id in target_ids and id(value) != initial_id:
                moved_ids.add(initial_id)
            if initial_id in edges and (initial_id, id(value)) not in visited:
                visited.add((initial_id, id(value)))
                children = self._list_children(value)
                pending += (
                    (child_id, children[index] if index < len(children) else None)
                    for index, child_id in edges[initial_id]
                )
        return moved_ids

    def _find_ancestor_ids(self, target_ids: Iterable[int]) -> set[int]:
        """The result includes `target_ids`."""
        found = level = set(target_ids)
        while level:
            level = {parent for i in level for parent, _ in self._parents.get(i, ())} - found
            found |= level
        return found
