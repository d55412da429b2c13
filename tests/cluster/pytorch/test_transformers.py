"""A Trainer that is killed gives the results of one that runs its own loop without failures."""

import csv
import difflib
import json
from pathlib import Path

import pytest

from tests.cluster.harness import FRAMEWORK_TIMEOUT_SECONDS, read_command_output, run_command
from tests.cluster.pytorch.gates import REPOSITORY
from tests.cluster.pytorch.trainer_digests import compute_digest

transformers = pytest.importorskip("transformers")

JOBS = Path(__file__).with_name("trainer_jobs.py")
EXAMPLES = REPOSITORY / "examples/transformers"
OPTIONS = {"storage_nodes": 3, "checkpoint_seconds": 3600, "step_timeout": 3600}


def run_job(cluster, function_name, workers, exit_code=0, options=None, **settings):
    directory = cluster.run_dir.with_suffix(".files")
    directory.mkdir()
    argument = json.dumps(settings | {"directory": str(directory)})
    target = f"{JOBS}:{function_name}"
    cluster.start(target, argument, workers=workers, **OPTIONS | (options or {}))
    cluster.wait(exit_code, FRAMEWORK_TIMEOUT_SECONDS)
    results = [json.loads(path.read_text()) for path in sorted(directory.glob("result-*"))]
    return results, sorted(int(path.read_text()) for path in directory.glob("fault-*"))


def compute_export_digest(cluster, key):
    directory = cluster.run_dir.with_suffix(".export")
    run_command("export", directory, "--weights", key, "--dir", cluster.run_dir)
    return compute_digest(transformers.GPT2LMHeadModel.from_pretrained(directory))


def test_early_stopping_equals_the_plain_trainer_after_kills(create_cluster):
    """Step 3 begins an epoch, and step 7 lies inside one."""
    arguments = {"load_best_model_at_end": True, "num_train_epochs": 6, "save_total_limit": 1}
    expected, _ = run_job(create_cluster("plain"), "train_without_adapter", 1, arguments=arguments)
    assert expected[0]["history"][-1]["step"] == 9
    cluster = create_cluster()
    assert run_job(cluster, "train", 1, arguments=arguments, kills=[3, 7]) == (expected, [3, 7])
    assert compute_export_digest(cluster, "best_model") == expected[0]["weights"]
    lines = read_command_output("metrics", "--format", "csv", "--dir", cluster.run_dir).decode()
    rows = [row for row in csv.DictReader(lines.splitlines()) if row["name"] == "loss"]
    assert [(int(row["step"]) + 1, float(row["value"])) for row in rows] == [
        (entry["step"], entry["loss"]) for entry in expected[0]["history"] if "loss" in entry
    ]


def test_augmentation_in_loader_processes_is_exact_after_a_kill(create_cluster):
    arguments = {"dataloader_num_workers": 1, "max_steps": 8}
    expected, _ = run_job(create_cluster("clean"), "train", 2, arguments=arguments, augment=True)
    assert expected[0]["gathered_count"] == 2 * 19 + 16  # No padding of an epoch's last batch.
    cluster = create_cluster()
    result = run_job(cluster, "train", 2, arguments=arguments, augment=True, kills=[4])
    assert result == (expected, [4])
    assert compute_export_digest(cluster, "model") == expected[0]["weights"]


def test_job_continues_after_a_stop_inside_an_update(create_cluster, tmp_path, monkeypatch):
    """The interrupted update is the last of its epoch."""
    monkeypatch.chdir(tmp_path)
    target, result = f"{JOBS.with_name('trainer_substep_stop.py')}:train", tmp_path / "result"

    def run_until(cluster, stop_step, **options):
        cluster.start(target, str(stop_step), workers=1, **OPTIONS | options)
        cluster.wait(0, FRAMEWORK_TIMEOUT_SECONDS)
        return result.read_text()

    expected, cluster = run_until(create_cluster("clean"), -1), create_cluster()
    assert run_until(cluster, 2, archive=tmp_path / "archive").startswith("2 ")
    # Its stored batches name no class, which would need --trust-archive.
    assert run_until(create_cluster("copy"), 2, from_archive=tmp_path / "archive").startswith("2 ")
    assert run_until(cluster, -1, continue_after=3, allow_change=["args"]) == expected


def test_continued_job_applies_its_last_update_and_can_be_extended(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    target = f"{JOBS.with_name('trainer_substep_stop.py')}:train"

    def count_updates(stop_step, epoch_count, **options):
        cluster.start(target, str(stop_step), str(epoch_count), workers=1, **OPTIONS | options)
        cluster.wait(0, FRAMEWORK_TIMEOUT_SECONDS)
        return int((tmp_path / "result").read_text().split()[0])

    assert count_updates(2, 1) == 2
    assert count_updates(-1, 1, continue_after=3, allow_change=["args"]) == 3
    assert count_updates(-1, 2, allow_change=["args", "state"]) == 6


def test_variable_of_the_job_is_refused_by_name(cluster):
    run_job(cluster, "train_with_unsaved_variable", 1, exit_code=1, options={"milestone_steps": 4})
    assert 'process_local=["last_loss"]' in cluster.read_log()


def test_example_changes_at_most_five_lines():
    plain, port = (
        (EXAMPLES / name).read_text().partition("\n\nif __name__")[0].splitlines()
        for name in ("trainer_plain.py", "trainer.py")
    )
    added_lines = [line for line in difflib.ndiff(plain, port) if line[0] == "+" and line[2:]]
    assert len(added_lines) <= 5
