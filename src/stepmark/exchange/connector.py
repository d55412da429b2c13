"""Establishes one generation's connections in parallel. The higher rank of a pair is the client."""

import socket
import ssl
import threading
from collections.abc import Callable

from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.listener import (
    ACCEPTED,
    STALE_GENERATION,
    UNEXPECTED_RANK,
    ExchangeListener,
    PeerHello,
    refuse_connection,
)
from stepmark.transport import sockets
from stepmark.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, ProtocolError
from stepmark.transport.sockets import Address

FIRST_RETRY_SECONDS = 0.005
MAX_RETRY_SECONDS = 0.2
# How long a client thread outlives an abort. The caller of connect_peers does not wait for it.
ABORT_CHECK_SECONDS = 0.5


class AbortSignal:
    """A flag that a poll can wait for. The owner serializes calls of set() and close()."""

    def __init__(self) -> None:
        self._reader, self._writer = socket.socketpair()
        self._event = threading.Event()
        self.is_set = self._event.is_set
        self.wait = self._event.wait
        self.fileno = self._reader.fileno

    def set(self) -> None:
        if not self._event.is_set():
            self._event.set()
            # Closing the writer would wake nobody while a forked child holds a copy of it.
            self._writer.send(b"\0")

    def raise_if_set(self) -> None:
        if self._event.is_set():
            raise ExchangeError(None, "the group was aborted or closed")

    def close(self) -> None:
        self.set()
        self._reader.close()
        self._writer.close()


class Connector:
    """Owns a group's connections, from the handshake until close().

    resolve_address(peer_rank) runs on a client thread. It may block, and is retried after OSError.
    """

    def __init__(
        self,
        listener: ExchangeListener,
        rank: int,
        world_size: int,
        resolve_address: Callable[[int], Address],
        group_name: str,
    ) -> None:
        self.abort_signal = AbortSignal()
        self._credentials = listener.credentials
        self._generation = listener.generation
        self._job_id = listener.job_id
        self._rank = rank
        self._group_name = group_name
        self._world_size = world_size
        self._resolve_address = resolve_address
        self._condition = threading.Condition()
        self._connections: dict[int, socket.socket] = {}
        self._failure: ExchangeError | None = None

    def connect_peers(
        self, peer_ranks: set[int], report_wait: Callable[[int], None]
    ) -> dict[int, socket.socket]:
        """Return the connections to peer_ranks, which no earlier call has named."""
        self.abort_signal.raise_if_set()
        for peer_rank in peer_ranks:
            if peer_rank < self._rank:
                threading.Thread(target=self._run_client, args=[peer_rank], daemon=True).start()
        with self._condition:
            while True:
                self.abort_signal.raise_if_set()
                if self._failure is not None:
                    raise self._failure
                missing_ranks = peer_ranks - self._connections.keys()
                if not missing_ranks:
                    return {peer_rank: self._connections[peer_rank] for peer_rank in peer_ranks}
                report_wait(min(missing_ranks))
                self._condition.wait()

    def adopt_connection(self, hello: PeerHello, connection: socket.socket) -> None:
        with self._condition:
            if self.abort_signal.is_set():
                refuse_connection(connection, STALE_GENERATION)
            elif (
                hello.target_rank != self._rank
                or not self._rank < hello.rank < self._world_size
                or hello.rank in self._connections
            ):
                refuse_connection(connection, UNEXPECTED_RANK)
            else:
                try:
                    connection.sendall(ACCEPTED)
                except OSError as error:
                    connection.close()
                    self._record_failure(hello.rank, error)
                else:
                    self._record_connection(hello.rank, connection)

    def abort(self) -> None:
        with self._condition:
            self.abort_signal.set()
            self._condition.notify_all()

    def close(self) -> None:
        with self._condition:
            self.abort()
            self.abort_signal.close()
            for connection in self._connections.values():
                connection.close()

    def _record_connection(self, peer_rank: int, connection: socket.socket) -> None:
        with self._condition:
            if self.abort_signal.is_set():
                connection.close()
            else:
                self._connections[peer_rank] = connection
                self._condition.notify_all()

    def _record_failure(self, peer_rank: int, error: OSError) -> None:
        with self._condition:
            self._failure = self._failure or ExchangeError(peer_rank, str(error))
            self._condition.notify_all()

    def _run_client(self, peer_rank: int) -> None:
        retry_seconds = FIRST_RETRY_SECONDS
        while not self.abort_signal.is_set():
            try:
                self._record_connection(peer_rank, self._open_connection(peer_rank))
                return
            except (ProtocolError, ssl.SSLError) as error:
                self._record_failure(peer_rank, error)
                return
            except OSError:  # The peer's last worker may have accepted it before it was killed.
                self.abort_signal.wait(retry_seconds)
                retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)

    def _open_connection(self, peer_rank: int) -> socket.socket:
        address = self._resolve_address(peer_rank)
        connection = sockets.connect(address, self._credentials, HANDSHAKE_TIMEOUT_SECONDS)
        try:
            hello = PeerHello(
                self._generation, self._rank, peer_rank, self._group_name, job_id=self._job_id
            )
            sockets.send_message(connection, hello)
            self._wait_for_acceptance(connection, peer_rank)
        except OSError:
            connection.close()
            raise
        return connection

    def _wait_for_acceptance(self, connection: socket.socket, peer_rank: int) -> None:
        connection.settimeout(ABORT_CHECK_SECONDS)
        while not self.abort_signal.is_set():
            try:
                reply = sockets.receive_exactly(connection, 1)
            except TimeoutError as error:
                if error.errno is None:  # The socket's own timeout, not the kernel's ETIMEDOUT.
                    continue
                raise
            if reply == ACCEPTED:
                return
            if reply == STALE_GENERATION:
                raise ProtocolError(f"refused, generation {self._generation} has ended")
            raise ProtocolError(
                f"refused, the listener expects no connection from rank {self._rank} "
                f"to rank {peer_rank} in generation {self._generation}"
            )
        raise ConnectionAbortedError("the group was aborted")
