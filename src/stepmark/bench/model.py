"""The expected output of the synthetic job, computed in one process.

It uses the definition of the record order, but no loader, exchange, snapshot or storage code.
"""

from itertools import zip_longest

import numpy as np

from stepmark.bench import workload
from stepmark.bench.spec import JobSpec
from stepmark.data.generated import compute_layout
from stepmark.data.layout import IntArray
from stepmark.data.order.record_order import EpochOrder, compute_rank_range


def _compute_ids(spec: JobSpec, world_size: int) -> list[list[IntArray]]:
    """Return each batch's record ids, indexed by rank and then step."""
    layout = compute_layout(workload.create_dataset(spec))
    epoch_steps = workload.count_epoch_steps(spec, world_size)
    first_step = workload.count_skipped_steps(spec, world_size)
    end_step = first_step + spec.steps
    batches: list[list[IntArray]] = [[] for _ in range(world_size)]
    for epoch in range((end_step - 1) // epoch_steps + 1):
        order = EpochOrder(layout, spec.seed, epoch, layout.choose_window_blocks())
        start = max(0, first_step - epoch * epoch_steps) * spec.batch_size
        end = min(epoch_steps, end_step - epoch * epoch_steps) * spec.batch_size
        for rank in range(world_size):
            positions = compute_rank_range(spec.records, rank, world_size)[start:end]
            segments = order.compute_segments(positions)
            ids = np.concatenate([np.empty(0, np.int64), *(part.ids for part in segments)])
            batches[rank] += np.split(ids, range(spec.batch_size, end - start, spec.batch_size))
    return batches


def compute_expected_output(spec: JobSpec, world_size: int) -> bytes:
    ranks = range(world_size)
    ids = _compute_ids(spec, world_size)
    pattern = workload.create_exchange_pattern(spec)
    work_digest = workload.run_hash_rounds(spec.hash_rounds)
    chains = [workload.create_chain(rank) for rank in ranks]
    total_keys = [0] * world_size
    outputs = [bytearray() for _ in ranks]
    for step in range(spec.steps):
        for rank in ranks:
            records = workload.generate_records(ids[rank][step])
            chains[rank] = workload.extend_chain_with_batch(chains[rank], records, work_digest)
        scale, offset = map(sum, zip(*map(workload.derive_coefficients, chains), strict=True))
        total = workload.create_exchange_vector(pattern, scale, offset)
        sum_digest = workload.compute_vector_digest(total)
        for rank in ranks:
            chains[rank] = chain = workload.extend_chain_with_exchange(chains[rank], sum_digest)
            total_keys[rank] ^= workload.derive_key(chain)
            outputs[rank] += workload.format_step_line(spec, rank, step, ids[rank][step], chain)
    for rank in ranks:
        word_count = workload.count_state_words(spec, rank, world_size)
        outputs[rank] += workload.format_state_line(rank, total_keys[rank], word_count, 0)
    return b"".join(outputs)


def describe_difference(output: bytes, expected: bytes) -> str | None:
    """Return a description of the first line that differs, or None if none does."""
    pairs = zip_longest(output.splitlines(True), expected.splitlines(True), fillvalue=b"")
    for number, (line, expected_line) in enumerate(pairs, 1):
        if line != expected_line:
            return f"output line {number} is {line[:200]!r}, expected {expected_line[:200]!r}"
    return None
