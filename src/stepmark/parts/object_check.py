"""Reads all fragments of an object side by side, so that memory holds one stripe of it."""

from collections.abc import Generator, Mapping
from contextlib import ExitStack, closing
from typing import NamedTuple

from stepmark.parts.blocks import BlockHasher, BlockView
from stepmark.parts.coding import ErasureCode, compute_share_size
from stepmark.parts.download import iterate_fragment
from stepmark.parts.fragment_source import FragmentSource
from stepmark.parts.streams import ROUND_BYTES
from stepmark.parts.transfer import Transfer
from stepmark.quorum.record import StoredObject


class ObjectCheck(NamedTuple):
    errors: dict[int, OSError]
    """By fragment number. The other fields describe the remaining fragments."""
    matches_digest: bool
    inconsistent: set[int]
    """A fragment's own digest shows that it is unchanged, not that it was encoded correctly."""


def check_object(source: FragmentSource, stored: StoredObject, transfer: Transfer) -> ObjectCheck:
    """Damage may show only at a fragment's end, so the others are then read again without it."""
    errors: dict[int, OSError] = {}
    while True:
        stripes = _StripeChecker(stored)
        with ExitStack() as resources:
            readers = {}
            for number in sorted(set(range(len(stored.holders))) - errors.keys()):
                ranges = stripes.create_ranges(number)
                reader = iterate_fragment(source, stored, number, ranges, transfer)
                readers[number] = resources.enter_context(closing(reader))
            chunks, used_count = _read_chunks(readers, errors), len(readers)
            for start in stripes.starts:
                if len(chunks) == used_count >= stored.data_count:
                    stripes.check_stripe(start, chunks)
                chunks = _read_chunks(readers, errors)
        if len(readers) == used_count or len(readers) < stored.data_count:
            matches_digest = stripes.hasher.compute_digest() == stored.digest
            return ObjectCheck(errors, matches_digest, stripes.inconsistent)


def _read_chunks(
    readers: dict[int, Generator[memoryview]], errors: dict[int, OSError]
) -> dict[int, memoryview]:
    """Return the next range of each reader. One that fails moves from readers to errors."""
    chunks = {}
    for number, reader in list(readers.items()):
        try:
            chunks[number] = next(reader, memoryview(b""))
        except OSError as error:
            errors[number] = error
            del readers[number]
    return chunks


class _StripeChecker:
    def __init__(self, stored: StoredObject) -> None:
        self.hasher = BlockHasher()
        self.inconsistent: set[int] = set()
        self._stored = stored
        self._share_size = compute_share_size(stored.size, stored.data_count)
        self.starts = range(0, self._share_size, ROUND_BYTES)

    def create_ranges(self, number: int) -> list[memoryview]:
        """Return a view for each stripe. All share one buffer."""
        buffer = memoryview(bytearray(min(ROUND_BYTES, self._share_size)))
        return [buffer[: self._get_chunk_size(number, start)] for start in self.starts]

    def check_stripe(self, start: int, chunks: Mapping[int, memoryview]) -> None:
        """Decode the first data_count chunks, and compare the others with the result."""
        data_count, size = self._stored.data_count, min(ROUND_BYTES, self._share_size - start)
        stripe = memoryview(bytearray(data_count * size))
        code = ErasureCode(BlockView(stripe), data_count, len(self._stored.holders) - data_count)
        shares = [stripe[offset : offset + size] for offset in range(0, len(stripe), size)]
        used, others = list(chunks)[:data_count], list(chunks)[data_count:]
        parity = {number: chunks[number] for number in used if code.is_parity(number)}
        for number in used - parity.keys():
            shares[number % data_count][: len(chunks[number])] = chunks[number]
        if parity:
            code.reconstruct_fragments([n for n in range(data_count) if n not in chunks], parity)
        for number, share in enumerate(shares):
            data = share[: self._get_chunk_size(number, start)]
            self.hasher.update(number * self._share_size + start, data)
        expected = shares + code.encode_parity(stripe) if data_count > 1 and others else shares
        self.inconsistent.update(
            n for n in others if bytes(chunks[n]) != bytes(expected[n % len(expected)])
        )

    def _get_chunk_size(self, number: int, start: int) -> int:
        stored, fragment_size = self._stored, self._share_size
        if number < stored.data_count:
            fragment_size = min(fragment_size, stored.size - number * self._share_size)
        return max(0, min(ROUND_BYTES, fragment_size - start))
