import random
import subprocess
import sys
import time

import numpy as np
import pytest

from stepmark.exchange import algorithms
from stepmark.exchange.topology import get_peer_ranks
from stepmark.transport.handshake import Credentials
from tests.tls_files import create_tls_files
from tests.unit.exchange.harness import LocalRanks


def sum_reference_tree(values):
    cube_size = 2 ** int(np.log2(len(values)))
    level = list(values[:cube_size])
    for index, value in enumerate(values[cube_size:]):
        level[index] = level[index] + value
    while len(level) > 1:
        level = [left + right for left, right in zip(level[::2], level[1::2], strict=True)]
    return level[0]


def create_inputs(world_size, element_count):
    generator = np.random.default_rng([world_size, element_count])
    shape = (world_size, element_count)
    return (generator.normal(size=shape) * 10 ** generator.uniform(-3, 3, shape)).astype("f4")


def check_sum(ranks, inputs):
    original_bytes = inputs.tobytes()
    results = ranks.run_all(lambda group: group.all_reduce(inputs[group.rank], 0, 1 << group.rank))
    expected_bytes = sum_reference_tree(inputs).tobytes()
    for total, control in results:
        assert total.tobytes() == expected_bytes
        assert not np.shares_memory(total, inputs)
        assert control == 2**ranks.world_size - 1
    assert inputs.tobytes() == original_bytes


@pytest.mark.parametrize("world_size", [1, 2, 3, 7, 12, 511, 512, 513, 1000])
def test_peers_are_symmetric_and_logarithmic(world_size):
    peers = [get_peer_ranks(rank, world_size) for rank in range(world_size)]
    for rank, peer_ranks in enumerate(peers):
        assert len(peer_ranks) <= np.ceil(np.log2(world_size))
        assert all(peer != rank and rank in peers[peer] for peer in peer_ranks)


def test_topology_does_not_import_numpy_and_group_does_not_import_torch():
    script = (
        "import sys, stepmark.exchange.topology; assert 'numpy' not in sys.modules;"
        "import stepmark.exchange.group; assert 'torch' not in sys.modules"
    )
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_inputs_are_sensitive_to_summation_order():
    inputs = create_inputs(5, 1001)
    assert sum_reference_tree(inputs).tobytes() != sum_reference_tree(inputs[::-1]).tobytes()
    assert sum_reference_tree(inputs).tobytes() != sum(inputs).tobytes()


@pytest.mark.parametrize("world_size", [1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 16, 23, 33])
def test_sum_follows_the_reference_tree_under_every_schedule(world_size, monkeypatch):
    with LocalRanks(world_size) as ranks:
        ranks.connect_all()
        for round_cost_bytes in (0, 1500, 10**9):
            monkeypatch.setattr(algorithms, "ROUND_COST_BYTES", round_cost_bytes)
            for element_count in (0, 1, 3, 1001):
                check_sum(ranks, create_inputs(world_size, element_count))


@pytest.mark.parametrize("use_tls", [False, True])
def test_payloads_larger_than_the_socket_buffers(use_tls, tmp_path):
    credentials = Credentials("token", tls=create_tls_files(tmp_path) if use_tls else None)
    inputs = np.tile(create_inputs(5, 1001), 4001)
    with LocalRanks(5, credentials) as ranks:
        check_sum(ranks.connect_all(), inputs)
        results = ranks.run_all(lambda group: group.broadcast(inputs[group.rank], 4, 0, 0)[0])
    assert all(np.array_equal(result, inputs[4]) for result in results)


def test_random_delays_do_not_change_the_sum():
    generator = random.Random(1)
    inputs = create_inputs(11, 100_003)
    with LocalRanks(11) as ranks:
        ranks.connect_all(report_wait=lambda _: time.sleep(generator.random() * 0.003))
        for _ in range(4):
            check_sum(ranks, inputs)


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "c8", "longdouble"])
def test_nan_payloads_give_identical_bits(dtype):
    def reduce_nans(group):
        bits = np.full(67, 0x7FF8_0000_0000_0000 | group.rank << 44, np.uint64)
        value = (bits.view("f8") * (-1) ** group.rank).astype(dtype)
        value[0] = (-1) ** group.rank * np.inf
        with np.errstate(all="raise"):
            return group.all_reduce(value, 0, 0)[0]

    with LocalRanks(6) as ranks:
        results = ranks.connect_all().run_all(reduce_nans)
    assert np.isnan(results[0]).all()
    assert len({result.tobytes() for result in results}) == 1


@pytest.mark.parametrize("world_size", [1, 2, 3, 6, 8])
def test_gather_broadcast_and_barrier_deliver_values_and_control(world_size):
    values = [{"rank": rank, "data": b"x" * (rank * 30_000)} for rank in range(world_size)]
    expected_control = sum(1 << (62 - rank) for rank in range(world_size))

    def run_rank(group):
        control = 1 << (62 - group.rank)
        assert group.all_gather(values[group.rank], 0, control) == (values, expected_control)
        for root in range(world_size):
            value = values[root] if group.rank == root else object()
            assert group.broadcast(value, root, 1, control) == (values[root], expected_control)
        assert group.broadcast(None, 0, 1, 0) == (None, 0)
        assert group.barrier(2, control) == expected_control
        assert group.all_reduce(-(2**70), 3, control) == (-(2**70) * world_size, expected_control)

    with LocalRanks(world_size) as ranks:
        ranks.connect_all().run_all(run_rank)


def test_main_job_schedule_splits_four_of_nine_rounds():
    assert algorithms.count_halving_rounds(1_000_000, 9) == 4
    assert algorithms.count_halving_rounds(8, 9) == 0
    assert algorithms.count_halving_rounds(2**31, 9) == 8
