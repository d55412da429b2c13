"""What the PyTorch process group needs: named groups, all-to-all and sums in place."""

import numpy as np
import pytest

from stepmark.exchange import algorithms
from stepmark.exchange.arrays import view_as_array
from stepmark.exchange.group import ExchangeError
from stepmark.exchange.shares import ShareGroup
from tests.unit.exchange.harness import TIMEOUT_SECONDS, LocalRanks
from tests.unit.exchange.test_collectives import create_inputs, sum_reference_tree


@pytest.mark.parametrize("world_size", [1, 2, 3, 7, 8])
def test_all_to_all_delivers_each_value_to_its_rank(world_size):
    def create_value(source, destination):
        return None if source == 1 else bytes([source]) * destination

    def exchange_values(group):
        values = [create_value(group.rank, rank) for rank in range(world_size)]
        return group.all_to_all(values, 0, 1 << group.rank)

    with LocalRanks(world_size) as ranks:
        for rank, result in enumerate(ranks.connect_all().run_all(exchange_values)):
            expected = [create_value(source, rank) for source in range(world_size)]
            assert result == (expected, 2**world_size - 1)


@pytest.mark.parametrize("world_size", [1, 2, 7])
@pytest.mark.parametrize("round_cost_bytes", [0, 10**9])
def test_sum_in_place_follows_the_reference_tree(world_size, round_cost_bytes, monkeypatch):
    monkeypatch.setattr(algorithms, "ROUND_COST_BYTES", round_cost_bytes)
    inputs = create_inputs(world_size, 1001)
    expected = np.tile(sum_reference_tree(inputs), (world_size, 1))
    with LocalRanks(world_size) as ranks:
        ranks.connect_all(group_class=ShareGroup).run_all(
            lambda group: group.sum_in_place(*view_as_array(inputs[group.rank]), 0)
        )
    assert inputs.tobytes() == expected.tobytes()


def test_named_group_shares_the_listeners_and_ends_with_them():
    with LocalRanks(3) as ranks:
        ranks.connect_all()
        members = [2, 0]
        options = {
            "world_size": 2,
            "peer_addresses": dict(enumerate(map(ranks.addresses.get, members))),
        }
        pair = [
            ranks.create_group(index, listener=ranks.listeners[member], name="pair", **options)
            for index, member in enumerate(members)
        ]

        def gather_ranks(group):
            group.connect()
            return group.all_gather(group.rank, 0, 0)[0]

        futures = [ranks.submit(gather_ranks, group) for group in pair]
        assert ranks.run_all(gather_ranks) == [[0, 1, 2]] * 3
        assert [future.result(TIMEOUT_SECONDS) for future in futures] == [[0, 1]] * 2
        ranks.listeners[2].close()
        for group in (pair[0], ranks.groups[2]):
            with pytest.raises(ExchangeError, match="aborted or closed"):
                group.barrier(0, 0)
