"""Divides a part into units, which ranks compare to find their common content."""

import heapq
from collections import Counter
from collections.abc import Iterable, Sequence

import xxhash

from stepmark.parts.blocks import BLOCK_BYTES, combine_digests
from stepmark.quorum.record import Extent

MINIMUM_PART_BYTES = 1 << 20
"""A smaller part is uploaded without a comparison."""
SAMPLE_COUNT = 32
SAMPLE_ITEM_BYTES = 8
PAGE_BYTES = 4096
TAIL_BLOCK_COUNT = 3
_DIGEST_BYTES = 16
UNIT_ID_BYTES = _DIGEST_BYTES + 4


def sample_digests(digests: Sequence[bytes]) -> bytes:
    """Return a MinHash sample: parts with much common content are likely to share an item."""
    smallest = heapq.nsmallest(SAMPLE_COUNT, set(digests))
    return b"".join(digest[-SAMPLE_ITEM_BYTES:] for digest in smallest)


def encode_unit_id(identity: bytes, size: int) -> bytes:
    return xxhash.xxh3_128_digest(identity) + (size // PAGE_BYTES).to_bytes(4)


def get_unit_size(unit_id: bytes) -> int:
    return int.from_bytes(unit_id[_DIGEST_BYTES:]) * PAGE_BYTES


def digest_unit_ids(unit_ids: Iterable[bytes]) -> bytes:
    return xxhash.xxh3_128_digest(b"".join(unit_ids))


def remove_pages(encoded_ids: bytes) -> bytes:
    """The pages come last in a list of units, so the others keep their indexes."""
    end = len(encoded_ids)
    while end and get_unit_size(encoded_ids[end - UNIT_ID_BYTES : end]) == PAGE_BYTES:
        end -= UNIT_ID_BYTES
    return encoded_ids[:end]


def digest_body(digests: Sequence[bytes]) -> bytes:
    """Parts with the same result have the same units, except for their pages."""
    return combine_digests(digests[1 : _get_tail_index(digests)])


def _get_tail_index(digests: Sequence[bytes]) -> int:
    return max(1, len(digests) - TAIL_BLOCK_COUNT)


def list_units(part: memoryview, digests: Sequence[bytes], stride: int) -> dict[bytes, Extent]:
    """Return the units by id. Equal ids mean equal bytes.

    A unit has stride blocks on average, and its content decides where it ends. The first and the
    last blocks mix common bytes with the header and the small values, so their units are pages.
    """
    tail_index = _get_tail_index(digests)
    runs, first = [], 1
    for end in range(2, tail_index + 1):
        digest = digests[end - 1]
        is_boundary = int.from_bytes(digest) % stride == 0 and digest != digests[end - 2]
        if stride == 1 or is_boundary or end == tail_index:
            extent = (first * BLOCK_BYTES, end * BLOCK_BYTES)
            runs.append((combine_digests(digests[first:end]), extent))
            first = end
    pages = [
        (xxhash.xxh3_128_digest(part[start : start + PAGE_BYTES]), (start, start + PAGE_BYTES))
        for low, high in ((tail_index * BLOCK_BYTES, len(part)), (0, min(BLOCK_BYTES, len(part))))
        for start in range(low, high - PAGE_BYTES, PAGE_BYTES)  # The remainder is never empty.
    ]
    return _assign_ids(runs + pages)


def _assign_ids(units: list[tuple[bytes, Extent]]) -> dict[bytes, Extent]:
    """Repeated content, such as zeros, is numbered from the content that precedes it.

    Numbers from the start of the part would all change with one more repetition on one rank.
    """
    digest_counts = Counter(digest for digest, _ in units)
    occurrences: Counter[bytes] = Counter()
    extents, current, preceding = {}, b"", b""
    for digest, (start, end) in units:
        if digest != current:
            current, preceding = digest, current
        name = digest + preceding if digest_counts[digest] > 1 else digest
        occurrences[name] += 1
        extents[encode_unit_id(name + occurrences[name].to_bytes(4), end - start)] = (start, end)
    return extents
