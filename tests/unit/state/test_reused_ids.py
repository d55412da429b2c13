"""An object that reuses the id of a freed part of a state_dict is no part of the state."""

import gc

import pytest

from tests.unit.state.helpers import check_job

torch = pytest.importorskip("torch")


class Holder:
    def __init__(self, weights):
        self.optimizer = torch.optim.SGD([{"params": [weight]} for weight in weights], 1.0)

    def state_dict(self):
        return {}

    def load_state_dict(self, _state_dict):
        pass


def test_temporary_state_dict_does_not_affect_the_check_of_variables():
    def train(worker):
        weights = [torch.nn.Parameter(torch.ones(1)) for _ in range(100)]
        constants = [[] for _ in range(20_000)]
        for _ in worker.steps(state := {"weights": weights, "holder": Holder(weights), "count": 0}):
            gc.collect(1)
            constants[:] = [[] for _ in constants]
            state["count"] += len(constants)
        return state["count"]

    check_job(train, step_count=2)
