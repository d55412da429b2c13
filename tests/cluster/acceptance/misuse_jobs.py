"""Jobs that break a rule of the worker's interface."""

import itertools
import json

import numpy as np

import stepmark


def create_loader(epochs=1):
    return stepmark.Loader(
        stepmark.GeneratedDataset(lambda ids: ids, record_count=12), 1, epochs=epochs
    )


def catch_misuse(worker):
    errors = {}

    def attempt_call(name, call):
        try:
            call()
        except stepmark.UsageError as error:
            errors[name] = str(error)

    attempt_call("emit before", lambda: worker.emit(b"x"))
    attempt_call("finish before", worker.finish)
    attempt_call("state type", lambda: worker.steps(np.zeros(3), create_loader()))
    attempt_call("loader type", lambda: worker.steps({}, [1, 2]))
    first = None
    for batch in worker.steps({}, create_loader(), process_local=["first", "errors"]):
        first = first or batch
        if batch.step == 1:
            attempt_call("stale batch", lambda first=first: first.records)
            attempt_call("emit text", lambda: worker.emit("x"))
            attempt_call("steps inside", lambda: worker.steps({}, create_loader()))
    attempt_call("batch after", lambda: batch.ids)
    attempt_call("emit after", lambda: worker.emit(b"x"))
    attempt_call("steps after", lambda: worker.steps({}, create_loader()))
    print(json.dumps(errors))


def break_loop(worker):
    for batch in worker.steps({}, create_loader()):
        if batch.step == 2:
            break


def return_on_one_rank(worker):
    for batch in worker.steps({}, create_loader()):
        if batch.step == 2 and worker.rank == 1:
            return
        worker.all_reduce(1)


def collect_batches(worker):
    for batch in list(worker.steps({}, create_loader())):
        worker.all_reduce(len(batch.ids))


def collect_range(worker):
    state = {"total": 0}
    for step in list(worker.steps(state, range(22))):
        state["total"] += step


def look_ahead(worker):
    for batch, _ in itertools.pairwise(worker.steps({}, create_loader())):
        worker.all_reduce(len(batch.ids))


def omit_loop(worker):
    worker.all_reduce(1)


def mismatch_collectives(worker):
    for _ in worker.steps({}, create_loader()):
        (worker.all_gather if worker.rank else worker.all_reduce)(1)


def mismatch_shapes(worker):
    for _ in worker.steps({}, create_loader()):
        worker.all_reduce(np.zeros(2 + worker.rank))


def finish_on_one_rank(worker):
    for _ in worker.steps({}, create_loader()):
        worker.all_reduce(1)
        if worker.rank:
            worker.finish()


def mismatch_step_counts(worker):
    for _ in worker.steps({}, create_loader(epochs=1 + worker.rank)):
        pass


def search_without_matches(worker):
    state = {"matches": []}
    for step in worker.steps(state, range(5)):
        if step * step == 7:
            state["matches"].append(step)
    state["match_count"] = len(state["matches"])


def work_on_one_rank(worker):
    state = {"total": 0}
    for step in worker.steps(state, range(5)):
        state["total"] += step * (worker.rank == 0)
    state["total"] = worker.broadcast(state["total"])
