"""Direct collectives give the bits of the hypercube's, and send each share once."""

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.exchange import shares
from stepmark.exchange.arrays import view_as_array
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.shares import ShareGroup
from tests.unit.exchange.harness import TIMEOUT_SECONDS, LocalRanks

WORLD_SIZES = [1, 2, 3, 4, 6, 7, 9]


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(shares, "CHUNK_BYTES", 256)
    monkeypatch.setattr(shares, "ROUND_COST_BYTES", 8)


@pytest.fixture(params=["direct", "hypercube"])
def select_schedule(request, monkeypatch):
    if request.param == "hypercube":
        monkeypatch.setattr(shares, "MAX_DIRECT_WORLD_SIZE", 0)
        monkeypatch.setattr(shares, "MAX_PASS_BYTES", 1024)


def generate_terms(world_size, length, dtype):
    rng = np.random.default_rng(length)
    terms = rng.normal(size=(world_size, length)) * 10.0 ** rng.integers(
        -3, 4, (world_size, length)
    )
    terms[rng.random(terms.shape) < 0.01] = -np.nan
    return terms.astype(dtype)


@pytest.mark.parametrize("world_size", WORLD_SIZES)
def test_sums_have_the_bits_of_all_reduce(world_size, select_schedule):
    def compare_sums(group):
        for length, dtype in [(0, "f4"), (3, "f8"), (701, "f4"), (300, "f2"), (90, "c8")]:
            term = generate_terms(world_size, length, dtype)[group.rank]
            array_type, original = view_as_array(term)[0], term.tobytes()
            expected, _ = group.all_reduce(term, 0, 0)
            bounds = np.sort(np.random.default_rng(0).integers(0, length + 1, world_size - 1))
            chunks = np.split(term, bounds)
            output = np.empty_like(chunks[group.rank])
            group.reduce_scatter(array_type, chunks, output, 0)
            assert output.tobytes() == np.split(expected, bounds)[group.rank].tobytes()
            assert term.tobytes() == original
            group.sum_in_place(array_type, term, 0)
            assert term.tobytes() == expected.tobytes()

    with LocalRanks(world_size) as ranks:
        ranks.connect_all(group_class=ShareGroup).run_all(compare_sums)


@pytest.mark.parametrize("world_size", WORLD_SIZES)
def test_direct_all_reduce_has_the_bits_and_controls_of_the_hypercube(world_size):
    terms = generate_terms(world_size, 2003, "f4")
    terms.flags.writeable = False
    results = set()

    def add_result(group):
        total, control = group.all_reduce(terms[group.rank], 0, 1 << group.rank)
        results.add((total.tobytes(), control))

    for group_class in (ExchangeGroup, ShareGroup):
        with LocalRanks(world_size) as ranks:
            ranks.connect_all(group_class=group_class).run_all(add_result)
    assert [control for _, control in results] == [(1 << world_size) - 1]


@pytest.mark.parametrize("world_size", WORLD_SIZES[1:])
def test_gather_and_broadcast_fill_every_rank(world_size, select_schedule):
    def compare_copies(group):
        gathered = np.full((world_size, 100), group.rank)
        group.gather_in_place("int64", list(gathered), 0)
        assert (np.arange(world_size) == gathered.T).all()
        for root in range(world_size):
            elements = np.arange(301) * group.rank
            elements.flags.writeable = group.rank != root
            group.broadcast_in_place("int64", elements, root, 0)
            assert (elements == np.arange(301) * root).all()

    with LocalRanks(world_size) as ranks:
        ranks.connect_all(group_class=ShareGroup).run_all(compare_copies)


def test_reduce_scatter_sends_each_share_to_its_owner_only(monkeypatch):
    sizes, transfer_with_peers = [], shares.transfer_with_peers

    def record_sizes(call, transfers):
        sizes.extend([len(payload) for _, payload, _ in transfers])
        transfer_with_peers(call, transfers)

    monkeypatch.setattr(shares, "transfer_with_peers", record_sizes)
    array_type, terms = view_as_array(np.ones((5, 100)))
    with LocalRanks(5) as ranks:
        ranks.connect_all(group_class=ShareGroup)
        ranks.run_all(lambda group: group.reduce_scatter(array_type, list(terms), np.empty(100), 0))
    assert sum(sizes) == 5 * 4 * terms[0].nbytes


def test_ranks_that_choose_different_schedules_report_their_calls():
    def sum_other_length(group):
        group.sum_in_place(*view_as_array(np.ones(1 if group.rank else 1000)), 0)

    with LocalRanks(3) as ranks:
        futures = ranks.connect_all(group_class=ShareGroup).start_all(sum_other_length)
        with pytest.raises(UsageError, match=r"shape=\(1000,\).*shape=\(1,\)"):
            futures[0].result(TIMEOUT_SECONDS)


@pytest.mark.parametrize("world_size", [3, 9])
def test_direct_nested_sum_has_the_bits_of_the_hypercube(world_size):
    terms = generate_terms(world_size, 2003, "f4")

    def compare_sums(group):
        term = terms[group.rank]
        totals, control = group.all_reduce({"a": term[:7], "b": [term[7:]]}, 0, 1 << group.rank)
        assert group._is_fully_connected and control == 2**world_size - 1
        return totals["a"].tobytes() + totals["b"][0].tobytes()

    with LocalRanks(world_size) as ranks:
        results = ranks.connect_all(group_class=ShareGroup).run_all(compare_sums)
    with LocalRanks(world_size) as ranks:
        expected = ranks.connect_all().run_all(lambda g: g.all_reduce(terms[g.rank], 0, 0)[0])
    assert results == [total.tobytes() for total in expected]
