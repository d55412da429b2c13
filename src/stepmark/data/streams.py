"""One rank's records as a stream, and the stream of a dataset that is read in whole epochs."""

import threading
from abc import ABC, abstractmethod
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np

from stepmark.data.layout import IntArray, Layout, divide_up
from stepmark.data.order import EpochOrder, compute_rank_range
from stepmark.data.source import InputContext
from stepmark.errors import DataError

NO_IDS = np.empty(0, np.int64)

# Ids, the epoch of each record in its own dataset, and the records.
Chunk = tuple[IntArray, list[int], Any]


@dataclass(frozen=True)
class ReadSettings:
    """The Loader's arguments. A `seed` of None gives the dataset's own order."""

    context: InputContext
    batch_size: int
    seed: int | None
    shuffle_blocks: int | None
    epochs: int | None


class RecordStream(ABC):
    """Serves one thread at a time."""

    @abstractmethod
    def read_chunk(self, count: int) -> Chunk:
        """Advance by `count` positions, and return the records at them."""

    @abstractmethod
    def get_epoch(self) -> int:
        """Return the epoch of the next position."""

    def get_cursor(self) -> object:
        """Return what create_stream needs in addition to the position, or None."""
        return None

    def is_exhausted(self) -> bool:
        """Only a stream whose source has no step count ends by itself."""
        return False


class RecordSource(ABC):
    """An opened dataset.

    Attributes:
        has_user_code: Reading calls a dataset that may draw from a global generator.
        needs_agreement: Ranks advance at different rates, so they gather their epoch and end.
    """

    fingerprint: str
    has_user_code: bool
    needs_agreement = False

    @abstractmethod
    def count_steps(self, epochs: int) -> int | None:
        """Return None if only reading can tell."""

    @abstractmethod
    def create_stream(self, position: int, cursor: Any, cancelled: threading.Event) -> RecordStream:
        """Each step has batch_size positions. `cursor` is None at the start of a job."""


class EpochReader:
    """Reads consecutive positions of a rank's `share` of each epoch's order."""

    def __init__(self, layout: Layout, settings: ReadSettings, cancelled: threading.Event) -> None:
        self._layout = layout
        self._seed = settings.seed
        self._window_blocks = settings.shuffle_blocks or layout.choose_window_blocks()
        self._read_records = layout.create_reader(cancelled)
        self._unread = range(0)
        self._ids = NO_IDS
        self._records: list[Any] = []

    @property
    def remaining_count(self) -> int:
        return len(self._records) + len(self._unread)

    def seek(self, epoch: int, share: range, offset: int) -> None:
        self._order = EpochOrder(self._layout, self._seed, epoch, self._window_blocks, share)
        self._unread, self._ids, self._records = share[offset:], NO_IDS, []

    def read_records(self, count: int) -> tuple[IntArray, Any]:
        """Return the next `count` ids and records, or fewer at the end of the share."""
        if len(self._records) < count < self._layout.read_ahead_records:
            with suppress(DataError):  # A malformed record is reported in its own batch, below.
                self._extend_buffer(self._layout.read_ahead_records)
        if not self._records:
            return self._read_positions(count)
        if len(self._records) < count:
            self._extend_buffer(count - len(self._records))
        result = self._ids[:count], self._records[:count]
        self._ids = self._ids[count:]
        del self._records[:count]
        return result

    def _extend_buffer(self, count: int) -> None:
        ids, records = self._read_positions(count)
        self._ids = np.concatenate([self._ids, ids])
        self._records += records

    def _read_positions(self, count: int) -> tuple[IntArray, Any]:
        positions = self._unread[:count]
        segments = self._order.compute_segments(positions) if positions else []
        ids = np.concatenate([NO_IDS, *(segment.ids for segment in segments)])
        records = self._read_records(ids, segments)
        self._unread = self._unread[count:]
        return ids, records


class EpochSource(RecordSource):
    """Every epoch starts with a new batch, so its last batch may be short or empty."""

    def __init__(self, layout: Layout, settings: ReadSettings, has_user_code: bool) -> None:
        self.layout = layout
        self.settings = settings
        self.fingerprint = layout.fingerprint
        self.has_user_code = has_user_code

    def count_steps(self, epochs: int) -> int:
        step_size = self.settings.context.world_size * self.settings.batch_size
        return epochs * divide_up(self.layout.record_count, step_size)

    def create_stream(self, position: int, cursor: Any, cancelled: threading.Event) -> RecordStream:
        return _EpochStream(self, position, cancelled)


class _EpochStream(RecordStream):
    def __init__(self, source: EpochSource, position: int, cancelled: threading.Event) -> None:
        layout, context = source.layout, source.settings.context
        self._reader = EpochReader(layout, source.settings, cancelled)
        self._share = compute_rank_range(layout.record_count, context.rank, context.world_size)
        self._epoch_length = source.count_steps(1) * source.settings.batch_size
        self._position = position
        self._reader_epoch: int | None = None

    def get_epoch(self) -> int:
        return self._position // self._epoch_length

    def read_chunk(self, count: int) -> Chunk:
        epoch, offset = divmod(self._position, self._epoch_length)
        if epoch != self._reader_epoch:
            self._reader.seek(epoch, self._share, offset)
            self._reader_epoch = epoch
        self._position += count
        ids, records = self._reader.read_records(count)
        return ids, [epoch] * len(ids), records
