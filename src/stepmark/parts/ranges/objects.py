"""Reads byte ranges of stored objects.

An object's digest combines those of its blocks. So once the holders have computed these, and they
match the manifest, any block can be verified by itself.
"""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from stepmark.parts.blocks import BLOCK_BYTES, BlockView, combine_digests
from stepmark.parts.coding import CHUNK_BYTES, ErasureCode, compute_share_size
from stepmark.parts.download import allocate_buffer, download_object
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.messages import Refusal, RefusedError
from stepmark.parts.transfer import Transfer
from stepmark.quorum.record import StoredObject

DIGEST_BYTES = 16
HOLDER_THREAD_COUNT = 8
STRIPE_BYTES = 1 << 20
"""Of each fragment that is read to reconstruct a range of another."""


class ObjectRanges:
    """Thread-safe. Its methods raise what download_object raises.

    If a range is damaged, or cannot be reconstructed, they download the whole object. That finds
    the damaged fragment, and tells a loss from an outage.
    """

    def __init__(self, source: RemoteFragmentSource, transfer: Transfer) -> None:
        self._source = source
        self._transfer = transfer
        self._failed_nodes: set[int] = set()
        """They are asked last, so that a silent node costs one timeout and not one per range."""
        self._download_lock = threading.Lock()
        self._download: tuple[StoredObject, memoryview] | None = None

    def fetch_block_digests(self, stored: StoredObject) -> bytes:
        """Return the verified digests, concatenated. Only blocks that span fragments are sent."""
        digests = memoryview(bytearray(-(-stored.size // BLOCK_BYTES) * DIGEST_BYTES))

        def fill_digests(blocks: tuple[int | None, int, int]) -> None:
            number, start, end = blocks
            target = digests[start * DIGEST_BYTES : end * DIGEST_BYTES]
            if number is None or not self._request_digests(stored, number, start, target):
                self._hash_blocks(stored, start, target)

        try:
            with ThreadPoolExecutor(min(HOLDER_THREAD_COUNT, stored.data_count)) as executor:
                list(executor.map(fill_digests, _list_holder_blocks(stored)))
        except OSError:
            pass
        else:
            if combine_digests([bytes(digests)]) == stored.digest:
                return bytes(digests)
        return _digest_blocks(self.read_object(stored))

    def read_blocks(
        self, stored: StoredObject, digests: bytes, index: int, target: memoryview
    ) -> None:
        """Fill target with whole blocks from index on. The object's last block may be shorter."""
        offset = index * BLOCK_BYTES
        try:
            self._read_unverified(stored, offset, target)
        except OSError:
            pass
        else:
            if digests.startswith(_digest_blocks(target), index * DIGEST_BYTES):
                return
        target[:] = self.read_object(stored)[offset : offset + len(target)]

    def read_object(self, stored: StoredObject) -> memoryview:
        """Only the last object stays in memory."""
        with self._download_lock:
            if self._download is None or self._download[0] != stored:
                self._download = None
                buffer = allocate_buffer(stored.size)
                download_object(self._source, stored, BlockView(buffer), self._transfer)
                self._download = (stored, buffer)
                self._failed_nodes.clear()
            return self._download[1]

    def _request_digests(
        self, stored: StoredObject, number: int, index: int, target: memoryview
    ) -> bool:
        """Return whether the holder of the fragment has filled target."""
        if not self._is_usable(stored.holders[number]):
            return False
        offset = index * BLOCK_BYTES - number * compute_share_size(stored.size, stored.data_count)
        size = len(target) // DIGEST_BYTES * BLOCK_BYTES
        return self._request_range(stored, number, offset, target, size)

    def _hash_blocks(self, stored: StoredObject, index: int, target: memoryview) -> None:
        step = STRIPE_BYTES // BLOCK_BYTES * DIGEST_BYTES
        for start in range(0, len(target), step):
            digests = target[start : start + step]
            offset = (index + start // DIGEST_BYTES) * BLOCK_BYTES
            size = min(len(digests) // DIGEST_BYTES * BLOCK_BYTES, stored.size - offset)
            self._read_unverified(stored, offset, data := memoryview(bytearray(size)))
            digests[:] = _digest_blocks(data)

    def _read_unverified(self, stored: StoredObject, offset: int, target: memoryview) -> None:
        """Raises OSError if too few holders answer."""
        share_size = compute_share_size(stored.size, stored.data_count)
        while target:
            number, start = divmod(offset, share_size)
            size = min(len(target), share_size - start)
            is_usable = self._is_usable(stored.holders[number])
            if not (is_usable and self._request_range(stored, number, start, target[:size])):
                size = min(size, STRIPE_BYTES - start % CHUNK_BYTES)
                self._reconstruct_range(stored, number, start, target[:size])
            offset, target = offset + size, target[size:]

    def _reconstruct_range(
        self, stored: StoredObject, number: int, start: int, target: memoryview
    ) -> None:
        """The same chunks of data_count other fragments form a small object with the same code."""
        data_count, first = stored.data_count, start - start % CHUNK_BYTES
        width = -(-(start + len(target) - first) // CHUNK_BYTES) * CHUNK_BYTES
        stripe = allocate_buffer(len(stored.holders) * width)
        shares = [stripe[n * width : (n + 1) * width] for n in range(len(stored.holders))]
        present: list[int] = []
        for other in sorted(
            range(len(shares)), key=lambda n: (not self._is_usable(stored.holders[n]), n == number)
        ):
            size = max(0, min(width, _get_fragment_size(stored, other) - first))
            if not size or self._request_range(stored, other, first, shares[other][:size]):
                present.append(other)
            if len(present) == data_count:
                break
        else:
            raise ConnectionError(f"{len(present)} of {data_count} fragments are readable")
        if data_count == 1:
            number = present[0]
        elif number not in present:
            view = BlockView(stripe[: data_count * width])
            ErasureCode(view, data_count, len(shares) - data_count).reconstruct_fragments(
                [n for n in range(data_count) if n not in present],
                {n: shares[n] for n in present if n >= data_count},
            )
        target[:] = shares[number][start - first : start - first + len(target)]

    def _request_range(
        self,
        stored: StoredObject,
        number: int,
        offset: int,
        target: memoryview,
        digested_size: int = 0,
    ) -> bool:
        """Return whether target has the bytes, or the digests of digested_size bytes."""
        self._transfer.check_cancelled()
        fragment, node_id = stored.list_fragments()[number]
        size, as_digests = digested_size or len(target), digested_size > 0
        try:
            with self._source.open_range(fragment, node_id, offset, size, as_digests) as reply:
                header, read_into = reply
                if header.size != _get_fragment_size(stored, number):
                    raise RefusedError(Refusal("lost", f"fragment has {header.size} bytes"))
                read_into(target)
        except OSError:
            self._failed_nodes.add(node_id)
            return False
        self._failed_nodes.discard(node_id)
        self._transfer.total_bytes += len(target)
        return True

    def _is_usable(self, node_id: int) -> bool:
        return node_id not in self._failed_nodes and self._source.is_reachable(node_id)


def _digest_blocks(data: memoryview) -> bytes:
    return b"".join(BlockView(data).compute_block_digests())


def _get_fragment_size(stored: StoredObject, number: int) -> int:
    share_size = compute_share_size(stored.size, stored.data_count)
    if number >= stored.data_count:
        return share_size
    return max(0, min(share_size, stored.size - number * share_size))


def _list_holder_blocks(stored: StoredObject) -> Iterator[tuple[int | None, int, int]]:
    """Yield ranges of block indexes, each after the fragment that holds all of it, or None."""
    share_size, index = compute_share_size(stored.size, stored.data_count), 0
    for number in range(stored.data_count):
        start = -(-number * share_size // BLOCK_BYTES)
        end = (number * share_size + _get_fragment_size(stored, number)) // BLOCK_BYTES
        if start < end:
            yield None, index, start
            yield number, start, end
            index = end
    yield None, index, -(-stored.size // BLOCK_BYTES)
