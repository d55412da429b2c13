"""The dataset and the arithmetic of the audited job. Nothing here imports Stepmark."""

import numpy as np
import xxhash

GRADIENT_LENGTH = 256
GROWTH_STEPS = 16


def create_record(workload, record_id):
    mixed = xxhash.xxh3_64_intdigest(str(record_id).encode(), workload.seed)
    # Magnitudes span 2**20, so that a float32 sum depends on the order of its terms.
    value = (mixed % 2001 - 1000) / 7 * 2.0 ** ((mixed >> 16) % 21 - 10)
    return {"id": record_id, "value": value, "text": "é" * ((mixed >> 32) % 700)}


def tokenize_record(workload, record):
    """Return 1 to 8 tokens. A token identifies its record and its offset there."""
    return [record["id"] + i * workload.record_count for i in range(1 + len(record["text"]) % 8)]


def concatenate_tokens(workload, ids):
    return [token for i in ids for token in tokenize_record(workload, create_record(workload, i))]


def create_state(workload, rank):
    rng = np.random.default_rng([workload.seed, rank])
    length = workload.state_bytes[rank] // 4
    frozen_length = int(length * workload.frozen_fractions[rank])
    group_rng = np.random.default_rng([workload.seed, rank % workload.replica_group_count, 1])
    return {
        "step": 0,
        "rng": rng,
        "frozen": rng.random(frozen_length, np.float32),
        "weights": rng.random(length - frozen_length, np.float32),
        "shared": np.zeros(GRADIENT_LENGTH, np.float32),
        "replica": group_rng.random(workload.replica_bytes // 4, np.float32),
        "grown": np.zeros(0, np.float32),
        "applied_counts": np.zeros(workload.record_count, np.int32),
    }


def compute_gradient(state, records):
    gradient = state["rng"].random(GRADIENT_LENGTH, np.float32)
    for record in records:
        state["applied_counts"][record["id"] % len(state["applied_counts"])] += 1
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
    if workload.replica_bytes:
        _update_replica(workload, rank, state)
    if state["step"] % GROWTH_STEPS == 0:
        state["grown"] = np.concatenate([state["grown"], weights[:20_000]])
    state["step"] += 1
    mean_size = workload.output_bytes[rank]
    return state["rng"].bytes(int(state["rng"].exponential(mean_size))) + (
        total[:4].tobytes() if mean_size else b""
    )


def _update_replica(workload, rank, state):
    """In turn, each rank differs in one element, which no other rank's bytes may replace."""
    values = state["replica"][int(len(state["replica"]) * max(workload.frozen_fractions)) :]
    values += np.float32(xxhash.xxh32_intdigest(state["shared"]) / 2**32)
    values[len(values) // 2] = state["step"] % (workload.world_size + 2) == rank


def shuffle_ids(workload, epoch):
    return np.random.default_rng([workload.seed, epoch]).permutation(workload.record_count).tolist()


def split_evenly(items, count):
    shares = []
    for remaining_count in range(count, 0, -1):
        size = -(-len(items) // remaining_count)
        shares.append(items[:size])
        items = items[size:]
    return shares


def compute_state_digest(state):
    """The text before the hyphen covers only arrays and tensors, for comparison with an export."""
    arrays = _iterate_arrays({key: state[key] for key in state if key != "generations"})
    scalars = f"{state['step']} {state['rng'].bit_generator.state['state']}"
    return f"{compute_array_digest(arrays)}-{xxhash.xxh3_64_hexdigest(scalars.encode())}"


def compute_array_digest(arrays):
    digests = sorted(xxhash.xxh3_64_digest(np.ascontiguousarray(array)) for array in arrays)
    return xxhash.xxh3_64_hexdigest(b"".join(digests))


def _iterate_arrays(value):
    """Of a ZeRO optimizer, a DTensor and a saved shard, only this rank's share counts."""
    value = getattr(value, "optim", getattr(value, "local", value))
    if hasattr(value, "to_local"):
        value = value.to_local()
    if hasattr(value, "state_dict"):
        value = value.state_dict()
    if isinstance(value, dict):
        for item in value.values():
            yield from _iterate_arrays(item)
    elif hasattr(value, "shape"):
        yield value.detach().numpy() if hasattr(value, "detach") else value
