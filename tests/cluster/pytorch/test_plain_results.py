"""PyTorch programs behave as they do under Gloo, and as they do without a failure."""

import os
import re
import signal
from types import SimpleNamespace

import pytest

from tests.cluster.pytorch.gates import REPOSITORY, GatedRun

torch = pytest.importorskip("torch")

JOBS = "tests/cluster/pytorch/plain_results_jobs.py"


@pytest.mark.parametrize("case", ["layout", "resize", "load"])
def test_collectives_behave_like_those_of_gloo(cluster, case):
    options = {"workers": 2, "storage_nodes": 3, "restart_limit": 1}
    cluster.run(f"{REPOSITORY / JOBS}:use_collectives", case, **options)
    assert cluster.read_output() == b"." * 6


@pytest.mark.parametrize("variant", ["script", "hook", "frozen", "evaluation", "skipped"])
def test_recovery_gives_the_bits_of_a_run_without_one(create_cluster, variant):
    if variant == "skipped" and torch.__version__ >= "2.16":
        pytest.skip("this PyTorch cannot load unreduced gradients")
    job = f"{JOBS}:{'train_sharded' if variant in ('evaluation', 'skipped') else 'train'}"
    clean = GatedRun(create_cluster("clean"), job, variant, workers=2).start()
    run = GatedRun(create_cluster(), job, variant, gates={5: 0}, workers=2).start()
    run.wait_for_gate(5)
    os.kill(run.read_pids(0)[-1], signal.SIGKILL)
    assert run.wait_for_result() == clean.wait_for_result()


def test_documented_gradient_sum_leaves_frozen_parameters_unchanged():
    page = (REPOSITORY / "docs/pytorch.md").read_text()
    lines = re.search(r"( +)for parameter in .*?optimizer\.step\(\)\n", page, re.DOTALL)
    model = torch.nn.Sequential(torch.nn.Linear(2, 2).requires_grad_(False), torch.nn.Linear(2, 2))
    frozen, trained = (layer.weight.clone() for layer in model)
    model(torch.ones(2)).sum().backward()
    variables = {"torch": torch, "model": model, "record_count": 1}
    variables["optimizer"] = torch.optim.AdamW(model.parameters())
    variables["worker"] = SimpleNamespace(all_reduce=torch.clone)
    exec(f"if True:\n{lines[0]}", variables)
    assert torch.equal(model[0].weight, frozen) and not torch.equal(model[1].weight, trained)


def test_pass_over_the_loader_before_the_first_batch_applies_once(cluster, tmp_path):
    pytest.importorskip("torchdata")
    path = tmp_path / "orders.txt"
    cluster.run(f"{REPOSITORY / JOBS}:read_loader_outside_the_loop", str(path), workers=1)
    expected, actual = path.read_text().splitlines()
    assert actual == expected
