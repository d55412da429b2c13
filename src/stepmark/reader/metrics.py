"""Reads the committed values of Worker.log."""

from collections.abc import Collection, Iterator
from itertools import accumulate

from stepmark.protocol.metric_records import MetricRecord, iterate_records
from stepmark.quorum.record import Checkpoint, ControlRecord
from stepmark.reader.job import Job
from stepmark.reader.output import iterate_job_streams


def iterate_job_metrics(
    job: Job,
    record: ControlRecord,
    ranks: Collection[int],
    after: Checkpoint | None = None,
    accepts_loss: bool = False,
) -> Iterator[tuple[int, MetricRecord]]:
    """Yield the rank and the record of each call, in rank order and then in the order of calls."""
    for rank, offset, data in iterate_job_streams(job, record, ranks, after, accepts_loss):
        for metric_record in iterate_records(data, offset):
            yield rank, metric_record


def select_first_ranks(record: ControlRecord, max_bytes: int) -> tuple[list[int], bool]:
    """Return the first ranks whose streams fit into max_bytes, and whether others have one."""
    checkpoint = record.get_newest_checkpoint()
    sizes = {rank: n for rank, n in enumerate(checkpoint.output_sizes if checkpoint else ()) if n}
    totals = zip(sizes, accumulate(sizes.values()), strict=True)
    ranks = [rank for rank, total in totals if total <= max_bytes]
    return ranks, len(ranks) < len(sizes)
