import collections

import numpy as np
import pytest
import xxhash

from stepmark.errors import UsageError
from stepmark.exchange import values
from stepmark.exchange.values import update_digest
from tests.unit.exchange.harness import LocalRanks

MATRIX = np.arange(24).reshape(4, 6)
NUMERIC_VALUES = [
    *(MATRIX.astype(code) for code in np.typecodes["AllInteger"] + np.typecodes["AllFloat"]),
    MATRIX.astype(">f4"),
    MATRIX.T,
    MATRIX[::-2, 1::2],
    np.broadcast_to(np.float32(2), (3, 2)),
    np.frombuffer(b"\0" + np.ones(5).tobytes(), offset=1),
    np.array(2.5),
    np.empty((0, 3), np.float32),
    np.float32(1.5),
    np.float64(1.5),
    np.int8(7),
    1.25,
    1 + 2j,
    2**63 - 1,
]


@pytest.fixture(scope="module")
def ranks():
    with LocalRanks(3) as local_ranks:
        yield local_ranks.connect_all()


def compute_digest(value):
    hasher = xxhash.xxh3_128()
    update_digest(hasher, value)
    return hasher.digest()


def assert_same_value(actual, expected):
    assert type(actual) is type(expected)
    np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize("value", NUMERIC_VALUES)
def test_numeric_values_keep_their_kind(ranks, value):
    expected_sum = value + value + value
    if isinstance(value, np.ndarray):
        expected_sum = np.asarray(expected_sum, value.dtype)
    for total in ranks.run_all(lambda group: group.all_reduce(value, 0, 0)[0]):
        assert_same_value(total, expected_sum)
        assert compute_digest(total) == compute_digest(expected_sum)
    for gathered in ranks.run_all(lambda group: group.all_gather(value, 0, 0)[0]):
        assert_same_value(gathered[2], value)
        assert not isinstance(value, np.ndarray) or gathered[2].flags.writeable


def test_nested_values_survive_a_broadcast(ranks):
    value = {"a": [None, True, -0.0, (b"", "é\ud800")], (1, "key"): {}, 5: [np.ones(2, bool), ()]}
    for result in ranks.run_all(lambda group: group.broadcast(value, 1, 0, 0)[0]):
        assert repr(result) == repr(value)


def test_tensors(ranks):
    torch = pytest.importorskip("torch")
    generator = torch.Generator().manual_seed(0)
    for dtype in (torch.bfloat16, torch.float16, torch.float32, torch.complex64, torch.int64):
        for shape in ((), (0, 2), (40, 30)):
            inputs = [(100 * torch.randn(shape, generator=generator)).to(dtype) for _ in range(3)]
            inputs = [tensor.t().conj().requires_grad_(dtype != torch.int64) for tensor in inputs]
            expected = (inputs[0] + inputs[2]) + inputs[1]

            def run_rank(group, inputs=inputs):
                tensor = inputs[group.rank]
                return group.all_reduce(tensor, 0, 0)[0], group.all_gather([tensor], 0, 0)[0]

            for total, gathered in ranks.run_all(run_rank):
                assert not total.requires_grad
                torch.testing.assert_close(total, expected, rtol=0, atol=0)
                torch.testing.assert_close([item for [item] in gathered], inputs, rtol=0, atol=0)

    nan_bits = torch.tensor([0x7FC1, -1, 0x7F80], dtype=torch.int16)
    for total, _ in ranks.run_all(lambda g: g.all_reduce(nan_bits.view(torch.bfloat16), 0, 0)):
        assert total.view(torch.int16).tolist() == [0x7FC0, 0x7FC0, 0x7F80]

    for tensor, message in (
        (torch.ones(2, dtype=torch.bool), "bool"),
        (torch.ones(2, device="meta"), "meta"),
        (torch.ones(2).to_sparse(), "sparse"),
        (torch.ones(2).to(torch.float8_e5m2), "float8"),
    ):
        with pytest.raises(UsageError, match=message):
            ranks.groups[0].all_reduce(tensor, 0, 0)


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (True, "got bool"),
        (np.ones(2, bool), "dtype bool"),
        ({1.0}, "got set"),
        (None, "got NoneType"),
        (np.ma.masked_array([1.0]), "got MaskedArray"),
        (np.array([object()]), "dtype object"),
        (np.timedelta64(1, "s"), "dtype timedelta64"),
        (np.broadcast_to(np.float32(0), 2**40), "exceeds the limit of 2147483648"),
    ],
)
def test_all_reduce_refuses_unsupported_values_and_stays_usable(ranks, value, message):
    with pytest.raises(UsageError, match=message):
        ranks.groups[0].all_reduce(value, 0, 0)
    assert ranks.run_all(lambda group: group.barrier(0, 1)) == [1, 1, 1]


def test_invalid_arguments_are_refused(ranks):
    cyclic_list = []
    cyclic_list.append(cyclic_list)
    group = ranks.groups[0]
    for value, message in (
        ({1}, "type set"),
        ([collections.Counter()], "type Counter"),
        (cyclic_list, "cyclic"),
        ([np.broadcast_to(0.0, 2**40)], "exceeds the limit"),
    ):
        with pytest.raises(UsageError, match=message):
            group.all_gather(value, 0, 0)
    for root in (-1, 3, 1.0):
        with pytest.raises(UsageError, match="root must be an integer from 0 to 2"):
            group.broadcast(None, root, 0, 0)
    for control in (-1, 2**63):
        with pytest.raises(UsageError, match="control must be"):
            group.barrier(0, control)


def test_all_gather_limits_the_total_size(monkeypatch):
    monkeypatch.setattr(values, "MAX_PAYLOAD_BYTES", 1000)
    with LocalRanks(2) as ranks, pytest.raises(UsageError, match="limit of 1000"):
        ranks.connect_all().run_all(lambda group: group.all_gather(bytes(600), 0, 0))


def test_value_of_exactly_the_limit_can_be_broadcast(monkeypatch):
    monkeypatch.setattr(values, "MAX_PAYLOAD_BYTES", 4096)
    with LocalRanks(2) as ranks:
        groups = ranks.connect_all()
        results = groups.run_all(lambda group: group.broadcast(np.ones(512), 0, 0, 0)[0].sum())
    assert results == [512, 512]
    with pytest.raises(UsageError, match="4097 bytes exceeds the limit of 4096"):
        values.encode_value(bytes(4097))


def test_digests_distinguish_type_shape_and_content():
    distinct_values = [
        *(None, 0, False, 0.0, -0.0, "", b"", [], (), {}, [[]], ["a", "b"], ["ab", ""]),
        *(np.zeros(4, "f4"), np.zeros(4, "i4"), np.zeros((2, 2), "f4"), np.ones(4, "f4")),
    ]
    assert len({compute_digest(value) for value in distinct_values}) == len(distinct_values)
    assert compute_digest(MATRIX.T) == compute_digest(MATRIX.T.copy())


def test_digest_does_not_copy_contiguous_data():
    class RecordingHasher(list):
        update = list.append

    hasher = RecordingHasher()
    update_digest(hasher, {"matrix": MATRIX})
    assert np.shares_memory(np.asarray(hasher[-1]), MATRIX)


def test_state_dict_of_a_module_is_broadcast_with_its_metadata(ranks):
    torch = pytest.importorskip("torch")
    expected = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2)).state_dict()
    for received in ranks.run_all(lambda group: group.broadcast(expected, 0, 0, 0)[0]):
        assert (type(received), list(received)) == (collections.OrderedDict, list(expected))
        assert received._metadata == expected._metadata
        torch.testing.assert_close(received, expected, rtol=0, atol=0)


def test_returned_tensors_have_the_alignment_of_new_tensors(ranks):
    torch = pytest.importorskip("torch")
    inputs = [torch.ones(size) for size in range(1, 30)]

    def run_rank(group):
        totals = [group.all_reduce(tensor, 0, 0)[0] for tensor in inputs]
        return {tensor.data_ptr() % 64 for tensor in totals + group.all_gather(inputs, 0, 0)[0][0]}

    assert ranks.run_all(run_rank) == [{0}] * 3


def test_all_reduce_accepts_an_empty_sum_beside_floats():
    with LocalRanks(2) as pair:
        results = pair.connect_all().run_all(lambda g: g.all_reduce(sum([0.5] * g.rank), 0, 0))
    assert results == [(0.5, 0)] * 2
