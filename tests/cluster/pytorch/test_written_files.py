"""The snapshot of a stop or of the loop's end notices a write to a file that a dataset names."""

from pathlib import Path

import pytest

pytest.importorskip("torchdata")

JOB = f"{Path(__file__).with_name('file_list_job.py')}:train"
OPTIONS = {"workers": 1, "storage_nodes": 3, "checkpoint_seconds": 3600}


@pytest.mark.parametrize(("stop_options", "exit_code"), [({"stop_at_step": 3}, 75), ({}, 0)])
def test_launch_accepts_a_write_before_the_last_snapshot(
    cluster, tmp_path, stop_options, exit_code
):
    (directory := tmp_path / "files").mkdir()
    for index in range(100):
        (directory / f"{index:03}").touch()
    cluster.run(JOB, directory, 2, exit_code=exit_code, **OPTIONS, **stop_options)
    assert cluster.run(JOB, directory, 2, **OPTIONS).read_output() == b"0 20 40 60 80 "
