"""An archive runs no code without consent, and holds no text of an exception."""

import inspect
import shutil

from tests.cluster.harness import run_command
from tests.cluster.tools import uuid_job

TARGET = f"{uuid_job.__file__}:train"
OPTIONS = {"workers": 2, "storage_nodes": 3, "milestone_steps": 2}
WARNING = "needs --trust-archive"


def test_class_outside_the_initial_state_needs_the_option(cluster, tmp_path):
    (tmp_path / "step_count").write_text("3")
    cluster.run(TARGET, tmp_path, **OPTIONS, archive=tmp_path / "background")
    first_log, archive = cluster.read_log(), tmp_path / "archive"
    command_log = run_command("archive", archive, "--dir", cluster.run_dir).stderr.decode()
    shutil.rmtree(cluster.run_dir)
    (tmp_path / "hashed").unlink()
    (tmp_path / "step_count").write_text("4")

    cluster.run(TARGET, tmp_path, **OPTIONS, from_archive=archive, exit_code=1)
    assert "uuid.UUID" in cluster.get_status().message
    cluster.run(TARGET, tmp_path, **OPTIONS, exit_code=1)  # The import is complete by now.
    assert "--trust-archive" in cluster.get_status().message
    assert not (tmp_path / "hashed").exists()
    for log in (first_log, command_log):
        assert log.count(WARNING) == 1 and "uuid.UUID" in log

    cluster.run(TARGET, tmp_path, **OPTIONS, from_archive=archive, trust_archive=True)
    (tmp_path / "step_count").write_text("5")
    cluster.run(TARGET, tmp_path, **OPTIONS, from_archive=archive)
    assert cluster.read_output() == b"0\n1\n3\n6\n10\n"


def test_archive_has_the_type_and_location_of_an_exception_but_no_text(cluster, tmp_path):
    (tmp_path / "step_count").write_text("6")
    (tmp_path / "secret").write_text(secret := "a credential from a file")
    archives = [tmp_path / "background", tmp_path / "archive"]
    cluster.run(TARGET, tmp_path, **OPTIONS, archive=archives[0], restart_limit=1, exit_code=1)
    run_command("archive", archives[1], "--dir", cluster.run_dir)
    assert secret in cluster.read_log()
    last_line_number = len(inspect.getsourcelines(uuid_job)[0])
    for archive in archives:
        contents = [path.read_bytes() for path in archive.rglob("*") if path.is_file()]
        assert contents and not any(secret.encode() in content for content in contents)
        report = archive.with_suffix(".html")
        run_command("report", "--archive", archive, "--output", report)
        assert f"rank 0: PermissionError at uuid_job.py:{last_line_number}" in report.read_text()
