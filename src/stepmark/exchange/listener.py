"""Accepts peer connections for the groups of one worker process.

After authentication the client sends a PeerHello. The server answers with one byte, once its own
group of that generation has connected or once it knows that it never will.
"""

import contextlib
import os
import select
import socket
import threading
from typing import Protocol

import msgspec

from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import authenticate_client, receive_message

ACCEPTED = b"A"
STALE_GENERATION = b"G"
UNEXPECTED_RANK = b"R"
ACCEPT_RETRY_SECONDS = 0.05


class PeerHello(msgspec.Struct, frozen=True):
    generation: int
    rank: int
    target_rank: int
    # Tells apart the groups of one generation. Ranks count within the group.
    group_name: str = ""


class Subscriber(Protocol):
    """Both methods run under the listener's lock and must not call the listener."""

    def adopt_connection(self, hello: PeerHello, connection: socket.socket) -> None: ...

    def abort(self) -> None: ...


_HELLO_DECODER = msgspec.msgpack.Decoder(PeerHello)


def refuse_connection(connection: socket.socket, reply: bytes) -> None:
    with connection, contextlib.suppress(OSError):
        connection.sendall(reply)


class ExchangeListener:
    """Owns listener_socket. All methods are thread-safe."""

    def __init__(self, listener_socket: socket.socket, credentials: Credentials) -> None:
        self._socket = listener_socket
        self._socket.setblocking(False)
        self._credentials = credentials
        self._lock = threading.RLock()
        self._minimum_generation = 0
        self._subscribers: dict[str, Subscriber] = {}
        self._pending: list[tuple[PeerHello, socket.socket]] = []
        self._closed = threading.Event()
        self._close_descriptor = os.eventfd(0)
        self._thread = threading.Thread(
            target=self._accept_connections, name="exchange-listener", daemon=True
        )
        self._thread.start()

    def fence(self, generation: int) -> None:
        """Refuse connections below generation, and abort the groups below it."""
        with self._lock:
            if generation > self._minimum_generation:
                self._minimum_generation = generation
                self._abort_subscribers()
                self._dispatch_pending()

    def subscribe(self, generation: int, group_name: str, subscriber: Subscriber) -> None:
        """Fence older generations and pass this group's connections to subscriber."""
        with self._lock:
            if generation < self._minimum_generation or self._closed.is_set():
                subscriber.abort()
                return
            self.fence(generation)
            if previous := self._subscribers.get(group_name):
                previous.abort()
            self._subscribers[group_name] = subscriber
            self._dispatch_pending()

    def close(self) -> None:
        with self._lock:
            if self._closed.is_set():
                return
            self._closed.set()
            self._abort_subscribers()
            self._dispatch_pending()
        # A shutdown would also stop the socket in the process that it was inherited from.
        os.eventfd_write(self._close_descriptor, 1)
        self._thread.join()
        os.close(self._close_descriptor)
        self._socket.close()

    def _abort_subscribers(self) -> None:
        while self._subscribers:
            self._subscribers.popitem()[1].abort()

    def _dispatch_pending(self) -> None:
        pending, self._pending = self._pending, []
        for hello, connection in pending:
            if self._closed.is_set():
                connection.close()
            elif hello.generation < self._minimum_generation:
                refuse_connection(connection, STALE_GENERATION)
            elif (
                hello.generation == self._minimum_generation
                and hello.group_name in self._subscribers
            ):
                self._subscribers[hello.group_name].adopt_connection(hello, connection)
            else:
                self._pending.append((hello, connection))

    def _accept_connections(self) -> None:
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        poller.register(self._close_descriptor, select.POLLIN)
        while poller.poll() and not self._closed.is_set():
            try:
                connection, _ = self._socket.accept()
                threading.Thread(target=self._receive_hello, args=[connection], daemon=True).start()
            except BlockingIOError:
                continue
            except (OSError, RuntimeError):
                # Descriptors or threads ran out. Stalled handshakes time out and release them.
                self._closed.wait(ACCEPT_RETRY_SECONDS)

    def _receive_hello(self, connection: socket.socket) -> None:
        try:
            connection = authenticate_client(connection, self._credentials)
            hello = receive_message(connection, _HELLO_DECODER)
        except OSError:
            connection.close()
            return
        with self._lock:
            self._pending.append((hello, connection))
            self._dispatch_pending()
