"""Rejected designs that move the snapshot copy out of the pause, against the direct copy.

Each design starts before a step and must end with a snapshot of one step boundary. The table shows
the time that it adds to the step, and whether the snapshot was right.

Usage: python journal/experiments/snapshot_overlap.py
"""

import ctypes
import mmap
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from snapshot_pause import allocate_shared

from stepmark.state import read_state
from tests.unit.state.helpers import capture_state

BLOCK_BYTES = 1 << 20
STATE_BYTES = 384 * BLOCK_BYTES
EXCHANGE_WAIT_SECONDS = 0.05
libc = ctypes.CDLL(None)
libc.memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]
libc.mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
executor = ThreadPoolExecutor(1)


class Job:
    """One step waits for an exchange and then updates the first `changed_fraction` of the state."""

    def __init__(self, changed_fraction):
        self.memory = mmap.mmap(-1, STATE_BYTES, flags=mmap.MAP_PRIVATE)
        self.memory.madvise(mmap.MADV_HUGEPAGE)
        self.weights = np.frombuffer(self.memory, np.uint64)
        self.weights[:] = np.random.default_rng(0).integers(2**63, size=self.weights.size)
        self.changed = self.weights[: int(self.weights.size * changed_fraction)]
        self.buffer = allocate_shared(capture_state([self.weights]).size_bytes)
        self.saved = np.frombuffer(self.buffer, np.uint64, self.weights.size, 4096)

    def run_step(self):
        time.sleep(EXCHANGE_WAIT_SECONDS)
        self.changed += 1

    def write_snapshot(self, thread_count=1):
        capture_state([self.weights]).write_into(self.buffer, thread_count)

    def recopy_changed_blocks(self, offsets):
        for offset in offsets:
            addresses = self.saved.ctypes.data + offset, self.weights.ctypes.data + offset
            if libc.memcmp(*addresses, BLOCK_BYTES):
                ctypes.memmove(*addresses, BLOCK_BYTES)


def copy_directly(job, thread_count):
    job.run_step()
    job.write_snapshot(thread_count)


def copy_early_and_compare(job, thread_count):
    early_copy = executor.submit(job.write_snapshot)
    job.run_step()
    early_copy.result()
    offsets = iter(range(0, STATE_BYTES, BLOCK_BYTES))
    helper = executor.submit(job.recopy_changed_blocks, offsets if thread_count == 2 else ())
    job.recopy_changed_blocks(offsets)
    helper.result()


def copy_in_forked_child(job):
    child_id = os.fork()
    if child_id == 0:
        job.write_snapshot()
        os._exit(0)
    job.run_step()
    os.waitpid(child_id, 0)


def copy_during_next_step(job):
    """The bound for any write-protection scheme: no write ever faults. Unsafe as it stands."""
    libc.mprotect(job.weights.ctypes.data, STATE_BYTES, mmap.PROT_READ)
    libc.mprotect(job.weights.ctypes.data, STATE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE)
    copy = executor.submit(job.write_snapshot)
    job.run_step()
    copy.result()


def check_system_call_into_protected_memory(job):
    """A signal handler cannot rescue a write by the kernel, such as recv_into or readinto."""
    libc.mprotect(job.weights.ctypes.data, STATE_BYTES, mmap.PROT_READ)
    try:
        with open("/dev/zero", "rb", buffering=0) as file:
            file.readinto(job.weights[:8])
    except OSError as error:
        print(f"readinto a write-protected array: {error}")
    finally:
        libc.mprotect(job.weights.ctypes.data, STATE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE)


# Each design, and whether its snapshot is of the boundary after the step.
DESIGNS = {
    "direct, 1 thread": (lambda job: copy_directly(job, 1), True),
    "direct, 2 threads": (lambda job: copy_directly(job, 2), True),
    "early + compare, 1 thread": (lambda job: copy_early_and_compare(job, 1), True),
    "early + compare, 2 threads": (lambda job: copy_early_and_compare(job, 2), True),
    "fork": (copy_in_forked_child, False),
    "mprotect, no faults": (copy_during_next_step, False),
}


def measure_milliseconds(operation, job):
    start = time.perf_counter()
    operation(job)
    return (time.perf_counter() - start) * 1000


def measure_designs(changed_fraction):
    job = Job(changed_fraction)
    print(f"{changed_fraction:.0%} of the state changes in a step")
    delays = {name: [] for name in DESIGNS}
    wrong_counts = dict.fromkeys(DESIGNS, 0)
    for _ in range(7):
        for name, (design, is_after_step) in DESIGNS.items():
            step_time = measure_milliseconds(Job.run_step, job)
            before = job.weights.copy()
            delays[name].append(measure_milliseconds(design, job) - step_time)
            expected = job.weights if is_after_step else before
            wrong_counts[name] += not np.array_equal(read_state(job.buffer)[0], expected)
            # Takes the page faults that fork leaves behind, outside the next measurement.
            job.run_step()
    for name, values in delays.items():
        print(
            f"  {name:28} {statistics.median(values):6.1f} ms "
            f"({min(values):.1f} to {max(values):.1f}), {wrong_counts[name]} of 7 wrong"
        )
    return job


if __name__ == "__main__":
    measure_designs(1.0)
    check_system_call_into_protected_memory(measure_designs(0.05))
