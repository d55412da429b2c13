"""The locals of a step that share memory with a pandas table of the state, such as a column.

Until the next step rebinds one, a write to the table copies and splits its block, which decides
the order of later sums. So a resume binds each to a placeholder that uses the same blocks.
"""

from collections.abc import Callable
from typing import Any

from stepmark.state.codec.copy_on_write import get_block, list_blocks
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables.scopes import Scopes


def create_placeholders(
    block_users: dict[str, list[int]], get_object: Callable[[tuple[int]], Any]
) -> dict[str, UnsavedValue]:
    """`get_object` returns the restored object of a node."""
    placeholders = {}
    for name, indexes in block_users.items():
        placeholders[name] = placeholder = UnsavedValue(f"the local {name}", "pandas value")
        blocks = (get_block(get_object((index,))) for index in indexes)
        vars(placeholder)["blocks"] = [b.copy(deep=False) for b in blocks if b is not None]
    return placeholders


class BlockUsers:
    """Create it at the request for the first batch, after the baselines of the variables."""

    def __init__(self, scopes: Scopes, values: dict[str, Any]) -> None:
        """`values` has the restored placeholders and numbers of the steps' locals."""
        self._scopes = scopes
        self._initial_names = set(scopes.read_all_locals())
        for name in values.keys() - self._initial_names:
            scopes.bind_local(name, values[name])

    def read_new_locals(self) -> dict[str, Any]:
        """Return those that only the steps have bound."""
        items = self._scopes.read_all_locals().items()
        return {name: value for name, value in items if name not in self._initial_names}

    def find_users(self, graph: Graph) -> dict[str, list[int]]:
        """Return the shared nodes by local. The graph's groups no longer count them as unknown."""
        groups, users, user_blocks = graph.copy_on_write_groups, {}, list[Any]()
        for name, value in self.read_new_locals().items() if groups else ():
            if id(value) in graph.references:
                continue
            is_placeholder = type(value) is UnsavedValue
            blocks = vars(value).get("blocks", []) if is_placeholder else list_blocks(value)
            ids = {id(member) for block in blocks for _, member in groups.get(block.refs, ())}
            if indexes := sorted(graph.references[i][0] for i in ids if i in graph.references):
                users[name] = indexes
                user_blocks += blocks
        if users:
            graph.number_copy_on_write_groups(user_blocks)
        return users
