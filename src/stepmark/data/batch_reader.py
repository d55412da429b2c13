"""A started Loader: prefetches batches, and tracks the position of those that were handed out."""

import threading
from collections.abc import Callable, Iterator, Set
from concurrent.futures import CancelledError
from functools import partial

import msgspec

from stepmark.data.batch import Batch
from stepmark.data.cursor import Cursor
from stepmark.data.generator_setters import observe_torch_setters
from stepmark.data.global_batches.streams import create_global_stream
from stepmark.data.global_draws import GENERATOR_NAMES, DrawMonitor, record_draws
from stepmark.data.order.streams import (
    Chunk,
    ReadSettings,
    RecordSource,
    RecordStream,
    remove_skipped,
)
from stepmark.data.prefetch import DEFAULT_DEPTH, Prefetcher
from stepmark.data.record_copies import call_with_copy, copy_for_step
from stepmark.data.rules import get_rules_version
from stepmark.data.source import UNKNOWN_STEP_COUNT
from stepmark.data.tokenizer_lock import synchronize_tokenizers
from stepmark.data.transforms import Transform, transform_chunk
from stepmark.errors import DataError, UsageError

_NO_NAMES: Set[str] = frozenset()


class Schedule(msgspec.Struct, frozen=True):
    """An opened dataset, and the Loader's arguments that turn its records into batches."""

    source: RecordSource
    settings: ReadSettings
    max_steps: int | None
    transform: Transform | None
    transform_seed: int

    def create_stream(self, cursor: Cursor, cancelled: threading.Event) -> RecordStream:
        if self.settings.fixed_stream_count:
            return create_global_stream(self.source, cursor.position, cursor.stream, cancelled)
        return self.source.create_stream(cursor.position, cursor.stream, cancelled)

    def transform_chunk(self, chunk: Chunk, cancelled: threading.Event) -> Chunk:
        if (transform := self.transform) is None:
            return chunk
        if self.source.has_user_code and get_rules_version() >= 3:
            transform = partial(call_with_copy, transform)
        return transform_chunk(transform, chunk, self.transform_seed, cancelled)

    def count_steps(self, cursor: Cursor) -> int:
        """Return the job's total number of steps if it continues at `cursor`, or an upper bound."""
        epochs = self.settings.epochs
        remaining = epochs and self.source.count_steps(cursor.position, epochs)
        total = UNKNOWN_STEP_COUNT if remaining is None else cursor.step + remaining
        return max(cursor.step, total if self.max_steps is None else min(total, self.max_steps))


class _Item(msgspec.Struct):
    """A prefetched batch, the stream's state after it, and the generators that changed."""

    epoch: int
    chunk: Chunk
    next_epoch: int
    stream_cursor: object
    is_last: bool
    drawn_names: Set[str]


class BatchReader:
    prefetcher: Prefetcher[_Item]

    def __init__(self, schedule: Schedule, start: Cursor) -> None:
        self.step_count = schedule.count_steps(start)
        self.next_step = start.step
        self._schedule = schedule
        self._start = start
        self._next_epoch = start.epoch
        self._stream_cursor = start.stream
        self._is_synchronous = start.is_synchronous
        prefetch, source = schedule.settings.prefetch, schedule.source
        self._depth = (DEFAULT_DEPTH if source.is_pure else 0) if prefetch is None else prefetch
        self._items_are_transformed = schedule.transform is not None and prefetch is not None
        """Otherwise fetch_batch calls the transform, which then needs no check for draws."""
        has_user_code = self._items_are_transformed or source.has_user_code
        self._watched_names = GENERATOR_NAMES if has_user_code else _NO_NAMES
        self._changed_names = GENERATOR_NAMES if start.is_synchronous else _NO_NAMES
        """Generators that are checked for each call of user code, instead of once per batch."""
        self._needs_copies = (
            source.has_user_code and schedule.transform is None and get_rules_version() >= 5
        )
        self._requested_step = start.step
        self._request_event = threading.Event()
        stream, cancelled = self._create_stream()
        self._agree_on_progress(0, stream.is_exhausted())
        self._requested_step -= 1  # The job's code runs again before the first fetch_batch.
        self._start_prefetcher(stream, cancelled)

    def fetch_batch(self) -> Batch:
        if self.next_step == self.step_count:
            raise UsageError(f"fetch_batch was called after all {self.next_step} steps")
        self._requested_step = self.next_step
        if self._changed_names or self.next_step == 0:
            self._request_event.set()
        item = self._fetch_item()
        epoch = self._agree_on_progress(item.epoch, item.is_last)
        ids, _, records = item.chunk
        if self._needs_copies:
            records = copy_for_step(records)
        return Batch(self.next_step - 1, epoch, ids, records)

    def get_cursor(self) -> Cursor:
        schedule, start = self._schedule, self._start
        position = schedule.source.advance_position(
            start.position, self.next_step - start.step, schedule.settings.batch_size
        )
        return msgspec.structs.replace(
            start,
            step=self.next_step,
            position=position,
            epoch=self._next_epoch,
            stream=self._stream_cursor,
            is_synchronous=self._is_synchronous,
        )

    def close(self) -> None:
        """Stop prefetching, and release the window and the prefetched batches."""
        self._cancelled.set()
        self._request_event.set()
        self.prefetcher.close()
        self.prefetcher = Prefetcher(iter(()), 0, threading.Event())

    def _advance_cursor(self, item: _Item) -> None:
        self.next_step += 1
        self._next_epoch, self._stream_cursor = item.next_epoch, item.stream_cursor

    def _agree_on_progress(self, epoch: int, is_exhausted: bool) -> int:
        """Return the lowest epoch of all ranks, and end the input if they are all exhausted."""
        if not self._schedule.source.needs_agreement:
            return epoch
        message = msgspec.msgpack.encode((epoch, is_exhausted))
        messages = self._schedule.settings.context.all_gather(message)
        epochs, are_exhausted = zip(*map(msgspec.msgpack.decode, messages), strict=True)
        if all(are_exhausted):
            if self._schedule.settings.epochs is None:
                raise DataError("tokenize returned no tokens for the records of every stream")
            self.step_count = self.next_step
        return int(min(epochs))

    def _create_stream(self) -> tuple[RecordStream, threading.Event]:
        cursor, cancelled = self.get_cursor(), threading.Event()
        # This is the job's own thread, so no step runs at the same time.
        with self._create_monitor(self._watched_names, cursor.step, lambda _: True):
            stream = self._schedule.create_stream(cursor, cancelled)
        return stream, cancelled

    def _start_prefetcher(self, stream: RecordStream, cancelled: threading.Event) -> None:
        depth = 0 if self._is_synchronous else self._depth
        needs_thread, sources = depth > 0, self._schedule.source.list_epoch_sources()
        if get_rules_version() < 3 and not all(source.is_pure for source in sources):
            depth = 0  # The job's loaders may share a dataset, which must not be read concurrently.
        items = self._generate_items(stream, self.next_step, cancelled)
        self.prefetcher = Prefetcher(items, depth, cancelled, needs_thread)
        self._cancelled = cancelled

    def _fetch_item(self) -> _Item:
        """If a generator changed during a batch, compute it again to find out who drew."""
        while (item := self.prefetcher.fetch_item()).drawn_names:
            self.prefetcher.close()
            may_draw = self._items_are_transformed or self._schedule.source.may_draw
            if self.next_step == 0 or (may_draw and not self._depth):  # No step ran meanwhile.
                self._is_synchronous, self._changed_names = True, GENERATOR_NAMES
                break
            self._changed_names |= item.drawn_names
            self._start_prefetcher(*self._create_stream())
        if not self._items_are_transformed:
            try:
                item.chunk = self._schedule.transform_chunk(item.chunk, threading.Event())
            except BaseException as error:
                self.prefetcher.error = error  # The next call must not skip this batch.
                raise
        self._advance_cursor(item)
        if item.drawn_names:
            self._start_prefetcher(*self._create_stream())
        return item

    def _generate_items(
        self, stream: RecordStream, first_step: int, cancelled: threading.Event
    ) -> Iterator[_Item]:
        """End after a change of a generator that is not attributed."""
        for step in range(first_step, self.step_count):
            item = self._read_item(stream, step, cancelled)
            yield item
            if item.drawn_names:
                return

    def _read_item(self, stream: RecordStream, step: int, cancelled: threading.Event) -> _Item:
        epoch = stream.get_epoch()
        if self._watched_names:
            chunk, drawn_names = self._read_monitored_chunk(stream, step, cancelled)
        else:
            chunk, drawn_names = self._read_chunk(stream, cancelled), _NO_NAMES
        next_epoch, cursor = stream.get_epoch(), stream.get_cursor()
        return _Item(epoch, chunk, next_epoch, cursor, stream.is_exhausted(), drawn_names)

    def _read_monitored_chunk(
        self, stream: RecordStream, step: int, cancelled: threading.Event
    ) -> tuple[Chunk, Set[str]]:
        """Also return the generators whose change is not attributed."""
        call_names = self._changed_names
        if step == 0:  # User code may draw for it, but not at the same time as the job's code.
            call_names = self._watched_names
            while call_names and not self._wait_for_request(0, cancelled, threading.TIMEOUT_MAX):
                pass
        wait_for_request = partial(self._wait_for_request, step, cancelled)
        with (
            record_draws(self._watched_names - call_names, counts_import=True) as drawn_names,
            self._create_monitor(call_names, step, wait_for_request) as monitor,
        ):
            chunk = self._read_chunk(stream, cancelled)
        return chunk, drawn_names | monitor.unattributed_names

    def _read_chunk(self, stream: RecordStream, cancelled: threading.Event) -> Chunk:
        schedule = self._schedule
        chunk = stream.read_chunk(schedule.settings.batch_size)
        if schedule.settings.skip_malformed:
            chunk = remove_skipped(chunk)
        return schedule.transform_chunk(chunk, cancelled) if self._items_are_transformed else chunk

    def _create_monitor(
        self, names: Set[str], step: int, wait_for_request: Callable[[float], bool]
    ) -> DrawMonitor:
        if self._watched_names:
            observe_torch_setters()
            if self._depth:
                synchronize_tokenizers()
        return DrawMonitor(names, step, wait_for_request, self._is_synchronous, self._depth > 0)

    def _wait_for_request(self, step: int, cancelled: threading.Event, timeout: float) -> bool:
        if timeout:
            self._request_event.clear()
            if self._requested_step < step and not cancelled.is_set():
                self._request_event.wait(timeout)
        if cancelled.is_set():
            raise CancelledError
        return self._requested_step >= step
