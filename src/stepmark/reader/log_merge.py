"""An external merge sort of log entries, in bounded memory. See journal/command-timings.md."""

import heapq
import os
import tempfile
import threading
from collections.abc import Container, Iterator
from contextlib import suppress
from itertools import filterfalse, islice
from operator import attrgetter

import msgspec

from stepmark.errors import StepmarkError
from stepmark.protocol.logs import LogEntry

MAX_BYTES_IN_MEMORY = 32 << 20
"""Beyond this size, the sorted runs are in a temporary file."""
BLOCK_BYTES = 32 << 10
"""The mean size of the part of each run that a merge holds."""
BATCH_LENGTH = 256
_get_sort_key = attrgetter("generation", "unix_time", "rank")
_LINE_DECODER = msgspec.json.Decoder(LogEntry)
_BLOCK_DECODER = msgspec.msgpack.Decoder(list[LogEntry])


def _decode_entries(content: bytes) -> list[LogEntry]:
    """Omit each invalid line, such as one that a kill has torn."""
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return _LINE_DECODER.decode_lines(content)
    entries = []
    for line in content.split(b"\n"):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            entries.append(_LINE_DECODER.decode(line))
    return entries


class SortedLogs:
    """Iterates over the distinct entries by generation, time and rank. Thread-safe."""

    def __init__(self) -> None:
        self.size_bytes = 0
        """Of all the lines that were added."""
        self._spool = tempfile.SpooledTemporaryFile(MAX_BYTES_IN_MEMORY)  # noqa: SIM115
        self._runs: list[list[tuple[int, int]]] = []
        """For each run: the offset and the size of each of its blocks in the spool."""
        self._lock = threading.Lock()

    def add_lines(self, content: bytes, rank: int | None = None) -> None:
        """content has one LogEntry in each line. With rank, omit the other ranks' entries."""
        with self._lock:  # Decoded entries are several times as large as content.
            entries = _decode_entries(content)
            self.size_bytes += len(content)
            block_length = 1 + len(entries) * BLOCK_BYTES // (len(content) + 1)
            if rank is not None:
                entries = [entry for entry in entries if entry.rank == rank]
            entries.sort(key=_get_sort_key)
            self._runs.append(blocks := [])
            for start in range(0, len(entries), block_length):
                block = msgspec.msgpack.encode(entries[start : start + block_length])
                blocks.append((self._append_block(block), len(block)))

    def __iter__(self) -> Iterator[LogEntry]:
        """A rotation during the read, or a repeated copy to an archive, gives equal entries."""
        previous_time, simultaneous = None, set[LogEntry]()
        for entry in heapq.merge(*map(self._iterate_run, self._runs), key=_get_sort_key):
            if entry.unix_time != previous_time:
                previous_time, simultaneous = entry.unix_time, set()
            if entry not in simultaneous:
                simultaneous.add(entry)
                yield entry

    def iterate_batches(self, omitted: Container[LogEntry] = ()) -> Iterator[list[LogEntry]]:
        entries = filterfalse(omitted.__contains__, self) if omitted else iter(self)
        while batch := list(islice(entries, BATCH_LENGTH)):
            yield batch

    def iterate_json_lines(self, omitted: Container[LogEntry] = ()) -> Iterator[bytes]:
        return map(msgspec.json.Encoder().encode_lines, self.iterate_batches(omitted))

    def is_empty(self) -> bool:
        return not any(self._runs)

    def close(self) -> None:
        with suppress(OSError):  # It flushes again after a failed write.
            self._spool.close()

    def _append_block(self, block: bytes) -> int:
        """Return its offset."""
        try:
            offset = self._spool.seek(0, os.SEEK_END)
            self._spool.write(block)
            self._spool.flush()
        except OSError as error:
            raise StepmarkError(
                f"cannot sort the logs in a temporary file: {error}; set TMPDIR, or pass --rank"
            ) from error
        return offset

    def _iterate_run(self, blocks: list[tuple[int, int]]) -> Iterator[LogEntry]:
        for offset, size in blocks:
            with self._lock:
                self._spool.seek(offset)
                block = self._spool.read(size)
            yield from _BLOCK_DECODER.decode(block)
