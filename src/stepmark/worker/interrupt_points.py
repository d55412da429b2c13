"""Decides where an asynchronous Rollback leaves the process fit for the next generation.

No library is written for an exception between any two instructions, so none may be running. The
job's own code may be, if its module-level objects are as they were at a step boundary. The
measurements behind these rules are in journal/interrupts.md.
"""

import functools
import sys
import time
import traceback
from types import CodeType, FrameType

from stepmark.worker.module_state import compute_module_digest
from stepmark.worker.user_code import is_job_module

CHEAP_DIGEST_SECONDS = 0.002
DIGEST_TIME_FRACTION = 0.001
_CLEANUP_METHODS = frozenset({"__del__", "__enter__", "__exit__"})
_TORCH_MODULES = ("torch.nn.modules.", "torch.nn.parallel.distributed", "torch.utils._contextlib")
_TORCH_FUNCTIONS = frozenset(
    {"forward", "_call_impl", "_wrapped_call_impl", "_run_ddp_forward", "decorate_context"}
)
"""The calls that make up a forward pass. They keep their state in the model."""


class InterruptPoints:
    """The rules for one call of the job's function, which target names."""

    def __init__(self, target: str) -> None:
        self.state: object = None
        """What the function passed to worker.steps()."""
        self._is_job_module = functools.cache(functools.partial(is_job_module, target))
        self._boundary_stack: list[CodeType] = []
        self._boundary_count = 0
        self._module_digest: int | None = None
        self._next_digest_time = 0.0

    def record_boundary(self) -> None:
        """Call before the function and before each step, where Rollback is always permitted."""
        self._boundary_stack = [frame.f_code for frame in _list_frames(sys._getframe(1))]
        count, start_time = self._boundary_count, time.perf_counter()
        self._boundary_count += 1
        # A costly digest is taken at powers of two, so that all ranks pay in the same steps.
        if count & (count - 1) and start_time < self._next_digest_time:
            return
        self._module_digest = compute_module_digest(self._is_job_module, self.state)
        seconds = time.perf_counter() - start_time
        delay = seconds / DIGEST_TIME_FRACTION if seconds < CHEAP_DIGEST_SECONDS else float("inf")
        self._next_digest_time = start_time + delay

    def list_interruptible_frames(self, innermost: FrameType) -> list[FrameType]:
        """Return the frames of the stack that could raise once their callees have returned."""
        interruptible = []
        is_boundary_caller = True
        for depth, frame in enumerate(_list_frames(innermost)):
            # A Rollback from a Worker method unwinds the callers of the step loop too.
            is_boundary_caller &= self._boundary_stack[depth : depth + 1] == [frame.f_code]
            if self._is_interruptible(frame):
                interruptible.append(frame)
            elif not is_boundary_caller:
                break
        return interruptible

    def are_modules_unchanged(self) -> bool:
        expected = self._module_digest
        return expected is not None and expected == compute_module_digest(
            self._is_job_module, self.state
        )

    def _is_interruptible(self, frame: FrameType) -> bool:
        module_name, function_name = str(frame.f_globals.get("__name__")), frame.f_code.co_name
        if module_name.startswith(_TORCH_MODULES):
            return function_name in _TORCH_FUNCTIONS
        return self._is_job_module(module_name) and function_name not in _CLEANUP_METHODS


def _list_frames(innermost: FrameType) -> list[FrameType]:
    """Return the stack, outermost frame first."""
    return [frame for frame, _ in traceback.walk_stack(innermost)][::-1]
