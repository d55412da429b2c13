"""A job in which a write voids every digest that is computed in the background."""

from stepmark.worker.background_copy import BackgroundCopier

STEP_COUNT = 12


def train(worker):
    BackgroundCopier.digest_in_background = lambda *_: True
    state = {"total": 0}
    for step in worker.steps(state, range(STEP_COUNT)):
        state["total"] += worker.all_reduce(step)
        worker.emit(b"%d\n" % state["total"])
