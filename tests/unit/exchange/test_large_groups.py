"""A group opens only the connections that it uses, and a large one only the hypercube's."""

import itertools
import math
import queue
from concurrent.futures import as_completed

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.exchange import shares
from stepmark.exchange.addresses import AddressResolver
from stepmark.exchange.arrays import view_as_array
from stepmark.exchange.shares import ShareGroup
from stepmark.exchange.topology import get_next_hop, get_peer_ranks
from tests.unit.exchange.harness import TIMEOUT_SECONDS, LocalRanks
from tests.unit.exchange.test_collectives import create_inputs, sum_reference_tree
from tests.unit.exchange.test_failures import expect_exchange_error


def count_connections(group):
    return len(group._connector._connections)


def create_resolver(ranks, rank):
    addresses = {peer: ranks.addresses[peer] for peer in get_peer_ranks(rank, ranks.world_size)}
    return AddressResolver(ranks.listeners[rank], rank, ranks.world_size, addresses)


def test_large_group_has_logarithmic_connections_and_the_reference_bits():
    world_size = 67
    inputs = create_inputs(world_size, 70_001)
    expected = sum_reference_tree(inputs)
    bounds = [0, *np.sort(np.random.default_rng(0).integers(0, 70_001, world_size - 2))]

    def run_rank(group):
        array_type, term = view_as_array(inputs[group.rank].copy())
        total = np.empty_like(term)
        outputs = np.split(total, bounds)
        group.reduce_scatter(array_type, np.split(term, bounds), outputs[group.rank], 0)
        group.gather_in_place("float32", outputs, 0)
        group.sum_in_place(array_type, term, 0)
        assert total.tobytes() == term.tobytes() == expected.tobytes()
        for root in (5, world_size - 1):
            elements = inputs[group.rank].copy()
            group.broadcast_in_place("float32", elements, root, 0)
            assert elements.tobytes() == inputs[root].tobytes()

    with LocalRanks(world_size) as ranks:
        ranks.connect_all(group_class=ShareGroup).run_all(run_rank)
        assert max(map(count_connections, ranks.groups)) == math.ceil(math.log2(world_size))


def test_small_group_connects_every_pair_at_its_first_large_sum():
    with LocalRanks(8) as ranks:
        ranks.connect_all(group_class=ShareGroup)
        ranks.run_all(lambda group: group.sum_in_place(*view_as_array(np.ones(10)), 0))
        assert set(map(count_connections, ranks.groups)) == {3}
        ranks.run_all(lambda group: group.sum_in_place(*view_as_array(np.ones(100_000)), 0))
        assert set(map(count_connections, ranks.groups)) == {7}


@pytest.mark.parametrize("world_size", [6, 18])
@pytest.mark.parametrize("deviation", ["barrier", "lengths"])
def test_mismatched_gather_is_named_and_no_rank_gets_a_result(world_size, deviation, monkeypatch):
    monkeypatch.setattr(shares, "MAX_DIRECT_WORLD_SIZE", 16)

    def run_rank(group):
        if group.rank == 3 and deviation == "barrier":
            return group.barrier(0, 0)
        lengths = ([1, 2, 3] if group.rank == 3 else [3, 2, 1]) + [2] * (world_size - 3)
        return group.gather_in_place("float64", list(map(np.ones, lengths)), 0)

    with LocalRanks(world_size) as ranks:
        futures = ranks.connect_all(group_class=ShareGroup).start_all(run_rank)
        with pytest.raises(UsageError, match=r"same collective calls.*rank 3 called"):
            next(as_completed(futures, TIMEOUT_SECONDS)).result()
    assert all(future.exception() is not None for future in futures)


@pytest.mark.parametrize("kind", ["sum", "reduce_scatter", "gather", "broadcast"])
@pytest.mark.parametrize("is_aborted", [False, True])
def test_blocked_hypercube_names_its_peer_and_ends(kind, is_aborted, monkeypatch):
    monkeypatch.setattr(shares, "MAX_DIRECT_WORLD_SIZE", 0)
    array_type, term = view_as_array(np.ones(100_000))
    waits, chunks = queue.SimpleQueue(), np.split(term, 5)
    with LocalRanks(5) as ranks:
        group = ranks.connect_all(group_class=ShareGroup, report_wait=waits.put).groups[0]
        while not waits.empty():
            waits.get()
        calls = {
            "sum": lambda: group.sum_in_place(array_type, term, 0),
            "reduce_scatter": lambda: group.reduce_scatter(array_type, chunks, chunks[0], 0),
            "gather": lambda: group.gather_in_place("float64", chunks, 0),
            "broadcast": lambda: group.broadcast_in_place("float64", term, 0, 0),
        }
        future = ranks.submit(calls[kind])
        assert waits.get(timeout=TIMEOUT_SECONDS) == 4
        group.abort() if is_aborted else ranks.groups[4].close()
        expect_exchange_error(future, None if is_aborted else 4)


@pytest.mark.parametrize("world_size", [2, 3, 16, 21, 63])
def test_address_requests_follow_short_paths_of_peers(world_size):
    for rank, target_rank in itertools.permutations(range(world_size), 2):
        path = [rank]
        while path[-1] != target_rank:
            path.append(get_next_hop(path[-1], target_rank, world_size))
            assert path[-1] in get_peer_ranks(path[-2], world_size)
            assert len(path) - 1 <= math.log2(world_size) + 2


def test_every_rank_resolves_every_other_address():
    with LocalRanks(11) as ranks:
        resolvers = [create_resolver(ranks, rank) for rank in range(11)]
        for rank, target_rank in itertools.permutations(range(11), 2):
            assert resolvers[rank].resolve_address(target_rank) == ranks.addresses[target_rank]


def test_address_request_of_another_generation_gets_no_address():
    with LocalRanks(3) as ranks:
        ranks.restart_rank(0, generation=2)
        create_resolver(ranks, 0)
        with pytest.raises(OSError, match="closed"):
            create_resolver(ranks, 2).resolve_address(1)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_subgroup_waits_for_the_forwarding_rank_until_it_is_aborted(is_aborted):
    waits = queue.SimpleQueue()
    with LocalRanks(3) as ranks:
        resolver = create_resolver(ranks, 2)
        server = ranks.create_group(0, listener=ranks.listeners[1], world_size=2)
        client = ranks.create_group(
            1,
            listener=ranks.listeners[2],
            world_size=2,
            resolve_address=lambda peer: resolver.resolve_address(peer + 1),
            report_wait=waits.put,
        )
        ranks.submit(server.connect)
        future = ranks.submit(client.connect)
        assert waits.get(timeout=TIMEOUT_SECONDS) == 0
        assert not future.done()
        if is_aborted:
            client.abort()
            expect_exchange_error(future, None)
        else:
            create_resolver(ranks, 0)
            future.result(TIMEOUT_SECONDS)
