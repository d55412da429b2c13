"""Uneven random states, of which each step rewrites every byte after a fixed amount of work."""

import hashlib
import time

import numpy as np
import xxhash

import stepmark

STATE_BYTES = (40_000_000, 80_000_000, 120_000_000)
HASH_ROUNDS = 400
EMIT_STEPS = 20


def create_values(rank):
    return np.random.default_rng(rank).integers(0, 2**63, STATE_BYTES[rank] // 8, np.uint64)


def get_increment(step):
    return np.uint64(0x0101010101010101 * (1 + step % 200))


def format_line(step, values):
    return b"%d %x\n" % (step, xxhash.xxh3_64_intdigest(values))


def compute_expected_output(rank, step_count):
    values, lines = create_values(rank), []
    for start in range(0, step_count - EMIT_STEPS + 1, EMIT_STEPS):
        values += np.sum([get_increment(start + index) for index in range(EMIT_STEPS)])
        lines.append(format_line(start + EMIT_STEPS - 1, values))
    return b"".join(lines)


def train(worker):
    state = {"values": create_values(worker.rank)}
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=10**6)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1, seed=1)):
        if worker.rank == 0:
            with open(worker.args[0], "a") as log:
                log.write(f"{time.time()} {batch.step}\n")
        for _ in range(HASH_ROUNDS):
            hashlib.md5(bytes(256 << 10))
        worker.all_reduce(np.ones(1, np.float32))
        state["values"] += get_increment(batch.step)
        if (batch.step + 1) % EMIT_STEPS == 0:
            worker.emit(format_line(batch.step, state["values"]))
