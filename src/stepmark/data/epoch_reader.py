"""Reads consecutive positions of a dataset's order."""

import threading
from contextlib import suppress
from typing import Any

import numpy as np

from stepmark.data.layout import IntArray, Layout
from stepmark.data.order import EpochOrder
from stepmark.errors import DataError

NO_IDS = np.empty(0, np.int64)


class EpochReader:
    """Serves one thread. A `seed` of None gives the dataset's own order."""

    def __init__(
        self, layout: Layout, seed: int | None, window_blocks: int, cancelled: threading.Event
    ) -> None:
        self._layout = layout
        self._seed = seed
        self._window_blocks = window_blocks
        self._read_records = layout.create_reader(cancelled)
        self._order: EpochOrder | None = None
        self._buffer: tuple[range, IntArray, Any] = range(0), NO_IDS, []

    def read_range(self, epoch: int, share: range, start: int, count: int) -> tuple[IntArray, Any]:
        """Return the ids and records at share[start : start + count]."""
        if self._order is None or self._order.epoch != epoch:
            self._order = EpochOrder(self._layout, self._seed, epoch, self._window_blocks)
            self._buffer = range(0), NO_IDS, []
        positions = share[start : start + count]
        if (batch_count := self._layout.read_ahead_records // count) > 1 and positions:
            # A malformed record is reported in its own batch, by the exact read below.
            with suppress(DataError):
                if positions[0] not in self._buffer[0] or positions[-1] not in self._buffer[0]:
                    ahead = share[start : start + batch_count * count]
                    self._buffer = ahead, *self._read_positions(self._order, ahead)
                buffered, ids, records = self._buffer
                part = slice(positions.start - buffered.start, positions.stop - buffered.start)
                return ids[part], records[part]
        return self._read_positions(self._order, positions)

    def _read_positions(self, order: EpochOrder, positions: range) -> tuple[IntArray, Any]:
        segments = order.compute_segments(positions)
        ids = np.concatenate([NO_IDS, *(segment.ids for segment in segments)])
        return ids, self._read_records(ids, segments)
