"""The time of a sum with and without the check for values that are not finite.

stepmark run finiteness_cost.py:train --workers 2 --dir run --checkpoint-seconds 3600
"""

import statistics
import time

import numpy as np

from stepmark.worker.worker import get_session


def measure_sum(worker, term):
    monitor, seconds = get_session(worker).finiteness, {True: [], False: []}
    step = monitor._step
    for index in range(2 * min(500, max(15, 200_000_000 // np.size(term) // 8))):
        is_checked = bool(index % 2)
        monitor._step = step if is_checked else None
        start_time = time.perf_counter()
        worker.all_reduce(term)
        seconds[is_checked].append(time.perf_counter() - start_time)
    return [1000 * statistics.median(seconds[is_checked]) for is_checked in (False, True)]


def train(worker):
    for _ in worker.steps({}, range(1)):
        for count, dtype in [(1, "f4"), (1 << 18, "f4"), (1 << 24, "f4"), (1 << 23, "f2")]:
            without, checked = measure_sum(worker, np.full(count, 0.01, dtype))
            if worker.rank == 0:
                print(f"{count} x {dtype}: {without:.3f} ms without, {checked:.3f} ms with")
