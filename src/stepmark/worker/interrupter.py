"""Raises Rollback inside the user's code, so that recovery does not wait for a step to end."""

import signal
import threading
import time
import traceback
from collections.abc import Callable
from types import FrameType

from stepmark.errors import Rollback

INTERRUPT_SIGNAL = signal.SIGRTMIN + 5
RETRY_SECONDS = 0.02


class Interrupter:
    """Create it in the main thread."""

    def __init__(self) -> None:
        self.in_user_code = False
        self._is_fenced: Callable[[], bool] | None = None
        signal.signal(INTERRUPT_SIGNAL, self._handle_signal)

    def arm(self, is_fenced: Callable[[], bool]) -> None:
        self._is_fenced = is_fenced

    def disarm(self) -> None:
        """Raise no more in this generation, so that the user's cleanup code can finish."""
        self._is_fenced = None
        self.in_user_code = False

    def interrupt_if_fenced(self) -> None:
        if (is_fenced := self._is_fenced) and is_fenced():
            threading.Thread(target=self._send_signals, args=(is_fenced,), daemon=True).start()

    def _send_signals(self, is_fenced: Callable[[], bool]) -> None:
        while self._is_fenced is is_fenced:
            signal.pthread_kill(threading.main_thread().ident or 0, INTERRUPT_SIGNAL)
            time.sleep(RETRY_SECONDS)

    def _handle_signal(self, _number: int, frame: FrameType | None) -> None:
        if not (self.in_user_code and self._is_fenced and self._is_fenced()):
            return
        # An interrupted import would leave a half-initialized package behind, and an exception
        # in a finalizer is discarded.
        for outer, _ in traceback.walk_stack(frame):
            code = outer.f_code
            if code.co_filename.startswith("<frozen importlib") or code.co_name == "__del__":
                return
        self.disarm()
        raise Rollback
