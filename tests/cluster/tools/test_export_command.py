import json
from contextlib import closing

import numpy as np
import pytest

import stepmark
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.safetensors_writer import export_checkpoint
from stepmark.reader.job import Job
from stepmark.state import encode_safetensors
from tests.cluster.harness import run_command
from tests.cluster.tools.support import (
    OPTIONS,
    STEP_COUNT,
    TARGET,
    WORKERS,
    assert_expected_export,
    assert_expected_state,
    copy_directory,
    list_steps,
)


def test_export_writes_any_retained_step_and_overwrites_only_on_request(finished_run_dir, tmp_path):
    destination, first_step = tmp_path / "new" / "export", list_steps(finished_run_dir)[0]
    command = ("export", destination, "--dir", finished_run_dir)
    run_command(*command)
    refusal = run_command(*command, "--step", first_step, check=False)
    assert refusal.returncode == 2 and b"--overwrite" in refusal.stderr
    assert assert_expected_export(destination) == STEP_COUNT

    (destination / "notes.txt").write_text("kept")
    run_command(*command, "--step", first_step, "--rank", 2, "--overwrite")
    (destination / "notes.txt").unlink()
    assert assert_expected_export(destination, ranks=[2]) == first_step < STEP_COUNT


@pytest.mark.parametrize("command", ["export", "archive"])
def test_same_checkpoint_gives_the_same_bytes(finished_run_dir, tmp_path, command):
    def read_copy(directory):
        run_command(command, directory, "--dir", finished_run_dir)
        return {path.name: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    assert read_copy(tmp_path / "first") == read_copy(tmp_path / "second")


def test_metadata_has_a_fixed_order():
    state = {"weights": np.ones(3), "counts": list(range(30)), "name": "\u00e9\n"}
    assert len({encode_safetensors(state) for _ in range(5)}) == 1


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("export", "--step", 1001), "no checkpoint of step 1001"),
        (("export", "--rank", WORKERS), f"rank={WORKERS} is outside"),
        (("unknown://bucket",), "cannot open 'unknown://bucket'"),
        ((__file__,), "is not a directory"),
    ],
)
def test_export_refuses_bad_arguments(finished_run_dir, tmp_path, arguments, message):
    result = run_command("export", *arguments, "--dir", finished_run_dir, check=False, cwd=tmp_path)
    assert result.returncode == 2 and message in result.stderr.decode()
    assert not list(tmp_path.iterdir())


def test_failed_export_leaves_the_destination_as_it_was(finished_run_dir, tmp_path):
    run_dir, destination = copy_directory(finished_run_dir, tmp_path / "run"), tmp_path / "export"
    run_command("export", destination, "--dir", run_dir)
    for fragment in run_dir.glob("storage-*/fragments/*-r2.output.*"):
        fragment.unlink()
    for path in (destination, tmp_path / "new"):
        result = run_command("export", path, "--dir", run_dir, "--overwrite", check=False)
        assert result.returncode == 1 and b"the output of rank 2" in result.stderr
    assert assert_expected_export(destination) == STEP_COUNT
    assert not list((tmp_path / "new").iterdir())


def test_load_state_reads_every_retained_step(finished_run_dir):
    assert_expected_state(stepmark.load_state(finished_run_dir), 0, STEP_COUNT)
    for step in list_steps(finished_run_dir):
        assert_expected_state(stepmark.load_state(str(finished_run_dir), 2, step), 2, step)
    with pytest.raises(stepmark.UsageError, match="rank=-1"):
        stepmark.load_state(finished_run_dir, rank=-1)
    with pytest.raises(stepmark.UsageError, match="not a run directory"):
        stepmark.load_state(finished_run_dir / "logs")


def test_export_of_a_running_job_holds_one_step(cluster, tmp_path):
    cluster.start(TARGET, 1_000_000, 0, **OPTIONS)
    host, port = cluster.wait_for_status(lambda s: s.committed_step > 8).coordinators[0]
    join = ("--join", f"{host}:{port}", "--token-file", cluster.run_dir / "token")
    run_command("export", tmp_path / "joined", *join)
    assert assert_expected_export(tmp_path / "joined") > 8
    state = stepmark.load_state(cluster.run_dir, rank=1)
    assert_expected_state(state, 1, state["step_count"])

    def wait_for_commits():
        count = len(cluster.read_events("commit")) + 5
        cluster.wait_for_status(lambda _: len(cluster.read_events("commit")) >= count)

    class SlowReader(CheckpointReader):
        def read_part(self, rank):
            wait_for_commits()
            return super().read_part(rank)

    with closing(Job.open_directory(cluster.run_dir)) as job:
        reader = SlowReader(job, None)
        export_checkpoint(reader, str(tmp_path / "slow"), None, overwrite=False)
        assert assert_expected_export(tmp_path / "slow") == reader.checkpoint.step

        job.get_view(refresh=True)
        late_reader = CheckpointReader(job, None)
        wait_for_commits()
        job.get_view(refresh=True)
        with pytest.raises(stepmark.StepmarkError, match="retired the checkpoint of step"):
            export_checkpoint(late_reader, str(tmp_path / "late"), None, overwrite=False)
        assert not (tmp_path / "late" / "manifest.json").exists()


def test_overwrite_deletes_an_earlier_weights_export(finished_run_dir, tmp_path):
    names = ["config.json", "model.safetensors"]
    (tmp_path / names[0]).touch()
    metadata = {"stepmark.files": json.dumps(names)}
    (tmp_path / names[1]).write_bytes(encode_safetensors({"weight": np.ones(1)}, metadata))
    run_command("export", tmp_path, "--dir", finished_run_dir, "--overwrite")
    assert assert_expected_export(tmp_path) == STEP_COUNT


def test_ranks_with_large_output_are_copied_one_at_a_time(tmp_path, cluster, monkeypatch):
    (path := tmp_path / "job.py").write_text(
        "def train(worker):\n"
        "    for _ in worker.steps({}, range(1)):\n"
        "        worker.emit(bytes(1 << 20))\n"
    )
    cluster.run(f"{path}:train", workers=2)
    with closing(Job.open_directory(cluster.run_dir)) as job:
        reader = CheckpointReader(job, None)
    assert reader._choose_thread_count() > 1
    monkeypatch.setattr("stepmark.export.checkpoint_reader.MAX_MEMORY_BYTES", 5 << 20)
    assert reader._choose_thread_count() == 1
