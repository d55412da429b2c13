"""The failure-free result of a workload, computed in one process.

Only the order of the ids comes from Stepmark, from a loader that never restarts. The records, their
packing, their division into steps, and the order of the sums are computed here.
"""

import random
from contextlib import closing
from dataclasses import dataclass
from itertools import chain

from stepmark.data.source import InputContext
from tests.audit import computation, inputs
from tests.audit.scenario import EPOCH_COUNT, SEQUENCE_LENGTH, Workload


@dataclass
class RankModel:
    state_digests: list[str]
    """Indexed by the count of completed steps, as is output_sizes."""
    output_sizes: list[int]
    output: bytearray
    ids: list[list[int]]


@dataclass
class Model:
    workload: Workload
    ranks: list[RankModel]


def compute_model(workload, directory):
    states = [computation.create_state(workload, rank) for rank in range(workload.world_size)]
    networks = None
    if workload.framework != "numpy":
        from tests.audit.network import ReferenceNetworks  # The import of torch takes seconds.

        networks = ReferenceNetworks(workload, states)
    ranks = [RankModel([computation.compute_state_digest(s)], [0], bytearray(), []) for s in states]
    for step_ids in _list_batch_ids(workload, directory):
        batches = [[computation.create_record(workload, i) for i in ids] for ids in step_ids]
        total = _sum_in_rank_order(list(map(computation.compute_gradient, states, batches)))
        losses = networks.run_step(batches, _sum_in_rank_order) if networks else None
        for rank, (model, state) in enumerate(zip(ranks, states, strict=True)):
            model.ids.append(step_ids[rank])
            model.output += losses[rank] if losses else b""
            model.output += computation.apply_total(workload, rank, state, total)
            model.output_sizes.append(len(model.output))
            model.state_digests.append(computation.compute_state_digest(state))
    return Model(workload, ranks)


def _list_batch_ids(workload, directory):
    """Return the record ids, or the tokens, by step and rank."""
    size, step_count = workload.batch_size, workload.step_count
    if workload.composition == "single":
        orders, step_count = _read_epoch_orders(workload, directory), workload.steps_per_epoch
        epochs = [computation.split_evenly(order, workload.world_size) for order in orders]
    else:
        shares = [_read_mixed_ids(workload, directory, r) for r in range(workload.world_size)]
        if workload.composition == "packed":
            shares = [computation.concatenate_tokens(workload, share) for share in shares]
            size *= SEQUENCE_LENGTH
        epochs = [shares]
    return [
        [share[step * size : (step + 1) * size] for share in shares]
        for shares in epochs
        for step in range(step_count)
    ]


def _create_context(directory, rank=0, world_size=1):
    cache_directory = directory / "model-cache"
    return InputContext(
        rank, world_size, cache_directory, lambda value: [value], lambda *_: None, is_local=True
    )


def _read_batches(workload, directory, context, batch_size, batch_count):
    dataset = inputs.create_dataset(workload, directory)
    with closing(inputs.create_loader(workload, dataset, batch_size)) as loader:
        loader.open(context)
        loader.start(0, None)
        return [loader.fetch_batch().ids.tolist() for _ in range(batch_count)]


def _read_mixed_ids(workload, directory, rank):
    """Return enough documents even if each has one token."""
    context = _create_context(directory, rank, workload.world_size)
    count = workload.step_count * workload.batch_size * SEQUENCE_LENGTH
    (ids,) = _read_batches(workload, directory, context, count, 1)
    return [workload.mixed_id_ranges[i % 2][i // 2] for i in ids]


def _read_epoch_orders(workload, directory):
    context = _create_context(directory)
    if workload.draws_in_loader:
        return _read_drawn_orders(workload, context)
    if workload.framework == "ddp":
        return [computation.shuffle_ids(workload, epoch) for epoch in range(EPOCH_COUNT)]
    # Only with plain JSONL is the order the same for every count of ranks.
    world_size, orders = 1 if workload.file_format == "jsonl" else workload.world_size, []
    for rank in range(world_size):
        context = _create_context(directory, rank, world_size)
        orders.append(
            _read_batches(workload, directory, context, workload.record_count, EPOCH_COUNT)
        )
    return [list(chain.from_iterable(shares)) for shares in zip(*orders, strict=True)]


def _read_drawn_orders(workload, context):
    import torch

    from tests.audit.torch_job import create_torch_loader

    orders = [[] for _ in range(EPOCH_COUNT)]
    for rank in range(workload.world_size):
        torch.manual_seed(workload.seed + 1 + rank)  # As in the job; it seeds loader processes.
        with closing(create_torch_loader(workload, rank)) as loader:
            loader.open(context)
            loader.start(0, None)
            for _ in range(loader.get_step_count()):
                batch = loader.fetch_batch()
                orders[batch.epoch] += [record["id"] for record in batch.records]
                random.random()  # As in each step of the job.
    return orders


def _sum_in_rank_order(terms):
    """Fold the ranks above the largest power of two onto the lowest, then add adjacent pairs."""
    size = 1 << (len(terms).bit_length() - 1)
    terms = [terms[i] + terms[i + size] if i + size < len(terms) else terms[i] for i in range(size)]
    while len(terms) > 1:
        terms = [terms[i] + terms[i + 1] for i in range(0, len(terms), 2)]
    return terms[0]
