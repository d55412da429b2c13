"""Finds the variables by which a job records that this process has created or set up something.

A restore leaves out such a guard if it lacks that thing, so that the job sets it up again.
"""

import dis
import functools
import itertools
from collections.abc import Collection, Iterable
from types import CodeType, FunctionType
from typing import Any

from stepmark.state.variables.frames import read_control_flow

_ACCESS_SUFFIXES = ("_ATTR", "_METHOD")
_ORDER_OPERATORS = ("<", "<=", ">", ">=")


def find_guard_names(code_objects: Collection[CodeType], effects: set[str]) -> set[str]:
    """Return the `flag` of each `if not flag: ...; flag = True` whose block has one of `effects`.

    An effect is a name that the block uses, `owner.method`, or one of these assignments:

    name=           Any.
    repeated name=  The test is not one that holds in a single step, such as `step == 5 and ...`.
    only name=      The block does nothing but replace that file.
    """
    blocks = itertools.chain.from_iterable(map(_list_guarded_blocks, code_objects))
    return {guard for guards, found in blocks if found & effects for guard in guards}


@functools.cache
def _list_guarded_blocks(code: CodeType) -> list[tuple[set[str], set[str]]]:
    instructions, blocks = list(dis.get_instructions(code)), []
    for jump in (i for i in instructions if i.opname.startswith("POP_JUMP")):
        line = jump.positions and jump.positions.lineno
        test = [i for i in instructions if i.positions and i.positions.lineno == line]
        body = _find_block(instructions, jump)
        stored = _collect_names(i for i in body if i.opname.startswith("STORE"))
        if guards := stored & _collect_names(test):
            effects = {f"{a.argval}.{b.argval}" for a, b in itertools.pairwise(body)}
            if not any(i.argval in _ORDER_OPERATORS for i in test):  # As in `loss < best_loss`.
                effects |= {f"{name}=" for name in stored}
                if not _is_single_step_test(code, line):
                    effects |= {f"repeated {name}=" for name in stored}
                accessed = _collect_names(i for i in body if i.opname.endswith(_ACCESS_SUFFIXES))
                if len(stored - guards) == 1 and accessed <= {
                    "close",
                    "open",
                    *stored,
                    *_collect_names(test),
                }:
                    effects |= {f"only {name}=" for name in stored - guards}
            blocks.append((guards, effects | _collect_names(body)))
    return blocks


def _find_block(
    instructions: list[dis.Instruction], jump: dis.Instruction
) -> list[dis.Instruction]:
    """From Python 3.12 on, the last test of a loop skips a backward jump to reach its block."""
    skipped = [i for i in instructions if jump.offset < i.offset < jump.argval]
    is_inverted = skipped and all(i.positions == jump.positions for i in skipped)
    if not is_inverted or skipped[-1].opname != "JUMP_BACKWARD":
        return skipped
    block, last_target = [], jump.argval
    for instruction in (i for i in instructions if i.offset >= jump.argval):
        block.append(instruction)
        if instruction.opcode in dis.hasjrel:
            last_target = max(last_target, instruction.argval)
            if instruction.argval == skipped[-1].argval and instruction.offset >= last_target:
                break
    return block


def _is_single_step_test(code: CodeType, line: object) -> bool:
    """A comparison with 0 or a string recurs, as in `rank == 0` or `step % 10 == 0`."""
    test = [i for i, _, _ in read_control_flow(code).values() if i.positions.lineno == line]
    operands = [left for left, operator in itertools.pairwise(test) if operator.argval == "=="]
    is_conjunction = sum("_IF_" in instruction.opname for instruction in test) > 1
    return is_conjunction and any(i.argval != 0 and i.argrepr[:1] != "'" for i in operands)


def is_assigned_after_creation(cls: type, name: str) -> bool:
    methods = [v for base in cls.__mro__ for k, v in vars(base).items() if k != "__init__"]
    return any(_find_stores(m.__code__, name) for m in methods if type(m) is FunctionType)


def is_assigned_on_demand(code_objects: Collection[CodeType], name: Any) -> bool:
    """False if the job assigns the variable, attribute or key, but never because it is missing."""
    assigning = [code for code in code_objects if type(name) is str and _find_stores(code, name)]
    has_flag = bool(find_guard_names(assigning, {f"repeated {name}="}) - {name})
    return has_flag or not assigning or any(_has_guarded_store(code, name) for code in assigning)


@functools.cache
def _find_stores(code: CodeType, name: str) -> set[int]:
    """Return the offsets of the assignments of a value other than None."""
    return {
        store.offset
        for previous, store in itertools.pairwise(dis.get_instructions(code))
        if store.opname.startswith("STORE") and previous.argrepr != "None"
        if name in _collect_names([previous if store.opname == "STORE_SUBSCR" else store])
    }


@functools.cache
def _has_guarded_store(code: CodeType, name: str) -> bool:
    """Whether a test of `name` decides if it is assigned, or its value, as in `x = x or f()`."""
    flow, stores, is_tested = read_control_flow(code), _find_stores(code, name), False
    store_lines = {flow[offset][0].positions.lineno for offset in stores}
    for offset, (instruction, successors, _) in flow.items():
        line = instruction.positions.lineno
        if is_tested and "_IF_" in instruction.opname and not _is_single_step_test(code, line):
            reached = [stores & _find_reachable(code, s, offset) for s in successors.values()]
            if reached[0] != reached[1] or line in store_lines:
                return True
        is_tested |= name in _collect_names([instruction])
        if True in successors or instruction.opname.startswith(("STORE", "POP")):
            is_tested = False
        is_tested &= instruction.argval not in _ORDER_OPERATORS
    return False


def _find_reachable(code: CodeType, start_offset: int, excluded_offset: int) -> set[int]:
    pending, found = [start_offset], {excluded_offset}
    for offset in pending:
        if offset not in found:
            found.add(offset)
            pending += read_control_flow(code)[offset][1].values()
    return found


def _collect_names(instructions: Iterable[dis.Instruction]) -> set[str]:
    return {n for i in instructions for n in (i.argval if type(i.argval) is tuple else [i.argval])}
