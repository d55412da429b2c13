"""Checks of what the job's program sees: its records, and its variables that refer to `state`."""

import random
from collections import Counter
from itertools import accumulate

from tests.audit import computation
from tests.audit.history import select_events
from tests.audit.job import RARE_READ_STEPS, RECENT_ID_COUNT
from tests.audit.registry import register_check
from tests.audit.scenario import EPOCH_COUNT, MIX_WEIGHTS
from tests.audit.timeline import compute_lineage, find_lineage_steps


@register_check
def check_variables_restored(scenario, history, model):
    """The variables affect no state, collective or output, so the replay check cannot see them."""
    expected = [list(_compute_variables(rank, r.ids)) for rank, r in enumerate(model.ranks)]
    for event in select_events(history, "apply"):
        if event["variables"] != (variables := expected[event["rank"]][event["step"]]):
            yield f"expected the variables {variables}: {event}"


def _compute_variables(rank, batches):
    rng = random.Random(rank)
    for step, ids in enumerate(accumulate(batches)):
        yield {
            "index": step,
            "draw": rng.random(),
            "id_sum": sum(ids),
            "recent_ids": ids[-RECENT_ID_COUNT:],
            "record_count": len(ids),
            "odd_id_count": None if step % RARE_READ_STEPS else sum(i % 2 for i in ids),
        }


@register_check
def check_exactly_once(scenario, history, model):
    """It uses neither the model's record order nor a loader."""
    if not select_events(history, "final_reads"):
        return []
    workload = scenario.workload
    lineage = compute_lineage(find_lineage_steps(history), workload.step_count)
    applies = [e for e in select_events(history, "apply") if e["generation"] == lineage[e["step"]]]
    if workload.composition == "single":
        return _check_epochs(workload, applies)
    streams = [[] for _ in range(workload.world_size)]
    for event in sorted(applies, key=lambda event: event["step"]):
        streams[event["rank"]] += event["ids"]
    return (_check_packing if workload.composition == "packed" else _check_mix)(workload, streams)


def _check_epochs(workload, applies):
    counts = Counter((event["epoch"], record_id) for event in applies for record_id in event["ids"])
    counts.subtract((e, i) for e in range(EPOCH_COUNT) for i in range(workload.record_count))
    for (epoch, record_id), excess in counts.items():
        if excess:
            yield f"record {record_id} was applied {excess + 1} times in epoch {epoch}"


def _check_packing(workload, token_streams):
    """Each rank's tokens are those of whole documents. A document's first token is its id."""
    streams = [[t for t in tokens if t < workload.record_count] for tokens in token_streams]
    for rank, (tokens, ids) in enumerate(zip(token_streams, streams, strict=True)):
        if tokens != computation.concatenate_tokens(workload, ids)[: len(tokens)]:
            yield f"rank {rank} skipped or repeated tokens of a document"
    yield from _check_mix(workload, streams)


def _check_mix(workload, streams):
    """Each dataset has its weight, and repeats a record only after the ranks have used all."""
    rows = list(zip(*streams, strict=False))
    for id_range, weight in zip(workload.mixed_id_ranges, MIX_WEIGHTS, strict=True):
        counts = Counter()
        for position, row in enumerate(rows):
            counts.update(record_id for record_id in row if record_id in id_range)
            epoch_count = -(-counts.total() // len(id_range))
            if repeated := [record_id for record_id in row if counts[record_id] > epoch_count]:
                yield f"records {repeated} repeat at position {position}, within one epoch"
        expected = len(rows) * len(streams) * weight / sum(MIX_WEIGHTS)
        if abs(counts.total() - expected) > len(streams):
            yield f"{counts.total()} records are from {id_range}, expected {expected}"
