"""Keeps rank 0's upload of one step from ending, in nodes whose PYTHONPATH has this directory.

$SLOW_UPLOAD_MARKER is created once the leader knows that rank 1's part of that step is durable.
"""

import math
import os
import sys
from pathlib import Path

SLOW_STEP = 40


def delay_upload():
    from stepmark.agent.transfers import Transfers

    original = Transfers.upload_part

    def upload_part(transfers, action, transfer):
        is_slow = (action.rank, action.snapshot.step, action.snapshot.held) == (0, SLOW_STEP, False)
        while is_slow and not transfer.cancelled.wait(0.05):
            transfer.total_bytes += 1
        return original(transfers, action, transfer)

    Transfers.upload_part = upload_part


def mark_durable_part():
    from stepmark.coordinator.checkpoint.attempt import CheckpointAttempt

    original = CheckpointAttempt.prepare_commit

    def prepare_commit(attempt, now, record, reports, may_commit):
        upload = attempt.find_durable_upload(reports[1])
        if upload and upload.snapshot.step == SLOW_STEP:
            Path(os.environ["SLOW_UPLOAD_MARKER"]).touch()
        return original(attempt, now, record, reports, may_commit)

    CheckpointAttempt.prepare_commit = prepare_commit


def prefer_adoption():
    """On a loaded machine, the leader may measure too short a time for the steps."""
    from stepmark.coordinator.checkpoint.adoption import Adoption

    Adoption.estimate_seconds = lambda _adoption: -math.inf


if sys.orig_argv[-1].endswith("/agent-0"):
    delay_upload()
elif sys.orig_argv[-1].endswith("/coordinator"):
    mark_durable_part()
    prefer_adoption()
