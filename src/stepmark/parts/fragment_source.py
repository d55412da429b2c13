"""Reads single fragments from storage nodes."""

import socket
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from typing import Protocol

import msgspec

from stepmark.parts.messages import (
    CheckFragment,
    FragmentHeader,
    ReadFragment,
    ReadRange,
    Refusal,
    RefusedError,
)
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import FragmentId
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_batches, receive_message, send_message

AVOID_SECONDS = 60.0
"""After a slow read or a timeout, its node is asked last for this long, or until one succeeds."""
OpenFragment = tuple[FragmentHeader, Callable[[memoryview], None]]
"""A fragment's header, and a function that fills a buffer with its next bytes."""
_REPLY_DECODER: msgspec.msgpack.Decoder[FragmentHeader | Refusal] = msgspec.msgpack.Decoder(
    FragmentHeader | Refusal
)


class SlowReadError(Exception):
    """Another holder is likely to be faster."""


class FragmentSource(Protocol):
    def open(self, fragment: FragmentId, node_id: int) -> AbstractContextManager[OpenFragment]:
        """Raises RefusedError with reason "lost" if the node lacks it, else another OSError."""

    def is_reachable(self, node_id: int) -> bool:
        """Whether the node is likely to answer. A download asks the others first."""

    def is_slow(self, node_id: int) -> bool:
        """Whether a read has recently left the node. It is the last of the reachable ones."""

    def get_name(self, node_id: int) -> str: ...

    def report_corruption(self, fragment: FragmentId, node_id: int) -> None: ...


class RemoteFragmentSource:
    """generation and the holders may be updated while other threads read."""

    def __init__(self, credentials: Credentials, timeout_seconds: float) -> None:
        self.job_id = 0
        self.generation: int | None = None
        self.timeout_seconds = timeout_seconds
        self._pool = ConnectionPool(credentials)
        self._holders: dict[int, Holder] = {}
        self._slow_until: dict[int, float] = {}
        self._unreachable_until: dict[int, float] = {}

    def update_holders(self, holders: Iterable[Holder]) -> None:
        self._holders.update((holder.node_id, holder) for holder in holders)

    def is_reachable(self, node_id: int) -> bool:
        holder = self._holders[node_id]
        has_timed_out = time.monotonic() < self._unreachable_until.get(node_id, 0.0)
        return holder.address is not None and holder.disk_is_healthy and not has_timed_out

    def is_slow(self, node_id: int) -> bool:
        return time.monotonic() < self._slow_until.get(node_id, 0.0)

    def get_name(self, node_id: int) -> str:
        return self._holders[node_id].name

    def list_node_ids(self) -> list[int]:
        return list(self._holders)

    def get_holder(self, node_id: int) -> Holder:
        return self._holders[node_id]

    def acquire_connection(self, node_id: int) -> socket.socket:
        """The caller must close it. Raises OSError."""
        return self.connect_to_address(self._get_address(node_id))

    def connect_to_address(self, address: Address) -> socket.socket:
        """Like acquire_connection, for a machine that holds no fragment."""
        return self._pool.acquire_connection(address, self.timeout_seconds)

    def open(
        self, fragment: FragmentId, node_id: int, bytes_per_second: float | None = None
    ) -> AbstractContextManager[OpenFragment]:
        request = ReadFragment(self.job_id, self.generation, fragment, bytes_per_second)
        return self._send_request(request, node_id)

    def open_range(
        self, fragment: FragmentId, node_id: int, offset: int, size: int, as_digests: bool
    ) -> AbstractContextManager[OpenFragment]:
        request = ReadRange(self.job_id, self.generation, fragment, offset, size, as_digests)
        return self._send_request(request, node_id)

    @contextmanager
    def _send_request(
        self, request: ReadFragment | ReadRange, node_id: int
    ) -> Iterator[OpenFragment]:
        address = self._get_address(node_id)
        try:
            with self._pool.borrow_connection(address, self.timeout_seconds) as connection:
                send_message(connection, request)
                reply = receive_message(connection, _REPLY_DECODER)
                if isinstance(reply, Refusal):
                    raise RefusedError(reply)
                yield reply, partial(receive_batches, connection)
        except (TimeoutError, SlowReadError) as error:
            end_times = (
                self._unreachable_until if isinstance(error, TimeoutError) else self._slow_until
            )
            end_times[node_id] = time.monotonic() + AVOID_SECONDS
            raise
        self._unreachable_until.pop(node_id, None)
        self._slow_until.pop(node_id, None)

    def report_corruption(self, fragment: FragmentId, node_id: int) -> None:
        with suppress(OSError), self.acquire_connection(node_id) as connection:
            send_message(connection, CheckFragment(self.job_id, fragment))

    def close(self) -> None:
        self._pool.close()

    def _get_address(self, node_id: int) -> Address:
        if address := self._holders[node_id].address:
            return address
        raise ConnectionError("node is unreachable")


class PacedFragmentSource:
    """Each read has the rate of ReadFragment.bytes_per_second."""

    def __init__(
        self,
        source: RemoteFragmentSource,
        bytes_per_second: float | None,
        avoided_ids: Collection[int] = (),
    ) -> None:
        """A download asks the nodes of avoided_ids last."""
        self._avoided_ids = avoided_ids
        self._source, self._bytes_per_second = source, bytes_per_second

    def open(self, fragment: FragmentId, node_id: int) -> AbstractContextManager[OpenFragment]:
        return self._source.open(fragment, node_id, self._bytes_per_second)

    def is_reachable(self, node_id: int) -> bool:
        return node_id not in self._avoided_ids and self._source.is_reachable(node_id)

    def is_slow(self, node_id: int) -> bool:
        return self._source.is_slow(node_id)

    def get_name(self, node_id: int) -> str:
        return self._source.get_name(node_id)

    def report_corruption(self, fragment: FragmentId, node_id: int) -> None:
        self._source.report_corruption(fragment, node_id)
