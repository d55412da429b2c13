"""A command opens a run directory while a new launch writes its launch file."""

from contextlib import closing
from types import SimpleNamespace

import msgspec

from stepmark.reader import job as job_module
from stepmark.reader.run_directory import (
    LAUNCH_NAME,
    LaunchInfo,
    read_launch_info,
    write_launch_info,
)
from stepmark.transport.handshake import Credentials


def test_ended_launch_is_not_combined_with_the_process_of_a_new_one(tmp_path, monkeypatch):
    ended = LaunchInfo(0, "0", (), True, str(tmp_path / "deleted-token"), "default", None)
    (tmp_path / LAUNCH_NAME).write_bytes(msgspec.json.encode(ended))

    def read_before_launch(*arguments):
        info = read_launch_info(*arguments)
        write_launch_info(tmp_path, (), True, tmp_path / "token", Credentials("x" * 16))
        return info

    monkeypatch.setattr(job_module, "read_launch_info", read_before_launch)
    with closing(job_module.Job.open_directory(tmp_path)) as job:
        assert job.local_dir == tmp_path
        assert job.is_running()


def test_command_waits_for_the_files_of_a_launch_that_has_just_started(tmp_path, monkeypatch):
    run_dir, sleep_seconds = tmp_path / "run", []
    (tmp_path / "token").write_text("x" * 16)

    def write_files_after_one_second(seconds):
        sleep_seconds.append(seconds)
        if sum(sleep_seconds) >= 1:
            run_dir.mkdir()
            write_launch_info(run_dir, (), True, tmp_path / "token", Credentials("x" * 16))

    clock = SimpleNamespace(
        monotonic=lambda: sum(sleep_seconds), sleep=write_files_after_one_second
    )
    monkeypatch.setattr("stepmark.reader.run_directory.time", clock)
    with closing(job_module.Job.open_directory(run_dir)) as job:
        assert job.is_running()
