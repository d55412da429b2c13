"""Compares ways to put a snapshot on the local disk: the pause, the wall time and the CPU time.

Usage: python journal/experiments/snapshot_files.py DIRECTORY [MEGABYTES]
"""

import mmap
import os
import sys
import tempfile
import time

import numpy as np

from stepmark.agent.buffer_files import BufferFiles
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.transfer import Transfer
from stepmark.system_calls import create_memory_file


def print_times(name, function):
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    function()
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    print(f"{name}: {1000 * seconds:.0f} ms, {1000 * cpu_seconds:.0f} ms of CPU", flush=True)


def measure_options(direct_file, mapped_file, size):
    state = np.frombuffer(np.random.default_rng(0).bytes(size), np.uint8)
    shared = SharedBuffer(create_memory_file("experiment"))
    shared.prefault_pages(size)
    view, files = shared.get_view(size), BufferFiles([direct_file], 1, 60.0)
    os.posix_fallocate(mapped_file, 0, size)
    mapped = np.frombuffer(mmap.mmap(mapped_file, size), np.uint8)
    for _ in range(4):  # The first round allocates the files' blocks.
        print_times("copy into the buffer", lambda: np.copyto(np.asarray(view), state))
        print_times("direct save", lambda: files.save_buffer(0, view, Transfer(0)))
        print_times("direct load", lambda: files.load_buffer(0, view, lambda: True, Transfer(0)))
        print_times(
            "buffered save", lambda: (os.pwrite(mapped_file, view, 0), os.fdatasync(mapped_file))
        )
        print_times("copy into a mapped file", lambda: np.copyto(mapped, state))
        os.fdatasync(mapped_file)
        print_times("release a buffer", shared.release_pages)
        print_times("allocate a buffer", lambda: shared.prefault_pages(size))


def main():
    size = int(sys.argv[2] if sys.argv[2:] else 400) * 10**6 // mmap.PAGESIZE * mmap.PAGESIZE
    with (
        tempfile.TemporaryFile(dir=sys.argv[1]) as direct_file,
        tempfile.TemporaryFile(dir=sys.argv[1]) as mapped_file,
    ):
        measure_options(direct_file.fileno(), mapped_file.fileno(), size)


if __name__ == "__main__":
    main()
