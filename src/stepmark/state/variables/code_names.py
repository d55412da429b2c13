"""The names that the job's own code mentions. They tell its doing from that of a library."""

import contextlib
import dis
import importlib
import os
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any

from stepmark.state.snapshot.format import Composite, Node
from stepmark.state.sources import is_installed_module
from stepmark.state.variables.scopes import Variable

_NAMED_KINDS = ("instance", "enum", "global", "constant")


def _list_code_objects(job_code: Iterable[Any]) -> list[CodeType]:
    codes = [function.__code__ for function in job_code if type(function) is FunctionType]
    for code in codes:
        codes += (constant for constant in code.co_consts if type(constant) is CodeType)
    return codes


def _find_read_strings(job_code: Iterable[Any]) -> dict[str, str | None]:
    """Return string constants, except keys of assignments, `setdefault` and `environ.update`.

    A `setdefault` whose result is used reads its key if the job also assigns that key. If only such
    calls read a key, and all pass the same constant default, that is its value in the result.
    """
    read_strings: set[str] = set()
    defaults: dict[str, str | None] = {}
    assigned_keys: set[str] = set()
    default_keys: set[str] = set()
    for code in _list_code_objects(job_code):
        items = [i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG"]
        update_offsets = set(_find_update_keys(items))
        for key, default, is_used in _find_setdefault_calls(items):
            defaults[key] = default if defaults.get(key, default) == default else None
            if is_used:
                default_keys.add(key)
        items = [i for i in items if i.opname != "PUSH_NULL"]
        for previous, load, following in zip(items, items[1:], items[2:], strict=False):
            if load.opcode not in dis.hasconst or previous.argval == "setdefault":
                continue
            # Python 3.11 has no `argval` for the names of keyword arguments.
            constant = (
                code.co_consts[load.arg or 0] if load.offset in update_offsets else load.argval
            )
            values = constant if type(constant) is tuple else [constant]
            strings = (value for value in values if type(value) is str)
            if following.opname == "STORE_SUBSCR" or load.offset in update_offsets:
                assigned_keys.update(strings)
            else:
                read_strings.update(strings)
    read_defaults = {key: defaults[key] for key in assigned_keys & default_keys}
    return read_defaults | dict.fromkeys(read_strings)


def _find_setdefault_calls(items: list[dis.Instruction]) -> Iterator[tuple[str, str | None, bool]]:
    """Yield each constant key, its default if that is constant, and whether the result is used."""
    for index, load in enumerate(items[1:], 1):
        if items[index - 1].argval == "setdefault" and load.opcode in dis.hasconst:
            call = _find_consumer(items, index)
            is_call, default = "CALL" in items[call].opname, items[call - 1]
            is_constant = is_call and call == index + 2 and default.opcode in dis.hasconst
            call += items[call].opname == "PRECALL"
            is_used = is_call and items[call + 1].opname != "POP_TOP"
            yield load.argval, default.argval if is_constant else None, is_used


def _find_update_keys(items: list[dis.Instruction]) -> Iterator[int]:
    """Yield the offsets of the operands of each `environ.update`, and of a dict display in it."""
    for start in range(1, len(items)):
        if (items[start - 1].argval, items[start].argval) == ("environ", "update"):
            call = _find_consumer(items, start)
            for index in range(start + 1, call):
                consumer = _find_consumer(items, index)
                if items[consumer].opname in ("BUILD_MAP", "BUILD_CONST_KEY_MAP"):
                    consumer = _find_consumer(items, consumer)
                if consumer == call and "CALL" in items[call].opname:
                    yield items[index].offset


def _find_consumer(items: list[dis.Instruction], start: int) -> int:
    """Return the index of the instruction that pops the result of `items[start]`."""
    depth = 0
    for index in range(start + 1, len(items)):
        depth += dis.stack_effect(items[index].opcode, items[index].arg, jump=False)
        if depth <= 0 or items[index].opcode in dis.hasjrel:  # Branches are not followed.
            return index
    return start


class EnvironmentCheck:
    """Finds the changed entries of `os.environ` that the job may read.

    Libraries set others when they are imported, and a job sets some only for its child processes.
    """

    def __init__(self) -> None:
        self._initial = dict(os.environ)
        self._examined_keys: set[str] = set()
        self._default_items: set[tuple[str, str]] = set()
        """The added entries that the job's `setdefault` calls add again in a new process."""

    def list_new_changes(self, job_code: Iterable[Any], variables: Iterable[Variable]) -> list[str]:
        current = os.environ.copy()
        keys = {key for key, _ in (current.items() ^ self._initial.items()) - self._default_items}
        if not (keys := keys - self._examined_keys):
            return []
        strings = (value for _, _, value in variables if type(value) is str)
        defaults = _find_read_strings(job_code) | dict.fromkeys(strings)
        for key in keys - self._initial.keys():
            if current[key] == defaults.get(key):
                self._default_items.add((key, current[key]))
                keys.remove(key)
        self._examined_keys |= keys
        return [f"os.environ.{key}" for key in keys & defaults.keys()]


def import_submodules(nodes: list[Node], job_code: Iterable[Any]) -> None:
    """Import the libraries' submodules that `nodes` need, and that the loop had imported.

    A checkpoint cannot choose a module. Either the job's code has its name, or its package loads
    it on first use, as NumPy does with `numpy.polynomial`.
    """
    details = {n.detail for n in nodes if type(n) is Composite and n.kind in _NAMED_KINDS}
    module_names = {detail.partition(":")[0] for detail in details if type(detail) is str}
    if not (module_names := module_names - sys.modules.keys()):
        return
    codes = _list_code_objects(job_code)
    strings = (s for code in codes for s in (*code.co_names, *code.co_consts) if type(s) is str)
    job_names = {part for string in strings for part in string.split(".")} - {"__main__"}
    for module_name in sorted(module_names):
        parent_name, *parts = module_name.split(".")
        for part in parts if is_installed_module(parent_name) else ():
            if parent_name not in sys.modules:
                break
            with contextlib.suppress(ImportError):
                if part in job_names:
                    importlib.import_module(f"{parent_name}.{part}")
                else:
                    getattr(sys.modules[parent_name], part, None)
            parent_name += f".{part}"
