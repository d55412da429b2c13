"""A rank's uncommitted output and metrics."""

from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES
from stepmark.protocol.metric_records import MetricRecord, encode_record

MAX_METRIC_NAME_COUNT = 1024
"""Bounds the names that each snapshot compares with those of the previous one."""


class OutputBuffer:
    """A rank's output from `offset` on. What precedes it is committed in full segments."""

    def __init__(
        self, tail: bytes = b"", committed_size: int = 0, segment_bytes: int = OUTPUT_SEGMENT_BYTES
    ) -> None:
        self._segment_bytes = segment_bytes
        self.data = bytearray(tail)
        self.offset = committed_size - len(tail)
        self.committed_size = committed_size
        self.metric_names: set[str] = set()
        self._emitted_size = 0

    def append_bytes(self, data: bytes) -> None:
        self.data += data
        self._emitted_size += len(data)

    def append_metrics(self, record: MetricRecord) -> None:
        self.data += encode_record(record, self.get_size())
        if len(self.metric_names) < MAX_METRIC_NAME_COUNT:
            self.metric_names.update(record.values)

    def pop_emitted_size(self) -> int:
        """Return the size of the calls of append_bytes since the last call of this method."""
        size, self._emitted_size = self._emitted_size, 0
        return size

    def get_size(self) -> int:
        return self.offset + len(self.data)

    def get_uncommitted_size(self) -> int:
        return self.get_size() - self.committed_size

    def is_full_segment(self) -> bool:
        """A shorter tail is saved in the part, so that the next segment can replace it."""
        return len(self.data) >= self._segment_bytes

    def discard_committed(self, size: int) -> None:
        self.committed_size = size
        if size - self.offset >= self._segment_bytes:
            del self.data[: size - self.offset]
            self.offset = size
