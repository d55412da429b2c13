"""Systematic Reed-Solomon coding of an object, with ISA-L.

Data fragment i is the i-th contiguous share of the object, so it is sent from, and received
into, the snapshot buffer without a copy. A stripe is the same range of each share.
With one data fragment, every fragment is a plain copy.
"""

import ctypes
from collections.abc import Mapping
from functools import cache
from typing import cast

from pyeclib.ec_iface import ECDriver

from stepmark.parts.blocks import BlockView

CHUNK_BYTES = 32 << 10


def compute_share_size(size: int, data_count: int) -> int:
    return size if data_count == 1 else -(-size // (data_count * CHUNK_BYTES)) * CHUNK_BYTES


class ErasureCode:
    def __init__(self, view: BlockView, data_count: int, parity_count: int) -> None:
        self.view = view
        self.data_count = data_count
        self.parity_count = parity_count
        self.share_size = compute_share_size(view.size, data_count)

    def is_parity(self, number: int) -> bool:
        return number >= self.data_count > 1

    def get_fragment_size(self, number: int) -> int:
        if self.is_parity(number):
            return self.share_size
        return sum(map(len, self.list_data_ranges(number, 0, self.share_size)))

    def list_data_ranges(self, number: int, start: int, end: int) -> list[memoryview]:
        """Return the object's memory for bytes start to end of a data fragment."""
        first = number % self.data_count * self.share_size
        return self.view.list_ranges(first + start, first + min(end, self.share_size))

    def encode_parity(self, stripe: memoryview) -> list[memoryview]:
        """stripe is writable, and has the same whole chunks of each share, padded with zeros."""
        driver, headers = _create_driver(self.data_count, self.parity_count)
        # pyeclib refuses a memoryview, but reads a ctypes array in place.
        chunks = driver.encode(cast(bytes, (ctypes.c_char * len(stripe)).from_buffer(stripe)))
        return [memoryview(chunk)[len(headers[0]) :] for chunk in chunks[self.data_count :]]

    def reconstruct_fragments(self, missing: list[int], parity: Mapping[int, memoryview]) -> None:
        """Fill in the missing data fragments from the others and as many parity fragments."""
        driver, headers = _create_driver(self.data_count, self.parity_count)
        present = [number for number in range(self.data_count) if number not in missing]
        for offset in range(0, self.share_size, CHUNK_BYTES):
            end = offset + CHUNK_BYTES
            chunks = [headers[number] + self._read_chunk(number, offset) for number in present]
            chunks += [headers[number] + data[offset:end] for number, data in parity.items()]
            for number, chunk in zip(missing, driver.reconstruct(chunks, missing), strict=True):
                data = memoryview(chunk)[len(headers[0]) :]
                for target in self.list_data_ranges(number, offset, end):
                    target[:], data = data[: len(target)], data[len(target) :]

    def _read_chunk(self, number: int, offset: int) -> bytes | memoryview:
        ranges = self.list_data_ranges(number, offset, offset + CHUNK_BYTES)
        if ranges and len(ranges[0]) == CHUNK_BYTES:
            return ranges[0]
        return b"".join(ranges).ljust(CHUNK_BYTES, b"\0")


@cache
def _create_driver(data_count: int, parity_count: int) -> tuple[ECDriver, list[bytes]]:
    """Return a driver, and the header that it puts before each chunk of a stripe.

    A header depends only on the code and the chunk's number, so it is not stored.
    """
    # Freeing one large allocation raises glibc's mmap and trim thresholds. Otherwise the
    # allocations of every stripe are returned to the kernel and fault again.
    bytes(16 << 20)
    driver = ECDriver(k=data_count, m=parity_count, ec_type="isa_l_rs_cauchy")
    chunks = driver.encode(bytes(data_count * CHUNK_BYTES))
    return driver, [chunk[:-CHUNK_BYTES] for chunk in chunks]
