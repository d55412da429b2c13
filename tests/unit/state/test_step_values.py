"""A snapshot keeps a step's small numeric data, unless a copy would differ from it."""

import math

import numpy as np
import pytest

from tests.unit.state.helpers import LocalWorker, check_job

torch = pytest.importorskip("torch")


def train(worker, create_value):
    state = {"array": np.ones(2), "tensor": torch.ones(2), "pair": ([1], 2), "results": []}
    for step in worker.steps(state):
        if step == 1:
            value = create_value(state)
        if step == 3:
            state["results"].append(repr(value))
    return state["results"]


@pytest.mark.parametrize(
    "create_value",
    [
        lambda _: {"loss": np.float32(0.1), "counts": [1, 2**70, None], 3: (0.5, True)},
        lambda _: {"validation/top5_accuracy": 0.5, "F1@10": 0.25},
        lambda state: [state["array"] / 3, np.zeros((0, 2), np.int8)],
        lambda state: {"loss": state["tensor"].mean(), "logits": state["tensor"].bfloat16()},
        lambda _: (torch.ones(2, requires_grad=True) * 2).sum().detach(),
    ],
)
def test_unshared_data_is_restored(create_value):
    check_job(train, create_value, step_count=4)


def store_view(state, value):
    state["view"] = value[:1]
    return value


@pytest.mark.parametrize(
    "create_value",
    [
        lambda state: state["array"],
        lambda state: [state["array"][:]],
        lambda state: state["pair"],
        lambda state: state["results"],
        lambda state: state["tensor"].detach(),
        lambda state: torch.from_numpy(state["array"]),
        lambda state: state["tensor"].numpy(),
        lambda state: store_view(state, np.ones(2)),
        lambda state: store_view(state, torch.ones(2)),
        lambda _: [[0]] * 2,
        lambda _: np.ones((2, 3), order="F"),
        lambda _: torch.ones(2, 3).T.clone(),
        lambda _: torch.ones(2, requires_grad=True),
        lambda _: {"ticket": "a secret"},
        lambda _: [{"sk-Zx81kQpLm2Vb7TyHc9Rw": 3}],
        lambda _: {"3f2b8c1e-9d4a-4e7b-a1c5-0b6d2e8f7a93": 3},
    ],
)
def test_other_data_is_not_restored(create_value):
    with pytest.raises(NameError):
        LocalWorker(4, [3]).run_job(train, create_value)


def test_named_nans_keep_their_identity():
    def run_job(worker):
        for step in worker.steps({}):
            if step == 1:
                score, scores = math.nan, {"recall": [np.nan, math.nan]}
        return score is math.nan, scores == {"recall": [np.nan, math.nan]}

    check_job(run_job, step_count=3)
