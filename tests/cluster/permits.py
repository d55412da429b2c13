"""Lets a test's job take every requested checkpoint, however slow the commits are."""

from stepmark.worker.machine import WorkerPhase
from stepmark.worker.worker import get_session


def wait_for_permit(worker):
    """Call it in a step, so that a checkpoint at the end of that step is not skipped.

    The step after a snapshot cannot wait, because that snapshot's commit waits for the step.
    """
    session = get_session(worker)
    if session.machine.phase is not WorkerPhase.REFERENCE:
        session.wait_until(session.machine.has_unused_permit)
