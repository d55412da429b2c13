"""The dataset and the arithmetic of the audited job. Nothing here imports Stepmark."""

import json

import numpy as np
import xxhash

GRADIENT_LENGTH = 256
GROWTH_STEPS = 16


def create_record(workload, record_id):
    mixed = xxhash.xxh3_64_intdigest(str(record_id).encode(), workload.seed)
    # Magnitudes span 2**20, so that a float32 sum depends on the order of its terms.
    value = (mixed % 2001 - 1000) / 7 * 2.0 ** ((mixed >> 16) % 21 - 10)
    return {"id": record_id, "value": value, "text": "é" * ((mixed >> 32) % 700)}


def write_dataset(workload, directory):
    directory.mkdir()
    first_id = 0
    for index, size in enumerate(workload.shard_sizes):
        records = (create_record(workload, first_id + offset) for offset in range(size))
        lines = "".join(json.dumps(record) + "\n" for record in records)
        (directory / f"shard-{index:02}.jsonl").write_text(lines)
        first_id += size


def create_state(workload, rank):
    rng = np.random.default_rng([workload.seed, rank])
    length = workload.state_bytes[rank] // 4
    frozen_length = int(length * workload.frozen_fractions[rank])
    return {
        "step": 0,
        "rng": rng,
        "frozen": rng.random(frozen_length, np.float32),
        "weights": rng.random(length - frozen_length, np.float32),
        "shared": np.zeros(GRADIENT_LENGTH, np.float32),
        "grown": np.zeros(0, np.float32),
        "applied_counts": np.zeros(workload.record_count, np.int32),
    }


def compute_gradient(state, records):
    gradient = state["rng"].random(GRADIENT_LENGTH, np.float32)
    for record in records:
        state["applied_counts"][record["id"]] += 1
        factors = np.roll(state["weights"][:GRADIENT_LENGTH], len(record["text"]))
        gradient += np.float32(record["value"]) * factors
    return gradient


def apply_total(workload, rank, state, total):
    """Finish a step with the sum of all ranks' gradients. Return the step's output."""
    state["shared"] = state["shared"] * np.float32(0.5) + total
    weights = state["weights"]
    weights *= np.float32(1.7)
    weights += np.float32(xxhash.xxh32_intdigest(state["shared"]) / 2**32)
    weights -= np.floor(weights)
    if state["step"] % GROWTH_STEPS == 0:
        state["grown"] = np.concatenate([state["grown"], weights[:20_000]])
    state["step"] += 1
    mean_size = workload.output_bytes[rank]
    return state["rng"].bytes(int(state["rng"].exponential(mean_size))) + (
        total[:4].tobytes() if mean_size else b""
    )


def compute_state_digest(state):
    hasher = xxhash.xxh3_64(f"{state['step']} {state['rng'].bit_generator.state['state']}".encode())
    for name in ("frozen", "weights", "shared", "grown", "applied_counts"):
        hasher.update(np.ascontiguousarray(state[name]))
    return hasher.hexdigest()
