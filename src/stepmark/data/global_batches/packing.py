"""A PackedDataset in several streams. Each packs its own documents, at its own rate."""

import threading
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import Any

import numpy as np

from stepmark.data.global_batches.plan_reader import PlanReader
from stepmark.data.global_batches.plans import MixPlanner
from stepmark.data.global_draws import read_for_packing
from stepmark.data.layout import IntArray
from stepmark.data.order.packing import PackedSource, PackedStream, list_documents
from stepmark.data.order.streams import Chunk, Position, RecordStream
from stepmark.data.prefetch import Prefetcher

_READ_DOCUMENTS = 4096
_READ_BYTES = 8 * 2**20
_MIN_STREAM_DOCUMENTS = 4
_MAX_STREAM_DOCUMENTS = 64
_UNLIMITED_POSITION = 2**62

Documents = deque[tuple[int, Any]]


class _DocumentReader:
    """Reads the next documents of all streams together, and tops up a queue for each."""

    def __init__(
        self,
        source: PackedSource,
        start: Position,
        positions: IntArray,
        cancelled: threading.Event,
    ) -> None:
        settings = source.documents.settings
        self._planner = MixPlanner(source.documents, start, positions)
        self._reader = PlanReader(source.documents, cancelled)
        ends = [
            min(source.count_documents(start, s), _UNLIMITED_POSITION) for s in settings.streams
        ]
        self._unread_counts = np.maximum(np.array(ends, np.int64) - positions, 0)
        record_bytes = max(inner.layout.record_bytes for inner in source.list_epoch_sources())
        count = min(_READ_DOCUMENTS, _READ_BYTES // record_bytes) // len(positions)
        self.queue_length = min(max(count, _MIN_STREAM_DOCUMENTS), _MAX_STREAM_DOCUMENTS)
        self.queues = [Documents() for _ in positions]
        self.is_finished = (self._unread_counts == 0).tolist()
        """The queue has got the last document of its stream."""

    def fill_queues(self, margin: int) -> None:
        """Another thread may take documents meanwhile, for which `margin` more rounds are read."""
        lengths = np.array(list(map(len, self.queues)))
        counts = ((1 + margin) * self.queue_length - lengths).clip(0, self._unread_counts)
        self._reader.set_plan(self._planner.plan_records(counts))
        self._unread_counts -= counts
        if counts.any():
            with read_for_packing():
                documents = list_documents(self._reader.read_entries(0, int(counts.sum())))
            first = 0
            for queue, count in zip(self.queues, counts.tolist(), strict=True):
                queue += documents[first : first + count]
                first += count
        self.is_finished = (self._unread_counts == 0).tolist()


class _DocumentFeed:
    """The thread ends when the streams, which have the only references to the feed, are freed."""

    def __init__(self, reader: _DocumentReader, is_prefetched: bool) -> None:
        self._reader = reader
        rounds = map(reader.fill_queues, repeat(int(is_prefetched)))
        self._prefetcher = Prefetcher(rounds, int(is_prefetched), threading.Event())

    def __del__(self) -> None:
        self._prefetcher.close()

    def generate_documents(self, row: int) -> Iterator[tuple[int, Any]]:
        queue = self._reader.queues[row]
        while True:
            is_finished = self._reader.is_finished[row]
            while queue:
                yield queue.popleft()
                if len(queue) == self._reader.queue_length and self._prefetcher.ready_count:
                    self._prefetcher.fetch_item()  # This starts the next round, and does not wait.
            if is_finished:
                return
            self._prefetcher.fetch_item()


class PackedStreams(RecordStream):
    """`offsets` has the position of each stream, and `cursors` its result of get_cursor."""

    def __init__(
        self,
        source: PackedSource,
        start: Position,
        offsets: Iterable[int],
        cursors: list[Any] | None,
        cancelled: threading.Event,
    ) -> None:
        streams = source.documents.settings.streams
        cursors = cursors or [{}] * len(streams)
        positions = np.array([cursor.get("document", 0) for cursor in cursors], np.int64)
        reader = _DocumentReader(source, start, positions, cancelled)
        feed = _DocumentFeed(reader, source.prefetches_documents)
        self._sequence_length = source.dataset.sequence_length
        self._streams = [
            PackedStream(
                source,
                stream,
                Position(start.epoch, offset, start.restart_count),
                cursor,
                feed.generate_documents(stream - streams.start),
                cancelled,
            )
            for stream, offset, cursor in zip(streams, offsets, cursors, strict=True)
        ]
        self._epochs = [stream.get_epoch() for stream in self._streams]
        self._cursors = [stream.get_cursor() for stream in self._streams]

    def get_epoch(self) -> int:
        return min(self._epochs)

    def get_cursor(self) -> list[object]:
        return self._cursors.copy()

    def is_exhausted(self) -> bool:
        return all(stream.is_exhausted() for stream in self._streams)

    def read_chunk(self, count: int) -> Chunk:
        return self._read_sequences((row, count) for row in range(len(self._streams)))

    def read_rows(self, rows: IntArray) -> Chunk:
        """See ReadPacked."""
        return self._read_sequences(Counter(rows.tolist()).items())

    def _read_sequences(self, counts: Iterable[tuple[int, int]]) -> Chunk:
        ids: list[int] = []
        epochs: list[int] = []
        parts = []
        for row, count in counts:
            stream = self._streams[row]
            stream_ids, tokens = stream.read_sequences(count)
            ids += stream_ids
            epochs += [self._epochs[row]] * len(stream_ids)
            parts.append(tokens)
            self._epochs[row], self._cursors[row] = stream.get_epoch(), stream.get_cursor()
        sequences = np.frombuffer(bytearray().join(parts), np.int64)
        return np.array(ids, np.int64), epochs, sequences.reshape(-1, self._sequence_length)
