"""Reads a rank's state from a checkpoint."""

import os
from contextlib import closing
from pathlib import Path
from typing import Any

from stepmark.parts.layout import split_part
from stepmark.reader.job import Job
from stepmark.reader.retention import keep_readable
from stepmark.state import read_state


def read_rank_state(job: Job, rank: int, step: int | None) -> Any:
    with keep_readable(job, job.get_view().find_checkpoint(step).step):
        state, _, _ = split_part(job.read(lambda view: view.read_part(rank, step)))
    return read_state(state)


def load_state(run_dir: str | os.PathLike[str], rank: int = 0, step: int | None = None) -> Any:
    """Return rank's state in the checkpoint of step, by default the newest. No job need be running.

    An object with `state_dict` is returned as that dict.
    """
    with closing(Job.open_directory(Path(run_dir))) as job:
        return read_rank_state(job, rank, step)
