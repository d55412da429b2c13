"""One rank's records as a stream, and the stream of a dataset that is read in whole epochs."""

import threading
from abc import ABC, abstractmethod
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from itertools import compress
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.data.layout import DatasetLayout, IntArray, Segment, divide_up
from stepmark.data.order.lanes import choose_global_blocks, choose_lane_count
from stepmark.data.order.permutation import derive_key
from stepmark.data.order.record_order import EpochOrder, compute_rank_range
from stepmark.data.order.records import replace_row_tuples
from stepmark.data.order.window_memory import WindowMemory
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.skipping import is_skippable, read_valid_records
from stepmark.data.source import InputContext
from stepmark.errors import DataError

NO_IDS = np.empty(0, np.int64)
_MAX_MIX_WINDOW_BYTES = 256 * 2**20  # It determines the record order.

# Ids, the epoch of each record in its own dataset, and the records. A skipped record has a
# negative id and an epoch, but no entry in the records.
Chunk = tuple[IntArray, list[int], Any]


def remove_skipped(chunk: Chunk) -> Chunk:
    ids, epochs, records = chunk
    return ids[ids >= 0], list(compress(epochs, (ids >= 0).tolist())), records


@dataclass(frozen=True)
class ReadSettings:
    """The Loader's arguments. A `seed` of None gives the dataset's own order.

    Attributes:
        batch_size: The positions of one stream in each step.
        needs_rows: A transform, mix or pack takes the dataset's results apart.
        prefetch: None prefetches only the sources that are pure.
        fixed_stream_count: That of a global batch. With None, each rank is one stream.
        share: The dataset's fraction of the loader's records.
        dataset_count: The loader's datasets, which share `memory`.
    """

    context: InputContext
    batch_size: int
    seed: int | None
    shuffle_blocks: int | None
    epochs: int | None
    skip_malformed: bool = False
    needs_rows: bool = False
    prefetch: int | None = None
    fixed_stream_count: int | None = None
    share: float = 1.0
    dataset_count: int = 1
    memory: WindowMemory = field(default_factory=WindowMemory)

    @property
    def stream_count(self) -> int:
        return self.fixed_stream_count or self.context.world_size

    @property
    def streams(self) -> range:
        """The streams that this rank reads."""
        count = self.stream_count // self.context.world_size
        return range(self.context.rank * count, (self.context.rank + 1) * count)


class Position(msgspec.Struct, array_like=True, frozen=True):
    """A point in the record order. It is the same on all ranks.

    Attributes:
        offset: A stream's positions since the start of `epoch`. Each step has batch_size of them.
            Unless each epoch starts with a new batch, it keeps counting through later epochs.
        restart_count: How often an epoch was started again with other input. It keys the shuffle.
    """

    epoch: int = 0
    offset: int = 0
    restart_count: int = 0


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
        has_user_code: Reading calls a function of the job.
        may_draw: Such a function is called only for the current batch, so a resume repeats its
            draws from a global generator if it runs between steps.
        is_pure: Reading shares no mutable object with the steps, so it is prefetched by default.
        needs_agreement: Ranks advance at different rates, so they gather their epoch and end.
    """

    fingerprint: str
    has_user_code: bool
    may_draw: bool
    is_pure: bool
    needs_agreement = False

    @property
    @abstractmethod
    def order_digest(self) -> int:
        """Equal for two sources only if each position has the same id in both."""

    @abstractmethod
    def list_epoch_sources(self) -> list["EpochSource"]: ...

    def advance_position(self, position: Position, step_count: int, batch_size: int) -> Position:
        """`step_count` may be negative."""
        return msgspec.structs.replace(position, offset=position.offset + step_count * batch_size)

    @abstractmethod
    def count_steps(self, start: Position, epochs: int) -> int | None:
        """Return the steps from `start` to the end of `epochs`, or None if only reading tells."""

    @abstractmethod
    def create_stream(
        self, start: Position, cursor: Any, cancelled: threading.Event
    ) -> RecordStream:
        """`cursor` is None at offset 0."""


class SegmentReader:
    """Reads a dataset's records in the form that the Loader needs."""

    def __init__(self, source: "EpochSource", cancelled: threading.Event) -> None:
        self._layout = source.layout
        self._read_records = source.layout.create_reader(cancelled)
        self._needs_rows = (
            source.settings.needs_rows and source.has_user_code and get_rules_version() > 1
        )

    def read_segments(
        self, segments: list[Segment], epoch: int, skip_malformed: bool
    ) -> tuple[IntArray, Any]:
        ids, records = read_valid_records(self._read_records, segments, epoch, skip_malformed)
        if self._needs_rows and len(valid_ids := ids[ids >= 0]):
            read_sample = cache(lambda: self._read_sample(valid_ids))
            records = replace_row_tuples(records, len(valid_ids), read_sample)
        return ids, records

    def _read_sample(self, valid_ids: IntArray) -> Any:
        """Repeat an id only to avoid a malformed record, since a dataset may need distinct ids."""
        try:
            return self._read_records(self._choose_sample(valid_ids), [])
        except DataError as error:
            if not is_skippable(error):
                raise
            return self._read_records(np.append(valid_ids, valid_ids[-1]), [])

    def _choose_sample(self, ids: IntArray) -> IntArray:
        """Return another number of ids, from the same blocks. One id may give a bare record."""
        if len(ids) > 2:
            return ids[:-1]
        return np.arange(ids[0], ids[0] + 3, dtype=np.int64) % self._layout.record_count


class EpochReader:
    """Reads consecutive positions of a rank's `share` of each epoch's order."""

    def __init__(
        self, source: "EpochSource", restart_count: int, cancelled: threading.Event
    ) -> None:
        self._layout = source.layout
        self._seed = source.derive_seed(restart_count)
        self._window_blocks = source.window_blocks
        self._reader = SegmentReader(source, cancelled)
        self._skip_malformed = source.settings.skip_malformed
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
                self._extend_buffer(self._layout.read_ahead_records, skip_malformed=False)
        if not self._records:
            return self._read_positions(count, self._skip_malformed)
        if len(self._records) < count:
            self._extend_buffer(count - len(self._records), self._skip_malformed)
        result = self._ids[:count], self._records[:count]
        self._ids = self._ids[count:]
        del self._records[:count]
        return result

    def _extend_buffer(self, count: int, skip_malformed: bool) -> None:
        ids, records = self._read_positions(count, skip_malformed)
        self._ids = np.concatenate([self._ids, ids])
        self._records += records

    def _read_positions(self, count: int, skip_malformed: bool) -> tuple[IntArray, Any]:
        positions = self._unread[:count]
        segments = self._order.compute_segments(positions) if positions else []
        epoch = self._order.epoch if segments else 0
        result = self._reader.read_segments(segments, epoch, skip_malformed)
        self._unread = self._unread[count:]
        return result


class EpochSource(RecordSource):
    """Every epoch starts with a new batch, so its last batch may be short or empty."""

    def __init__(
        self, layout: DatasetLayout, settings: ReadSettings, has_user_code: bool, is_pure: bool
    ) -> None:
        self.layout = layout
        self.settings = settings
        self.fingerprint = layout.fingerprint
        self.has_user_code = self.may_draw = has_user_code
        self.is_pure = is_pure
        self.window_blocks = settings.shuffle_blocks or self._choose_window_blocks()
        """With a global batch, the blocks of all ranks together."""
        self._longest_share = divide_up(layout.record_count, settings.stream_count)

    def _choose_window_blocks(self) -> int:
        if self.settings.fixed_stream_count:
            return choose_global_blocks(self.layout, self.settings.share)
        layout, dataset_count = self.layout, self.settings.dataset_count
        count = layout.choose_window_blocks()
        if dataset_count == 1 or layout.create_loader is None:
            return count
        limit = max(1, _MAX_MIX_WINDOW_BYTES // dataset_count // max(layout.block_bytes, 1))
        defect = f"each of the {dataset_count} datasets of a mix holds a full window in memory"
        return limit if limit < min(count, layout.block_count) and apply_rule(4, defect) else count

    @property
    def window_records(self) -> float:
        return min(1, self.window_blocks / self.layout.block_count) * self.layout.record_count

    @property
    def window_bytes(self) -> int:
        return min(self.window_blocks, self.layout.block_count) * self.layout.block_bytes

    @property
    def lane_count(self) -> int:
        return choose_lane_count(self.layout, self.window_blocks, self.settings.stream_count)

    def derive_seed(self, restart_count: int) -> int | None:
        if restart_count and self.settings.seed is not None:
            # With the same seed, the records that were already applied would come first.
            return derive_key("restart", self.settings.seed, restart_count)
        return self.settings.seed

    def advance_position(self, position: Position, step_count: int, batch_size: int) -> Position:
        epoch, offset = position.epoch, position.offset + step_count * batch_size
        if step_count and not 0 <= offset < self._longest_share:
            step_count -= divide_up(self._longest_share - position.offset, batch_size)
            epoch_count, index = divmod(step_count, divide_up(self._longest_share, batch_size))
            epoch, offset = epoch + 1 + epoch_count, index * batch_size
        return Position(epoch, offset, position.restart_count)

    def count_steps(self, start: Position, epochs: int) -> int:
        batch_size = self.settings.batch_size
        later_count = (epochs - start.epoch - 1) * divide_up(self._longest_share, batch_size)
        return divide_up(self._longest_share - start.offset, batch_size) + later_count

    def create_stream(
        self, start: Position, cursor: Any, cancelled: threading.Event
    ) -> RecordStream:
        return _EpochStream(self, start, cancelled)

    def list_epoch_sources(self) -> list["EpochSource"]:
        return [self]

    @property
    def order_digest(self) -> int:
        """It covers each input of EpochOrder, or of EpochWindows."""
        layout, runs = self.layout, self.layout.sequential_runs
        stream_count = self.settings.fixed_stream_count
        if self.settings.seed is None and not stream_count:
            return derive_key(layout.record_count)
        return derive_key(
            *((stream_count, self.lane_count) if stream_count else ()),
            str(self.settings.seed),
            min(self.window_blocks, layout.block_count),
            layout.has_rank_windows,
            layout.interleaves_runs,
            xxhash.xxh3_64_intdigest(layout.block_starts.tobytes()),
            "" if runs is None else xxhash.xxh3_64_intdigest(runs.tobytes()),
        )


class _EpochStream(RecordStream):
    def __init__(self, source: EpochSource, start: Position, cancelled: threading.Event) -> None:
        layout, context = source.layout, source.settings.context
        self._source = source
        self._reader = EpochReader(source, start.restart_count, cancelled)
        self._share = compute_rank_range(layout.record_count, context.rank, context.world_size)
        self._position = start
        self._reader_epoch: int | None = None

    def get_epoch(self) -> int:
        return self._position.epoch

    def read_chunk(self, count: int) -> Chunk:
        epoch, offset = self._position.epoch, self._position.offset
        if epoch != self._reader_epoch:
            self._reader.seek(epoch, self._share, offset)
            self._reader_epoch = epoch
        self._position = self._source.advance_position(self._position, 1, count)
        ids, records = self._reader.read_records(count)
        return ids, [epoch] * len(ids), records
