"""Collectives, subgroups and a multi-process StatefulDataLoader on a running cluster."""

import os
import signal

import pytest

from tests.cluster.pytorch.gates import GatedRun

pytest.importorskip("torchdata")

JOBS = "tests/cluster/pytorch/torch_jobs.py"


def test_unequal_shares_are_read_once_in_each_epoch(create_cluster):
    job = f"{JOBS}:read_unequal_shares"
    expected = GatedRun(create_cluster("clean"), job, workers=3).start().wait_for_result()
    # An epoch has 8 steps, and rank 0 has 4 batches.
    run = GatedRun(create_cluster(), job, gates={6: 0, 16: 0}, workers=3).start()
    for step in (6, 16):
        run.wait_for_gate(step)
        os.kill(run.read_pids(0)[-1], signal.SIGKILL)
    assert run.wait_for_result() == expected
    assert run.read_failures() == [("exit", [0])] * 2
    assert sorted(expected[0].decode().splitlines()) == sorted(
        f"{epoch} {100 * rank + index}"
        for epoch in range(3)
        for rank in range(3)
        for index in range(10 + 7 * rank)
    )


def test_init_process_group_waits_for_no_other_rank(cluster):
    job = f"{JOBS}:send_before_rank_zero_has_a_group"
    GatedRun(cluster, job, workers=3, restart_limit=1).start()
    cluster.wait(exit_code=0)


def test_small_float8_tensors_are_transferred(cluster):
    GatedRun(cluster, f"{JOBS}:transfer_float8_tensors", workers=2, restart_limit=1).start()
    cluster.wait(exit_code=0)


def test_small_complex32_tensors_are_transferred(cluster):
    GatedRun(cluster, f"{JOBS}:transfer_complex32_tensors", workers=2, restart_limit=1).start()
    cluster.wait(exit_code=0)


def test_invalid_collective_is_the_users_exception(cluster):
    GatedRun(cluster, f"{JOBS}:reduce_unsupported_dtype", workers=1, restart_limit=1).start()
    assert "a tensor of dtype torch.float8_e5m2" in cluster.wait(exit_code=1).read_log()
    assert [event["cause"] for event in cluster.read_events("failure")] == ["exception"]
