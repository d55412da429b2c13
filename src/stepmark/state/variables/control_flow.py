"""Finds the locals whose current values a suspended function may still read, from its bytecode."""

import dis
import functools
from collections.abc import Callable, Iterable
from types import CodeType
from typing import Any, NamedTuple

_JUMP_OPCODES = {*dis.hasjrel, *dis.hasjabs}
_FINAL_PREFIXES = ("JUMP_FORWARD", "JUMP_BACKWARD", "RETURN_VALUE", "RETURN_CONST")
_FINAL_PREFIXES += ("RAISE_VARARGS", "RERAISE")  # type: ignore[assignment]
"""The next instruction does not follow these."""
_CELL_WRITE_NAMES = ("STORE_DEREF", "DELETE_DEREF")


class LiveLocals(NamedTuple):
    """Of a function that waits for its next batch.

    Attributes:
        possible_names: Some path reads them before it binds them. No step may ever take that path.
        carried_names: The loop has a read of them that no binding of the same step can precede.
    """

    possible_names: frozenset[str]
    carried_names: frozenset[str]


@functools.lru_cache(maxsize=64)
def find_live_locals(code: CodeType, offset: int) -> LiveLocals:
    """`offset` is the frame's `f_lasti`. A nested function may read or bind a cell at any time."""
    instructions = list(dis.get_instructions(code))
    successors = _list_successors(code, instructions)
    start = max(index for index, item in enumerate(instructions) if item.offset <= offset)
    reads: dict[str, set[int]] = {}
    stores: dict[str, set[int]] = {}
    for index, instruction in enumerate(instructions):
        stored_names, read_names = _list_accesses(instruction)
        for names, indexes in ((stored_names, stores), (read_names, reads)):
            for name in names:
                indexes.setdefault(name, set()).add(index)

    def list_reached(sources: Iterable[int], ends: set[int]) -> set[int]:
        return _search_graph(sources, lambda index: () if index in ends else successors[index])

    predecessors: list[list[int]] = [[] for _ in instructions]
    for index, targets in enumerate(successors):
        for target in targets:
            predecessors[target].append(index)
    in_step = list_reached(successors[start], {start})
    in_step &= _search_graph([start], predecessors.__getitem__)
    possible_names, carried_names = set(code.co_cellvars), set()
    for name in reads.keys() - possible_names:
        own_stores = stores.get(name, set())
        if not (unbound_reads := reads[name] & list_reached(successors[start], own_stores)):
            continue
        possible_names.add(name)
        step_stores = (target for index in own_stores & in_step for target in successors[index])
        if (unbound_reads & in_step) - list_reached(step_stores, {start}):
            carried_names.add(name)
    return LiveLocals(frozenset(possible_names), frozenset(carried_names))


def find_constant_locals(code: CodeType, offset: int) -> set[str]:
    """Return the locals that neither the rest of the function nor a nested one binds or deletes."""
    instructions = list(dis.get_instructions(code))
    start = max(index for index, item in enumerate(instructions) if item.offset <= offset)
    reached = _search_graph([start], _list_successors(code, instructions).__getitem__)
    names = {*code.co_varnames, *code.co_cellvars} - _list_assigned_cells(code.co_consts)
    for instruction in map(instructions.__getitem__, reached):
        names.difference_update(_list_accesses(instruction)[0])
        if instruction.opname in ("DELETE_FAST", *_CELL_WRITE_NAMES):
            names.discard(instruction.argval)
    return names


def _list_assigned_cells(constants: Iterable[object]) -> set[str]:
    names: set[str] = set()
    for code in constants:
        if type(code) is CodeType:
            writes = (i for i in dis.get_instructions(code) if i.opname in _CELL_WRITE_NAMES)
            names.update((i.argval for i in writes), _list_assigned_cells(code.co_consts))
    return names


@functools.lru_cache(maxsize=64)
def find_loop_number(code: CodeType, offset: int) -> int:
    """Return which `for` statement waits at `offset`, from 1 on, or 0 for a call of `next`."""
    names = [item.opname for item in dis.get_instructions(code) if item.offset <= offset]
    return names.count("FOR_ITER") if names[-1] == "FOR_ITER" else 0


def _list_accesses(instruction: dis.Instruction) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return the locals that it binds, and those that it reads. Python 3.13 combines two."""
    name, argument = instruction.opname, instruction.argval
    names: Any = argument if type(argument) is tuple else (argument,)
    if name == "STORE_FAST_LOAD_FAST":
        return names[:1], () if names[0] == names[1] else names[1:]
    if name.startswith("STORE_FAST"):
        return names, ()
    is_read = name.startswith("LOAD_FAST") and name != "LOAD_FAST_AND_CLEAR"
    return (), names if is_read else ()


def _list_successors(code: CodeType, instructions: list[dis.Instruction]) -> list[list[int]]:
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    handlers = {
        offset: indexes[entry.target]
        for entry in vars(dis.Bytecode(code))["exception_entries"]
        for offset in range(entry.start, entry.end)
    }
    successors: list[list[int]] = []
    for index, instruction in enumerate(instructions):
        is_final = instruction.opname.startswith(_FINAL_PREFIXES) or index + 1 == len(instructions)
        successors.append(targets := [] if is_final else [index + 1])
        if instruction.opcode in _JUMP_OPCODES:
            targets.append(indexes[instruction.argval])
        if instruction.offset in handlers:
            targets.append(handlers[instruction.offset])
    return successors


def _search_graph(sources: Iterable[int], list_next: Callable[[int], Iterable[int]]) -> set[int]:
    reached, pending = set(), list(sources)
    while pending:
        if (index := pending.pop()) not in reached:
            reached.add(index)
            pending += list_next(index)
    return reached
