"""The only read of an object's bytes in an upload. See journal/changed-buffers.md."""

from stepmark.parts.blocks import BlockHasher, BlockView
from stepmark.parts.coding import ErasureCode


class StripeCopy(BlockView):
    """A private copy of one range of each data fragment, which moves through the object.

    Data, parity and the digest all come from it, so they agree whatever happens to the source.
    """

    def __init__(self, source: ErasureCode, range_bytes: int) -> None:
        self._range_bytes = min(range_bytes, source.share_size)
        super().__init__(memoryview(bytearray(source.data_count * self._range_bytes)))
        self.size = source.view.size
        self.hasher = BlockHasher()
        self._source = source
        self._start = 0

    def load_ranges(self, start: int) -> None:
        """Copy the range from start of each data fragment. Only these bytes can then be read."""
        self._start = start
        for number in range(self._source.data_count):
            offset = number * self._range_bytes
            for data in self._source.list_data_ranges(number, start, start + self._range_bytes):
                self._buffer[offset : offset + len(data)] = data
                offset += len(data)

    def hash_ranges(self) -> None:
        """Call it after the last use of the ranges, so that it also finds a change of the copy."""
        share_size = self._source.share_size
        size = min(self._range_bytes, share_size - self._start)
        for offset in range(self._start, self.size, share_size):
            self.hasher.update(offset, self.read_range(offset, offset + size))

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        number, offset = divmod(start, self._source.share_size)
        first = number * self._range_bytes + offset - self._start
        size = min(end, self.size) - start
        return [self._buffer[first : first + size]] if size > 0 else []
