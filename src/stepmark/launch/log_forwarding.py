"""Carries what the nodes print to an observer, which may be as slow as a pager."""

import os
import sys
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Self

MAX_BUFFERED_BYTES = 64 << 20
"""Beyond this, the nodes' prints block until the observer has caught up."""
PIPE_TIMEOUT_SECONDS = 5.0
"""A node that SIGKILL could not end still holds the pipe."""
TERMINATION_SECONDS = 5.0
"""After SIGTERM or Ctrl-C, the wait for the observer. The ranks' log files have all lines."""


class LogForwarder:
    def __init__(self, show_line: Callable[[bytes], None], is_terminating: threading.Event) -> None:
        read_descriptor, self.descriptor = os.pipe()
        """All nodes print to it."""
        self._show_line = show_line
        self._is_terminating = is_terminating
        self._lines: deque[bytes] = deque()
        self._size = 0
        self._is_limited = True
        self._changed = threading.Condition()
        self._reader = threading.Thread(
            target=self._read_lines, args=(read_descriptor,), daemon=True
        )
        self._writer = threading.Thread(target=self._show_lines, daemon=True)
        self._reader.start()
        self._writer.start()

    def remove_limit(self) -> None:
        """Call it before the nodes are ended, so that their last prints do not block."""
        with self._changed:
            self._is_limited = False
            self._changed.notify_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Wait until the observer has shown every line, unless a signal ends the command."""
        self.remove_limit()
        os.close(self.descriptor)
        self._reader.join(PIPE_TIMEOUT_SECONDS)
        self._append_line(b"")
        is_interrupted = error_type is KeyboardInterrupt
        while self._writer.is_alive() and not (is_interrupted or self._is_terminating.is_set()):
            self._writer.join(0.1)
        self._writer.join(TERMINATION_SECONDS)

    def _read_lines(self, descriptor: int) -> None:
        with open(descriptor, "rb") as pipe:
            for line in pipe:
                self._append_line(line)

    def _append_line(self, line: bytes) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._size < MAX_BUFFERED_BYTES or not self._is_limited)
            self._lines.append(line)
            self._size += sys.getsizeof(line)
            self._changed.notify_all()

    def _show_lines(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
                line = self._lines.popleft()
                self._size -= sys.getsizeof(line)
                self._changed.notify_all()
            if not line:
                return
            with suppress(Exception):  # The end of this thread would block the job's prints.
                self._show_line(line)
