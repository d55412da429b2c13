"""Reads a rank's state from a checkpoint."""

import os
import warnings
from contextlib import closing
from typing import Any

from stepmark.parts.layout import split_part
from stepmark.protocol.lost_variables import describe_lost_variables
from stepmark.reader.archive import open_location
from stepmark.reader.job import Job
from stepmark.reader.modules import UnwrappingBuilder
from stepmark.reader.retention import keep_readable
from stepmark.reader.shards import merge_shards
from stepmark.reader.view import CommittedView
from stepmark.state import read_state


def read_rank_state(job: Job, rank: int, step: int | None) -> Any:
    with keep_readable(job), keep_readable(job, job.get_view().find_checkpoint(step).step):
        state, _, _ = split_part(job.read(lambda view: view.read_part(rank, step)))
    return read_state(state)


def read_merged_state(job: Job, rank: int, step: int | None) -> Any:
    def merge_parts(view: CommittedView) -> Any:
        """All parts come from one view, and so from one checkpoint."""
        return merge_shards(
            lambda peer: read_state(split_part(view.read_part(peer, step))[0], UnwrappingBuilder),
            rank,
        )

    with keep_readable(job), keep_readable(job, job.get_view().find_checkpoint(step).step):
        return job.read(merge_parts)


def load_state(
    run_dir: str | os.PathLike[str], rank: int = 0, step: int | None = None, *, merge: bool = False
) -> Any:
    """Return rank's state in the checkpoint of step, by default the newest.

    run_dir may also be the directory or the URL of an archive. No job need be running, but the
    run directory of a job on many machines is readable only while its nodes are up.
    An object with `state_dict` is returned as that dict. With `merge`, DTensors and ZeRO optimizer
    states are whole, and a module's keys lack the prefixes of DDP and `torch.compile`.
    """
    with closing(open_location(run_dir)) as job:
        job.check_step(step)
        if lost_variables := job.get_view().record.diagnostics.lost_variables:
            warnings.warn(describe_lost_variables(lost_variables), stacklevel=2)
        return (read_merged_state if merge else read_rank_state)(job, rank, step)
