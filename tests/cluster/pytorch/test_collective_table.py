"""The `torch.distributed` backend gives Gloo's results, and fails only where Gloo fails."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("torchdata")

JOBS = Path(__file__).with_name("collective_table.py")
DTENSOR_KINDS = ("replicated", "sharded", "partial")
OPTIONS = {"storage_nodes": 3, "restart_limit": 1, "step_timeout": 3600}


def read_verdicts(directory, backend):
    return {
        (rank, *case.split()): verdict
        for rank in range(3)
        for case, verdict in json.loads((directory / f"{backend}-{rank}.json").read_text()).items()
    }


def test_table_of_collectives_equals_gloo_and_plain_computation(cluster, tmp_path):
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    commands = ([sys.executable, JOBS, tmp_path, rank] for rank in "012")
    processes = [subprocess.Popen(command, env=environment) for command in commands]
    try:
        assert [process.wait(200) for process in processes] == [0, 0, 0]
    finally:
        for process in processes:
            process.kill()
    cluster.start(f"{JOBS}:run_table_in_job", str(tmp_path), workers=3, **OPTIONS)
    cluster.wait(exit_code=0)
    gloo, actual = read_verdicts(tmp_path, "gloo"), read_verdicts(tmp_path, "stepmark")

    assert list(gloo.values()).count("equal") > 2000
    assert {case: v for case, v in actual.items() if gloo.get(case) == "equal" != v} == {}
    failures = {case: verdict for case, verdict in actual.items() if verdict != "equal"}
    refusal = "RuntimeError: cannot exchange a tensor of type DTensor"
    assert {
        case: verdict
        for case, verdict in failures.items()
        if not (case[2] in DTENSOR_KINDS and verdict.startswith(refusal))
    } == {}


def test_collectives_of_worker_unwrap_or_refuse_tensor_subclasses(cluster):
    cluster.start(f"{JOBS}:exchange_wrappers", workers=3, **OPTIONS)
    cluster.wait(exit_code=0)


def test_each_phase_may_create_and_destroy_the_process_group(cluster):
    cluster.start(f"{JOBS}:create_group_for_each_phase", workers=2, **OPTIONS)
    cluster.wait(exit_code=0)
    assert cluster.read_events("failure") == []
