"""Collectives on large arrays, in which each rank sends each other rank its share directly.

A sum has the bits of `ExchangeGroup.all_reduce`, because the owner of a share adds its terms over
the same tree. No rank forwards data, whatever the rank count. See journal/sharded-training.md.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from stepmark.encoding import view_bytes
from stepmark.exchange.algorithms import ROUND_COST_BYTES
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    add_elements,
    canonicalize_elements,
)
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.link import CollectiveCall, transfer_with_peers
from stepmark.exchange.topology import list_additions

# A chunk of this size stays in the cache from its checksum to its addition.
CHUNK_BYTES = 1 << 20


class ShareGroup(ExchangeGroup):
    """Connects every pair of ranks. Arrays are flat, and lists of them are indexed by rank."""

    @staticmethod
    def list_peer_ranks(rank: int, world_size: int) -> list[int]:
        """Each rank starts with another peer."""
        return [(rank + distance) % world_size for distance in range(1, world_size)]

    def sum_in_place(self, array_type: ArrayType, elements: Array, step: int) -> None:
        arguments = {"dtype": array_type.get_dtype_name(), "shape": array_type.shape}
        if self.is_small(elements.nbytes):
            with self._run_collective("all_reduce", step, 0, **arguments) as collective:
                collective.sum_elements(array_type, elements, elements, self._scratch)
            return
        shares = np.array_split(elements, self.world_size)
        with self._run_collective("all_reduce", step, 0, **arguments) as collective:
            for chunks in _iterate_chunks(shares):
                self._sum_chunks(collective.call, array_type, chunks, chunks[self.rank])
                self._gather_chunks(collective.call, chunks)

    def reduce_scatter(
        self, array_type: ArrayType, shares: Sequence[Array], output: Array, step: int
    ) -> None:
        """Write the sum of all ranks' shares[rank] into output, which may be that share."""
        arguments = _describe_shares(array_type.get_dtype_name(), shares)
        with self._run_collective("reduce_scatter", step, 0, **arguments) as collective:
            for *chunks, output_chunk in _iterate_chunks([*shares, output]):
                self._sum_chunks(collective.call, array_type, chunks, output_chunk)

    def gather_in_place(self, dtype: str, shares: Sequence[Array], step: int) -> None:
        """Send shares[rank] to every peer, and overwrite the other shares."""
        arguments = _describe_shares(dtype, shares)
        with self._run_collective("all_gather", step, 0, **arguments) as collective:
            for chunks in _iterate_chunks(shares):
                self._gather_chunks(collective.call, chunks)

    def broadcast_in_place(self, dtype: str, elements: Array, root: int, step: int) -> None:
        """The root sends one share to each peer, which passes it to the other peers."""
        receivers = [rank for rank in range(self.world_size) if rank != root]
        arguments = {"root": root, "dtype": dtype, "shape": elements.shape}
        with self._run_collective("broadcast", step, 0, **arguments) as collective:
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
    return {"dtype": dtype, "shape": (sum(map(len, shares)),)}


def _iterate_chunks(arrays: Sequence[Array]) -> Iterator[list[Array]]:
    length = CHUNK_BYTES // arrays[0].itemsize
    for start in range(0, max(1, *map(len, arrays)), length):
        yield [array[start : start + length] for array in arrays]
