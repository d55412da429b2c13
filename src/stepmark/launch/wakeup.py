"""Ends the launcher's wait for its nodes, so that it need not poll while the job runs.

On a virtual machine, each wakeup of an idle core increases the time that the host steals from the
worker's core. See journal/step-tail.md.
"""

import socket
from contextlib import suppress


class Wakeup:
    """A selector finds it readable from notify until clear."""

    def __init__(self) -> None:
        self._reader, self._writer = socket.socketpair()

    def fileno(self) -> int:
        return self._reader.fileno()

    def notify(self) -> None:
        """Any thread or signal handler may call it, also after close."""
        with suppress(OSError):
            self._writer.send(b"\0", socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)

    def clear(self) -> None:
        with suppress(BlockingIOError):
            self._reader.recv(4096, socket.MSG_DONTWAIT)

    def close(self) -> None:
        self._writer.close()
        self._reader.close()
