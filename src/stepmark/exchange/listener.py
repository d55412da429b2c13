"""Accepts peer connections for the groups of one worker process.

After authentication the client sends a PeerHello. The server answers with one byte, once its own
group of that name has connected or once it knows that it never will. A connection of a newer
generation waits until this process ends, and its client then connects to the next process.
An address request is answered with the address, or closed so that its client tries again.
So is any connection of another job, which may have the same token, ports and generation.
"""

import contextlib
import os
import select
import socket
import threading
from collections.abc import Callable
from typing import Protocol

import msgspec

from stepmark.transport.admission import HandshakeLimiter, accept_in_thread
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import Address, receive_message, send_message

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
    # Asks for the address of target_rank, a rank of the job, and joins no group.
    is_address_request: bool = False
    job_id: int = 0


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

    def __init__(
        self,
        listener_socket: socket.socket,
        credentials: Credentials,
        generation: int,
        job_id: int = 0,
    ) -> None:
        self.credentials = credentials
        self.generation = generation
        self.job_id = job_id
        self.resolve_address: Callable[[int], Address] | None = None
        self._socket = listener_socket
        self._socket.setblocking(False)
        self._lock = threading.Lock()
        self._subscribers: dict[str, Subscriber] = {}
        self._pending: list[tuple[PeerHello, socket.socket]] = []
        self._closed = threading.Event()
        self._close_descriptor = os.eventfd(0)
        self._thread = threading.Thread(
            target=self._accept_connections, name="exchange-listener", daemon=True
        )
        self._thread.start()

    def add_subscriber(self, group_name: str, subscriber: Subscriber) -> None:
        """Pass this group's connections to subscriber."""
        with self._lock:
            if self._closed.is_set():
                subscriber.abort()
                return
            if previous := self._subscribers.get(group_name):
                previous.abort()
            self._subscribers[group_name] = subscriber
            self._dispatch_pending()

    def close(self) -> None:
        with self._lock:
            if self._closed.is_set():
                return
            self._closed.set()
            while self._subscribers:
                self._subscribers.popitem()[1].abort()
            self._dispatch_pending()
        # A shutdown would also stop the socket in the process that it was inherited from.
        os.eventfd_write(self._close_descriptor, 1)
        self._thread.join()
        os.close(self._close_descriptor)
        self._socket.close()

    def _dispatch_pending(self) -> None:
        pending, self._pending = self._pending, []
        for hello, connection in pending:
            if self._closed.is_set():
                connection.close()
            elif hello.generation < self.generation:
                refuse_connection(connection, STALE_GENERATION)
            elif hello.generation == self.generation and hello.group_name in self._subscribers:
                self._subscribers[hello.group_name].adopt_connection(hello, connection)
            else:
                self._pending.append((hello, connection))

    def _accept_connections(self) -> None:
        limiter, poller = HandshakeLimiter(), select.poll()
        poller.register(self._socket, select.POLLIN)
        poller.register(self._close_descriptor, select.POLLIN)
        while poller.poll() and not self._closed.is_set():
            try:
                accept_in_thread(self._socket, self.credentials, limiter, self._receive_hello)
            except BlockingIOError:
                continue
            except (OSError, RuntimeError):
                # Descriptors or threads ran out. Stalled handshakes time out and release them.
                self._closed.wait(ACCEPT_RETRY_SECONDS)

    def _receive_hello(self, connection: socket.socket) -> None:
        try:
            hello = receive_message(connection, _HELLO_DECODER)
        except OSError:
            connection.close()
            return
        if hello.job_id != self.job_id:
            connection.close()
            return
        if hello.is_address_request:
            with connection, contextlib.suppress(OSError):
                if hello.generation == self.generation and self.resolve_address:
                    send_message(connection, self.resolve_address(hello.target_rank))
            return
        with self._lock:
            self._pending.append((hello, connection))
            self._dispatch_pending()
