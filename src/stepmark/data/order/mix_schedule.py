"""Which dataset of a mix supplies each position of each rank.

With a global batch, the "ranks" of this module are its streams.
The ranks are out of phase, so that a step is mixed across them even if its batches are small.
Position p of rank r has the global position p * world_size + r. A dataset's epochs follow each
other in the order of global positions. See journal/mix-order.md.
"""

import math
from abc import ABC, abstractmethod
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from operator import ge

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
        self._weight_sum = sum(weights)
        self._spacings = [self._weight_sum / weight for weight in weights]

    @abstractmethod
    def get_datasets(self, position: int, count: int) -> IntArray:
        """Return the dataset indexes of `count` positions of this rank."""

    @abstractmethod
    def get_datasets_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        """Return the dataset index of each pair of a rank and a position below 2**50."""

    @abstractmethod
    def count_records_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        """For each dataset, count its records before such pairs, whose ranks are distinct."""

    @abstractmethod
    def find_position(self, dataset: int, rank: int, index: int) -> int:
        """Return the position at which `rank` has its record `index` of `dataset`."""

    def count_records(self, dataset: int, global_position: int) -> IntArray:
        """Return how many records of `dataset` each rank has before `global_position`."""
        return self._count_before(dataset, -((self._ranks - global_position) // len(self._ranks)))

    def locate_record(self, dataset: int, index: int) -> int:
        """Return the global position at which this rank has had `index` records of `dataset`."""
        return self.find_position(dataset, self._rank, index) * len(self._ranks) + self._rank

    def count_all_records(self, global_position: int) -> IntArray:
        """Return count_records of every dataset."""
        datasets = range(len(self.weights))
        return np.array([self.count_records(dataset, global_position) for dataset in datasets])

    def find_end(self, record_counts: Mapping[int, int]) -> int:
        """Return the first global position that `record_counts` of these datasets precede."""
        datasets, counts = list(record_counts), list(record_counts.values())
        bounds = list(map(self._bound_end, datasets, counts))
        start, stop = max(start for start, _ in bounds), max(stop for _, stop in bounds)

        def is_reached(position: int) -> bool:
            totals = self.count_all_records(position)[datasets].sum(axis=1).tolist()
            return all(map(ge, totals, counts))

        return start + bisect_left(range(start, stop), True, key=is_reached)

    def divide_records(self, datasets: list[int], record_counts: list[int]) -> IntArray:
        """For each of `datasets`, return how many of its first `record_counts` each rank has.

        All are searched together, by interpolation. A global position adds at most one record, so
        any position with the right total has the right counts.
        """
        result = np.zeros((len(datasets), len(self._ranks)), np.int64)
        bounds = list(map(self._bound_end, datasets, record_counts))
        positions = {row: sum(bounds[row]) // 2 for row, count in enumerate(record_counts) if count}
        while rows := list(positions):
            result[rows] = self._count_each([datasets[row] for row in rows], [*positions.values()])
            for row, total in zip(rows, result[rows].sum(axis=1).tolist(), strict=True):
                position, (start, stop) = positions.pop(row), bounds[row]
                if missing_count := record_counts[row] - total:
                    start, stop = (
                        (position + 1, stop) if missing_count > 0 else (start, position - 1)
                    )
                    position += round(missing_count * self._spacings[datasets[row]])
                    bounds[row] = start, stop
                    positions[row] = position if start <= position <= stop else (start + stop) // 2
        return result

    def _bound_end(self, dataset: int, record_count: int) -> tuple[int, int]:
        """Return the lowest and highest global position at which that count may be reached."""
        # A rank's count differs from its exact share by at most the dataset count plus 2.
        margin = len(self._ranks) * (len(self.weights) + 3)
        start, stop = (
            int(max(0, record_count + difference) * self._weight_sum // self.weights[dataset])
            for difference in (-margin, margin)
        )
        return start, stop

    def _count_each(self, datasets: list[int], global_positions: list[int]) -> IntArray:
        """Return count_records of each pair."""
        return np.array(list(map(self.count_records, datasets, global_positions)))

    def _split_position(self, global_position: int) -> tuple[int, IntArray]:
        """Return the ranks' positions as a common count and small differences."""
        count, remainder = divmod(global_position, len(self._ranks))
        return count, (self._ranks < remainder).astype(np.int64)

    @abstractmethod
    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        """Count the records of `dataset` before each rank's position."""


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
        self._complements = [(_ONE - ratio, _ONE - 1 - phases) for ratio, phases in self._stages]
        self._depths = np.argsort(self._datasets)
        self._paths = {
            dataset: [*self._complements[:index], self._stages[index]]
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

    def get_datasets_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        datasets, unassigned = np.full(len(ranks), self._datasets[-1]), np.arange(len(ranks))
        for dataset, (ratio, phases) in zip(self._datasets[:-1], self._stages, strict=False):
            taken_counts, fractions = _multiply_add(positions, ratio, phases[ranks])
            is_left = fractions < _ONE - ratio
            datasets[unassigned[~is_left]] = dataset
            positions = (positions - taken_counts)[is_left]
            ranks, unassigned = ranks[is_left], unassigned[is_left]
        return datasets

    def count_records_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        counts = np.empty((len(self._datasets), len(ranks)), np.int64)
        for dataset, (ratio, phases) in zip(self._datasets, self._stages, strict=True):
            counts[dataset] = _multiply_add(positions, ratio, phases[ranks])[0]
            positions = positions - counts[dataset]
        return counts

    def count_all_records(self, global_position: int) -> IntArray:
        counts = np.empty((len(self._datasets), len(self._ranks)), np.int64)
        count, differences = self._split_position(global_position)
        for dataset, (ratio, phases) in zip(self._datasets, self._stages, strict=True):
            taken_count, fraction = divmod(count * ratio, _ONE)
            taken_differences = (differences * ratio + fraction + phases) >> _FRACTION_BITS
            counts[dataset] = taken_count + taken_differences
            count, differences = count - taken_count, differences - taken_differences
        return counts

    def _count_each(self, datasets: list[int], global_positions: list[int]) -> IntArray:
        """The datasets pass through the stages together, and each leaves at its own."""
        if len(datasets) == 1:
            return super()._count_each(datasets, global_positions)
        order = self._depths[datasets].argsort()
        pairs = [self._split_position(global_positions[row]) for row in order]
        counts = np.array([count for count, _ in pairs], object)
        differences = np.array([differences for _, differences in pairs])

        def apply_stage(rows: slice, ratio: int, phases: IntArray) -> None:
            products, part = counts[rows] * ratio, differences[rows]
            counts[rows] = products >> _FRACTION_BITS
            part *= ratio
            part += (products & (_ONE - 1)).astype(np.int64)[:, None]
            part += phases
            part >>= _FRACTION_BITS

        depths = self._depths[datasets][order].tolist()
        for depth in range(depths[-1] + 1):
            first, stop = bisect_left(depths, depth), bisect_left(depths, depth + 1)
            if first < stop:
                apply_stage(slice(first, stop), *self._stages[depth])
            apply_stage(slice(stop, None), *self._complements[depth])
        return np.asarray(counts.astype(np.int64)[:, None] + differences)[order.argsort()]

    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        # The products need more than 64 bits, except for the small differences between the ranks.
        count = int(positions[0])
        differences = positions - count
        for ratio, phases in self._paths[dataset]:
            count, fraction = divmod(count * ratio, _ONE)
            differences = (differences * ratio + fraction + phases) >> _FRACTION_BITS
        return count + differences

    def find_position(self, dataset: int, rank: int, index: int) -> int:
        count = index + 1
        for ratio, phases in reversed(self._paths[dataset]):
            count = divide_up(count * _ONE - int(phases[rank]), ratio)
        return count - 1


def _multiply_add(counts: IntArray, ratio: int, phases: IntArray) -> tuple[IntArray, IntArray]:
    """Return divmod(counts * ratio + phases, _ONE).

    An overflow does not affect the remainder. Without it, the quotient is an integer, and for
    counts below 2**50 the error of floating-point arithmetic is under one half.
    """
    fractions = (counts * ratio + phases) & (_ONE - 1)
    quotients = np.rint(counts * (ratio / _ONE) + (phases - fractions) * (1 / _ONE))
    return quotients.astype(np.int64), fractions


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

    def get_datasets_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        return np.asarray(self._table[(positions + self._offsets[ranks]) % len(self._table)])

    def count_records_at(self, ranks: IntArray, positions: IntArray) -> IntArray:
        all_positions = np.zeros_like(self._ranks)
        all_positions[ranks] = positions
        datasets = range(len(self.weights))
        return np.array([self._count_before(index, all_positions)[ranks] for index in datasets])

    def _count_before(self, dataset: int, positions: IntArray) -> IntArray:
        entries = self._entries[dataset]
        periods, remainders = np.divmod(positions + self._offsets, len(self._table))
        counts = periods * len(entries) + entries.searchsorted(remainders)
        return np.asarray(counts - self._skipped_counts[dataset])

    def find_position(self, dataset: int, rank: int, index: int) -> int:
        entries = self._entries[dataset]
        index += int(self._skipped_counts[dataset][rank])
        periods, entry = divmod(index, len(entries))
        return periods * len(self._table) + int(entries[entry] - self._offsets[rank])
