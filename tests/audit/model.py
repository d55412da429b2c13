"""The failure-free result of a workload, computed in one process.

Only each epoch's permutation of the ids comes from Stepmark, from a loader that never restarts.
The records, their division into ranks and steps, and the order of the sums are computed here.
"""

import random
from contextlib import closing
from dataclasses import dataclass

from stepmark.data.source import InputContext
from tests.audit import computation
from tests.audit.job import create_loader
from tests.audit.scenario import EPOCH_COUNT, Workload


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
    for order in _read_epoch_orders(workload, directory):
        shares = computation.split_evenly(order, workload.world_size)
        for step in range(workload.steps_per_epoch):
            gradients, batches = [], []
            for model, state, share in zip(ranks, states, shares, strict=True):
                model.ids.append(share[step * workload.batch_size :][: workload.batch_size])
                records = [computation.create_record(workload, i) for i in model.ids[-1]]
                batches.append(records)
                gradients.append(computation.compute_gradient(state, records))
            total = _sum_in_rank_order(gradients)
            losses = networks.run_step(batches, _sum_in_rank_order) if networks else None
            for rank, (model, state) in enumerate(zip(ranks, states, strict=True)):
                model.output += losses[rank] if losses else b""
                model.output += computation.apply_total(workload, rank, state, total)
                model.output_sizes.append(len(model.output))
                model.state_digests.append(computation.compute_state_digest(state))
    return Model(workload, ranks)


def _read_epoch_orders(workload, directory):
    context = InputContext(0, 1, directory / "model-cache", lambda value: [value], lambda *_: None)
    if workload.draws_in_loader:
        return _read_drawn_orders(workload, context)
    if workload.framework == "ddp":
        return [computation.shuffle_ids(workload, epoch) for epoch in range(EPOCH_COUNT)]
    with closing(create_loader(workload, directory, workload.record_count)) as loader:
        loader.open(context)
        loader.start(0, None)
        return [loader.fetch_batch().ids.tolist() for _ in range(EPOCH_COUNT)]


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
