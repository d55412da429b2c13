"""The failure-free result of a workload, computed in one process.

Only each epoch's permutation of the ids comes from Stepmark, from a loader that never restarts.
The records, their division into ranks and steps, and the order of the sums are computed here.
"""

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
    ranks = [RankModel([computation.compute_state_digest(s)], [0], bytearray(), []) for s in states]
    for order in _read_epoch_orders(workload, directory):
        shares = _split_evenly(order, workload.world_size)
        for step in range(workload.steps_per_epoch):
            gradients = []
            for model, state, share in zip(ranks, states, shares, strict=True):
                model.ids.append(share[step * workload.batch_size :][: workload.batch_size])
                records = [computation.create_record(workload, i) for i in model.ids[-1]]
                gradients.append(computation.compute_gradient(state, records))
            total = _sum_in_rank_order(gradients)
            for rank, (model, state) in enumerate(zip(ranks, states, strict=True)):
                model.output += computation.apply_total(workload, rank, state, total)
                model.output_sizes.append(len(model.output))
                model.state_digests.append(computation.compute_state_digest(state))
    return Model(workload, ranks)


def _read_epoch_orders(workload, directory):
    context = InputContext(0, 1, directory / "model-cache", lambda value: [value], lambda *_: None)
    with closing(create_loader(workload, directory, workload.record_count)) as loader:
        loader.open(context)
        loader.start(0, None)
        return [loader.fetch_batch().ids.tolist() for _ in range(EPOCH_COUNT)]


def _split_evenly(items, count):
    shares = []
    for remaining_count in range(count, 0, -1):
        size = -(-len(items) // remaining_count)
        shares.append(items[:size])
        items = items[size:]
    return shares


def _sum_in_rank_order(terms):
    """Fold the ranks above the largest power of two onto the lowest, then add adjacent pairs."""
    size = 1 << (len(terms).bit_length() - 1)
    terms = [terms[i] + terms[i + size] if i + size < len(terms) else terms[i] for i in range(size)]
    while len(terms) > 1:
        terms = [terms[i] + terms[i + 1] for i in range(0, len(terms), 2)]
    return terms[0]
