"""Notices a request for a batch that directly follows the previous one, as in list(steps).

An integer cannot record that it was read. But if none of the job's code has run between two
requests, the first batch cannot have been applied.
"""

import dis
import inspect
import itertools
import sys
import threading
from types import FrameType
from typing import Any

from stepmark.state.variables.scopes import read_locals
from stepmark.worker.user_code import is_job_module

_ITERATOR_MODULES = ("stepmark.worker.step_loop", "stepmark.state.loop_state", __name__)
_FORWARDING_PACKAGES = sys.stdlib_module_names | {"tqdm", "rich"}
"""They pass items on, and call the job's code for anything else."""
_BUILD_NAMES, _SKIPPED_NAMES = (
    ("BUILD_LIST", "BUILD_SET", "BUILD_MAP"),
    ("GET_ITER", "EXTENDED_ARG"),
)


class ConsumerTrace:
    """Traces this thread from its creation until the first line of code that can apply a batch."""

    def __init__(self) -> None:
        frames = []
        frame: FrameType | None = sys._getframe(1)
        while frame:
            frames.append(frame)
            frame = frame.f_back
        self._frames = list(filter(_can_apply_batch, frames))
        # A debugger may own the trace function, and the job's thread may apply another's batches.
        is_main_thread = threading.current_thread() is threading.main_thread()
        is_pool_thread = not self._frames and _is_iterating_in_function(frames)
        is_possible = (is_main_thread or is_pool_thread) and sys.gettrace() is None
        self._is_tracing = is_possible and not any(map(_is_in_for_statement, self._frames[:1]))
        self._is_collecting = any(map(_is_collecting_comprehension, self._frames[:1]))
        self.is_result_kept = any(map(_is_in_kept_comprehension, self._frames[:1]))
        self.is_callback = False
        """Whether one call with a used result requests batches and calls the job, as `reduce` does.

        A call such as `next(map(...))` returns before the next request, which resets it.
        """
        if not self._is_tracing:
            self._frames.clear()
            return
        self._requests = [
            (id(frame), frame.f_lasti)
            for frame in self._frames[:1]
            if _is_call_result_used(frame) and not _is_calling_next(frame)
        ]
        self._first_offset = self._frames[0].f_lasti if self._frames else 0
        for frame in self._frames:
            frame.f_trace = self._handle_event
        sys.settrace(self._handle_event)

    def stop_tracing(self) -> bool:
        """Return whether it is certain that no such code has run."""
        was_tracing = self._is_tracing and not self.is_callback
        if was_tracing and self._frames:
            was_tracing = not _is_in_repeated_condition(self._frames[0], self._first_offset)
        self._remove_trace_functions()
        while self._frames:
            read_locals(self._frames.pop())  # It frees the copy of the locals that an event makes.
        return was_tracing or self._is_collecting

    def _remove_trace_functions(self) -> None:
        if self._is_tracing:
            self._is_tracing = False
            sys.settrace(None)
            for frame in self._frames:
                frame.f_trace, frame.f_trace_opcodes = None, False

    def _handle_event(self, frame: FrameType, event: str, argument: Any) -> None:
        if self.is_callback:
            self.is_callback = frame not in self._frames
        elif not _can_apply_batch(frame):
            return
        elif event == "call":
            caller = frame.f_back
            while caller and not _can_apply_batch(caller):
                caller = caller.f_back
            self.is_callback = bool(caller and (id(caller), caller.f_lasti) in self._requests)
            if caller and self.is_callback:
                caller.f_trace_opcodes = True  # A loop on one line may have no line event.
        if not self.is_callback:
            self._remove_trace_functions()


def _is_call_result_used(frame: FrameType) -> bool:
    later = (each for each in dis.get_instructions(frame.f_code) if each.offset > frame.f_lasti)
    return next((each.opname for each in later if each.opname != "CALL"), "") != "POP_TOP"


def _is_calling_next(frame: FrameType) -> bool:
    """It collects nothing, although it requests several batches if `filter` skips one."""
    earlier = [each for each in dis.get_instructions(frame.f_code) if each.offset <= frame.f_lasti]
    call = earlier[-1].positions
    return any(
        each.opname in ("LOAD_GLOBAL", "LOAD_NAME") and each.argval == "next"
        for each in earlier
        if call and each.positions
        if (each.positions.lineno, each.positions.col_offset) == (call.lineno, call.col_offset)
    )


def _is_in_repeated_condition(frame: FrameType, first_offset: int) -> bool:
    """Whether the frame executes another copy of the call at `first_offset`.

    A `while` statement has a second copy of its condition after its body. On one line, no line
    event precedes that copy.
    """
    positions = list(frame.f_code.co_positions())
    first, current = positions[first_offset // 2], positions[frame.f_lasti // 2]
    between = positions[first_offset // 2 : frame.f_lasti // 2]  # One call has several offsets.
    return first == current and any(position != first for position in between) and None not in first


def _is_in_for_statement(frame: FrameType) -> bool:
    """An ordinary loop is not traced: before Python 3.13, that would keep its locals alive."""
    operations = frame.f_code.co_code[frame.f_lasti :: -2]
    return dis.opname[next(filter(None, operations))] in ("FOR_ITER", "SEND")  # 0 is a cache entry.


def _is_iterating_in_function(frames: list[FrameType]) -> bool:
    """Whether the innermost frame that is no generator requests the batch in a `for` statement."""
    functions = (f for f in frames if not f.f_code.co_flags & inspect.CO_GENERATOR)
    return any(map(_is_in_for_statement, itertools.islice(functions, 1)))


def _is_collecting_comprehension(frame: FrameType) -> bool:
    """Whether the frame iterates in a list, set or dict comprehension that calls nothing."""
    instructions = list(dis.get_instructions(frame.f_code))
    loop = [each for each in instructions if each.offset <= frame.f_lasti][-1]
    if loop.opname != "FOR_ITER":
        return False
    body = [each.opname for each in instructions if loop.offset < each.offset < loop.argval]
    operations = [name for name in body if name not in ("JUMP_BACKWARD", "EXTENDED_ARG")]
    is_comprehension = operations[-1] in ("LIST_APPEND", "SET_ADD", "MAP_ADD")
    return is_comprehension and not any(name.startswith("CALL") for name in operations)


def _is_in_kept_comprehension(frame: FrameType) -> bool:
    """Whether the frame iterates in a list, set or dict comprehension whose result is used."""
    if frame.f_code.co_name in ("<listcomp>", "<setcomp>", "<dictcomp>") and frame.f_back:
        caller = frame.f_back  # Python 3.11 calls a comprehension as a function.
        later = (i for i in dis.get_instructions(caller.f_code) if i.offset > caller.f_lasti)
        return next(later).opname != "POP_TOP"
    instructions = [i for i in dis.get_instructions(frame.f_code) if i.opname not in _SKIPPED_NAMES]
    return any(
        _is_result_used(instructions, loop)
        for build, swap, loop in zip(instructions, instructions[1:], instructions[2:], strict=False)
        if build.opname in _BUILD_NAMES and (swap.opname, loop.opname) == ("SWAP", "FOR_ITER")
        if loop.offset <= frame.f_lasti < loop.argval
    )


def _is_result_used(instructions: list[dis.Instruction], loop: dis.Instruction) -> bool:
    """`loop` is the first FOR_ITER of an inlined comprehension."""
    depth = 0  # Of the result on the stack. Instructions restore the loop's variables below it.
    later = (each for each in instructions if each.offset > loop.argval)
    for each in itertools.islice(later, sys.version_info >= (3, 13), None):  # It pops the iterator.
        if each.opname == "SWAP":
            depth = {0: each.argval - 1, each.argval - 1: 0}.get(depth, depth)
        elif each.opname.startswith("STORE_FAST") and depth:
            depth -= each.opname.count("STORE") - each.opname.count("LOAD")
        else:
            return each.opname != "POP_TOP" or depth != 0
    return True


def _can_apply_batch(frame: FrameType) -> bool:
    name = str(frame.f_globals.get("__name__"))
    if name in _ITERATOR_MODULES:
        return False
    return name.partition(".")[0] not in _FORWARDING_PACKAGES or is_job_module(name)
