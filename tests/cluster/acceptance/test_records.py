"""`stepmark records` and `stepmark audit`, compared with what a job has emitted."""

import json
import shutil
from pathlib import Path

import pytest

from stepmark.errors import UsageError
from tests.cluster.harness import read_command_output, run_command
from tests.fixtures.test_stored_runs import extract_fixture

JOBS = Path(__file__).with_name("record_jobs.py")


def read_rows(*arguments):
    return list(map(json.loads, read_command_output("records", "--json", *arguments).splitlines()))


def test_archive_tells_where_each_record_went(cluster, tmp_path):
    (data := tmp_path / "data").mkdir()
    for index, size in enumerate([70, 0, 1, 32]):
        path = data / f"{index}.jsonl"
        rows = ({"file": str(path), "position": position} for position in range(size))
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    job, archive = (f"{JOBS}:emit_records", data / "*.jsonl"), tmp_path / "archive"
    options = {"workers": 3, "checkpoint_steps": 4, "archive": archive}
    cluster.run(*job, environment={"SEED": "0", "STEPS": "12"}, **options)
    assert cluster.read_events("failure")
    assert read_command_output("audit", "--all-ranks", "--dir", cluster.run_dir).decode() == (
        "steps 0 to 11: 3 workers, batches of 12, 139 records\n"
        "dataset 0: 1 complete epoch, and 36 of 103 records of the next\n"
        "no record was skipped or repeated in steps 0 to 11\n"
    )

    options |= {"workers": 2, "allow_change": "workers"}
    cluster.run(*job, environment={"SEED": "0", "STEPS": "15"}, **options)
    assert (
        read_command_output("audit", "--all-ranks", "--archive", archive)
        .decode()
        .endswith(
            "steps 12 to 14: 2 workers, batches of 12, 36 records\n"
            "dataset 0: 1 complete epoch, and 72 of 103 records of the next\n"
            "no record was skipped or repeated in steps 0 to 14\n"
        )
    )

    options["allow_change"] = ["seed", "order"]
    cluster.run(*job, environment={"SEED": "1", "STEPS": "20"}, **options)
    rows = sorted(map(json.loads, cluster.read_output().splitlines()), key=lambda row: row["step"])
    for directory in (data, cluster.run_dir):
        shutil.rmtree(directory)
    assert [
        row for step in range(20) for row in read_rows("--archive", archive, "--step", step)
    ] == rows
    for record_id in (0, 70, 102, 103):
        expected = [row for row in rows if row["id"] == record_id]
        assert read_rows("--archive", archive, "--id", record_id) == expected
    table = read_command_output("records", "--archive", archive, "--step", 3, "--rank", 2).decode()
    expected = [row.values() for row in rows if (row["step"], row["rank"]) == (3, 2)]
    assert table.splitlines() == ["\t".join(map(str, row)) for row in (rows[0], *expected)]
    result = run_command("audit", "--archive", archive, check=False)
    assert result.returncode == 1
    assert b"step 15: epoch 1 started again in another order, so the 72 records" in result.stdout
    assert b"not known: only the cursor of rank 0" in result.stdout
    with pytest.raises(UsageError, match="step 20 is not committed"):
        read_rows("--archive", archive, "--step", 20)


def test_packed_document_is_found_between_two_milestones(cluster):
    cluster.run(f"{JOBS}:emit_tokens", workers=2, milestone_steps=4)
    rows = list(map(json.loads, cluster.read_output().splitlines()))
    document = next(tokens for step, tokens in rows[::-1] if step == 5)[0]
    result = run_command("records", "--json", "--dir", cluster.run_dir, "--id", document)
    [row] = map(json.loads, result.stdout.splitlines())
    assert (row["first_step"], row["last_step"], row["position"]) == (4, 7, document)
    assert b"not known: the steps of a packed document depend on tokenize" in result.stderr


def test_input_without_a_history_is_refused(cluster, tmp_path):
    cluster.run(f"{JOBS}:count_steps", workers=1)
    for directory, message in [
        (cluster.run_dir, "is a range"),
        (extract_fixture("release-0.4.0.tar.xz", tmp_path / "a") / "finished", "earlier release"),
        (extract_fixture("release-0.4.0-torch.tar.xz", tmp_path / "b") / "finished", "TorchLoader"),
    ]:
        for command in (["audit"], ["records", "--step", 0]):
            with pytest.raises(UsageError, match=message):
                read_command_output(*command, "--dir", directory)
