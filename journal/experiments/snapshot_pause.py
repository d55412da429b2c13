"""Measures the snapshot pause and the restore time against one plain copy.

Usage: python journal/experiments/snapshot_pause.py [large|small]
"""

import mmap
import statistics
import sys
import time

import numpy as np

from tests.unit.state.helpers import restore_state, track_state

STATE_BYTES = 400_000_000


def allocate_shared(size):
    buffer = memoryview(mmap.mmap(-1, size))
    np.frombuffer(buffer, np.uint8).fill(0)
    return buffer


def measure_alternately(operations, repeat_count=11):
    """Return the times of each operation in milliseconds, without a warm-up round."""
    times = {name: [] for name in operations}
    for _ in range(repeat_count + 1):
        for name, operation in operations.items():
            start = time.perf_counter()
            operation()
            times[name].append((time.perf_counter() - start) * 1000)
    return {name: values[1:] for name, values in times.items()}


def print_times(label, times):
    print(label)
    for name, values in times.items():
        median = statistics.median(values)
        ratio = f" {median / statistics.median(times['copyto']):.2f}x" if "copyto" in times else ""
        print(f"  {name:24} {median:7.1f} ms ({min(values):.1f}-{max(values):.1f}){ratio}")


def measure_state(label, state, extra_operations):
    loop_state = track_state(state)
    buffer = allocate_shared(loop_state.capture_snapshot(0).size_bytes)
    operations = extra_operations | {
        "snapshot, 1 thread": lambda: loop_state.capture_snapshot(0).write_into(buffer, 1),
        "snapshot, 2 threads": lambda: loop_state.capture_snapshot(0).write_into(buffer, 2),
        "restore, 1 thread": lambda: restore_state(state, buffer, 1),
        "restore, 2 threads": lambda: restore_state(state, buffer, 2),
    }
    print_times(label, measure_alternately(operations))


def measure_large_states():
    source = np.random.default_rng(0).random(STATE_BYTES // 8)
    destination = np.frombuffer(allocate_shared(STATE_BYTES))
    for count in (1, 8, 100, 1000):
        state = [piece.copy() for piece in np.array_split(source, count)]
        baseline = {"copyto": lambda: np.copyto(destination, source)}
        measure_state(f"400 MB in {count} arrays", state, baseline)


def measure_small_states():
    measure_state("10,000 arrays", {f"a{i}": np.ones(256, np.float32) for i in range(10_000)}, {})
    import torch

    measure_state("10,000 tensors", {f"t{i}": torch.ones(256) for i in range(10_000)}, {})
    model = torch.nn.Sequential(*[torch.nn.Linear(16, 16) for _ in range(1000)])
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.ones(16)).sum().backward()
    optimizer.step()
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 10)
    measure_state("10,000 tensors in a module and Adam", [model, optimizer, scheduler], {})


if __name__ == "__main__":
    measure_small_states() if sys.argv[1:] == ["small"] else measure_large_states()
