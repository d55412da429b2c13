"""A worker applies the input rules to its steps."""

from pathlib import Path

import pytest

JOB_FILE = Path(__file__).with_name("input_rules_jobs.py")


def test_step_must_list_the_shards_that_it_has_written(tmp_path, cluster):
    target = f"{JOB_FILE}:read_written_shards"
    cluster.run(target, tmp_path, "wildcard", workers=1, exit_code=1)
    assert "Pass the list of the paths" in cluster.read_log()
    cluster.run(target, tmp_path, "list", workers=1, allow_change=["args"])
    assert cluster.read_output() == b"[0][0, 1][0, 1, 2]"


def test_step_runs_a_kernel_that_was_compiled_for_its_shape(cluster):
    pytest.importorskip("torch")
    cluster.run(f"{JOB_FILE}:compile_shapes", workers=1)
    assert cluster.read_output() == b"345"
