"""For common options, a job equals its framework alone, on one and two ranks.

A sum of two terms has one order, so the comparison is exact. Most rows need --expensive.
"""

import json
import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.cluster.harness import FRAMEWORK_TIMEOUT_SECONDS, read_command_output, run_command
from tests.cluster.pytorch.test_framework_options import OPTIONS, select_values
from tests.ports import allocate_port_ranges

pytestmark = pytest.mark.skipif(
    not (find_spec("lightning") and find_spec("transformers")), reason="needs both frameworks"
)
# By framework and row, the step of the checkpoint after which rank 0 is killed.
KILL_STEPS = {
    "trainer": {
        "default": 7,
        "accumulation": 5,
        "best_model": 7,
        "plateau": 7,
        "loader_options": 7,
        "sequential": 7,
        "mixed_precision": 6,
        "hugging_face_dataset": 7,
        "lora": 7,
        "subclass": 7,
        "stream": 7,
        "generation": 7,
        "classification": 7,
        "streamed_evaluation": 7,
    },
    "lightning": {
        "default": 7,
        "accumulation": 5,
        "limits": 7,
        "early_stopping": 13,
        "torchmetrics": 7,
        "metric_tracker": 7,
        "manual_optimization": 7,
        "finetuning": 8,
        "average": 6,
        "datamodule": 8,
        "without_validation": 7,
        "stream": 7,
        "module_loaders": 7,
    },
}
CHEAP_CASES = [
    ("trainer", "best_model", 2),
    ("lightning", "limits", 2),
    ("trainer", "streamed_evaluation", 1),
]
CASES = [
    pytest.param(*case, marks=() if case in CHEAP_CASES else pytest.mark.expensive)
    for worker_count in (2, 1)
    for framework, rows in KILL_STEPS.items()
    for case in ((framework, row, worker_count) for row in rows)
]


def run_framework(path, row, worker_count):
    """Start the ranks with the variables of torchrun."""
    environments = [{}]
    if worker_count > 1:
        common = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": allocate_port_ranges(1, 1)[0]}
        common |= dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], worker_count)
        environments = [common | {"RANK": r, "LOCAL_RANK": r} for r in range(worker_count)]
    inherited = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    processes = [
        subprocess.Popen(
            [sys.executable, path, row], env=inherited | {n: str(v) for n, v in variables.items()}
        )
        for variables in environments
    ]
    try:
        assert not any(process.wait(FRAMEWORK_TIMEOUT_SECONDS) for process in processes)
    finally:
        for process in processes:
            process.kill()


def read_results(worker_count):
    return [json.loads(Path(f"result-{rank}.json").read_text()) for rank in range(worker_count)]


def assert_export_equals(cluster, expected_weights):
    """As `save_pretrained` does, an export has only one name of tied weights."""
    from safetensors.torch import load_file

    run_command("export", "export", "--weights", "model", "--dir", cluster.run_dir)
    weights = load_file(next(Path("export").glob("*model.safetensors")))
    addresses = {expected_weights[name].data_ptr() for name in weights}
    assert addresses == {tensor.data_ptr() for tensor in expected_weights.values()}
    for name, tensor in weights.items():
        assert tensor.numpy().tobytes() == expected_weights[name].numpy().tobytes(), name


@pytest.mark.timeout(3 * FRAMEWORK_TIMEOUT_SECONDS)
@pytest.mark.parametrize(("framework", "row", "worker_count"), CASES)
def test_job_equals_its_framework_alone(
    create_cluster, tmp_path, monkeypatch, framework, row, worker_count
):
    import torch

    path = Path(__file__).with_name(f"{framework}_table.py")

    def enter_directory(name):
        (directory := tmp_path / f"{name}-files").mkdir()
        monkeypatch.chdir(directory)

    enter_directory("plain")
    run_framework(path, row, worker_count)
    expected, expected_weights = read_results(worker_count), torch.load("weights.pt")
    assert len(expected[0]["metrics"]) > 3
    for name, kill_steps in {"clean": [], "killed": [str(KILL_STEPS[framework][row])]}.items():
        enter_directory(name)
        cluster = create_cluster(name)
        cluster.start(f"{path}:train", row, *kill_steps, workers=worker_count, **OPTIONS)
        cluster.wait(timeout=FRAMEWORK_TIMEOUT_SECONDS)
        assert len(cluster.read_events("failure")) == len(kill_steps)
        assert read_results(worker_count) == expected
        assert_export_equals(cluster, expected_weights)
        lines = read_command_output("metrics", "--format", "jsonl", "--dir", cluster.run_dir)
        rows = select_values(map(json.loads, lines.splitlines()))
        assert rows == select_values(expected[0]["metrics"])
