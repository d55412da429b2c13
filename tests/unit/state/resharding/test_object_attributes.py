"""A function in `reshard` gets only an object's state_dict, so other changes must be refused."""

import pytest

from stepmark.errors import MismatchError
from tests.unit.state.resharding.resize_runs import resize_ranks, save_ranks

PHASE = "state/counter<attributes>/phase"


class Counter:
    def __init__(self):
        self.total, self.phase, self._words = 0, 0, {}

    def state_dict(self):
        return {"total": self.total, "words": self._words}

    def load_state_dict(self, state_dict):
        self.total, self._words = state_dict["total"], state_dict["words"]


class CounterWithPhase(Counter):
    def state_dict(self):
        return super().state_dict() | {"phase": self.phase}

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.phase = state_dict["phase"]


def update_counter(state, rank, _):
    counter = state["counter"]
    counter.total, counter._words[rank] = 2, 1
    if rank == 1:  # It equals a value of the state_dict, and only on a rank other than 0.
        counter.phase = 2


def resize_counters(counter_class, update_state=update_counter, **options):
    def create_state(*_):
        return {"counter": counter_class()}

    parts = save_ranks(2, create_state, update_state)
    functions = {"counter": lambda old: old[1]}
    states = resize_ranks(parts, 3, create_state, create_functions=lambda *_: functions, **options)
    return [vars(state["counter"]) for state in states]


@pytest.mark.parametrize(
    "update_state", [update_counter, lambda state, *_: delattr(state["counter"], "phase")]
)
def test_changed_attribute_outside_the_state_dict_is_refused(update_state):
    with pytest.raises(MismatchError, match=rf'changed: \["{PHASE}"\]'):
        resize_counters(Counter, update_state)


def test_attribute_in_the_state_dict_is_kept():
    assert resize_counters(CounterWithPhase) == [{"total": 2, "phase": 2, "_words": {1: 1}}] * 3


def test_attribute_in_process_local_starts_afresh():
    expected = [{"total": 2, "phase": 0, "_words": {1: 1}}] * 3
    assert resize_counters(Counter, process_local=[PHASE]) == expected
