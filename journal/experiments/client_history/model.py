"""The job's step function. The job and the checker share it; it does not import stepmark."""

import numpy as np
import xxhash

BATCH_SIZE, STEP_COUNT, EPOCH_COUNT = 4, 4200, 3
PHASE_STEP_COUNTS = (40, 50, 60, 1, 70, 90, 120, STEP_COUNT - 431)
ARRAY_KEYS = ("replicated", "table", "growing", "counts", "scalars")


def get_record_count(worker_count):
    """The last step of each epoch is incomplete, so some of its batches are empty."""
    return STEP_COUNT // EPOCH_COUNT * BATCH_SIZE * worker_count - BATCH_SIZE * (worker_count > 1) - 1


def create_array(size, seed):
    return np.random.default_rng(seed).integers(0, 1 << 62, size, dtype=np.int64)


def create_state(rank, worker_count, is_large):
    """`replicated` is equal on all ranks. The other sizes differ by rank and by step."""
    return {
        "replicated": create_array(1_100_003 if is_large else 1003, 1),
        "table": create_array((500_000, 900, 100_001, 66_000)[rank % 4], 3 + rank),
        "growing": create_array(1, 9),
        "counts": np.zeros(get_record_count(worker_count), np.int8),
        "scalars": np.array([0, 1]),
        "rng": np.random.default_rng(rank),
    }


def compute_contribution(state, ids):
    return sum(ids) + int(state["scalars"][1]) % 1000


def apply_step(state, rank, step, ids, total):
    """Return the step's output line. Rank 0 emits much, and rank 2 emits in few steps."""
    chain = (int(state["scalars"][1]) * 1000003 + total + int(state["rng"].integers(1 << 30))) % (1 << 61)
    state["counts"][ids] += 1
    for key, value, period in (("replicated", total * 7919, 397), ("table", chain, 131)):
        state[key][value % len(state[key])] ^= value
        if step % period == period - 1:
            state[key] += value
    if step % 150 == 149:
        state["growing"] = state["growing"][:3].copy()
    else:
        state["growing"] = np.append(state["growing"], np.full(1 + 200 * (rank % 3), chain))
    state["scalars"][:] = state["scalars"][0] + 1, chain
    if rank == 2 and step % 97:
        return b""
    return f"{rank} {step} {chain} ".encode() + b"x" * (2500, chain % 600, 0, 5)[rank % 4] + b"\n"


def compute_metric(state):
    """The value that a rank logs at the end of a step. A float holds it exactly."""
    return int(state["scalars"][1]) % (1 << 50)


def compute_digest(state):
    digest = xxhash.xxh3_64()
    for key in ARRAY_KEYS:
        digest.update(state[key].data)
    return digest.hexdigest()
