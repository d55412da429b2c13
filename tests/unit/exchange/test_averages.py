"""ReduceOp.AVG of `torch.distributed`."""

import math
from fractions import Fraction

import pytest

from stepmark.exchange.shares import ShareGroup
from tests.unit.exchange.harness import LocalRanks

torch = pytest.importorskip("torch")


@pytest.mark.parametrize("dtype", [torch.int8, torch.int32, torch.int64], ids=str)
def test_average_of_integers_is_rounded_toward_zero(dtype):
    """NCCL divides the sum as C does. The last sum of int64 is too large for a float64."""
    from stepmark.integrations.torch.collectives import TensorCollectives

    terms = [[4, -4, torch.iinfo(dtype).max - 9], [4, -4, 1], [3, -3, 2]]
    expected = [math.trunc(Fraction(sum(column), 3)) for column in zip(*terms, strict=True)]

    def run_rank(group):
        collectives = TensorCollectives(group, 0)
        tensor, share = torch.tensor(terms[group.rank], dtype=dtype), torch.empty((), dtype=dtype)
        collectives.reduce_scatter(share, list(tensor), torch.distributed.ReduceOp.AVG)
        collectives.all_reduce(tensor, torch.distributed.ReduceOp.AVG)
        return tensor.tolist(), share.item()

    with LocalRanks(3) as ranks:
        results = ranks.connect_all(group_class=ShareGroup).run_all(run_rank)
    assert results == [(expected, share) for share in expected]
