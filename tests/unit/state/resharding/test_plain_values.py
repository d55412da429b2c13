"""Values without PyTorch: replicated keys, the job's functions and the global generators."""

import dataclasses
import random
from collections import Counter, defaultdict, deque

import numpy as np
import pytest

from stepmark.errors import MismatchError, UsageError
from stepmark.state.resharding.request import check_reshard_functions
from tests.unit.state.resharding.resize_runs import resize_ranks, save_ranks

ROW_COUNT = 1000
WHOLE_TABLE = np.arange(ROW_COUNT * 64.0).reshape(ROW_COUNT, 64)


@dataclasses.dataclass
class Statistics:
    total: float = 0.0
    counts: dict = dataclasses.field(default_factory=dict)


class Accumulator:
    def __init__(self):
        self.total = 0

    def state_dict(self):
        return {"total": self.total}

    def load_state_dict(self, state_dict):
        self.total = state_dict["total"]


def create_replicated_state(*_):
    weights = np.zeros((300, 100))
    return {"weights": weights, "row": weights[3], "extra": {"statistics": Statistics()}}


def update_replicated_state(state, *_):
    state["weights"] += np.arange(100)
    state["extra"]["statistics"].total = float("nan")
    state["extra"] |= {"words": {"a", "é"}, "many": dict.fromkeys(range(50_000), 1.5)}


def get_rows(rank, world_size):
    return range(ROW_COUNT * rank // world_size, ROW_COUNT * (rank + 1) // world_size)


@pytest.mark.parametrize(("old_count", "new_count"), [(4, 3), (3, 6), (1, 2), (5, 1)])
def test_replicated_keys_are_copied_in_place(old_count, new_count):
    parts = save_ranks(old_count, create_replicated_state, update_replicated_state)
    keys = ["weights", "row", "extra"]
    for state in resize_ranks(parts, new_count, create_replicated_state, replicated_keys=keys):
        assert np.array_equal(state["weights"], np.tile(np.arange(100), (300, 1)))
        assert np.shares_memory(state["row"], state["weights"])
        assert np.isnan(state["extra"]["statistics"].total)
        assert state["extra"]["words"] == {"a", "é"}
        assert state["extra"]["many"] == dict.fromkeys(range(50_000), 1.5)


def test_equal_values_are_refused_unless_declared():
    def create_state(*_):
        return {"weights": np.zeros(3), "log": {"count": 0, "loss": 0.0}, "seen": [], "a": {"b": 1}}

    parts = save_ranks(4, create_state, lambda state, *_: state["log"].update(count=240))
    with pytest.raises(MismatchError) as refusal:
        resize_ranks(parts, 3, create_state, replicated_keys=["weights", "log/loss"])
    assert "from 4 to 3 at step 7" in str(refusal.value)
    assert "state key 'log/count', 'seen', 'a'." in str(refusal.value)
    assert 'replicated_keys=["weights", "log/loss", "log/count", "seen", "a"]' in str(refusal.value)


@pytest.mark.parametrize(
    ("change", "path"),
    [
        (lambda state: state["weights"].__setitem__((299, 99), -1), "weights"),
        (lambda state: state["extra"]["many"].__setitem__(49_999, 2.5), "extra/many"),
        (lambda state: state["extra"]["words"].add("c"), "extra/words"),
        (lambda state: setattr(state["extra"]["statistics"], "total", 0), "extra/statistics/total"),
        (lambda state: state["extra"].update(late=1), "extra/late"),
        (lambda state: state.update(late=1), "late"),
        (lambda state: state.update(row=state["row"].astype(np.float32)), "row"),
    ],
)
def test_difference_on_one_old_rank_is_refused_by_key(change, path):
    def run_steps(state, rank, _):
        update_replicated_state(state)
        if rank == 3:
            change(state)

    parts = save_ranks(4, create_replicated_state, run_steps)
    with pytest.raises(MismatchError, match=f"key '{path}' differs between the old ranks 0 and 3"):
        resize_ranks(parts, 2, create_replicated_state, replicated_keys=["weights", "row", "extra"])


def test_functions_repartition_values_of_each_rank():
    initial_states = {}

    def create_state(rank, _):
        state = {
            "shared": {"step": np.zeros(2), "count": 0},
            "words": Counter(),
            "groups": defaultdict(lambda: [0]),
            "generator": np.random.default_rng(rank),
            "accumulator": Accumulator(),
            "statistics": Statistics(),
        }
        initial_states[rank] = dict(state)
        return state

    def run_steps(state, rank, world_size):
        state["shared"]["step"] += 1
        state["shared"]["count"] = state["accumulator"].total = 240
        state["words"].update(range(rank, 5000, world_size))
        state["groups"][rank][0] += 1
        state["statistics"].total = rank

    def create_functions(rank, world_size):
        def select_words(old):
            return {k: n for c in old for k, n in c.items() if k % world_size == rank}

        return {
            "shared/count": lambda old: sum(old) if rank == 0 else 0,
            "words": select_words,
            "groups": lambda old: old[-1],
            "generator": lambda old: np.random.default_rng([old[0].integers(99), rank]),
            "accumulator": lambda old: {"total": sum(value["total"] for value in old)},
            "statistics": lambda old: Statistics(sum(value.total for value in old)),
            "absent": lambda _: pytest.fail("the checkpoint lacks this key"),
        }

    parts = save_ranks(4, create_state, run_steps)
    options = {"replicated_keys": ["shared"], "create_functions": create_functions}
    for rank, state in enumerate(resize_ranks(parts, 3, create_state, **options)):
        assert all(value is initial_states[rank][key] for key, value in state.items())
        assert state["shared"]["count"] == (0 if rank else 960)
        assert state["shared"]["step"].tolist() == [1, 1]
        assert state["words"] == Counter(range(rank, 5000, 3))
        assert (state["groups"][3], state["groups"]["new"]) == ([1], [0])
        seed = [np.random.default_rng(0).integers(99), rank]
        assert state["generator"].random() == np.random.default_rng(seed).random()
        assert (state["accumulator"].total, state["statistics"].total) == (960, 6)


def create_table(rank, world_size):
    return {"table": np.zeros((len(get_rows(rank, world_size)), 64))}


def fill_table(state, rank, world_size):
    state["table"][:] = WHOLE_TABLE[get_rows(rank, world_size)]


def test_read_rows_reads_only_those_rows():
    parts = save_ranks(4, create_table, fill_table)

    def create_functions(rank, world_size):
        def read_table(old):
            rows, blocks, start = get_rows(rank, world_size), [], 0
            for old_rank in range(len(old)):
                bounds = max(rows.start - start, 0), max(rows.stop - start, 0)
                blocks.append(old.read_rows(old_rank, *bounds))
                start += old.get_shape(old_rank)[0]
            return np.concatenate(blocks)

        return {"table": read_table}

    def check_rank(state, rank, world_size):
        assert np.array_equal(state["table"], WHOLE_TABLE[get_rows(rank, world_size)])
        assert sum(parts.read_sizes) < WHOLE_TABLE.nbytes / 2

    resize_ranks(parts, 6, create_table, create_functions=create_functions, read_result=check_rank)


@pytest.mark.parametrize("is_packed", [False, True])
def test_read_entries_selects_entries_and_reads_no_other_array(is_packed):
    def create_buckets(rank, world_size):
        if is_packed:
            return {index: -index for index in range(rank, 6000, world_size)}
        return {("bucket", index): np.full(10_000, index) for index in range(rank, 24, world_size)}

    def fill_buckets(state, rank, world_size):
        state["table"]["buckets"] = create_buckets(rank, world_size)

    def create_functions(rank, world_size):
        def select_buckets(old):
            keys, buckets = create_buckets(rank, world_size).keys(), {}
            for old_rank in range(len(old)):
                buckets |= old.read_entries(old_rank, keys, ["buckets"])
            with pytest.raises(UsageError, match=r"'table' of old rank 0 has a list at path=\['n"):
                old.read_entries(0, keys, ["names"])
            with pytest.raises(KeyError, match="missing"):
                old.read_entries(0, keys, ["missing"])
            return {"buckets": buckets} | old.read_entries(0, ["names"])

        return {"table": select_buckets}

    def check_rank(state, rank, world_size):
        expected = {"buckets": create_buckets(rank, world_size), "names": ["a"]}
        np.testing.assert_equal(state["table"], expected)
        assert sum(parts.read_sizes) < 8 * 240_000 / 2

    def create_state(*_):
        return {"table": {"names": ["a"]}}

    parts = save_ranks(2, create_state, fill_buckets)
    resize_ranks(parts, 3, create_state, create_functions=create_functions, read_result=check_rank)


def test_result_of_another_shape_is_refused_only_for_an_array_that_steps_update_in_place():
    options = {"create_functions": lambda *_: {"table": lambda old: old[0]}}
    with pytest.raises(MismatchError, match=r"shape \(250, 64\), but .* shape \(333, 64\)"):
        resize_ranks(save_ranks(4, create_table, fill_table), 3, create_table, **options)
    parts = save_ranks(4, create_table, lambda state, *_: state.update(table=np.ones(5)))
    for state in resize_ranks(parts, 3, create_table, **options):
        assert state["table"].tolist() == [1] * 5


def test_changed_program_does_not_compare_the_initial_values_of_resharded_keys():
    def create_state(rank, world_size):
        return {"offset": rank + world_size, "owners": [rank] * world_size}

    parts = save_ranks(4, create_state, lambda state, *_: state.update(offset=-1))
    functions = {"offset": sum, "owners": lambda old: old[1]}
    states = resize_ranks(
        parts, 3, create_state, create_functions=lambda *_: functions, program="changed"
    )
    assert states == [{"offset": -4, "owners": [1] * 4}] * 3


def test_key_path_inside_an_object_is_refused():
    def create_state(*_):
        return {"accumulator": Accumulator()}

    parts = save_ranks(2, create_state, lambda *_: None)
    with pytest.raises(MismatchError, match="a function for all of 'accumulator'"):
        resize_ranks(parts, 3, create_state, create_functions=lambda *_: {"accumulator/total": sum})


@pytest.mark.parametrize("reshard", [sum, {"a": 1}, {"": sum}, {"a": sum, "a/b": sum}])
def test_invalid_functions_are_refused(reshard):
    with pytest.raises(UsageError, match="reshard"):
        check_reshard_functions(reshard)


@pytest.mark.parametrize(
    ("old_count", "new_count", "expected"),
    [(4, 6, "4 old ranks have 2"), (4, 2, "4 old ranks have 2"), (2, 6, "6 new ranks have 3")],
)
def test_generator_that_pairs_of_ranks_share_needs_a_function(old_count, new_count, expected):
    def create_state(rank, _):
        random.seed(rank // 2)
        return {}

    def create_functions(rank, _):
        return {"<random generator>": lambda seed: seed + rank // 2}

    def draw_number(*_):
        return random.random()

    parts = save_ranks(old_count, create_state, draw_number)
    with pytest.raises(MismatchError, match=f'{expected} different states.*"<random generator>"'):
        resize_ranks(parts, new_count, create_state)
    options = {"create_functions": create_functions, "read_result": draw_number}
    numbers = resize_ranks(parts, new_count, create_state, **options)
    assert numbers[::2] == numbers[1::2]
    initial_numbers = {random.Random(group).random() for group in range(3)}
    assert len(set(numbers) - initial_numbers) == new_count // 2
    assert resize_ranks(parts, new_count, create_state, **options) == numbers


def test_function_of_a_generator_must_return_an_integer():
    parts = save_ranks(2, lambda *_: {}, lambda *_: None)
    functions = {"<numpy generator>": lambda _: None}
    with pytest.raises(UsageError, match="must return an integer, got None"):
        resize_ranks(parts, 3, lambda *_: {}, create_functions=lambda *_: functions)


def test_function_may_seed_a_global_generator():
    def create_state(rank, _):
        random.seed(rank)
        return {"seed": 0}

    def create_functions(rank, _):
        return {"seed": lambda _: random.seed(rank // 2)}

    parts = save_ranks(4, create_state, lambda *_: None)
    options = {"create_functions": create_functions, "read_result": lambda *_: random.random()}
    expected = [random.Random(rank // 2).random() for rank in range(6)]
    assert resize_ranks(parts, 6, create_state, **options) == expected


@pytest.mark.parametrize("old_count", [1, 4])
def test_only_generators_that_differ_between_ranks_are_reseeded(old_count):
    def create_state(rank, _):
        random.seed(5)
        np.random.seed(rank)
        return {}

    def draw_numbers(*_):
        return random.random(), np.random.random()

    parts = save_ranks(old_count, create_state, draw_numbers)
    results = resize_ranks(parts, 6, create_state, read_result=draw_numbers)
    reference = random.Random(5)
    assert {result[0] for result in results} == {[reference.random() for _ in range(2)][1]}
    old_numbers = {number for r in range(6) for number in np.random.RandomState(r).random(2)}
    assert len({result[1] for result in results} - old_numbers) == 6
    assert resize_ranks(parts, 6, create_state, read_result=draw_numbers) == results
    later_parts = save_ranks(old_count, create_state, lambda *_: np.random.random(9))
    assert (
        resize_ranks(later_parts, 6, create_state, read_result=draw_numbers)[0][1] != results[0][1]
    )


@pytest.mark.parametrize("order", ["C", "F"])
def test_result_with_another_layout_fills_the_initial_objects(order):
    def create_state(_, world_size):
        table = np.zeros((6 // world_size, 2), order=order)
        initial_values.append({"table": table, "recent": deque(maxlen=2)})
        return dict(initial_values[-1])

    def create_functions(rank, world_size):
        return {"table": lambda _: whole[rank::world_size], "recent": lambda _: deque([1, 2, 3])}

    def check_rank(state, rank, world_size):
        assert all(state[key] is value for key, value in initial_values[-1].items())
        assert state["table"].tolist() == whole[rank::world_size].tolist()
        assert (list(state["recent"]), state["recent"].maxlen) == ([2, 3], 2)

    initial_values, whole = [], np.arange(12.0).reshape(6, 2)
    parts = save_ranks(2, create_state, lambda *_: None)
    resize_ranks(parts, 3, create_state, create_functions=create_functions, read_result=check_rank)
