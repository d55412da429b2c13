"""Collectives that write into large arrays, of which each rank owns one share.

In a small group, each rank sends each other rank its share directly. A larger group forwards the
shares over the hypercube. Both add over the tree of `ExchangeGroup.all_reduce`, and so give its
bits. See journal/sharded-training.md and journal/lazy-collectives.md.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any

import numpy as np

from stepmark.encoding import view_bytes
from stepmark.errors import UsageError
from stepmark.exchange.algorithms import ROUND_COST_BYTES, Collective, divide_evenly
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    add_elements,
    canonicalize_elements,
)
from stepmark.exchange.group import ExchangeGroup, SumObserver
from stepmark.exchange.link import CollectiveCall, transfer_with_peers
from stepmark.exchange.topology import list_additions, list_block_owners

# A chunk of this size stays in the cache from its checksum to its addition.
CHUNK_BYTES = 1 << 20
# A pass of a direct sum has this many, but from half a chunk to a whole one for each rank.
SUM_PASS_CHUNKS = 4
# The limit on one chunk of every share together, which bounds a large group's temporary memory.
MAX_PASS_BYTES = 64 << 20
# The largest group that connects every pair of ranks. That is faster for large arrays, and has no
# effect on a result.
MAX_DIRECT_WORLD_SIZE = 64


class ShareGroup(ExchangeGroup):
    """Arrays are flat, and lists of them are indexed by rank."""

    _is_fully_connected = False

    @staticmethod
    def list_peer_ranks(rank: int, world_size: int) -> list[int]:
        """Return the peers of a direct transfer. Each rank starts with another one."""
        return [(rank + distance) % world_size for distance in range(1, world_size)]

    def sum_in_place(self, array_type: ArrayType, elements: Array, step: int) -> None:
        arguments = {"dtype": array_type.get_dtype_name(), "shape": array_type.shape}
        with self._run_collective("all_reduce", step, 0, **arguments) as collective:
            if not self.is_small(elements.nbytes) and self._try_connect_all(collective):
                self._sum_directly(collective.call, array_type, elements, elements)
                return
            for [chunk] in _iterate_chunks([elements], MAX_PASS_BYTES):
                collective.sum_elements(array_type, chunk, chunk, self._scratch)

    def reduce_scatter(
        self, array_type: ArrayType, shares: Sequence[Array], output: Array, step: int
    ) -> None:
        """Write the sum of all ranks' shares[rank] into output, which may be that share."""
        arguments = _describe_shares(array_type.get_dtype_name(), shares)
        with self._run_collective("reduce_scatter", step, 0, **arguments) as collective:
            is_direct = self._try_connect_all(collective)
            for *chunks, output_chunk in _iterate_chunks([*shares, output]):
                if is_direct:
                    self._sum_chunks(collective.call, array_type, chunks, output_chunk)
                    continue
                bounds, slices = _compute_layout(chunks)
                packed = np.concatenate([chunks[rank] for rank in slices])
                collective.sum_blocks(array_type, packed, bounds, slices, self._scratch)
                output_chunk[:] = packed[slices[self.rank]]

    def gather_in_place(self, dtype: str, shares: Sequence[Array], step: int) -> None:
        """Send shares[rank] to every peer, and overwrite the other shares."""
        arguments = _describe_shares(dtype, shares)
        with self._run_collective("all_gather", step, 0, **arguments) as collective:
            is_direct = self._try_connect_all(collective)
            for chunks in _iterate_chunks(shares):
                if is_direct:
                    self._gather_chunks(collective.call, chunks)
                    continue
                bounds, slices = _compute_layout(chunks)
                packed = np.empty(bounds[-1], chunks[self.rank].dtype)
                packed[slices[self.rank]] = chunks[self.rank]
                collective.gather_blocks(packed, bounds, slices)
                for rank, chunk in self._select_peers(chunks).items():
                    chunk[:] = packed[slices[rank]]

    def broadcast_in_place(self, dtype: str, elements: Array, root: int, step: int) -> None:
        """Overwrite elements with root's. Each peer receives one share, and passes it on."""
        receivers = [rank for rank in range(self.world_size) if rank != root]
        arguments = {"root": root, "dtype": dtype, "shape": elements.shape}
        with self._run_collective("broadcast", step, 0, **arguments) as collective:
            if not self._try_connect_all(collective):
                for [chunk] in _iterate_chunks([elements], MAX_PASS_BYTES):
                    collective.broadcast_elements(chunk, root)
                return
            for slices in _iterate_chunks(np.array_split(elements, len(receivers))):
                chunks = dict(zip(receivers, slices, strict=True))
                if self.rank == root:
                    self._transfer_payloads(collective.call, chunks, {})
                    self._transfer_payloads(collective.call, {}, {})
                else:
                    own_chunk = chunks.pop(self.rank)
                    self._transfer_payloads(collective.call, {}, {root: own_chunk})
                    self._transfer_payloads(
                        collective.call, dict.fromkeys(chunks, own_chunk), chunks
                    )

    def is_small(self, size_bytes: int) -> bool:
        """Whether the hypercube's few messages cost less than one for each peer."""
        return self.world_size == 1 or size_bytes <= ROUND_COST_BYTES

    def _sum_elements(
        self,
        collective: Collective,
        array_type: ArrayType,
        source: Array,
        result: Array,
        observer: SumObserver | None = None,
    ) -> None:
        """Only shares of several chunks repay the connections that a direct sum needs."""
        if source.nbytes > self.world_size * CHUNK_BYTES and self._try_connect_all(collective):
            collective.compare_calls()  # The direct transfers carry no controls.
            self._sum_directly(collective.call, array_type, source, result, observer)
        else:
            super()._sum_elements(collective, array_type, source, result)

    def _sum_directly(
        self,
        call: CollectiveCall,
        array_type: ArrayType,
        source: Array,
        result: Array,
        observer: SumObserver | None = None,
    ) -> None:
        """Each pass sums the next slice of the array, of which each rank owns one chunk."""
        if observer:
            observer.begin_array(array_type)
        chunk_count = min(max(SUM_PASS_CHUNKS, self.world_size // 2), self.world_size)
        for slices in _iterate_chunks([source, result], chunk_count * CHUNK_BYTES):
            bounds = list(pairwise(divide_evenly(len(slices[0]), self.world_size)))
            terms, sums = ([array[start:stop] for start, stop in bounds] for array in slices)
            if observer:
                for chunk in terms:
                    observer.observe_terms(chunk)
            self._sum_chunks(call, array_type, terms, sums[self.rank])
            self._gather_chunks(call, sums)
            if observer:
                observer.observe_sums(slices[1])

    def _try_connect_all(self, collective: Collective) -> bool:
        """Connect every pair of ranks on first use, or return False if the group is too large."""
        assert self._links is not None
        if self.world_size > MAX_DIRECT_WORLD_SIZE:
            return False
        if not self._is_fully_connected:
            collective.compare_calls()  # A rank in another call would never connect.
            self._connect_peers(self.list_peer_ranks(self.rank, self.world_size))
            self._is_fully_connected = True
        return True

    def _sum_chunks(
        self, call: CollectiveCall, array_type: ArrayType, chunks: list[Array], output: Array
    ) -> None:
        terms = list(self._scratch.get_array((self.world_size, len(output)), output.dtype))
        outgoing, incoming = self._select_peers(chunks), self._select_peers(terms)
        self._transfer_payloads(call, outgoing, incoming)
        sums = terms.copy()  # This rank's own chunk must not change.
        terms[self.rank] = chunks[self.rank]
        additions = list_additions(self.world_size)
        for left, right in additions:
            result = output if (left, right) == additions[-1] else sums[left]
            add_elements(array_type, terms[left], terms[right], result)
            terms[left] = result
        if not additions:
            output[:] = terms[0]
        canonicalize_elements(array_type, output)

    def _gather_chunks(self, call: CollectiveCall, chunks: list[Array]) -> None:
        incoming = self._select_peers(chunks)
        self._transfer_payloads(call, dict.fromkeys(incoming, chunks[self.rank]), incoming)

    def _select_peers(self, arrays: list[Array]) -> dict[int, Array]:
        return {peer: arrays[peer] for peer in self.list_peer_ranks(self.rank, self.world_size)}

    def _transfer_payloads(
        self, call: CollectiveCall, outgoing: dict[int, Array], incoming: dict[int, Array]
    ) -> None:
        """Every pair swaps a header, so that ranks whose calls differ always compare them."""
        assert self._links is not None
        empty = np.empty(0, np.uint8)
        transfers = []
        for peer in self.list_peer_ranks(self.rank, self.world_size):
            payload, buffer = outgoing.get(peer, empty), incoming.get(peer, empty)
            transfers.append((self._links[peer], view_bytes(payload), view_bytes(buffer)))
        transfer_with_peers(call, transfers)


def _describe_shares(dtype: str, shares: Sequence[Array]) -> dict[str, Any]:
    """Unequal lengths are listed, because no message of the hypercube shows a share's bounds."""
    if len({share.dtype for share in shares}) > 1:
        raise UsageError(f"the tensors of a list must all have dtype {dtype}")
    lengths = tuple(map(len, shares))
    return {"dtype": dtype, "shape": lengths if len(set(lengths)) > 1 else (sum(lengths),)}


def _compute_layout(chunks: list[Array]) -> tuple[list[int], dict[int, slice]]:
    """Return the bounds of the hypercube's blocks, and each rank's slice, in ascending order."""
    bounds, slices, offset = [0], {}, 0
    for ranks in list_block_owners(len(chunks)):
        for rank in ranks:
            slices[rank] = slice(offset, offset + len(chunks[rank]))
            offset += len(chunks[rank])
        bounds.append(offset)
    return bounds, slices


def _iterate_chunks(
    arrays: Sequence[Array], chunk_bytes: int | None = None
) -> Iterator[list[Array]]:
    chunk_bytes = chunk_bytes or min(CHUNK_BYTES, MAX_PASS_BYTES // len(arrays))
    length = chunk_bytes // arrays[0].itemsize
    for start in range(0, max(1, *map(len, arrays)), length):
        yield [array[start : start + length] for array in arrays]
