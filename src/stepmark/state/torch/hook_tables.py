"""Restores the hooks of a module whose steps remove its initial hooks, or add equal ones.

Any other hook is not restored, because a resumed job may add it again in its first step.
"""

import sys
from collections.abc import Hashable
from typing import Any

from stepmark.state.codec.function_keys import compute_function_key
from stepmark.state.snapshot.format import HookEntry
from stepmark.state.torch.callables import is_on_demand_hook

OPTION_TABLES = {
    "_forward_hooks": ("_forward_hooks_with_kwargs", "_forward_hooks_always_called"),
    "_forward_pre_hooks": ("_forward_pre_hooks_with_kwargs",),
    "_backward_hooks": (),
    "_backward_pre_hooks": (),
}
"""For each table of hooks, the tables that hold their options by the same ids."""
HookLayout = dict[str, list[HookEntry]]


class HookTables:
    """Created at the request for the first batch. Each `owners` has the objects by key path."""

    def __init__(self, owners: dict[str, Any]) -> None:
        self._initial = {
            path: {name: _read_table(owner, name) for name in OPTION_TABLES}
            for path, owner in owners.items()
            if "_modules" in getattr(owner, "__dict__", ())
            if any(map(vars(owner).get, OPTION_TABLES))
        }
        self._hooks = {  # The references also keep the ids in the keys unique.
            (path, name): [vars(owners[path])[name][hook_id] for hook_id in table]
            for path, tables in self._initial.items()
            for name, table in tables.items()
        }

    def describe_layouts(self, owners: dict[str, Any]) -> dict[str, HookLayout]:
        """Return the layout of each module whose hooks have changed and can be restored."""
        layouts = {}
        for path in filter(owners.__contains__, self._initial):
            initial = self._initial[path]
            tables = {name: _read_table(owners[path], name) for name in OPTION_TABLES}
            if all([*tables[name].items()] == [*initial[name].items()] for name in tables):
                continue
            if all(set(tables[name].values()) <= set(initial[name].values()) for name in tables):
                layouts[path] = {n: _describe_table(t, initial[n]) for n, t in tables.items()}
        return layouts

    def list_initial_hooks(self, path: str) -> list[Any]:
        return [hook for name in OPTION_TABLES for hook in self._hooks[path, name]]

    def restore_layout(self, path: str, module: Any, layout: HookLayout) -> bool:
        """Return False if the changed program has other initial hooks."""
        initial = self._initial.get(path)
        if initial is None or any(
            entry.index >= len(initial[name]) or entry.hook_id in initial[name]
            for name, entries in layout.items()
            for entry in entries
        ):
            return False
        handle_class = sys.modules["torch.utils.hooks"].RemovableHandle
        for name, entries in layout.items():
            initial_ids = list(initial[name])
            for table in (vars(module)[n] for n in (name, *OPTION_TABLES[name])):
                removed = {i: table.pop(i) for i in initial_ids if i in table}
                for entry in entries:
                    initial_id = initial_ids[entry.index]
                    hook_id = initial_id if entry.hook_id is None else entry.hook_id
                    handle_class.next_id = max(handle_class.next_id, hook_id + 1)
                    if initial_id in removed:
                        table[hook_id] = removed[initial_id]
        return True


def _read_table(module: Any, name: str) -> dict[int, Hashable]:
    fields = vars(module)
    return {
        hook_id: (compute_function_key(hook), *(hook_id in fields[n] for n in OPTION_TABLES[name]))
        for hook_id, hook in fields.get(name, {}).items()
        if not is_on_demand_hook(hook)
    }


def _describe_table(table: dict[int, Hashable], initial: dict[int, Hashable]) -> list[HookEntry]:
    initial_ids, keys = list(initial), list(initial.values())
    return [
        HookEntry(initial_ids.index(hook_id), None)
        if hook_id in initial
        else HookEntry(keys.index(key), hook_id)
        for hook_id, key in table.items()
    ]


def split_handle(handle: Any, members: list[Any]) -> list[Any] | None:
    """Return the arguments of `create_handle` if `handle` is that of a hook of one of `members`."""
    table = handle.hooks_dict_ref()
    for member in members if table is not None else ():
        for name in OPTION_TABLES:
            if vars(member).get(name) is table:
                return [member, name, handle.id]
    return None


def create_handle(module: Any, name: str, hook_id: int) -> Any:
    fields, handle_class = vars(module), sys.modules["torch.utils.hooks"].RemovableHandle
    handle = handle_class(fields[name], extra_dict=[fields[n] for n in OPTION_TABLES[name]])
    handle.id, handle_class.next_id = hook_id, max(handle_class.next_id, hook_id + 1)
    return handle
