"""A job whose weights become NaN explains it, and can be run again up to that step."""

import json
import re
from pathlib import Path

import pytest

import stepmark
from stepmark import UsageError
from tests.cluster.harness import read_command_output, run_command

JOB = f"{Path(__file__).with_name('bad_night_job.py')}:train"


def list_steps(*source):
    return [
        row["step"] for row in json.loads(read_command_output("checkpoints", "--json", *source))
    ]


def test_last_finite_checkpoint_is_kept_and_the_cause_is_named(cluster, tmp_path):
    source, archive = ("--dir", cluster.run_dir), ("--archive", tmp_path / "archive")
    options = {"workers": 2, "storage_nodes": 3, "checkpoint_seconds": 3600}
    options["archive"] = archive[1]
    cluster.run(JOB, stop_at_step=20, exit_code=75, **options)
    assert (cluster.get_status().state, list_steps(*source)[-1]) == ("stopped", 20)
    for stop_step in (30, 40):  # The later launches know only what the checkpoints hold.
        cluster.run(JOB, stop_at_step=stop_step, exit_code=75, **options)
    cluster.run(JOB, **options)
    assert cluster.get_status().state == "finished"
    kept_step = list_steps(*source)[0]
    assert 20 <= kept_step <= 23 and list_steps(*source)[1] >= 40
    assert kept_step in list_steps(*archive)

    ids = re.search(r"bad records (\d+) (\d+)", (cluster.run_dir / "logs/rank-1.log").read_text())
    expected = (
        f"sum was not finite at step 23, first on rank 1, whose batch had the records {ids[1]}, "
        f"{ids[2]}. The checkpoint of step {kept_step} was kept"
    )
    run_command("report", "--output", tmp_path / "report.html", *archive)
    texts = [read_command_output("status", *location).decode() for location in (source, archive)]
    texts += [cluster.read_log().splitlines()[-2], (tmp_path / "report.html").read_text()]
    assert [text.count(expected) for text in texts] == [1] * 4

    with pytest.raises(UsageError, match="the archive has no logs"):
        read_command_output("logs", *archive)
    run_command("logs", *source, "--copy-to", archive[1])
    logs = read_command_output("logs", "--rank", 1, *archive).decode()
    assert logs == read_command_output("logs", "--rank", 1, *source).decode()
    assert re.search(rf"Z rank 1 generation \d+ step \d+: {ids[0]}\n", logs)

    cluster.run(JOB, stop_at_step=23, exit_code=1, **options)
    assert "--stop-at-step 23 precedes the committed step 60" in cluster.read_log()
    run_command("rollback", "--step", kept_step, *source)
    cluster.run(JOB, stop_at_step=23, exit_code=75, **options)
    assert stepmark.load_state(cluster.run_dir)["weights"].tolist() == [46, 46]
    assert not cluster.get_status().non_finite


def test_stop_at_step_is_exact_after_kills_on_both_sides_of_it(cluster, tmp_path):
    job = JOB.replace(":train", ":count_steps_with_kills")
    cluster.run(job, tmp_path, workers=2, storage_nodes=3, stop_at_step=5, exit_code=75)
    assert sorted(path.name for path in tmp_path.glob("killed-*")) == ["killed-4", "killed-5"]
    assert (cluster.get_status().state, list_steps("--dir", cluster.run_dir)[-1]) == ("stopped", 5)
    assert stepmark.load_state(cluster.run_dir)["total"] == 2 * sum(range(5))
