"""Large containers of small objects."""

import collections
import pickle

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.state import compute_state_digests
from stepmark.state.snapshot.format import decode_structure
from tests.unit.state.helpers import (
    check_job,
    list_lost_names,
    restore_copy,
    restore_state,
    take_snapshot,
)

SCALARS = st.none() | st.booleans() | st.integers() | st.floats() | st.text() | st.binary()
KEYS = st.text(max_size=2) | st.integers(0, 3) | st.tuples(st.integers(0, 3), st.binary(max_size=1))
VALUES = st.recursive(
    SCALARS | st.complex_numbers() | st.builds(np.float32),
    lambda items: st.lists(items) | st.lists(items).map(tuple) | st.dictionaries(KEYS, items),
    max_leaves=12,
)


def create_rows(count=1100):
    return [{"id": index, "pair": (index, [index])} for index in range(count)]


@settings(max_examples=100, derandomize=True, deadline=None, database=None)
@given(st.lists(VALUES, max_size=6), st.sampled_from([list, tuple, collections.deque, dict]))
def test_contents_keep_their_types_and_digests(values, cls):
    items = [*values, *range(1001), *values[:2]]
    state = [dict(enumerate(items)) if cls is dict else cls(items)]
    restored = restore_copy(state)
    assert repr(restored) == repr(state)
    assert compute_state_digests(restored) == compute_state_digests(state)


def test_plain_contents_need_no_nodes():
    assert len(decode_structure(take_snapshot([create_rows()])).nodes) < 20


def test_aliases_inside_and_outside_a_container_are_kept():
    rows = create_rows()
    rows[5], rows[7]["other"] = rows[4], rows[6]["pair"][1]
    rows, pair = restore_copy([rows, rows[9]["pair"]])
    assert rows[5] is rows[4] and rows[7]["other"] is rows[6]["pair"][1]
    assert pair[1] is rows[9]["pair"][1]


def test_items_of_a_shared_tuple_are_shared():
    first, second = restore_copy([tuple(create_rows())] * 2)
    assert first[3] is second[3]


def test_change_through_an_alias_of_an_item_names_its_container():
    def train(worker):
        rows, current = create_rows(), None
        for step in worker.steps({}):
            if step == 2:
                current.append(step)
            current = rows[step]["pair"][1]

    assert list_lost_names(train) == ["current", "rows"]


def test_variables_keep_referring_to_items():
    def train(worker):
        state = {"rows": create_rows()}
        rows = state["rows"]
        append, current = rows[3]["pair"][1].append, rows[20]
        for step in worker.steps(state):
            append(step)
            current["id"] += 7
            rows.insert(0, rows.pop())
        return repr(state)

    check_job(train, step_count=3)


def test_digest_depends_on_contents_and_not_on_outside_references():
    state = {"rows": create_rows()}
    expected, aliases = compute_state_digests(state), state["rows"][:]
    assert compute_state_digests(state) == expected
    for pair in ([8, [8]], (8.0, [8]), (8, [9])):
        changed = pickle.loads(pickle.dumps(state))
        changed["rows"][8]["pair"] = pair
        assert compute_state_digests(changed) != expected
    expected = compute_state_digests(state, 1, ["rows[8]/id"])
    aliases[8]["id"] = -1
    assert compute_state_digests(state, 1, ["rows[8]/id"]) == expected


def test_cycle_in_a_packed_list_is_restored():
    rows = create_rows()
    rows[8]["pair"][1].append(rows[8])
    restore_state(restored := [], take_snapshot([rows]), 1)
    assert restored[0][8]["pair"][1][-1] is restored[0][8]
    assert compute_state_digests(restored) == compute_state_digests([rows])


def test_replaced_key_of_a_large_dict_in_a_variable_is_named():
    def train(worker):
        recent = dict.fromkeys(map(str, range(300)))
        for step in worker.steps({}):
            del recent[next(iter(recent))]
            recent[f"step {step}"] = None

    assert list_lost_names(train) == ["recent"]


class CopyingTable:
    """Because of the iterator, only load_state_dict restores its attributes."""

    def __init__(self):
        self.rows, self.iterator = [[0] for _ in range(2000)], iter([0])

    def state_dict(self):
        return {"rows": self.rows}

    def load_state_dict(self, state_dict):
        self.rows = list(map(list, state_dict["rows"]))


def test_alias_follows_a_packed_item_that_load_state_dict_copies():
    def run_job(worker):
        for _ in worker.steps(state := {"table": CopyingTable()}):
            state.setdefault("best", state["table"].rows[1])[0] += 1
        return state["table"].rows[1]

    check_job(run_job)
