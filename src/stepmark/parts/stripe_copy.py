"""The read of an object that an upload verifies. See journal/changed-buffers.md."""

from stepmark.parts.blocks import BlockHasher
from stepmark.parts.coding import ErasureCode


class StripeCopy:
    """A private copy of one range of each data fragment, which moves through the object.

    Data, parity and the digest all come from it, so they agree whatever happens to the source.
    """

    def __init__(self, source: ErasureCode, range_bytes: int) -> None:
        self.hasher = BlockHasher()
        self._source = source
        self._range_bytes = min(range_bytes, source.share_size)
        self._buffer = memoryview(bytearray(source.data_count * self._range_bytes))
        self._start = 0
        self._stripe = self._buffer
        self._data: list[memoryview] = []
        self._parity: list[memoryview] = []

    def load_ranges(self, start: int) -> None:
        """Copy the range from start of each data fragment, which invalidates the earlier ranges."""
        size = min(self._range_bytes, self._source.share_size - start)
        self._stripe = stripe = self._buffer[: self._source.data_count * size]
        self._start, self._data, self._parity = start, [], []
        for number in range(self._source.data_count):
            offset, end = number * size, (number + 1) * size
            for data in self._source.list_data_ranges(number, start, start + size):
                stripe[offset : offset + len(data)] = data
                offset += len(data)
            stripe[offset:end] = bytes(end - offset)
            self._data.append(stripe[end - size : offset])

    def read_range(self, number: int) -> memoryview:
        """Return the current range of a data or parity fragment."""
        if not self._source.is_parity(number):
            return self._data[number % self._source.data_count]
        self._parity = self._parity or self._source.encode_parity(self._stripe)
        return self._parity[number - self._source.data_count]

    def hash_ranges(self) -> None:
        """Call it after the last use of the ranges, so that it also finds a change of the copy."""
        for number, data in enumerate(self._data):
            self.hasher.update(number * self._source.share_size + self._start, data)
