"""The PyTorch examples give the bits of a failure-free run after every kind of fault."""

import difflib
import os
import signal

import psutil
import pytest

import stepmark
from tests.cluster.harness import signal_node
from tests.cluster.pytorch.gates import REPOSITORY, GatedRun

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

LANGUAGE_MODEL = ("examples/pytorch/language_model.py:train", "--steps", 60)
DDP = ("examples/pytorch/ddp_stepmark.py:train", "--epochs", 2)
# An epoch of the DDP example has 25 steps.
GATES = {5: 1, 15: 0, 25: 2, 33: 1, 40: 2}


def list_listening_hosts(pid):
    connections = psutil.Process(pid).net_connections("tcp")
    return [c.laddr.ip for c in connections if c.status == psutil.CONN_LISTEN]


def run_with_faults(cluster, job):
    run = GatedRun(cluster, *job, gates=GATES, workers=3)
    run.start(spares=1, failure_timeout=3)

    run.wait_for_gate(5)
    os.kill(run.read_pids(1)[-1], signal.SIGKILL)
    run.wait_for_gate(15)
    # The only listening port is that of the exchange, which requires the token.
    assert list_listening_hosts(run.read_pids(0)[-1]) == ["127.0.0.1"]
    cluster.kill_node(rank=0)
    run.wait_for_gate(25)
    signal_node(cluster.find_node(rank=2), signal.SIGSTOP)
    run.wait_for_gate(33)
    assert [len(set(run.read_pids(rank))) for rank in range(3)] == [4, 4, 4]
    assert [ranks for _, ranks in run.read_failures()] == [[1], [0], [2]]
    # The nodes die one by one, so a running coordinator could log that as one more failure.
    signal_node(cluster.find_node(leader=True), signal.SIGSTOP)
    cluster.kill()

    # The last gate is a hung rank.
    result = run.start(step_timeout=3).wait_for_result()
    assert run.read_failures()[3:] == [("straggler", [2])]
    assert "exception" not in dict(run.read_failures())
    assert "Traceback" not in cluster.read_log()
    return result


def test_language_model_is_bit_identical_after_faults(create_cluster):
    expected = GatedRun(create_cluster("clean"), *LANGUAGE_MODEL, workers=3).start()
    expected_result = expected.wait_for_result()
    assert run_with_faults(create_cluster(), LANGUAGE_MODEL) == expected_result

    losses = [float(line.split()[-1]) for line in expected_result[0].splitlines()]
    assert len(losses) == 3 * 60
    assert losses[-1] < losses[0]
    model = stepmark.load_state(expected.cluster.run_dir)["model"]
    assert model["projection.weight"].dtype == torch.bfloat16
    assert torch.equal(model["head.weight"], model["embedding.weight"])


def test_ddp_port_is_bit_identical_after_faults(create_cluster):
    expected = GatedRun(create_cluster("clean"), *DDP, workers=3).start().wait_for_result()
    assert run_with_faults(create_cluster(), DDP) == expected

    losses = [float(line.split()[-1]) for line in expected[0].splitlines()]
    assert len(losses) == 3 * 50
    assert losses[-1] < losses[0]


def test_ddp_port_changes_about_ten_lines():
    plain, port = (
        (REPOSITORY / "examples/pytorch" / name).read_text().split('"""')[2].splitlines()
        for name in ("ddp_plain.py", "ddp_stepmark.py")
    )
    added = [line for line in difflib.ndiff(plain, port) if line.startswith("+") and line[2:]]
    assert 0 < len(added) <= 10
