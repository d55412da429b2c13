"""Writes to standard streams, whose readers must change neither the job nor the exit code."""

import functools
import io
import math
import os
import queue
import select
import threading
import time
from contextlib import suppress
from typing import TextIO

READER_TIMEOUT_SECONDS = 5.0
is_terminating = threading.Event()
"""Once it is set, a stream that stays blocked for READER_TIMEOUT_SECONDS loses its text."""


def write_line(stream: TextIO, text: str) -> None:
    UnfailingStream(stream).write(f"{text}\n")


def write_line_without_timeout(stream: TextIO, text: str) -> None:
    """Much faster than write_line. Call it only in a daemon thread whose join has a timeout."""
    with suppress(OSError):
        _write_all(stream.fileno(), f"{text}\n".encode(stream.encoding, "backslashreplace"))


def _write_all(descriptor: int, data: bytes) -> None:
    remaining = memoryview(data)
    while remaining:
        try:
            remaining = remaining[os.write(descriptor, remaining) :]
        except BlockingIOError:
            (poller := select.poll()).register(descriptor, select.POLLOUT)
            poller.poll()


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
        data = text.encode(self.encoding, errors="backslashreplace")
        with suppress(OSError):
            writer = _get_writer(self._stream.fileno())
            for start in range(0, len(data), select.PIPE_BUF):
                writer.write_chunk(data[start : start + select.PIPE_BUF])
        return len(text)


class _DescriptorWriter:
    """Writes in a daemon thread: a write to a terminal can block although poll reports room."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._chunks: queue.SimpleQueue[tuple[bytes, threading.Event]] = queue.SimpleQueue()
        self._blocked_time = math.inf
        """The start of the write in progress, if there is one."""
        threading.Thread(target=self._write_chunks, daemon=True).start()

    def write_chunk(self, chunk: bytes) -> None:
        if self._has_timed_out():
            return
        self._chunks.put((chunk, is_written := threading.Event()))
        while not (self._has_timed_out() or is_written.wait(0.1)):
            pass

    def _has_timed_out(self) -> bool:
        blocked_seconds = time.monotonic() - self._blocked_time
        return is_terminating.is_set() and blocked_seconds > READER_TIMEOUT_SECONDS

    def _write_chunks(self) -> None:
        while True:
            chunk, is_written = self._chunks.get()
            self._blocked_time = time.monotonic()
            with suppress(OSError):
                _write_all(self._descriptor, chunk)
            self._blocked_time = math.inf
            is_written.set()


_get_writer = functools.cache(_DescriptorWriter)
