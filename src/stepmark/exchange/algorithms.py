"""The message schedules of the collectives.

Every schedule starts alike: folded ranks send to the hypercube, then one round per dimension in
ascending order. Ranks whose calls differ therefore meet in some round and compare headers, and
after the last round every rank of the hypercube holds the OR of all controls.
"""

import math
from collections.abc import Callable, Sequence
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
# One halving round: the peer's rank, the segment that this rank keeps, and the peer's segment.
Split = tuple[int, slice, slice]


def count_halving_rounds(payload_bytes: int, round_count: int) -> int:
    """Return how many of the first rounds split the segment. The others exchange it whole.

    A split adds one round at the end, and halves the bytes of each round in between.
    """
    count = 0
    while (round_count - count - 1) * (payload_bytes >> (count + 1)) > ROUND_COST_BYTES:
        count += 1
    return count


def divide_evenly(length: int, block_count: int) -> list[int]:
    return [length * index // block_count for index in range(block_count + 1)]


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
        self._cube_size = get_cube_size(world_size)
        self._is_folded = rank >= self._cube_size
        self._fold_peer = get_fold_peer(rank, world_size)
        self._cube_peers = get_cube_peers(rank, world_size)

    def compare_calls(self) -> None:
        """Return once every rank has made this call."""
        self.merge_payloads(memoryview(b""), lambda left, _right: left)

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
        """Write the sum of all ranks' source into result, which may be source itself."""
        if self._fold_peer is not None and self._is_folded:
            self._swap_elements(self._fold_peer, source, None)
            self._swap_elements(self._fold_peer, None, result)
            return
        halving_count = count_halving_rounds(source.nbytes, len(self._cube_peers))
        splits = self._list_splits(divide_evenly(len(source), 1 << halving_count))
        self._sum_segment(array_type, source, result, splits, scratch)
        self._gather_segments(result, splits)

    def sum_blocks(
        self,
        array_type: ArrayType,
        elements: Array,
        bounds: Sequence[int],
        shares: dict[int, slice],
        scratch: ScratchBuffer,
    ) -> None:
        """Leave the sum of all ranks' elements[shares[rank]] there, and overwrite the rest.

        Block i is elements[bounds[i] : bounds[i + 1]], with the shares of list_block_owners()[i].
        """
        if self._fold_peer is not None and self._is_folded:
            self._swap_elements(self._fold_peer, elements, None)
            self._swap_elements(self._fold_peer, None, elements[shares[self.rank]])
            return
        self._sum_segment(array_type, elements, elements, self._list_splits(bounds), scratch)
        if self._fold_peer is not None:
            self._swap_elements(self._fold_peer, elements[shares[self._fold_peer]], None)

    def gather_blocks(
        self, elements: Array, bounds: Sequence[int], shares: dict[int, slice]
    ) -> None:
        """Fill elements from each rank's elements[shares[rank]], laid out as for sum_blocks."""
        self.compare_calls()  # The data rounds have descending dimensions.
        if self._fold_peer is not None:
            if self._is_folded:
                self._swap_elements(self._fold_peer, elements[shares[self.rank]], None)
                self._swap_elements(self._fold_peer, None, elements)
                return
            self._swap_elements(self._fold_peer, None, elements[shares[self._fold_peer]])
        self._gather_segments(elements, self._list_splits(bounds))

    def broadcast_elements(self, elements: Array, root: int) -> None:
        """Scatter root's elements over the hypercube, and gather them. root's are only read."""
        empty = elements[:0]
        if self._fold_peer is not None:
            if self._is_folded:
                self._swap_elements(self._fold_peer, elements if self.rank == root else empty, None)
                self._swap_elements(self._fold_peer, None, empty if self.rank == root else elements)
                return
            incoming = elements if self._fold_peer == root else empty
            self._swap_elements(self._fold_peer, None, incoming)
        gather_rounds = []
        cube_root = root % self._cube_size
        splits = self._list_splits(divide_evenly(len(elements), self._cube_size))
        for peer_rank, segment, peer_segment in splits:
            distance = self.rank ^ peer_rank
            own_half, peer_half = elements[segment], elements[peer_segment]
            if self.rank ^ cube_root < distance:  # This rank has both halves.
                self._swap_elements(peer_rank, peer_half, empty)
                gather_rounds.append((peer_rank, own_half, empty))
            elif peer_rank ^ cube_root < distance:
                self._swap_elements(peer_rank, empty, own_half)
                gather_rounds.append((peer_rank, empty, peer_half))
            else:
                self._swap_elements(peer_rank, empty, empty)
                gather_rounds.append((peer_rank, own_half, peer_half))
        for gather_round in reversed(gather_rounds):
            self._swap_elements(*gather_round)
        if self._fold_peer is not None:
            outgoing = empty if self._fold_peer == root else elements
            self._swap_elements(self._fold_peer, outgoing, None)

    def _list_splits(self, bounds: Sequence[int]) -> list[Split]:
        """bounds delimits 2**h blocks. After h rounds, this rank's segment is one of them."""
        splits = []
        start, stop = 0, len(bounds) - 1
        for peer_rank in self._cube_peers[: stop.bit_length() - 1]:
            middle = (start + stop) // 2
            lower, upper = slice(bounds[start], bounds[middle]), slice(bounds[middle], bounds[stop])
            if self.rank < peer_rank:
                splits.append((peer_rank, lower, upper))
                stop = middle
            else:
                splits.append((peer_rank, upper, lower))
                start = middle
        return splits

    def _sum_segment(
        self,
        array_type: ArrayType,
        source: Array,
        result: Array,
        splits: list[Split],
        scratch: ScratchBuffer,
    ) -> None:
        """Write the sum of the segment that splits leave to this rank into that of result.

        Each element is summed over the same tree, however many rounds split the segment: first
        the folded rank, then ranks at distance 1, 2, 4 and so on.
        """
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
        for peer_rank, segment, peer_segment in splits:
            add_from_peer(peer_rank, partial_sum[peer_segment], segment)
        for peer_rank in self._cube_peers[len(splits) :]:
            add_from_peer(peer_rank, partial_sum[segment], segment)
        if partial_sum is not result:
            result[:] = source
        canonicalize_elements(array_type, result[segment])

    def _gather_segments(self, result: Array, splits: list[Split]) -> None:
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
