"""Reuse of authenticated blocking sockets."""

import select
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import Address, connect

MAX_IDLE_CONNECTIONS = 64


def _is_closed_by_peer(connection: socket.socket) -> bool:
    """An idle connection is readable only then."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


class ConnectionPool:
    """Thread-safe."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._idle: list[tuple[Address, socket.socket]] = []
        self._lock = threading.Lock()

    def acquire_connection(self, address: Address, timeout_seconds: float) -> socket.socket:
        """Return a connection, which the caller must release or close. Raises OSError."""
        if connection := self.acquire_idle_connection(address):
            connection.settimeout(timeout_seconds)
            return connection
        self._discard_closed_connections()
        return connect(address, self._credentials, timeout_seconds)

    def acquire_idle_connection(self, address: Address) -> socket.socket | None:
        """Like acquire_connection, but it never blocks. The caller sets the timeout."""
        while connection := self._pop_idle(address):
            if not _is_closed_by_peer(connection):
                return connection
            connection.close()
        return None

    def release_connection(self, address: Address, connection: socket.socket) -> None:
        with self._lock:
            self._idle.append((address, connection))
            if len(self._idle) > MAX_IDLE_CONNECTIONS:
                self._idle.pop(0)[1].close()

    @contextmanager
    def borrow_connection(
        self, address: Address, timeout_seconds: float
    ) -> Iterator[socket.socket]:
        connection = self.acquire_connection(address, timeout_seconds)
        try:
            yield connection
        except BaseException:
            connection.close()
            raise
        self.release_connection(address, connection)

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop()[1].close()

    def _discard_closed_connections(self) -> None:
        """Nobody asks for those to a machine that is gone, and each holds its buffers."""
        with self._lock:
            for entry in [entry for entry in self._idle if _is_closed_by_peer(entry[1])]:
                self._idle.remove(entry)
                entry[1].close()

    def _pop_idle(self, address: Address) -> socket.socket | None:
        with self._lock:
            for index, (idle_address, _) in enumerate(self._idle):
                if idle_address == address:
                    return self._idle.pop(index)[1]
        return None
