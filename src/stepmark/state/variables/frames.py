"""The variables and loop iterators of running frames, and which variables are live."""

import ctypes
import dis
import functools
import inspect
import sys
from collections.abc import Collection
from types import CodeType, FrameType
from typing import Any

GLOBAL_PREFIX = "."
"""Distinguishes a global from a local variable in a set of names."""
_JUMP_OPCODES = frozenset(dis.hasjrel + dis.hasjabs)
_NO_FALL_THROUGH = ("JUMP", "RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
# The offset of `localsplus` in CPython's _PyInterpreterFrame, by minor version.
_LOCALS_OFFSET = {11: 72, 12: 72, 13: 72, 14: 80}.get(sys.version_info.minor)
_POINTER_TAG_BITS = 3


def list_frames() -> list[FrameType]:
    """Return the calling functions' frames, outermost first."""
    frames = []
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code.co_flags & inspect.CO_OPTIMIZED:
            frames.append(frame)
    return [
        frame
        for frame in frames[::-1]
        if not str(frame.f_globals.get("__name__")).startswith("stepmark.state.")
    ]


def get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def read_locals(frame: FrameType) -> dict[str, Any]:
    cache = frame.f_locals
    values = dict(cache)
    # Before Python 3.13 the frame keeps this dict, which would keep the values alive. A fourth
    # reference to it is a result of locals() that the program still uses.
    if type(cache) is dict and sys.getrefcount(cache) == 3:
        cache.clear()
    return values


def write_local(frame: FrameType, name: str, value: object) -> None:
    frame.f_locals[name] = value
    if sys.version_info < (3, 13):
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)
        read_locals(frame)


def list_live_names(frame: FrameType) -> list[str]:
    """Return the variables that the frame may load before it next assigns them."""
    return sorted(_look_up_position(_compute_liveness(frame.f_code), frame))


def list_loop_iterators(frame: FrameType) -> list[Any]:
    """Return the iterator of each enclosing `for` statement. Only the value stack holds them."""
    if _LOCALS_OFFSET is None:
        return []
    code = frame.f_code
    variable_count = len({*code.co_varnames, *code.co_cellvars}) + len(code.co_freevars)
    interpreter_frame = ctypes.c_size_t.from_address(id(frame) + object.__basicsize__ + 8).value
    stack = interpreter_frame + _LOCALS_OFFSET + 8 * variable_count
    slots = _look_up_position(_compute_iterator_slots(code), frame)
    words = [ctypes.c_size_t.from_address(stack + 8 * slot).value for slot in slots]
    return [ctypes.cast(word & ~_POINTER_TAG_BITS, ctypes.py_object).value for word in words]


@functools.cache
def list_loaded_globals(code: CodeType) -> list[str]:
    names = {i.argval for i in dis.get_instructions(code) if i.opname == "LOAD_GLOBAL"}
    nested = [list_loaded_globals(c) for c in code.co_consts if isinstance(c, CodeType)]
    return sorted(names.union(*nested))


@functools.cache
def list_imported_modules(code: CodeType) -> list[str]:
    """Return the loaded modules that an `import` statement in `code` may name."""
    names = list(sys.modules) if dis.opmap["IMPORT_NAME"] in code.co_code[::2] else []
    return sorted(name for name in names if {name, name.rpartition(".")[2]} & {*code.co_names})


def find_derived_names(code: CodeType, sources: Collection[str]) -> set[str]:
    """Return the variables that a statement computes from `sources`, or from such a variable."""
    derived, is_derived, was_store = set(sources), False, False
    for instruction in dis.get_instructions(code):
        stored, loaded = _split_accesses(instruction)
        derived.update(stored if is_derived else ())
        if instruction.opname.startswith("POP_") or (loaded if stored else was_store):
            is_derived = False
        is_derived |= not derived.isdisjoint(loaded)
        was_store = bool(stored) and not loaded
    return derived.difference(sources)


def _look_up_position(by_offset: dict[int, Any], frame: FrameType) -> Any:
    """`f_lasti` may point into the inline cache that follows an instruction."""
    return next(by_offset[o] for o in range(max(frame.f_lasti, 0), -1, -2) if o in by_offset)


def _split_accesses(instruction: dis.Instruction) -> tuple[list[str], list[str]]:
    """Return the variables that it stores, and those that it then loads."""
    operation, argument = instruction.opname, instruction.argval
    if operation.endswith("_GLOBAL"):
        argument = GLOBAL_PREFIX + argument
    elif not any(scope in operation for scope in ("_FAST", "_DEREF", "_CLOSURE")):
        return [], []
    # From Python 3.13, one instruction may name two variables.
    names = list(argument) if type(argument) is tuple else [argument]
    return names[: operation.count("STORE")], names[operation.count("STORE") :]


@functools.cache
def read_control_flow(code: CodeType) -> dict[int, tuple[Any, dict[bool, int], list[Any]]]:
    """By offset: the instruction, its successors by whether it jumps, and its exception handler."""
    bytecode: Any = dis.Bytecode(code)
    instructions, flow = list(bytecode), {}
    for instruction, following in zip(instructions, [*instructions[1:], None], strict=True):
        offset, operation = instruction.offset, instruction.opname
        successors = {True: instruction.argval} if instruction.opcode in _JUMP_OPCODES else {}
        if following and ("_IF_" in operation or not operation.startswith(_NO_FALL_THROUGH)):
            successors[False] = following.offset
        handlers = [e for e in bytecode.exception_entries if e.start <= offset < e.end]
        flow[offset] = instruction, successors, handlers
    return flow


@functools.cache
def _compute_liveness(code: CodeType) -> dict[int, frozenset[str]]:
    flow, previous = read_control_flow(code), None
    live = dict.fromkeys(flow, frozenset[str]())
    while live != previous:
        previous = live.copy()
        for offset, (instruction, successors, handlers) in reversed(flow.items()):
            stored, loaded = _split_accesses(instruction)
            names = frozenset[str]().union(*(live[target] for target in successors.values()))
            live[offset] = names.difference(stored).union(
                loaded, *(live[handler.target] for handler in handlers)
            )
    return live


@functools.cache
def _compute_iterator_slots(code: CodeType) -> dict[int, list[int]]:
    """By offset, the stack slots that hold the iterator of a `for` or a `yield from`."""
    flow = read_control_flow(code)
    found: dict[int, list[int]] = {}
    pending: list[tuple[int, int, list[int]]] = [(0, 0, [])]
    while pending:
        offset, depth, outer = pending.pop()
        if offset in found:
            continue
        instruction, successors, handlers = flow[offset]
        operation = instruction.opname
        operand_count = {"FOR_ITER": 1, "SEND": 2, "SWAP": instruction.arg}.get(operation, 0)
        outer = [slot for slot in outer if slot < depth - operand_count]
        is_loop = operation in ("FOR_ITER", "SEND")
        found[offset] = [*outer, depth - operand_count] if is_loop else outer
        for handler in handlers:
            kept = [slot for slot in outer if slot < handler.depth]
            pending.append((handler.target, handler.depth + 1 + handler.lasti, kept))
        for jumps, target in successors.items():
            effect = dis.stack_effect(instruction.opcode, instruction.arg, jump=jumps)
            # Before Python 3.13, stack_effect omits the value that starts a generator.
            effect = 1 if operation == "RETURN_GENERATOR" else effect
            pending.append((target, depth + effect, outer if jumps else found[offset]))
    return found
