"""The collectives of one rank in one generation."""

import contextlib
import struct
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Protocol

import numpy as np

from stepmark.errors import UsageError
from stepmark.exchange.algorithms import Collective, ScratchBuffer
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    allocate_elements,
    flatten_array,
    restore_value,
)
from stepmark.exchange.connector import Connector
from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.link import CollectiveCall, Link
from stepmark.exchange.listener import ExchangeListener
from stepmark.exchange.nested import CONTAINER_TYPES, NestedSum, view_term
from stepmark.exchange.scalars import sum_scalars
from stepmark.exchange.topology import get_peer_ranks
from stepmark.exchange.values import check_payload_size, decode_value, encode_value
from stepmark.exchange.waiting import Waiter
from stepmark.transport.sockets import Address

__all__ = ["ExchangeError", "ExchangeGroup"]

CONTROL_LIMIT = 1 << 63
_EMPTY_PAYLOAD = memoryview(b"")
_GATHER_ENTRY = struct.Struct("<IQ")  # Rank and size of the encoded value that follows.


class SumObserver(Protocol):
    """Gets all elements of one large sum in order, a slice at a time, while they are in the cache.

    It is not called for a sum whose schedule has no such slices.
    """

    def begin_array(self, array_type: ArrayType) -> None: ...

    def observe_terms(self, elements: Array) -> None: ...

    def observe_sums(self, elements: Array) -> None: ...


class ExchangeGroup:
    """Only abort() is thread-safe. Each collective returns the bitwise OR of all ranks' control.

    Calls have no timeout. report_wait(peer_rank) runs before each wait and after each piece of
    progress, so that a supervisor can detect a stall and abort the group. The groups that share a
    listener need distinct names.
    """

    def __init__(
        self,
        listener: ExchangeListener,
        rank: int,
        world_size: int,
        resolve_address: Callable[[int], Address],
        report_wait: Callable[[int], None],
        name: str = "",
        waiter: Waiter | None = None,
    ) -> None:
        _check_index("rank", rank, world_size)
        self.generation = listener.generation
        self.rank = rank
        self.world_size = world_size
        self._listener = listener
        self._name = name
        self._report_wait = report_wait
        self._waiter = waiter or Waiter()
        self._connector = Connector(listener, rank, world_size, resolve_address, name)
        self._links: dict[int, Link] | None = None
        self._scratch = ScratchBuffer()
        self._sequence = 0
        self._failure: Exception | None = None

    def connect(self) -> None:
        """Block until every hypercube peer is connected."""
        with self._record_failure():
            if self._links is None:
                self._links = {}
                self._listener.add_subscriber(self._name, self._connector)
                self._connect_peers(get_peer_ranks(self.rank, self.world_size))

    def abort(self) -> None:
        """Make the blocked call, if any, and all later calls raise ExchangeError."""
        self._connector.abort()

    def close(self) -> None:
        self._connector.close()
        self._failure = None  # Its traceback holds the caller's frames, and so the user's state.
        self._scratch = ScratchBuffer()

    def all_reduce(
        self, value: Any, step: int, control: int, observer: SumObserver | None = None
    ) -> tuple[Any, int]:
        """Return the sum as a new value of the same kind, with the same bits on every rank.

        Python ints are summed exactly. Arrays are summed in their own dtype, so fixed-width
        integers wrap around as in NumPy. Every NaN in the sum is the default quiet NaN. Beside
        other scalars, the Python int 0 is a zero of their type.
        """
        if type(value) is int:
            with self._run_collective("all_reduce", step, control, shape=()) as collective:
                return sum_scalars(collective, None, value), collective.control

        if type(value) in CONTAINER_TYPES:
            nested_sum = NestedSum(value)
            with self._run_collective("nested all_reduce", step, control) as collective:
                return nested_sum.compute_sum(collective, self._sum_elements), collective.control

        array_type, array = view_term(value)
        check_payload_size(array.nbytes)
        source = flatten_array(array_type, array)
        if not array.shape:
            with self._run_collective("all_reduce", step, control, shape=()) as collective:
                return sum_scalars(collective, array_type, source), collective.control
        with self._run_collective(
            "all_reduce", step, control, dtype=array_type.get_dtype_name(), shape=array.shape
        ) as collective:
            result = allocate_elements(array_type)
            self._sum_elements(collective, array_type, source, result, observer)
        return restore_value(array_type, result), collective.control

    def all_gather(self, value: Any, step: int, control: int) -> tuple[list[Any], int]:
        """Return copies of all ranks' values, indexed by rank."""
        encoded = encode_value(value)
        entries = _concatenate_payloads(_GATHER_ENTRY.pack(self.rank, len(encoded)), encoded)
        with self._run_collective("all_gather", step, control) as collective:
            entries = collective.merge_payloads(entries, _concatenate_payloads)
        values: list[Any] = [None] * self.world_size
        while entries:
            rank, size = _GATHER_ENTRY.unpack_from(entries)
            end = _GATHER_ENTRY.size + size
            values[rank] = decode_value(entries[_GATHER_ENTRY.size : end])
            entries = entries[end:]
        return values, collective.control

    def broadcast(self, value: Any, root: int, step: int, control: int) -> tuple[Any, int]:
        """Return a copy of root's value, on root too. Other ranks' values are ignored."""
        _check_index("root", root, self.world_size)
        payload = memoryview(encode_value(value)) if self.rank == root else _EMPTY_PAYLOAD
        with self._run_collective("broadcast", step, control, root=int(root)) as collective:
            payload = collective.merge_payloads(payload, _select_nonempty)
        return decode_value(payload), collective.control

    def all_to_all(self, values: Sequence[Any], step: int, control: int) -> tuple[list[Any], int]:
        """Send values[r] to rank r, and return what each rank sent to this one."""
        if len(values) != self.world_size:
            raise UsageError(f"all_to_all got {len(values)} values for {self.world_size} ranks")
        messages = [
            (self.rank, rank, encode_value(value))
            for rank, value in enumerate(values)
            if value is not None
        ]
        with self._run_collective("all_to_all", step, control) as collective:
            messages = collective.route_messages(messages)
        received: list[Any] = [None] * self.world_size
        for source_rank, _, encoded in messages:
            received[source_rank] = decode_value(memoryview(encoded))
        return received, collective.control

    def barrier(self, step: int, control: int) -> int:
        with self._run_collective("barrier", step, control) as collective:
            collective.compare_calls()
        return collective.control

    def _sum_elements(
        self,
        collective: Collective,
        array_type: ArrayType,
        source: Array,
        result: Array,
        observer: SumObserver | None = None,
    ) -> None:
        collective.sum_elements(array_type, source, result, self._scratch)

    def _connect_peers(self, peer_ranks: list[int]) -> None:
        assert self._links is not None
        missing_ranks = set(peer_ranks) - self._links.keys()
        connections = self._connector.connect_peers(missing_ranks, self._report_wait)
        abort_signal = self._connector.abort_signal
        for peer_rank, connection in connections.items():
            self._links[peer_rank] = Link(
                connection, self.rank, peer_rank, abort_signal, self._report_wait, self._waiter
            )

    @contextlib.contextmanager
    def _run_collective(
        self, kind: str, step: int, control: int, **arguments: Any
    ) -> Iterator[Collective]:
        _check_index("control", control, CONTROL_LIMIT)
        with self._record_failure():
            if self._links is None:
                raise UsageError(f"{kind} was called before connect()")
            call = CollectiveCall(self.generation, int(step), self._sequence, kind, **arguments)
            self._sequence += 1
            self._waiter.begin_collective(call.step)
            yield Collective(self._links, self.rank, self.world_size, call, int(control))
            self._waiter.end_collective()

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        """Make a failure permanent, because it leaves the connections in mid-message.

        The connections stay open, so that peers do not mistake a UsageError for a lost worker.
        """
        self._connector.abort_signal.raise_if_set()
        if self._failure is not None:
            raise self._failure
        try:
            yield
        except (ExchangeError, UsageError) as error:
            self._failure = error
            raise
        except BaseException as error:
            self._failure = ExchangeError(None, f"an earlier call was interrupted by {error!r}")
            raise


def _check_index(name: str, value: object, limit: int) -> None:
    if not isinstance(value, int | np.integer) or not 0 <= value < limit:
        raise UsageError(f"{name} must be an integer from 0 to {limit - 1}, got {value!r}")


def _concatenate_payloads(left: bytes | memoryview, right: bytes | memoryview) -> memoryview:
    check_payload_size(len(left) + len(right), has_headers=True)
    return memoryview(b"".join((left, right)))


def _select_nonempty(left: memoryview, right: memoryview) -> memoryview:
    return left or right
