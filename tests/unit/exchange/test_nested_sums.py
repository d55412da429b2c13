"""all_reduce of nested dicts, lists and tuples."""

from collections import OrderedDict, namedtuple
from concurrent.futures import as_completed

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.exchange import link, values
from stepmark.exchange.values import encode_value
from tests.unit.exchange.harness import TIMEOUT_SECONDS, LocalRanks
from tests.unit.exchange.test_collectives import create_inputs, sum_reference_tree

ONES = np.ones((2, 3), np.float32)
CYCLE = []
CYCLE.append(CYCLE)


def nest_leaves(leaves):
    layers = OrderedDict(first=leaves[1], others=tuple(leaves[2:]))
    return {"z": [leaves[0], None, {}, ()], ("layers", 1): layers}


@pytest.mark.parametrize("world_size", [1, 2, 3, 7, 8])
def test_leaves_have_the_types_and_bits_of_separate_calls(world_size):
    inputs = create_inputs(world_size, 200_001)
    inputs[0, 1] = -np.nan

    def compare_sums(group):
        row = inputs[group.rank]
        leaves = [row[2:], row[:12].reshape(3, 4).T, row[:0], row[::1000], row[5], row[6, ...]]
        leaves += [row[:9].astype(dtype) for dtype in ("f2", ">f4", "f8", "c8", "longdouble")]
        leaves += [np.full(3, 100, "i1"), float(row[7]), 2**70, row[8] if group.rank else 0]
        value = nest_leaves(leaves)
        original = encode_value(value)
        total, control = group.all_reduce(value, 0, 1 << group.rank)
        expected = nest_leaves([group.all_reduce(leaf, 0, 0)[0] for leaf in leaves])
        assert encode_value(total) == encode_value(expected)
        assert total["z"][0].tobytes() == sum_reference_tree(inputs)[2:].tobytes()
        assert not np.shares_memory(total["z"][0], inputs)
        assert encode_value(value) == original
        assert control == 2**world_size - 1

    with LocalRanks(world_size) as ranks:
        ranks.connect_all().run_all(compare_sums)


def test_tensors_have_the_bits_and_alignment_of_separate_calls():
    torch = pytest.importorskip("torch")
    inputs = torch.from_numpy(create_inputs(3, 101))

    def compare_sums(group):
        row = inputs[group.rank]
        leaves = [row, row[:7], row[3], row.bfloat16(), row[:5].bfloat16(), row[4].bfloat16()]
        total, _ = group.all_reduce(leaves, 0, 0)
        expected = [group.all_reduce(leaf, 0, 0)[0] for leaf in leaves]
        assert encode_value(total) == encode_value(expected)
        assert all(tensor.data_ptr() % 64 == 0 for tensor in total)

    with LocalRanks(3) as ranks:
        ranks.connect_all().run_all(compare_sums)


def test_dicts_are_matched_by_key_and_keep_their_order():
    terms = [{"a": ONES, "b": 10 * ONES}, {"b": 20 * ONES, "a": 2 * ONES}]
    with LocalRanks(2) as ranks:
        results = ranks.connect_all().run_all(lambda g: g.all_reduce(terms[g.rank], 0, 0)[0])
    assert [list(total) for total in results] == [["a", "b"], ["b", "a"]]
    assert all((total["a"] == 3).all() and (total["b"] == 30).all() for total in results)


def test_message_count_does_not_grow_with_the_leaves(monkeypatch):
    calls, send_message = [], link.Link._send_message

    def record_call(self, call, *arguments):
        calls.append(call)
        return send_message(self, call, *arguments)

    monkeypatch.setattr(link.Link, "_send_message", record_call)
    with LocalRanks(2) as ranks:
        ranks.connect_all().run_all(lambda group: group.all_reduce([ONES, 1.5] * 100, 0, 0))
    assert [call.sequence for call in calls] == [0] * 4


@pytest.mark.parametrize("deviating_rank", [0, 3, 5])
@pytest.mark.parametrize(
    ("usual", "deviating", "expected_texts"),
    [
        ({"a": ONES}, {"a": ONES, "b": 1}, ["value['b'] is", "missing", "a scalar"]),
        ([ONES], [ONES, ONES], ["value[1] is", "missing"]),
        ({"a": [ONES]}, {"a": [ONES.T]}, ["value['a'][0] is", "(2, 3)", "(3, 2)"]),
        ([ONES], [ONES.view("i4")], ["value[0] is", "float32", "int32"]),
        ([ONES], [None], ["value[0] is", "None"]),
        ([ONES], [0], ["value[0] is", "a scalar"]),
        ([ONES], {0: ONES}, ["value is", "a list", "a dict"]),
        ([1.0], [1], ["value[0]", "dtype=float64", "dtype=int"]),
        ([ONES], ONES, ["nested all_reduce()", "shape=(2, 3)"]),
    ],
)
def test_different_structures_are_named(usual, deviating, expected_texts, deviating_rank):
    with LocalRanks(6) as ranks:
        futures = ranks.connect_all().start_all(
            lambda g: g.all_reduce(deviating if g.rank == deviating_rank else usual, 0, 0)
        )
        error = next(as_completed(futures, TIMEOUT_SECONDS)).exception()
    assert isinstance(error, UsageError)
    assert all(text in str(error) for text in [*expected_texts, f"rank {deviating_rank}"])
    assert all(future.exception() is not None for future in futures)


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ({"a": [1, "text"]}, r"got str as value\['a'\]\[1\]"),
        ([ONES > 0], r"dtype bool as value\[0\]"),
        ([True], "got bool"),
        (namedtuple("Pair", "a b")(1, 2), "got Pair"),
        ({object(): 1}, "key of type object"),
        ({float("nan"): 1}, "other than NaN"),
        (CYCLE, "cyclic"),
        ([np.ones(100)] * 2, "1600 bytes exceeds"),
    ],
)
def test_invalid_value_is_refused_and_the_group_stays_usable(value, message, monkeypatch):
    monkeypatch.setattr(values, "MAX_PAYLOAD_BYTES", 1000)
    with LocalRanks(1) as ranks:
        [group] = ranks.connect_all().groups
        with pytest.raises(UsageError, match=message):
            group.all_reduce(value, 0, 0)
        assert group.all_reduce([1], 0, 0) == ([1], 0)
