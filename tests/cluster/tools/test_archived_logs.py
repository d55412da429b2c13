"""An archive holds the logs of its job and of that job's predecessors, in their order."""

import json

import pytest

from stepmark.errors import StepmarkError
from stepmark.export import claim
from stepmark.parts.external_directory import _LocalDirectory
from stepmark.protocol.logs import LogEntry, append_entry
from tests.cluster.harness import Cluster, read_command_output
from tests.cluster.tools.support import ARGUMENTS, OPTIONS, TARGET, copy_directory


def copy_line(run_dir, archive, generation, text):
    append_entry(str(run_dir), LogEntry(1.0, "host", 0, generation, 0, text))
    read_command_output("logs", "--dir", run_dir, "--copy-to", archive)


def test_imported_job_continues_the_generations_and_the_logs(cluster, finished_run_dir, tmp_path):
    archive, successor = tmp_path / "archive", Cluster(tmp_path / "successor")
    for step in (2, 4):
        cluster.run(TARGET, *ARGUMENTS, **OPTIONS, archive=archive, stop_at_step=step, exit_code=75)
    copy_line(cluster.run_dir, archive, 99, "after the last copy")
    try:
        successor.run(TARGET, *ARGUMENTS, **OPTIONS, archive=archive, from_archive=archive)
    finally:
        successor.kill()
    generation = successor.read_events("running")[0]["generation"]
    assert generation > cluster.get_status().generation
    copy_line(successor.run_dir, archive, generation, "imported")
    lines = read_command_output("logs", "--archive", archive, "--json").splitlines()
    assert [json.loads(line)["text"] for line in lines] == ["after the last copy", "imported"]

    read_command_output("archive", backup := tmp_path / "backup", "--dir", cluster.run_dir)
    copy_line(cluster.run_dir, backup, 1, "secret")
    for run_dir in (cluster.run_dir, successor.run_dir, finished_run_dir):
        read_command_output("archive", backup, "--dir", run_dir, "--overwrite")
        assert (backup / "logs.jsonl").exists() == (run_dir != finished_run_dir)


def test_paused_copy_keeps_the_lines_of_its_successor(finished_run_dir, tmp_path, monkeypatch):
    def pause_before_the_write(self, name, *arguments):
        if name == "logs.jsonl":
            monkeypatch.setattr(_LocalDirectory, "write_chunks", write_chunks)
            copy_line(run_dir, archive, 1, "successor")
        write_chunks(self, name, *arguments)

    run_dir = copy_directory(finished_run_dir, tmp_path / "run")
    read_command_output("archive", archive := tmp_path / "archive", "--dir", run_dir)
    write_chunks = _LocalDirectory.write_chunks
    monkeypatch.setattr(claim.DestinationClaim, "_renew_periodically", lambda self: None)
    monkeypatch.setattr(claim, "EXPIRY_SECONDS", 0.1)
    monkeypatch.setattr(_LocalDirectory, "write_chunks", pause_before_the_write)
    with pytest.raises(StepmarkError, match="taken over"):
        copy_line(run_dir, archive, 1, "paused")
    assert b"successor" in read_command_output("logs", "--archive", archive)
