"""Which dataset of a mix supplies each position of each rank.

The ranks are out of phase, so that a step is mixed across them even if its batches are small.
Position p of rank r has the global position p * world_size + r. A dataset's epochs follow each
other in the order of global positions. See journal/mix-order.md.
"""

import math
from abc import ABC, abstractmethod
from bisect import bisect_left
from collections.abc import Sequence

import numpy as np

from stepmark.data.layout import IntArray, divide_up
from stepmark.data.order.permutation import compute_permutation, derive_key

# These constants determine the record order. Changing one requires a new sampler version.
_PERIOD = 252_000  # Has many divisors, so that common weights are exact.
_RANK_STRIDE = 155_741  # Coprime to the period, and near its golden section.
_FRACTION_BITS = 48
_ONE = 1 << _FRACTION_BITS


class MixSchedule(ABC):
    def __init__(self, weights: Sequence[float], rank: int, world_size: int) -> None:
        self.weights = weights
        self._rank = rank
        self._ranks = np.arange(world_size)

    @abstractmethod
    def get_datasets(self, position: int, count: int) -> IntArray:
        """Return the dataset indexes of `count` positions of this rank."""

    def count_records(self, dataset: int, global_position: int) -> IntArray:
        """Return how many records of `dataset` each rank has before `global_position`."""
        return self._count_before(dataset, -((self._ranks - global_position) // len(self._ranks)))

    def locate_record(self, dataset: int, index: int) -> int:
        """Return the global position at which this rank has had `index` records of `dataset`."""
        return self._find_position(dataset, index) * len(self._ranks) + self._rank

    def find_end(self, dataset: int, record_count: int) -> int:
        """Return the first global position that `record_count` records of `dataset` precede."""
        # A rank's count differs from its exact share by at most the dataset count plus 2.
        margin = len(self._ranks) * (len(self.weights) + 3)
        start, stop = (
            int(max(0, record_count + difference) * sum(self.weights) // self.weights[dataset])
            for difference in (-margin, margin)
        )
        return start + bisect_left(
            range(start, stop),
            record_count,
            key=lambda position: int(self.count_records(dataset, position).sum()),
        )

    @abstractmethod
    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        """Count the records of `dataset` before each rank's position."""

    @abstractmethod
    def _find_position(self, dataset: int, index: int) -> int:
        """Return this rank's position of its record `index` of `dataset`."""


class AccumulatorSchedule(MixSchedule):
    """Each dataset, the rarest first, takes its ratio of the positions that are left.

    It takes floor(n * ratio + phase) of the first n, in fixed-point arithmetic. The ranks' phases
    are evenly spaced, so their rounding errors add up to less than one record (Hermite's identity).
    """

    def __init__(self, shares: list[float], rank: int, world_size: int) -> None:
        super().__init__([float(f"{share:.12g}") for share in shares], rank, world_size)
        self._datasets = sorted(range(len(shares)), key=self.weights.__getitem__)
        weights = sorted(self.weights)
        phases = (2 * self._ranks + 1) * (_ONE // (2 * world_size))
        self._stages = [
            (
                round(weight / math.fsum(weights[index:]) * _ONE),
                phases[compute_permutation(world_size, derive_key("phases", index))],
            )
            for index, weight in enumerate(weights)
        ]
        # The count of the positions that a stage leaves has the same form as of those it takes.
        complements = [(_ONE - ratio, _ONE - 1 - phases) for ratio, phases in self._stages]
        self._paths = {
            dataset: [*complements[:index], self._stages[index]]
            for index, dataset in enumerate(self._datasets)
        }

    def get_datasets(self, position: int, count: int) -> IntArray:
        datasets, unassigned = np.full(count, self._datasets[-1]), np.arange(count)
        for dataset, (ratio, phases) in zip(self._datasets[:-1], self._stages, strict=False):
            taken_count, fraction = divmod(position * ratio + int(phases[self._rank]), _ONE)
            # An overflow does not affect the low bits.
            fractions = (np.arange(len(unassigned)) * ratio + fraction) & (_ONE - 1)
            is_taken = fractions >= _ONE - ratio
            datasets[unassigned[is_taken]] = dataset
            unassigned, position = unassigned[~is_taken], position - taken_count
        return datasets

    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        # The products need more than 64 bits, except for the small differences between the ranks.
        count = int(positions[0])
        differences = positions - count
        for ratio, phases in self._paths[dataset]:
            count, fraction = divmod(count * ratio, _ONE)
            differences = (differences * ratio + fraction + phases) >> _FRACTION_BITS
        return count + differences

    def _find_position(self, dataset: int, index: int) -> int:
        count = index + 1
        for ratio, phases in reversed(self._paths[dataset]):
            count = divide_up(count * _ONE - int(phases[self._rank]), ratio)
        return count - 1


class TableSchedule(MixSchedule):
    """Of sampler version 1. All ranks follow one periodic table, each from its own offset."""

    def __init__(self, shares: list[float], rank: int, world_size: int) -> None:
        counts = np.array([round(share * _PERIOD) for share in shares])
        weights = (counts // np.gcd.reduce(counts)).tolist()
        super().__init__(weights, rank, world_size)
        # Each dataset's entries are spaced evenly over the period.
        times = np.concatenate([(np.arange(weight) + 0.5) / weight for weight in weights])
        self._table = np.arange(len(shares)).repeat(weights)[times.argsort(kind="stable")]
        self._entries = np.split(self._table.argsort(kind="stable"), np.cumsum(weights)[:-1])
        self._offsets = self._ranks * _RANK_STRIDE % len(self._table)
        self._offset = int(self._offsets[rank])
        self._skipped_counts = [entries.searchsorted(self._offsets) for entries in self._entries]

    def get_datasets(self, position: int, count: int) -> IntArray:
        start = (position + self._offset) % len(self._table)
        return self._table[np.arange(start, start + count) % len(self._table)]

    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        entries = self._entries[dataset]
        periods, remainders = np.divmod(positions + self._offsets, len(self._table))
        counts = periods * len(entries) + entries.searchsorted(remainders)
        return np.asarray(counts - self._skipped_counts[dataset])

    def _find_position(self, dataset: int, index: int) -> int:
        entries = self._entries[dataset]
        index += int(self._skipped_counts[dataset][self._rank])
        periods, entry = divmod(index, len(entries))
        return periods * len(self._table) + int(entries[entry]) - self._offset
