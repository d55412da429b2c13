"""The values of worker.log through a kill, a rollback, a resize and an archive."""

import csv
import json
from pathlib import Path

import pytest

from tests.cluster.harness import read_command_output, run_command

JOB = f"{Path(__file__).with_name('logging_job.py')}:train"
STEP_COUNT = 40


def read_rows(*source):
    lines = read_command_output("metrics", "--format", "jsonl", *source).splitlines()
    return [json.loads(line) for line in lines]


def list_losses(rows):
    return [(r["rank"], r["step"], r["loss"], r["records"]) for r in rows if "loss" in r]


def test_each_value_is_committed_once(cluster, tmp_path):
    source, options = ("--dir", cluster.run_dir), {"milestone_steps": 10, "storage_nodes": 3}
    environment = {"KILL_MARKER": str(tmp_path / "killed")}
    cluster.start(JOB, workers=2, environment=environment, **options)
    cluster.wait_for_status(lambda status: status.generation)
    followed = read_rows(*source, "--follow")
    cluster.wait()
    assert [event["ranks"] for event in cluster.read_events("failure")] == [[1]]
    expected = [(rank, step, step / 4, 2) for rank in (0, 1) for step in range(STEP_COUNT)]
    assert list_losses(read_rows(*source)) == sorted(list_losses(followed)) == expected
    assert sum("clock" in row for row in followed) == 2 * STEP_COUNT

    run_command("rollback", "--step", 20, *source)
    cluster.run(JOB, workers=1, allow_change="workers", archive=tmp_path / "archive", **options)
    expected = [(0, step, step / 4, 2 if step < 20 else 4) for step in range(STEP_COUNT)]
    expected += [(1, step, step / 4, 2) for step in range(20)]
    rows = read_rows("--archive", tmp_path / "archive")
    assert list_losses(rows) == expected
    assert rows == read_rows(*source)

    lines = [b"".join(b"%d\n" % step for step in range(count)) for count in (STEP_COUNT, 20)]
    assert cluster.read_output() == b"".join(lines)
    run_command("export", tmp_path / "export", *source)
    assert [path.read_bytes() for path in sorted(tmp_path.glob("export/*.output"))] == lines
    manifest = json.loads((tmp_path / "export/manifest.json").read_text())
    assert manifest["ranks"][0]["output"]["size"] == len(lines[0])

    table = read_command_output("metrics", "--format", "csv", "--rank", 1, *source).decode()
    values = [r["value"] for r in csv.DictReader(table.splitlines()) if r["name"] == "loss"]
    assert values == [str(step / 4) for step in range(20)]
    run_command("report", "--output", tmp_path / "report.html", *source)
    assert 'aria-label="loss by step"' in (tmp_path / "report.html").read_text()

    module = pytest.importorskip("tensorboard.backend.event_processing.event_accumulator")
    for _ in range(2):  # The second call replaces the first one's files.
        run_command("metrics", "--format", "tensorboard", "--output", tmp_path / "board", *source)
    events = module.EventAccumulator(str(tmp_path / "board/rank-0")).Reload().Scalars("loss")
    assert [(event.step, event.value) for event in events] == [row[1:3] for row in expected[:40]]


def test_check_accepts_a_logged_clock():
    assert b"IDENTICAL" in run_command("check", JOB, "--workers", 2).stdout
