"""Raises Rollback inside the user's code, so that recovery does not wait for a step to end."""

import dis
import signal
import sys
import threading
import time
from collections.abc import Callable
from types import FrameType
from typing import Any

from stepmark.errors import Rollback
from stepmark.worker.interrupt_points import InterruptPoints

INTERRUPT_SIGNAL = signal.SIGRTMIN + 5
RETRY_SECONDS = 0.02


class Interrupter:
    """Create it in the main thread."""

    def __init__(self) -> None:
        self.in_user_code = False
        self._is_fenced: Callable[[], bool] | None = None
        self._points: InterruptPoints | None = None
        signal.signal(INTERRUPT_SIGNAL, self._handle_signal)

    def arm(self, is_fenced: Callable[[], bool], points: InterruptPoints) -> None:
        self._points, self._is_fenced = points, is_fenced

    def disarm(self) -> None:
        """Raise no more in this generation, so that the user's cleanup code can finish."""
        self._is_fenced = self._points = None
        self.in_user_code = False
        if sys.gettrace() is _ignore_call:
            sys.settrace(None)

    def interrupt_if_fenced(self) -> None:
        if (is_fenced := self._is_fenced) and is_fenced():
            threading.Thread(target=self._send_signals, args=(is_fenced,), daemon=True).start()

    def _send_signals(self, is_fenced: Callable[[], bool]) -> None:
        while self._is_fenced is is_fenced:
            signal.pthread_kill(threading.main_thread().ident or 0, INTERRUPT_SIGNAL)
            time.sleep(RETRY_SECONDS)

    def _handle_signal(self, _number: int, frame: FrameType | None) -> None:
        if frame is None:
            return
        frames = self._interrupt_frame(frame)
        # In a loop of library calls, nearly every signal arrives inside the library. A trace
        # function interrupts the next iteration. A debugger's trace function is left in place.
        if frames and sys.gettrace() in (None, _ignore_call):
            sys.settrace(_ignore_call)
            for caller in frames:
                caller.f_trace = caller.f_trace or self._create_loop_tracer(caller.f_lasti)

    def _interrupt_frame(self, frame: FrameType) -> list[FrameType]:
        """Raise Rollback if that is safe in frame. Otherwise return the callers where it is."""
        is_fenced, points = self._is_fenced, self._points
        if not (self.in_user_code and points and is_fenced and is_fenced()):
            return []
        frames = points.list_interruptible_frames(frame)
        if frame not in frames:
            return frames
        self.disarm()
        if points.are_modules_unchanged():
            raise Rollback
        return []  # The next Worker method raises it.

    def _create_loop_tracer(self, previous_offset: int) -> Callable[[FrameType, str, Any], Any]:
        """Only the start of an iteration is never between an acquire and its try block."""
        has_jumped_back = False

        def trace_line(frame: FrameType, event: str, _argument: object) -> object:
            nonlocal previous_offset, has_jumped_back
            if event == "line":
                has_jumped_back |= frame.f_lasti <= previous_offset
                previous_offset = frame.f_lasti
                # No exception handler covers the NOP of a `try:` line.
                if has_jumped_back and frame.f_code.co_code[frame.f_lasti] != dis.opmap["NOP"]:
                    has_jumped_back = False
                    self._interrupt_frame(frame)
            return trace_line

        return trace_line


def _ignore_call(_frame: FrameType, _event: str, _argument: object) -> None:
    """The global trace function, without which no frame's own trace function is called."""
