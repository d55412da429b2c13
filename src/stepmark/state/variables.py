"""The variables on the call stack, and whether their current values can still be read."""

import dis
import functools
import inspect
import sys
from types import CodeType
from typing import Any, NamedTuple

# The id of the frame or of the globals (0 for a closure variable), and the name.
Variable = tuple[int, str]
_JUMP_OPCODES = frozenset(dis.hasjrel + dis.hasjabs)
_NO_FALL_THROUGH = ("JUMP", "RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")


class Binding(NamedTuple):
    identity: int
    cls: type
    # For a variable that only its frame can read: the frame's code and position.
    position: tuple[CodeType, int] | None = None


def is_live(variable: Variable, binding: Binding) -> bool:
    """Whether the variable may be loaded before it is next assigned."""
    return binding.position is None or _has_path_to_load(*binding.position, variable[1])


@functools.lru_cache(maxsize=256)
def _has_path_to_load(code: CodeType, start_offset: int, name: str) -> bool:
    bytecode: Any = dis.Bytecode(code)
    instructions = {instruction.offset: instruction for instruction in bytecode}
    next_offsets = dict(zip(instructions, list(instructions)[1:], strict=False))
    pending, visited = [max(o for o in instructions if o <= start_offset)], set()
    while pending:
        if (offset := pending.pop()) in visited:
            continue
        visited.add(offset)
        operation, argument = instructions[offset].opname, instructions[offset].argval
        # From Python 3.13, one instruction may name two variables.
        if "_FAST" in operation and name in (argument if type(argument) is tuple else [argument]):
            if "LOAD_FAST" in operation:
                return True
            continue
        pending += [e.target for e in bytecode.exception_entries if e.start <= offset < e.end]
        if instructions[offset].opcode in _JUMP_OPCODES:
            pending.append(argument)
        if "_IF_" in operation or not operation.startswith(_NO_FALL_THROUGH):
            pending.append(next_offsets[offset])
    return False


def group_by_object(variables: dict[Variable, Binding]) -> dict[int, list[Variable]]:
    groups: dict[int, list[Variable]] = {}
    for variable, binding in variables.items():
        groups.setdefault(binding.identity, []).append(variable)
    return groups


def read_variables() -> dict[Variable, Binding]:
    """Return the local and global variables of the calling frames."""
    variables = {}
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_globals.get("__package__") == __package__:
            continue
        for name, value in frame.f_globals.copy().items():
            variables[id(frame.f_globals), name] = Binding(id(value), type(value))
        code = frame.f_code
        if code.co_flags & inspect.CO_OPTIMIZED:
            local_values = frame.f_locals
            for name, value in local_values.items():
                is_shared = name in code.co_cellvars or name in code.co_freevars
                position = None if is_shared else (code, frame.f_lasti)
                binding = Binding(id(value), type(value), position)
                variables[0 if is_shared else id(frame), name] = binding
            # Before Python 3.13 the frame keeps this dict, which would keep the values alive. A
            # fourth reference to it is a result of locals() that the program still uses.
            if type(local_values) is dict and sys.getrefcount(local_values) == 3:
                local_values.clear()
    return variables
