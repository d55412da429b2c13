"""Writes to standard streams, whose readers must change neither the job nor the exit code."""

import io
import os
import select
import threading
import time
from contextlib import suppress
from typing import TextIO

READER_TIMEOUT_SECONDS = 5.0
is_terminating = threading.Event()
"""Once it is set, a stream that stays blocked for READER_TIMEOUT_SECONDS loses its text."""
_blocked_times: dict[int, float] = {}
_write_lock = threading.Lock()
"""Standard output and error may be one pipe, with room for only one write."""


def write_line(stream: TextIO, text: str) -> None:
    UnfailingStream(stream).write(f"{text}\n")


class UnfailingStream(io.TextIOBase):
    """Bypasses the buffer of a stream, and ignores its errors."""

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    @property
    def encoding(self) -> str:  # type: ignore[override]
        return self._stream.encoding

    def isatty(self) -> bool:
        return self._stream.isatty()

    def write(self, text: str) -> int:
        data = memoryview(text.encode(self.encoding, errors="backslashreplace"))
        with suppress(OSError):
            while data and _wait_until_writable(descriptor := self._stream.fileno()):
                with _write_lock, suppress(BlockingIOError):
                    if _is_writable(descriptor, 0.0):
                        data = data[os.write(descriptor, data[: select.PIPE_BUF]) :]
        return len(text)


def _is_writable(descriptor: int, timeout_seconds: float) -> bool:
    (poller := select.poll()).register(descriptor, select.POLLOUT)
    return bool(poller.poll(1000 * timeout_seconds))


def _wait_until_writable(descriptor: int) -> bool:
    timeout_seconds = 0.0
    while not _is_writable(descriptor, timeout_seconds):
        now, timeout_seconds = time.monotonic(), 0.1
        blocked_seconds = now - _blocked_times.setdefault(descriptor, now)
        if is_terminating.is_set() and blocked_seconds > READER_TIMEOUT_SECONDS:
            return False
    _blocked_times.pop(descriptor, None)
    return True
