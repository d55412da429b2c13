"""The step function of the resizable job. The job and the checker share it; it does not import stepmark.

A rank's state depends only on the step and the worker count, and not on when the job was resized.
Each output line names its worker count, so an output shows the resizes that it went through.
"""

import numpy as np

from model import EPOCH_COUNT, STEP_COUNT, create_array

GLOBAL_BATCH_SIZE, TABLE_SIZE, WORKER_COUNTS = 12, 900_001, (1, 2, 3, 4, 6)
EPOCH_STEP_COUNT = STEP_COUNT // EPOCH_COUNT
RECORD_COUNT = EPOCH_STEP_COUNT * GLOBAL_BATCH_SIZE - 5
REPLICATED_KEYS = ["replicated", "growing", "scalars", "rng"]
PARTITIONED_SIZES = {"table": TABLE_SIZE, "counts": RECORD_COUNT}


def get_bounds(key, rank, worker_count):
    """Return the range of the array `key` that the rank holds. Later ranks hold more."""
    return tuple(PARTITIONED_SIZES[key] * index**2 // worker_count**2 for index in (rank, rank + 1))


def select_partition(whole_state, rank, worker_count):
    return whole_state | {
        key: whole_state[key][slice(*get_bounds(key, rank, worker_count))].copy() for key in PARTITIONED_SIZES
    }


def create_state(rank, worker_count, is_large):
    whole_state = {
        "replicated": create_array(1_100_003 if is_large else 1003, 1),
        "table": create_array(TABLE_SIZE, 3),
        "growing": create_array(1, 9),
        "counts": np.zeros(RECORD_COUNT, np.int8),
        "scalars": np.array([0, 1]),
        "rng": np.random.default_rng(0),
    }
    return select_partition(whole_state, rank, worker_count)


def list_range_ids(step):
    """The records of a job whose input is a `range`, because release 0.4.0 has no `global_batch_size`."""
    first = step % EPOCH_STEP_COUNT * GLOBAL_BATCH_SIZE
    return list(range(first, min(first + GLOBAL_BATCH_SIZE, RECORD_COUNT)))


def apply_step(state, rank, worker_count, step, ids):
    """`ids` are the records of all ranks, in the order of the ranks."""
    total = sum(record_id * (index + 1) for index, record_id in enumerate(ids))
    chain = (int(state["scalars"][1]) * 1000003 + total + int(state["rng"].integers(1 << 30))) % (1 << 61)
    start, stop = get_bounds("counts", rank, worker_count)
    state["counts"][[record_id - start for record_id in ids if start <= record_id < stop]] += 1
    start, stop = get_bounds("table", rank, worker_count)
    if start <= chain % TABLE_SIZE < stop:
        state["table"][chain % TABLE_SIZE - start] ^= chain
    state["replicated"][total * 7919 % len(state["replicated"])] ^= total
    for key, period in (("replicated", 397), ("table", 131)):
        if step % period == period - 1:
            state[key] += chain
    state["growing"] = state["growing"][:3].copy() if step % 150 == 149 else np.append(state["growing"], chain)
    state["scalars"][:] = state["scalars"][0] + 1, chain


def format_line(rank, worker_count, step, chain):
    return f"{rank} {step} {worker_count} {chain} ".encode() + b"x" * (1500, chain % 600, 0, 5)[rank % 4] + b"\n"


def parse_periods(data):
    """Return [first step, stop step, worker count] for each run of consecutive lines in one rank's output."""
    periods = []
    for line in data.split(b"\n")[:-1]:
        step, worker_count = map(int, line.split()[1:3])
        if periods and periods[-1][1:] == [step, worker_count]:
            periods[-1][1] += 1
        else:
            periods.append([step, step + 1, worker_count])
    return periods
