"""Notices a request for a batch that directly follows the previous one, as in list(steps).

An integer cannot record that it was read. But if none of the job's code has run between two
requests, the first batch cannot have been applied.
"""

import sys
import threading
from types import FrameType
from typing import Any

from stepmark.worker.user_code import is_job_module

_ITERATOR_MODULES = ("stepmark.worker.step_loop", "stepmark.state.loop_state", __name__)
_FORWARDING_PACKAGES = sys.stdlib_module_names | {"tqdm", "rich"}
"""They pass items on, and call the job's code for anything else."""


class ConsumerTrace:
    """Traces this thread from its creation until the first line of code that can apply a batch."""

    def __init__(self) -> None:
        self._frames: list[FrameType] = []
        # A debugger may own the trace function, and the job's thread may apply another's batches.
        is_main_thread = threading.current_thread() is threading.main_thread()
        self._is_tracing = is_main_thread and sys.gettrace() is None
        frame = sys._getframe(1) if self._is_tracing else None
        while frame:
            if _can_apply_batch(frame):
                self._frames.append(frame)
                frame.f_trace = self._handle_event
            frame = frame.f_back
        if self._is_tracing:
            sys.settrace(self._handle_event)

    def stop_tracing(self) -> bool:
        """Return whether it is certain that no such code has run."""
        was_tracing, self._is_tracing = self._is_tracing, False
        if was_tracing:
            sys.settrace(None)
        while self._frames:
            self._frames.pop().f_trace = None
        return was_tracing

    def _handle_event(self, frame: FrameType, event: str, argument: Any) -> None:
        if _can_apply_batch(frame):
            self.stop_tracing()


def _can_apply_batch(frame: FrameType) -> bool:
    name = str(frame.f_globals.get("__name__"))
    if name in _ITERATOR_MODULES:
        return False
    return name.partition(".")[0] not in _FORWARDING_PACKAGES or is_job_module(name)
