"""Full-duplex transfer of one message each way over a non-blocking connection.

A message is a frame that holds a MessageHeader, followed by the raw payload.
"""

import functools
import select
import socket
import ssl
from collections.abc import Callable, Generator

import msgspec
import xxhash

from stepmark.errors import UsageError
from stepmark.exchange.connector import AbortSignal
from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.values import get_encoded_limit
from stepmark.exchange.waiting import Waiter
from stepmark.transport.framing import HEADER, decode_body, decode_header, encode_frame
from stepmark.transport.handshake import ProtocolError

# Up to this size, copying the payload behind the header is cheaper than a second packet.
COALESCE_BYTES = 64 << 10

# Yields the poll events that it is blocked on, or 0 after progress.
Operation = Generator[int, None, None]
Allocator = Callable[[int], memoryview]


class CollectiveCall(msgspec.Struct, frozen=True, array_like=True):
    """Everything about a collective call that must be equal on all ranks."""

    generation: int
    step: int
    sequence: int
    kind: str
    root: int | None = None
    dtype: str | None = None
    shape: tuple[int, ...] | None = None

    def __str__(self) -> str:
        arguments = {"root": self.root, "dtype": self.dtype, "shape": self.shape}
        text = ", ".join(f"{key}={value}" for key, value in arguments.items() if value is not None)
        return (
            f"{self.kind}({text}) at step {self.step} "
            f"(collective {self.sequence} of generation {self.generation})"
        )


def create_mismatch_error(
    rank: int, call: CollectiveCall, peer_rank: int, peer_call: CollectiveCall
) -> UsageError:
    has_barrier = "barrier" in (call.kind, peer_call.kind)
    return UsageError(
        f"ranks must make the same collective calls: rank {rank} called {call}, "
        f"but rank {peer_rank} called {peer_call}"
        + ("; barrier() is worker.finish() or the end of a step" if has_barrier else "")
    )


class MessageHeader(msgspec.Struct, array_like=True):
    call: CollectiveCall
    control: int
    payload_bytes: int
    payload_checksum: int


_HEADER_DECODER = msgspec.msgpack.Decoder(MessageHeader)


class Link:
    def __init__(
        self,
        connection: socket.socket,
        rank: int,
        peer_rank: int,
        abort_signal: AbortSignal,
        report_wait: Callable[[int], None],
        waiter: Waiter,
    ) -> None:
        connection.setblocking(False)
        self._connection = connection
        self._rank = rank
        self._peer_rank = peer_rank
        self._abort_signal = abort_signal
        self._report_wait = report_wait
        self._waiter = waiter
        self._peer_control = 0

    def transfer_payload(
        self,
        call: CollectiveCall,
        control: int,
        payload: memoryview | None,
        allocate: Allocator | None,
    ) -> int:
        """Send payload and receive into allocate(size). None skips that direction.

        Returns the bitwise OR of control and the peer's control.
        """
        self._peer_control = 0
        operations = {}
        if payload is not None:
            operations[self._send_message(call, control, payload)] = self
        if allocate is not None:
            operations[self._receive_message(call, allocate)] = self
        self._run_operations(operations)
        return control | self._peer_control

    def _run_operations(self, operations: dict[Operation, "Link"]) -> None:
        """Advance each operation on its link. All links belong to this link's group."""
        while operations:
            self._abort_signal.raise_if_set()
            blocked_events: dict[Link, int] = {}
            has_progress = False
            for operation, link in tuple(operations.items()):
                try:
                    events = next(operation, None)
                except OSError as error:
                    self._abort_signal.raise_if_set()
                    raise ExchangeError(link._peer_rank, str(error)) from error
                if events is None:
                    del operations[operation]
                elif events:
                    blocked_events[link] = blocked_events.get(link, 0) | events
                else:
                    has_progress = True
            if operations:
                self._report_wait(next(iter(operations.values()))._peer_rank)
                if not has_progress:
                    poller = select.poll()
                    poller.register(self._abort_signal, select.POLLIN)
                    for link, events in blocked_events.items():
                        poller.register(link._connection, events)
                    self._waiter.wait_for_peers(poller)

    def _send_message(self, call: CollectiveCall, control: int, payload: memoryview) -> Operation:
        checksum = xxhash.xxh3_64_intdigest(payload)
        frame = encode_frame(MessageHeader(call, control, len(payload), checksum))
        for buffer in (frame + payload,) if len(payload) <= COALESCE_BYTES else (frame, payload):
            yield from _move_bytes(self._connection.send, memoryview(buffer), select.POLLOUT)

    def _receive_message(self, call: CollectiveCall, allocate: Allocator) -> Operation:
        prefix = bytearray(HEADER.size)
        yield from self._receive_into(memoryview(prefix))
        size, checksum = decode_header(bytes(prefix))
        body = bytearray(size)
        yield from self._receive_into(memoryview(body))
        header = decode_body(bytes(body), checksum, _HEADER_DECODER)
        if header.call != call:
            raise create_mismatch_error(self._rank, call, self._peer_rank, header.call)
        if not 0 <= header.payload_bytes <= (limit := get_encoded_limit()):
            raise ProtocolError(
                f"payload of {header.payload_bytes} bytes exceeds the limit of {limit}"
            )
        payload = allocate(header.payload_bytes)
        if len(payload) != header.payload_bytes:
            raise ProtocolError(
                f"payload has {header.payload_bytes} bytes, expected {len(payload)}"
            )
        yield from self._receive_into(payload)
        if xxhash.xxh3_64_intdigest(payload) != header.payload_checksum:
            raise ProtocolError(f"payload of {len(payload)} bytes does not match its checksum")
        self._peer_control = header.control

    def _receive_into(self, buffer: memoryview) -> Operation:
        return _move_bytes(self._connection.recv_into, buffer, select.POLLIN)


def transfer_with_peers(
    call: CollectiveCall, transfers: list[tuple[Link, memoryview, memoryview]]
) -> None:
    """On all links at once, send the first buffer and fill the second."""
    operations = {}
    for link, payload, _ in transfers:
        operations[link._send_message(call, 0, payload)] = link
    for link, _, buffer in transfers:
        operations[link._receive_message(call, functools.partial(_get_buffer, buffer))] = link
    if transfers:
        link._run_operations(operations)


def _get_buffer(buffer: memoryview, _size: int) -> memoryview:
    return buffer


def _move_bytes(move: Callable[[memoryview], int], buffer: memoryview, events: int) -> Operation:
    """Call move, a socket's send or recv_into, until it has consumed or filled buffer."""
    while buffer:
        try:
            count = move(buffer)
        except BlockingIOError:
            yield events
        except ssl.SSLWantReadError:
            yield select.POLLIN
        except ssl.SSLWantWriteError:
            yield select.POLLOUT
        else:
            if count == 0:
                raise ConnectionResetError("the peer closed the connection")
            buffer = buffer[count:]
            if buffer:
                yield 0
