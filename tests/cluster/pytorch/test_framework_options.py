"""The final model, the export and the metrics of a job equal those of its framework alone."""

import json
import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.cluster.harness import (
    FRAMEWORK_TIMEOUT_SECONDS,
    read_command_output,
    run_command,
    wait_until,
)
from tests.cluster.pytorch.trainer_digests import compute_digest

pytestmark = pytest.mark.skipif(
    not (find_spec("lightning") and find_spec("transformers")), reason="needs both frameworks"
)
OPTIONS = {
    "storage_nodes": 3,
    "checkpoint_seconds": 3600,
    "step_timeout": 3600,
    "no_trial_restore": True,
}
IGNORED_SUFFIXES = ("step", "rank", "unix_time", "runtime", "per_second")


def select_values(rows):
    return [
        {n: v for n, v in row.items() if not n.endswith(IGNORED_SUFFIXES) or n == "loss_step"}
        for row in rows
    ]


def compute_export_digest(cluster, key):
    from safetensors.torch import load_file

    directory = cluster.run_dir.with_suffix(f".{key}")
    run_command("export", directory, "--weights", key, "--dir", cluster.run_dir)
    weights = load_file(directory / "model.safetensors")
    return compute_digest(SimpleNamespace(state_dict=lambda: weights))


@pytest.mark.parametrize(
    ("script", "function_name", "kill_step", "keys"),
    [
        ("lightning_options.py", "fit_with_average", 9, ["model"]),
        ("lightning_options.py", "fit_with_end_hooks", 14, ["model"]),
        ("trainer_options.py", "create_with_best_model", 7, ["model", "best_model"]),
        ("trainer_options.py", "create_with_end_hook", 7, ["model"]),
    ],
)
def test_job_equals_its_framework_alone(
    create_cluster, tmp_path, monkeypatch, script, function_name, kill_step, keys
):
    """The job without a kill runs a second time after its end, which repeats only its hooks."""
    path = Path(__file__).with_name(script)

    def enter_directory(name):
        (directory := tmp_path / name).mkdir()
        monkeypatch.chdir(directory)

    enter_directory("plain")
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    command = [sys.executable, path, function_name]
    subprocess.run(command, check=True, timeout=FRAMEWORK_TIMEOUT_SECONDS, env=environment)
    expected = json.loads(Path("result.json").read_text())
    launches = {"clean": [[]] * (1 + function_name.endswith("hooks")), "killed": [[str(kill_step)]]}
    for name, kill_lists in launches.items():
        enter_directory(f"{name}-files")
        cluster = create_cluster(name)
        for kill_steps in kill_lists:
            cluster.start(f"{path}:train", function_name, *kill_steps, workers=1, **OPTIONS)
            cluster.wait(timeout=FRAMEWORK_TIMEOUT_SECONDS)
            assert len(cluster.read_events("failure")) == len(kill_steps)
            assert json.loads(Path("result.json").read_text()) == expected
            Path("result.json").unlink()
        for key in keys:
            assert compute_export_digest(cluster, key) == expected["weights"]
        lines = read_command_output("metrics", "--format", "jsonl", "--dir", cluster.run_dir)
        assert select_values(map(json.loads, lines.splitlines())) == select_values(
            expected["metrics"]
        )


def test_stop_during_an_end_hook_commits_the_last_step(cluster, tmp_path):
    from safetensors.torch import load_file

    marker, target = tmp_path / "marker", Path(__file__).with_name("end_hook_job.py")
    cluster.start(f"{target}:train", str(marker), workers=2, **OPTIONS)
    wait_until(marker.exists, cluster.read_log, FRAMEWORK_TIMEOUT_SECONDS)
    cluster.process.terminate()
    cluster.wait(75)
    export = ("export", tmp_path / "export", "--dir", cluster.run_dir, "--weights")
    assert "has interrupted them" in run_command(*export, "model", check=False).stderr.decode()
    run_command(*export, "model@last")
    assert load_file(tmp_path / "export/model.safetensors")["weight"].item() == 5


def test_changed_monitor_forgets_the_best_score_of_the_other_metric(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    target = f"{Path(__file__).with_name('lightning_options.py')}:train_with_monitor"
    cluster.start(target, "validation_loss", "min", workers=1, stop_at_step=3, **OPTIONS)
    cluster.wait(75, FRAMEWORK_TIMEOUT_SECONDS)
    cluster.start(target, "epoch_index", "max", workers=1, allow_change="args", **OPTIONS)
    cluster.wait(timeout=FRAMEWORK_TIMEOUT_SECONDS)
    assert json.loads(Path("result.json").read_text()) == [8, -7]
