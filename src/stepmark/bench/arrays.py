"""The bulk of a rank's state."""

import statistics
import time
from collections.abc import Callable, Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from stepmark.bench.spec import JobSpec
from stepmark.bench.workload import count_state_words

CHUNK_WORDS = 8192
COPY_REPEAT_COUNT = 5
WordArray = NDArray[np.uint64]


def _allocate_arrays(word_count: int, array_count: int) -> list[WordArray]:
    """The sizes are log-normal, and in the same proportions on all ranks. No array is empty."""
    ends = np.random.default_rng(0).lognormal(size=max(1, array_count)).cumsum()
    bounds = sorted({0, *(round(word_count * end / ends[-1]) for end in ends)})
    return [np.empty(end - start, np.uint64) for start, end in pairwise(bounds)]


class StateArrays:
    """Uninitialised until fill_arrays or a restore, so that a part that is not restored shows."""

    def __init__(self, spec: JobSpec, rank: int, world_size: int) -> None:
        word_count = count_state_words(spec, rank, world_size)
        frozen_count = round(word_count * spec.frozen_fraction)
        frozen_array_count = round(spec.arrays * spec.frozen_fraction)
        self.frozen = _allocate_arrays(frozen_count, frozen_array_count)
        self.dense = _allocate_arrays(word_count - frozen_count, spec.arrays - frozen_array_count)
        self._seed = [spec.seed, rank]

    def fill_arrays(self) -> None:
        for chunk, initial, _ in self._iterate_chunks():
            chunk[:] = initial

    def apply_key(self, key: int) -> None:
        for array in self.dense:
            array ^= np.uint64(key)

    def compare_words(self, total_key: int) -> tuple[int, int]:
        """Return how many words equal the closed form, and how many differ."""
        word_count = mismatch_count = 0
        for chunk, expected, is_dense in self._iterate_chunks():
            expected ^= np.uint64(total_key * is_dense)
            word_count += len(chunk)
            mismatch_count += int(np.count_nonzero(chunk != expected))
        return word_count - mismatch_count, mismatch_count

    def measure_copy_seconds(self, run_barrier: Callable[[], object]) -> float:
        """Time a copy of this many bytes into touched memory, on all ranks at once.

        It overwrites half of each array with the other half, so that it needs no more memory.
        """
        arrays, durations = self.frozen + self.dense, []
        halves = [(array[: len(array) // 2], array[(len(array) + 1) // 2 :]) for array in arrays]
        for _ in range(COPY_REPEAT_COUNT):
            run_barrier()
            start_time = time.perf_counter()
            for destination, source in halves:
                np.copyto(destination, source)
            durations.append(2 * (time.perf_counter() - start_time))
        return statistics.median(durations)

    def _iterate_chunks(self) -> Iterator[tuple[WordArray, WordArray, bool]]:
        """Yield each chunk, its initial value, and whether steps change it."""
        generator = np.random.PCG64(self._seed)
        for arrays in (self.frozen, self.dense):
            for array in arrays:
                for start in range(0, len(array), CHUNK_WORDS):
                    chunk = array[start : start + CHUNK_WORDS]
                    yield chunk, generator.random_raw(len(chunk)), arrays is self.dense
