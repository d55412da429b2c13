"""Restores the hooks that steps have added to a module, or removed from it.

A hook must equal an initial one of that module, or be a named function of the job or a method of an
object of the state. A resume cannot restore other hooks, so its first step must add them again.
"""

import gc
import operator
import sys
import weakref
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Hashable, Iterable
from types import FunctionType, MethodType
from typing import Any, SupportsIndex

from stepmark.errors import MismatchError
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
_Table = dict[int, tuple[Hashable, tuple[bool, ...]]]
"""By id, the key and the options of each hook."""


class _RestoredHook:
    """In the first step, it gives way to an equal hook with which the job repeats its change."""

    def __init__(self, table: dict[int, Any], hook_id: int, hook: Any) -> None:
        self.table, self.hook_id, self.hook = table, hook_id, hook
        self.was_skipped = False

    def __call__(self, *arguments: Any) -> Any:
        if self.is_replaced():
            self.was_skipped = True
            return None
        return self.hook(*arguments)

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A copy or a pickle of the module gets the hook itself."""
        if self.is_replaced():
            return super().__reduce_ex__(protocol)
        return operator.getitem, ((self.hook,), 0)

    def is_replaced(self) -> bool:
        return any(hook == self.hook for hook in self.table.values())


class HookTables:
    """Created at the request for the first batch. Each `owners` has the objects by key path."""

    def __init__(self, owners: dict[str, Any], find_path: Callable[[Any], str | None]) -> None:
        modules = _select_hooked_modules(owners)
        self._find_path = find_path
        self._initial = {path: _read_tables(module) for path, module in modules.items()}
        self._hooks = {  # The references also keep the ids in the keys unique.
            path: [vars(modules[path])[name][i] for name, table in tables.items() for i in table]
            for path, tables in self._initial.items()
        }
        self._restored_ids: set[int] = set()
        self.restored_hooks: list[_RestoredHook] = []
        self._added_hooks: dict[str, tuple[dict[int, Any], Any]] = {}
        """By name, the table and each function or method that the last layouts have added."""

    def describe_layouts(
        self, owners: dict[str, Any], saved_objects: Iterable[Any]
    ) -> dict[str, HookLayout]:
        """Return the layout of each module whose hooks have changed and can be restored.

        A handle that is not in `saved_objects` cannot remove a restored hook, so it prevents that.
        """
        layouts = self._read_layouts(owners)
        handle_counts = _count_handles(saved_objects) if layouts else Counter[int]()

        def is_restorable(path: str) -> bool:
            tables = [vars(owners[path])[name] for name in layouts[path]]
            return _are_handles_saved(tables, handle_counts)

        if not all(map(is_restorable, layouts)):
            gc.collect()  # Garbage, such as an earlier snapshot's graph, may hold a handle.
            layouts = self._read_layouts(owners)  # A finalizer may have removed a hook.
        layouts = {path: layouts[path] for path in filter(is_restorable, layouts)}
        self._added_hooks = {
            _name_hook(path, name, entry): (table, _unwrap_hook(table[entry.hook_id]))
            for path, saved_layout in layouts.items()
            for name, entries in saved_layout.items()
            for table in [vars(owners[path])[name]]
            for entry in entries
            if entry.index is None
        }
        return layouts

    def list_repeated_hooks(self) -> list[str]:
        """Name the added hooks of the last layouts that their module now has more than once."""
        return [
            name
            for name, (table, hook) in self._added_hooks.items()
            if list(map(_unwrap_hook, table.values())).count(hook) > 1
        ]

    def list_initial_hooks(self, path: str) -> list[Any]:
        return self._hooks.get(path, [])

    def restore_layout(
        self,
        path: str,
        module: Any,
        layout: HookLayout,
        objects: dict[str, Any],
        repeated_hooks: Collection[str],
    ) -> bool:
        """Return False if a changed program lacks one of the hooks.

        Args:
            objects: By origin.
            repeated_hooks: The result of `list_repeated_hooks` when the next step first ran.
        """
        initial = self._initial.get(path, _NO_TABLES)
        if id(module) in self._restored_ids:  # It has several key paths.
            return True
        if module is None or any(
            entry.hook_id in initial[name]
            or (_find_hook(entry, objects) is None and entry.index not in range(len(initial[name])))
            for name, entries in layout.items()
            for entry in entries
        ):
            return False
        self._restored_ids.add(id(module))
        for name, entries in layout.items():
            table, initial_entries = vars(module)[name], list(initial[name].items())
            removed = [_remove_hook(module, name, hook_id) for hook_id in initial[name]]
            sources = Counter(tuple(entry.source) for entry in entries)
            for entry in entries:
                hook_id: Any = entry.hook_id
                if entry.index is None:
                    hook, options = _find_hook(entry, objects), tuple(entry.options)
                    is_repeated = _name_hook(path, name, entry) in repeated_hooks
                    if sources[tuple(entry.source)] == 1 and not is_repeated:
                        self.restored_hooks.append(hook := _RestoredHook(table, hook_id, hook))
                else:
                    hook, (initial_id, (_, options)) = (
                        removed[entry.index],
                        initial_entries[entry.index],
                    )
                    hook_id = initial_id if hook_id is None else hook_id
                _insert_hook(module, name, hook_id, hook, options)
        return True

    def end_first_step(self) -> None:
        for restored in self.restored_hooks:
            if restored.table.get(restored.hook_id) is restored:
                if restored.is_replaced():
                    del restored.table[restored.hook_id]
                    print(
                        f"warning: the first step has added the hook {restored.hook.__qualname__} "
                        "again, which replaces the restored one. If the module should have both, "
                        "the result differs from that of a job without this resume",
                        file=sys.stderr,
                    )
                elif restored.was_skipped:
                    raise MismatchError(
                        "the first step has added and removed the hook "
                        f"{restored.hook.__qualname__}, which an earlier step has also added. The "
                        "resume applied only one of them; use two functions"
                    )
                else:
                    restored.table[restored.hook_id] = restored.hook
        self.restored_hooks = []

    def _read_layouts(self, owners: dict[str, Any]) -> dict[str, HookLayout]:
        layouts = {}
        for path in filter(owners.__contains__, self._initial | _select_hooked_modules(owners)):
            module = owners[path]
            initial, tables = self._initial.get(path, _NO_TABLES), _read_tables(module)
            names = [n for n in tables if [*tables[n].items()] != [*initial[n].items()]]
            layout = {n: self._describe_table(module, n, tables[n], initial[n]) for n in names}
            if layout and None not in layout.values():
                layouts[path] = {name: entries or [] for name, entries in layout.items()}
        return layouts

    def _describe_table(
        self, module: Any, name: str, table: _Table, initial: _Table
    ) -> list[HookEntry] | None:
        entries, initial_ids, initial_keys = [], list(initial), list(initial.values())
        for hook_id, key in table.items():
            if initial.get(hook_id) == key:
                entries.append(HookEntry(initial_ids.index(hook_id), None))
            elif key in initial_keys:
                entries.append(HookEntry(initial_keys.index(key), hook_id))
            elif source := self._find_source(_unwrap_hook(vars(module)[name][hook_id])):
                entries.append(HookEntry(None, hook_id, source, list(key[1])))
            else:
                return None
        return entries

    def _find_source(self, hook: Any) -> list[str] | None:
        """The origins of lambdas, and of other functions of one name, depend on their order."""
        if type(hook) is MethodType and type(hook.__func__) is FunctionType:
            origin, name = self._find_path(hook.__self__), hook.__name__
            is_found = getattr(type(hook.__self__), name, None) is hook.__func__
            return [origin, name] if origin is not None and is_found else None
        origin = self._find_path(hook) if type(hook) is FunctionType else None
        return [origin] if origin and not origin.endswith(("'", "<lambda>")) else None


_NO_TABLES: dict[str, _Table] = {name: {} for name in OPTION_TABLES}


def _select_hooked_modules(owners: dict[str, Any]) -> dict[str, Any]:
    return {
        path: owner
        for path, owner in owners.items()
        if "_modules" in (fields := getattr(owner, "__dict__", {}))
        if any(map(fields.get, OPTION_TABLES))
    }


def _name_hook(path: str, table_name: str, entry: HookEntry) -> str:
    return " ".join([path, table_name, *entry.source])


def _unwrap_hook(hook: Any) -> Any:
    return hook.hook if type(hook) is _RestoredHook else hook


def _read_tables(module: Any) -> dict[str, _Table]:
    fields, tables = vars(module), {}
    for name, option_names in OPTION_TABLES.items():
        is_full = (bool(fields.get("_is_full_backward_hook")),) * (name == "_backward_hooks")
        tables[name] = {
            hook_id: (
                compute_function_key(_unwrap_hook(hook)),
                is_full or tuple(hook_id in fields[option] for option in option_names),
            )
            for hook_id, hook in fields.get(name, {}).items()
            if not is_on_demand_hook(hook)
        }
    return tables


def _find_hook(entry: HookEntry, objects: dict[str, Any]) -> Any:
    found = objects.get(entry.source[0]) if entry.source else None
    if len(entry.source) == 2 and found is not None:
        function = getattr(type(found), entry.source[1], None)
        return MethodType(function, found) if type(function) is FunctionType else None
    return found if type(found) is FunctionType else None


def _remove_hook(module: Any, name: str, hook_id: int) -> Any:
    for option in OPTION_TABLES[name]:
        vars(module)[option].pop(hook_id, None)
    return vars(module)[name].pop(hook_id)


def _insert_hook(module: Any, name: str, hook_id: int, hook: Any, options: Any) -> None:
    fields = vars(module)
    fields[name][hook_id] = hook
    _reserve_id(hook_id)
    if name == "_backward_hooks":
        fields["_is_full_backward_hook"] = options[0]
    for option, is_set in zip(OPTION_TABLES[name], options, strict=False):
        if is_set:
            fields[option][hook_id] = True


def _get_handle_class() -> Any:
    return sys.modules["torch.utils.hooks"].RemovableHandle


def _reserve_id(hook_id: int) -> None:
    handle_class = _get_handle_class()
    handle_class.next_id = max(handle_class.next_id, hook_id + 1)


def reserve_hook_ids(module: Any) -> None:
    """Keep a new hook from overwriting one that was restored as a field of `module`."""
    for name, table in vars(module).items():
        if name.endswith("_hooks") and type(table) is OrderedDict:
            _reserve_id(max((key for key in table if type(key) is int), default=-1))


def _count_handles(objects: Iterable[Any]) -> Counter[int]:
    """Return their number by the id of their table."""
    handle_class = _get_handle_class()
    handles = {id(value): value for value in objects if type(value) is handle_class}
    return Counter(id(handle.hooks_dict_ref()) for handle in handles.values())


def _are_handles_saved(tables: list[Any], saved_counts: Counter[int]) -> bool:
    return all(_count_live_handles(table) <= saved_counts[id(table)] for table in tables)


def _count_live_handles(table: Any) -> int:
    """All handles of a table share one weak reference to it."""
    return sys.getrefcount(weakref.ref(table)) - sys.getrefcount(weakref.ref(type(table)()))


def split_handle(handle: Any, members: Iterable[Any]) -> list[Any] | None:
    """Return the arguments of `create_handle` if `handle` is that of a hook of one of `members`."""
    table = handle.hooks_dict_ref()
    for member in members if table is not None else ():
        for name in OPTION_TABLES:
            if getattr(member, "__dict__", {}).get(name) is table:
                return [member, name, handle.id]
    return None


def create_handle(module: Any, name: str, hook_id: int) -> Any:
    fields = vars(module)
    handle = _get_handle_class()(fields[name], extra_dict=[fields[n] for n in OPTION_TABLES[name]])
    handle.id = hook_id
    _reserve_id(hook_id)
    return handle
