"""Times ways to copy 300 arrays into a snapshot buffer, relative to one np.copyto of 400 MB.

Usage: taskset -c CORE python direct_copy.py. See journal/many-arrays.md.
"""

import ctypes
import mmap
import os
import statistics
import time

import numpy as np

from stepmark.state.memory.ranges import get_address

HUGE_PAGE_BYTES = 2 << 20
BUFFER_BYTES = 200 * HUGE_PAGE_BYTES
MAP_FIXED, MADV_COLLAPSE = 0x10, 25
libc = ctypes.CDLL(None)


def collapse_pages(start, end):
    for address in range(start + -start % HUGE_PAGE_BYTES, end, HUGE_PAGE_BYTES):
        libc.madvise(ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES), MADV_COLLAPSE)


def create_arrays(has_huge_pages):
    weights = np.random.default_rng(0).lognormal(size=300)
    arrays = [np.arange(int(size), dtype=np.uint64) for size in 5e7 * weights / weights.sum()]
    for array in arrays if has_huge_pages else ():
        collapse_pages(get_address(array), get_address(array) + array.nbytes)
    return arrays


def create_buffer(has_huge_pages):
    """A huge page needs an address that is aligned like its file offset."""
    descriptor = os.memfd_create("buffer")
    os.ftruncate(descriptor, BUFFER_BYTES)
    reserved = np.frombuffer(mmap.mmap(-1, BUFFER_BYTES + HUGE_PAGE_BYTES), np.uint8)
    buffer = reserved[-get_address(reserved) % HUGE_PAGE_BYTES :][:BUFFER_BYTES]
    extent = ctypes.c_void_p(get_address(buffer)), ctypes.c_size_t(BUFFER_BYTES)
    flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED
    libc.mmap(*extent, *flags, descriptor, ctypes.c_long(0))
    buffer[:] = 1
    if has_huge_pages:
        collapse_pages(get_address(buffer), get_address(buffer) + BUFFER_BYTES)
    return buffer


def list_copies(arrays, buffer, piece_bytes):
    destination, copies = get_address(buffer), []
    for array in arrays:
        for offset in range(0, array.nbytes, piece_bytes):
            size = min(piece_bytes, array.nbytes - offset)
            copies.append((destination + offset, get_address(array) + offset, size))
        destination += array.nbytes + -array.nbytes % mmap.PAGESIZE
    return copies


def main():
    states, buffers = ([create(False), create(True)] for create in (create_arrays, create_buffer))
    source = np.concatenate(states[0])
    destination = source.copy()
    variants = {"plain": list_copies([source], destination, BUFFER_BYTES)}
    for buffer_pages, buffer in zip(("4 KiB", "huge"), buffers, strict=True):
        variants[f"one array to {buffer_pages}"] = list_copies([source], buffer, BUFFER_BYTES)
        for state_pages, arrays in zip(("4 KiB", "huge"), states, strict=True):
            for piece_bytes in (BUFFER_BYTES, 256 << 10):
                name = f"{state_pages} to {buffer_pages}, pieces of up to {piece_bytes >> 10} KiB"
                variants[name] = list_copies(arrays, buffer, piece_bytes)
    durations = {name: [] for name in variants}
    for _ in range(21):
        for name, copies in variants.items():
            start_time = time.thread_time()
            for copy in copies:
                ctypes.memmove(*copy)
            durations[name].append(time.thread_time() - start_time)
    for name, values in durations.items():
        ratio = np.median(np.divide(values, durations["plain"]))
        print(f"{ratio:.2f} ({1e3 * statistics.median(values):.0f} ms) {name}")


if __name__ == "__main__":
    main()
