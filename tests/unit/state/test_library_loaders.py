"""A library's data loader in the state has only its state_dict, which may omit its progress."""

import random

import pytest

from stepmark.state.variables.declarations import describe_remedy
from tests.unit.state.helpers import (
    LocalWorker,
    check_job,
    create_loop_state,
    list_lost_names,
    write_snapshot,
)

StatefulDataLoader = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader
NAME = "state/loader<position>"
PASS_NAME = "state/loader<partial pass>"


class NoisyDataset:
    def __init__(self):
        self.rng = random.Random(0)

    def __len__(self):
        return 4

    def __getitem__(self, index):
        return index + self.rng.random()


def read_batches(worker, create_loader, process_local=()):
    state = {"loader": create_loader(), "batches": []}
    steps = worker.steps(state, process_local=["iterator", *process_local])
    iterator = iter(state["loader"])
    for _ in steps:
        state["batches"].append(repr(next(iterator)))
    return state["batches"]


def test_generator_of_the_dataset_is_named():
    def validate(worker):
        state = {"loader": StatefulDataLoader(NoisyDataset(), batch_size=2), "total": 0.0}
        for _ in worker.steps(state):
            state["total"] += sum(batch.sum().item() for batch in state["loader"])

    assert list_lost_names(validate) == [NAME]
    assert "TorchLoader" in describe_remedy([NAME])


def test_shuffle_buffer_of_a_stream_is_named():
    def create_stream():
        dataset = pytest.importorskip("datasets").Dataset.from_dict({"id": range(100)})
        return dataset.to_iterable_dataset().shuffle(seed=0, buffer_size=10)

    assert list_lost_names(read_batches, create_stream) == [PASS_NAME, NAME]


def test_declared_loader_resumes_from_its_state_dict():
    check_job(read_batches, lambda: StatefulDataLoader(range(100), batch_size=2), [NAME, PASS_NAME])


def test_loader_that_supplies_the_batches_needs_no_declaration():
    loader = StatefulDataLoader(range(4))
    loop_state = create_loop_state({"loader": loader}, exempt=[loader])
    for _ in loop_state.wrap_batches(iter(loader)):
        write_snapshot(loop_state)
    assert loop_state.changed_names == []


def test_incomplete_pass_is_named():
    def validate(worker):
        state = {"loader": StatefulDataLoader(range(8), batch_size=2), "batches": []}
        for _ in worker.steps(state, process_local=[NAME]):
            state["batches"].append(next(iter(state["loader"])).tolist())

    assert list_lost_names(validate, kill_step=1) == [PASS_NAME]
    assert "out of `state`" in describe_remedy([PASS_NAME])


@pytest.mark.parametrize("is_saved", [True, False])
def test_complete_pass_and_pass_of_a_listed_loader_begin_at_the_first_batch(is_saved):
    def validate(worker):
        loader = StatefulDataLoader(range(8), batch_size=2)
        state = {"loader": loader if is_saved else None, "batches": []}
        for _ in worker.steps(state, process_local=[NAME if is_saved else "loader"]):
            state["batches"].append(next(iter(list(loader) if is_saved else loader)).tolist())
        return state["batches"]

    assert LocalWorker(4, [1, 2]).run_job(validate) == [[0, 1]] * 4
