"""Times the snapshot copy of 400 MB on 8 ranks at once, with 2 cores each.

Compares thread counts, glibc's threshold for non-temporal stores, and the page size of the target.
Prints milliseconds: the median over ranks, then the slowest rank, each a median over rounds.
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.system_calls import create_memory_file

SIZE = 400_000_000
ROUND_COUNT = 7


def measure_rank(rank, barrier, results):
    os.sched_setaffinity(0, {2 * rank, 2 * rank + 1})
    source = np.ones(SIZE, np.uint8)
    buffer = SharedBuffer(create_memory_file("snapshot"))
    buffer.prefault_pages(SIZE)
    huge = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
    huge.madvise(mmap.MADV_HUGEPAGE)
    targets = {"shared": np.frombuffer(buffer.get_view(SIZE), np.uint8)}
    targets["huge"] = np.frombuffer(huge, np.uint8)
    executor, durations = ThreadPoolExecutor(1), {}
    for _ in range(ROUND_COUNT):
        for name, target in targets.items():
            for thread_count in (1, 2):
                source ^= 1
                barrier.wait()
                start_time, size = time.perf_counter(), SIZE // thread_count
                addresses = (target.ctypes.data + size, source.ctypes.data + size)
                other = executor.submit(ctypes.memmove, *addresses, SIZE - size)
                ctypes.memmove(target.ctypes.data, source.ctypes.data, size)
                other.result()
                seconds = time.perf_counter() - start_time
                durations.setdefault(f"{name}/{thread_count}", []).append(seconds)
                barrier.wait()
    results.put(durations)


def main():
    rank_count, context = int(sys.argv[1]), multiprocessing.get_context("spawn")
    for tunables in ("", f"glibc.cpu.x86_non_temporal_threshold={32 << 20:#x}") * 3:
        os.environ["GLIBC_TUNABLES"] = tunables
        barrier, results = context.Barrier(rank_count), context.Queue()
        for rank in range(rank_count):
            context.Process(target=measure_rank, args=(rank, barrier, results)).start()
        ranks = [results.get() for _ in range(rank_count)]
        print("32 MiB " if tunables else "default", end="")
        for name in ranks[0]:
            table = 1e3 * np.array([durations[name] for durations in ranks])
            print(f" {name}={np.median(table):.0f},{np.median(table.max(axis=0)):.0f}", end="")
        print(flush=True)


if __name__ == "__main__":
    main()
