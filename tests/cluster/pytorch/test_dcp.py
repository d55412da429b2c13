"""Exports for torch.distributed.checkpoint, and a job that starts from such a directory."""

import os
import subprocess
import sys

import pytest

import stepmark
from tests.cluster.harness import run_command

torch = pytest.importorskip("torch")
jobs = pytest.importorskip("tests.cluster.pytorch.resized_jobs")


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_plain_pytorch_and_another_job_continue_from_an_export(create_cluster, tmp_path):
    source = create_cluster("source").run(f"{jobs.__file__}:train", workers=3, storage_nodes=3)
    export, copy = tmp_path / "export", tmp_path / "copy"
    run_command("export", export, "--dir", source.run_dir)
    (export / "notes.txt").touch()
    run_command("export", export, "--dir", source.run_dir, "--format", "dcp", "--overwrite")
    suffixes = sorted(path.suffix or path.name for path in export.iterdir())
    assert suffixes == [".distcp"] * 3 + [".metadata", ".txt"]

    expected = jobs.get_dcp_state(jobs.train_reference(3))
    loaded = jobs.get_dcp_state(jobs.create_training_state())
    loaded["ddp"] = jobs.get_dcp_state(jobs.create_training_state())
    jobs.dcp.load(loaded, checkpoint_id=export, no_dist=True)
    for actual in (loaded, loaded["ddp"]):
        assert_equal(actual["model"], expected["model"])
        assert_equal(actual["optimizer"]["state"], expected["optimizer"]["state"])
        assert actual["optimizer"]["param_groups"] == expected["optimizer"]["param_groups"]

    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    commands = ([sys.executable, jobs.__file__, r, tmp_path / "store", export, copy] for r in "01")
    processes = [subprocess.Popen(command, env=environment) for command in commands]
    try:
        assert [process.wait(120) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()

    target = f"{jobs.__file__}:continue_from_dcp"
    continued = create_cluster("continued").run(target, copy, workers=4, storage_nodes=3)
    state, reference = stepmark.load_state(continued.run_dir, merge=True), jobs.train_reference(6)
    assert_equal(state["model"], reference["model"].state_dict())
    assert_equal(state["optimizer"]["state"], reference["optimizer"].state_dict()["state"])

    run_command("export", export, "--dir", source.run_dir, "--weights", "model", "--overwrite")
    assert {path.name for path in export.iterdir()} == {"model.safetensors", "notes.txt"}
