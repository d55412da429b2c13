"""A resume gives a dataset's attributes the values that steps have left in them."""

import itertools
import random

import numpy as np
import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

from stepmark.errors import MismatchError  # noqa: E402
from tests.cluster.pytorch.loader_runs import EPOCH_STEPS, STEP_COUNT, Run  # noqa: E402


class Curriculum(torch.utils.data.Dataset):
    def __init__(self):
        self.scale, self.weights, self.offsets = 1, np.zeros(2), [0]
        self.generator, self.label = None, "short"

    def __len__(self):
        return 2 * EPOCH_STEPS

    def __getitem__(self, index):
        noise = self.generator.random() if self.generator else 0
        return self.scale * index + self.weights.sum() + sum(self.offsets) + len(self.label) + noise


def raise_scale_after_epoch(dataset, state, step):
    dataset.scale += (step + 1) % EPOCH_STEPS == 0


def change_array_in_place(dataset, state, step):
    dataset.weights += step % 3


def share_new_list_with_state(dataset, state, step):
    if step % 10 == 0:
        dataset.offsets = state["offsets"] = [step]
    state["offsets"].append(1)


def draw_in_evaluation(dataset, state, step):
    dataset.generator = dataset.generator or random.Random(0)
    dataset[step % 2]


def read_batches(change, resume_steps, **options):
    results, snapshot = [], None
    for step, end_step in itertools.pairwise([0, *resume_steps, STEP_COUNT]):
        dataset, arguments = Curriculum(), {"endless": options.get("num_workers", 0) == 2}
        run = Run({"dataset": dataset, **options}, step, snapshot, **arguments)
        results += run.read_until(end_step, lambda step: change(dataset, run.state, step))  # noqa: B023
        snapshot = run.snapshot
    return results


@pytest.mark.parametrize(
    ("change", "process_count"),
    [
        *((raise_scale_after_epoch, count) for count in range(3)),
        (change_array_in_place, 0),
        (share_new_list_with_state, 0),
        (draw_in_evaluation, 0),
    ],
)
def test_change_by_a_step_survives_resumes(change, process_count):
    options = {"num_workers": process_count, "shuffle": True}
    expected = read_batches(change, [], **options)
    assert read_batches(change, [7, 25, 26, 44, 50, 63], **options) == expected


def test_change_that_loader_processes_have_not_seen_is_refused():
    with pytest.raises(MismatchError, match=r"dataset\.weights"):
        read_batches(change_array_in_place, [12], num_workers=1)


def test_variable_that_only_reading_changes_hides_no_change_of_the_data():
    class CountingDataset(Curriculum):
        def __getitem__(self, index):
            self.scale += (value := index + offset) % 7
            return value

    offset = 0
    (run := Run({"dataset": CountingDataset()})).read_until(40)
    offset = 1
    with pytest.raises(MismatchError, match="has other records"):
        Run({"dataset": CountingDataset()}, 40, run.snapshot)


def test_long_string_is_not_stored():
    run = Run({"dataset": (dataset := Curriculum())})
    run.read_until(3, lambda step: setattr(dataset, "label", "possibly-a-signed-url"))
    assert b"possibly-a-signed-url" not in bytes(run.snapshot)
