"""Which dataset of a mix supplies each position of each rank.

All ranks follow one periodic table, each from its own offset, so that a step is mixed across the
ranks even if its batches are small. Position p of rank r has the global position
p * world_size + r. A dataset's epochs follow each other in the order of global positions.
"""

from bisect import bisect_left

import numpy as np

from stepmark.data.layout import IntArray

# These constants determine the record order. Changing one requires a new SAMPLER_VERSION.
_PERIOD = 252_000  # Has many divisors, so that common weights are exact.
_RANK_STRIDE = 155_741  # Coprime to the period, and near its golden section.


class MixSchedule:
    def __init__(self, shares: list[float], rank: int, world_size: int) -> None:
        counts = np.array([round(share * _PERIOD) for share in shares])
        self.weights: list[int] = (counts // np.gcd.reduce(counts)).tolist()
        # Each dataset's entries are spaced evenly over the period.
        times = np.concatenate([(np.arange(weight) + 0.5) / weight for weight in self.weights])
        self._table = np.arange(len(shares)).repeat(self.weights)[times.argsort(kind="stable")]
        self._entries = np.split(self._table.argsort(kind="stable"), np.cumsum(self.weights)[:-1])
        self._rank = rank
        self._ranks = np.arange(world_size)
        self._offsets = self._ranks * _RANK_STRIDE % len(self._table)
        self._offset = int(self._offsets[rank])
        self._skipped_counts = [entries.searchsorted(self._offsets) for entries in self._entries]

    def get_datasets(self, position: int, count: int) -> IntArray:
        """Return the dataset indexes of `count` positions of this rank."""
        start = (position + self._offset) % len(self._table)
        return self._table[np.arange(start, start + count) % len(self._table)]

    def count_records(self, dataset: int, global_position: int) -> IntArray:
        """Return how many records of `dataset` each rank has before `global_position`."""
        positions = -((self._ranks - global_position) // len(self._ranks))
        periods, remainders = np.divmod(positions + self._offsets, len(self._table))
        counts = periods * self.weights[dataset] + self._entries[dataset].searchsorted(remainders)
        return np.asarray(counts - self._skipped_counts[dataset])

    def locate_record(self, dataset: int, index: int) -> int:
        """Return the global position at which this rank has had `index` records of `dataset`."""
        index += int(self._skipped_counts[dataset][self._rank])
        periods, entry = divmod(index, self.weights[dataset])
        position = periods * len(self._table) + int(self._entries[dataset][entry]) - self._offset
        return position * len(self._ranks) + self._rank

    def find_end(self, dataset: int, record_count: int) -> int:
        """Return the first global position that `record_count` records of `dataset` precede."""
        # A rank's count differs from its exact share by at most the dataset count plus 2.
        margin = len(self._ranks) * (len(self.weights) + 3)
        start, stop = (
            max(0, record_count + difference) * len(self._table) // self.weights[dataset]
            for difference in (-margin, margin)
        )
        return start + bisect_left(
            range(start, stop),
            record_count,
            key=lambda position: int(self.count_records(dataset, position).sum()),
        )
