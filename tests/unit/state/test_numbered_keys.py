"""Items under keys without a name are restored or named, also after the code has changed."""

import dataclasses
import enum

import numpy as np
import pytest

from tests.unit.state.helpers import LocalWorker, LostVariablesError


class Phase(enum.Enum):
    TRAIN = 1
    TEST = 2


@dataclasses.dataclass(frozen=True)
class Task:
    name: str


def train(worker, keys, added_count, new_order, has_aliases):
    is_resumed = worker.generation > 1
    worker.program = str(is_resumed)
    totals = {key: np.zeros(1) for key in keys[:: new_order if is_resumed else 1]}
    aliases = dict(totals) if has_aliases else totals
    for _ in worker.steps(
        {"added": [[] for _ in range(added_count * is_resumed)], "totals": totals}
    ):
        aliases[keys[0]] += 1
        aliases[keys[1]] += 10
    return [totals[key].item() for key in keys]


@pytest.mark.parametrize(
    "change",
    [
        *((list(Phase), count, 1) for count in range(1, 5)),
        ([Task("a"), Task("b")], 2, 1),
        (list(Phase), 0, -1),
    ],
)
def test_shifted_items_are_restored_and_their_aliases_are_named(change):
    assert LocalWorker(3, [1]).run_job(train, *change, False) == [3, 30]
    with pytest.raises(LostVariablesError, match="aliases"):
        LocalWorker(3, [1]).run_job(train, *change, True)


def test_aliases_stay_valid_if_the_change_shifts_no_item():
    assert LocalWorker(3, [1, 2]).run_job(train, list(Phase), 0, 1, True) == [3, 30]
