"""Sums of scalars, beside which the Python integer 0 is a zero of any type."""

from concurrent.futures import as_completed

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.exchange.values import encode_value
from tests.unit.exchange.harness import TIMEOUT_SECONDS, LocalRanks


@pytest.fixture(scope="module", params=[2, 7])
def ranks(request):
    with LocalRanks(request.param) as ranks:
        yield ranks.connect_all()


def sum_terms(ranks, terms):
    return ranks.run_all(lambda group: group.all_reduce(terms[group.rank], 0, 0)[0])


def create_bfloat16_tensor(value):
    torch = pytest.importorskip("torch")
    return torch.tensor(value, dtype=torch.bfloat16)


@pytest.mark.parametrize(
    "create_scalar", [int, float, complex, np.float32, np.int64, np.array, create_bfloat16_tensor]
)
def test_empty_sums_take_the_type_of_the_other_ranks(ranks, create_scalar):
    for mask in range(1 << ranks.world_size):
        terms = [create_scalar(r + 1) if mask >> r & 1 else 0 for r in range(ranks.world_size)]
        expected = np.array(sum(terms)) if mask and create_scalar is np.array else sum(terms)
        assert set(map(encode_value, sum_terms(ranks, terms))) == {encode_value(expected)}


@pytest.mark.parametrize("dtype", [*np.typecodes["AllFloat"]])
def test_scalars_have_the_bits_of_a_sum_of_arrays(ranks, dtype):
    generator = np.random.default_rng(0)
    terms = generator.normal(size=(ranks.world_size, 20)).astype(dtype)
    terms[:, 0], terms[1, 1], terms[1, 2] = -0.0, -np.nan, np.inf
    terms[0, ::2] = 0
    for index, expected in enumerate(sum_terms(ranks, terms)[0]):
        scalars = [terms[0, index] if index % 2 else 0, *terms[1:, index]]
        assert set(map(encode_value, sum_terms(ranks, scalars))) == {encode_value(expected)}


@pytest.mark.parametrize("terms", [[1, -1, 0.5, 0.5], [0, np.float32(1), 0, 1.0]], ids=str)
def test_zero_does_not_hide_a_mismatch(terms):
    with LocalRanks(4) as ranks:
        futures = ranks.connect_all().start_all(lambda g: g.all_reduce(terms[g.rank], 0, 0))
        with pytest.raises(UsageError, match=r"same collective calls.*dtype=float64"):
            next(as_completed(futures, TIMEOUT_SECONDS)).result()
    assert all(future.exception() is not None for future in futures)
