"""Limits the connections that are idle or unauthenticated, so that they leave descriptors free."""

import resource
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import LISTEN_BACKLOG, authenticate_client

GRACE_SECONDS = 0.25
"""At the limit, a handshake that is older gives way to the next connection."""
RETRY_SECONDS = 0.02
DESCRIPTORS_PER_HANDSHAKE = 8
"""A handshake holds two descriptors, so all of them hold at most a quarter of RLIMIT_NOFILE."""


class HandshakeLimiter:
    """Thread-safe. Connections beyond the limit wait in the listener's backlog."""

    def __init__(self) -> None:
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._limit = min(LISTEN_BACKLOG, descriptor_limit // DESCRIPTORS_PER_HANDSHAKE)
        self._lock = threading.Lock()
        self._start_times: dict[socket.socket, float] = {}

    def make_room(self) -> bool:
        """Return whether another connection may be accepted now."""
        with self._lock:
            if len(self._start_times) < self._limit:
                return True
            oldest, start_time = next(iter(self._start_times.items()))
            if time.monotonic() - start_time < GRACE_SECONDS:
                return False
            del self._start_times[oldest]
            with oldest, suppress(OSError):
                oldest.shutdown(socket.SHUT_RDWR)
            return True

    def register_connection(self, connection: socket.socket) -> Callable[[], None]:
        """Return the function to call when the handshake has ended."""
        duplicate = connection.dup()  # A handshake may close `connection`, or detach it for TLS.

        def unregister_connection() -> None:
            with self._lock, duplicate:
                self._start_times.pop(duplicate, None)

        with self._lock:
            self._start_times[duplicate] = time.monotonic()
        return unregister_connection


class IdleLimiter:
    """Keeps the connections of the clients' pools below half of RLIMIT_NOFILE. Thread-safe."""

    def __init__(self) -> None:
        self._limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
        self._lock = threading.Lock()
        self._connections: dict[socket.socket, None] = {}

    @contextmanager
    def register_connection(self, connection: socket.socket) -> Iterator[None]:
        """Wait for the connection's next request in the context. The oldest wait is ended first."""
        with self._lock:
            self._connections[connection] = None
            if len(self._connections) > self._limit:
                del self._connections[oldest := next(iter(self._connections))]
                with suppress(OSError):  # An SSLSocket's own method would drop its session.
                    socket.socket.shutdown(oldest, socket.SHUT_RDWR)
        try:
            yield
        finally:
            with self._lock:
                self._connections.pop(connection, None)


def accept_in_thread(
    listener: socket.socket,
    credentials: Credentials,
    limiter: HandshakeLimiter,
    handle: Callable[[socket.socket], None],
) -> None:
    """Accept at most one connection. A new thread authenticates it and passes it to `handle`.

    Raises OSError or RuntimeError if descriptors or threads have run out.
    """
    if not limiter.make_room():
        time.sleep(RETRY_SECONDS)
        return
    accepted, _ = listener.accept()
    unregister_connection = limiter.register_connection(accepted)

    def serve_connection() -> None:
        try:
            connection = authenticate_client(accepted, credentials)
        except OSError:
            return
        finally:
            unregister_connection()
        handle(connection)

    try:
        threading.Thread(target=serve_connection, daemon=True).start()
    except RuntimeError:
        unregister_connection()
        raise


def accept_connections(
    listener: socket.socket,
    credentials: Credentials,
    handle: Callable[[socket.socket], None],
    report_error: Callable[[Exception], None],
) -> None:
    """Call accept_in_thread until listener is closed."""
    limiter = HandshakeLimiter()
    with suppress(OSError):  # It is closed already.
        listener.setblocking(True)
    while listener.fileno() >= 0:
        try:
            accept_in_thread(listener, credentials, limiter, handle)
        except (OSError, RuntimeError) as error:  # Out of descriptors or threads.
            time.sleep(0.1)
            if listener.fileno() >= 0:
                report_error(error)
