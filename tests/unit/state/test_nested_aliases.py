"""An object inside an unchanged attribute keeps its references to other values of the state."""

import copy

import numpy as np
import pytest

from tests.unit.state.helpers import check_job


class Inner:
    def __init__(self, weights):
        self.weights = weights

    def state_dict(self):
        return {"weights": self.weights.copy()}

    def load_state_dict(self, state_dict):
        self.weights = state_dict["weights"]


class DelegatingOuter:
    def __init__(self, weights):
        self.inner = Inner(weights)

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state_dict):
        self.inner.load_state_dict(state_dict)


class RecreatingOuter(DelegatingOuter):
    def load_state_dict(self, state_dict):
        self.inner = Inner(self.inner.weights)


class SharingOuter(DelegatingOuter):
    """Its load_state_dict creates the shared value anew, and passes that to the inner object."""

    def __init__(self, weights):
        super().__init__(weights)
        self.weights = weights

    def state_dict(self):
        return {"weights": self.weights}

    def load_state_dict(self, state_dict):
        self.weights = self.inner.weights = copy.copy(state_dict["weights"])


class UnsavedSharingOuter(SharingOuter):
    """Because of the iterator, only load_state_dict restores its attributes."""

    def __init__(self, weights):
        super().__init__(weights)
        self.iterator = iter([0])


@pytest.mark.parametrize("create_weights", [np.array, list])
@pytest.mark.parametrize("outer_class", [DelegatingOuter, RecreatingOuter, SharingOuter])
def test_nested_object_keeps_sharing_an_entry_of_the_state(outer_class, create_weights):
    def run_job(worker):
        weights = create_weights([0])
        for _ in worker.steps(state := {"outer": outer_class(weights), "weights": weights}):
            weights[0] += 1
        return state["outer"].inner.weights[0]

    check_job(run_job)


@pytest.mark.parametrize("create_weights", [np.array, list])
@pytest.mark.parametrize("outer_class", [SharingOuter, UnsavedSharingOuter])
def test_nested_object_keeps_sharing_a_value_that_the_load_creates(outer_class, create_weights):
    def run_job(worker):
        for _ in worker.steps(state := {"outer": outer_class(create_weights([0]))}):
            state["outer"].weights[0] += 1
        return state["outer"].inner.weights[0]

    check_job(run_job)
