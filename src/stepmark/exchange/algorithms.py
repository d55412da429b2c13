"""The message schedules of the collectives.

Every schedule starts alike: folded ranks send to the hypercube, then one round per dimension in
ascending order. Ranks whose calls differ therefore meet in some round and compare headers, and
after the last round every rank of the hypercube holds the OR of all controls.
"""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from stepmark.encoding import view_bytes
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    add_elements,
    canonicalize_elements,
)
from stepmark.exchange.link import Allocator, CollectiveCall, Link
from stepmark.exchange.topology import get_cube_peers, get_cube_size, get_fold_peer
from stepmark.exchange.values import decode_value, encode_value

# The bytes that a link carries in the latency of one round: 1 ms at 250 MB/s. It selects the
# schedule and has no effect on the sum. See journal/exchange.md.
ROUND_COST_BYTES = 250_000

Merge = Callable[[memoryview, memoryview], memoryview]
# Source rank, destination rank and payload.
RoutedMessage = tuple[int, int, bytes]


def count_halving_rounds(payload_bytes: int, round_count: int) -> int:
    """Return how many of the first rounds split the segment. The others exchange it whole.

    A split adds one round at the end, and halves the bytes of each round in between.
    """
    count = 0
    while (round_count - count - 1) * (payload_bytes >> (count + 1)) > ROUND_COST_BYTES:
        count += 1
    return count


class ScratchBuffer:
    """Memory that is reused across collectives, so that its pages are mapped only once."""

    def __init__(self) -> None:
        self._memory = np.empty(0, np.uint8)

    def get_array(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
        size_bytes = math.prod(shape) * dtype.itemsize
        if self._memory.nbytes < size_bytes:
            self._memory = np.empty(size_bytes, np.uint8)
        return np.ndarray(shape, dtype, self._memory)


class Collective:
    """One collective call on one rank. control accumulates the peers' controls."""

    def __init__(
        self, links: dict[int, Link], rank: int, world_size: int, call: CollectiveCall, control: int
    ) -> None:
        self.control = control
        self._links = links
        self.rank = rank
        self.call = call
        self._is_folded = rank >= get_cube_size(world_size)
        self._fold_peer = get_fold_peer(rank, world_size)
        self._cube_peers = get_cube_peers(rank, world_size)

    def merge_payloads(self, payload: memoryview, merge: Merge) -> memoryview:
        """Combine all ranks' payloads, of any sizes, by recursive doubling."""
        if self._fold_peer is not None:
            if self._is_folded:
                self._transfer_payloads(self._fold_peer, payload, None)
                return self._swap_payload(self._fold_peer, None)
            payload = merge(payload, self._swap_payload(self._fold_peer, None))
        for peer_rank in self._cube_peers:
            payload = merge(payload, self._swap_payload(peer_rank, payload))
        if self._fold_peer is not None:
            self._transfer_payloads(self._fold_peer, payload, None)
        return payload

    def route_messages(self, messages: list[RoutedMessage]) -> list[RoutedMessage]:
        """Return the messages for this rank. Each round corrects one bit of their location."""
        fold_peers = [] if self._fold_peer is None else [self._fold_peer]
        for peer_rank in fold_peers:
            if self._is_folded:
                self._transfer_payloads(peer_rank, memoryview(encode_value(messages)), None)
                return list(decode_value(self._swap_payload(peer_rank, None)))
            messages = messages + decode_value(self._swap_payload(peer_rank, None))
        for peer_rank in (*self._cube_peers, *fold_peers):
            bit = peer_rank ^ self.rank
            outgoing = [message for message in messages if (message[1] ^ self.rank) & bit]
            messages = [message for message in messages if not (message[1] ^ self.rank) & bit]
            payload = memoryview(encode_value(outgoing))
            if peer_rank == self._fold_peer:
                self._transfer_payloads(peer_rank, payload, None)
            else:
                messages += decode_value(self._swap_payload(peer_rank, payload))
        return messages

    def sum_elements(
        self, array_type: ArrayType, source: Array, result: Array, scratch: ScratchBuffer
    ) -> None:
        """Write the sum of all ranks' source into result, which may be source itself.

        Each element is summed over the same tree, however many rounds split the segment: first
        the folded rank, then ranks at distance 1, 2, 4 and so on.
        """
        if self._fold_peer is not None and self._is_folded:
            self._swap_elements(self._fold_peer, source, None)
            self._swap_elements(self._fold_peer, None, result)
            return

        partial_sum = source

        def add_from_peer(peer_rank: int, outgoing: Array | None, segment: slice) -> None:
            nonlocal partial_sum
            output = result[segment]
            is_in_use = partial_sum is result
            incoming = scratch.get_array(output.shape, output.dtype) if is_in_use else output
            self._swap_elements(peer_rank, outgoing, incoming)
            add_elements(array_type, partial_sum[segment], incoming, output)
            partial_sum = result

        segment = slice(0, len(source))
        if self._fold_peer is not None:
            add_from_peer(self._fold_peer, None, segment)
        halving_count = count_halving_rounds(source.nbytes, len(self._cube_peers))
        splits = []
        for peer_rank in self._cube_peers[:halving_count]:
            middle = (segment.start + segment.stop) // 2
            lower, upper = slice(segment.start, middle), slice(middle, segment.stop)
            segment, peer_segment = (lower, upper) if self.rank < peer_rank else (upper, lower)
            add_from_peer(peer_rank, partial_sum[peer_segment], segment)
            splits.append((peer_rank, segment, peer_segment))
        for peer_rank in self._cube_peers[halving_count:]:
            add_from_peer(peer_rank, partial_sum[segment], segment)
        if partial_sum is not result:
            result[:] = source
        canonicalize_elements(array_type, result[segment])
        for peer_rank, segment, peer_segment in reversed(splits):
            self._swap_elements(peer_rank, result[segment], result[peer_segment])
        if self._fold_peer is not None:
            self._swap_elements(self._fold_peer, result, None)

    def _swap_elements(
        self, peer_rank: int, outgoing: Array | None, incoming: Array | None
    ) -> None:
        self._transfer_payloads(
            peer_rank,
            None if outgoing is None else view_bytes(outgoing),
            None if incoming is None else lambda _: view_bytes(incoming),
        )

    def _swap_payload(self, peer_rank: int, outgoing: memoryview | None) -> memoryview:
        incoming = memoryview(b"")

        def allocate_payload(size: int) -> memoryview:
            nonlocal incoming
            incoming = np.empty(size, np.uint8).data
            return incoming

        self._transfer_payloads(peer_rank, outgoing, allocate_payload)
        return incoming

    def _transfer_payloads(
        self, peer_rank: int, payload: memoryview | None, allocate: Allocator | None
    ) -> None:
        self.control = self._links[peer_rank].transfer_payload(
            self.call, self.control, payload, allocate
        )
