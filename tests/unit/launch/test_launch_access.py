"""A launch leaves the user's files alone, and keeps the job private."""

import os
import stat
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from stepmark import UsageError
from stepmark.launch.access import check_token_file
from stepmark.launch.plan import plan_local_cluster
from stepmark.parts.external_directory import open_external_directory
from stepmark.protocol.config import JobConfig
from stepmark.reader.run_directory import read_launch_info


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def plan_launch(run_dir):
    with ExitStack() as resources:
        plan_local_cluster(resources, run_dir, JobConfig(), spare_count=0, coordinator_count=1)


@pytest.mark.parametrize("name", ["train.py", "storage-notes/incoming/draft", "tasks.json"])
def test_directory_with_other_files_is_refused_unchanged(tmp_path, name):
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / name).write_text("user data")
    (tmp_path / "launch.json").write_text('{"configurations": []}')
    tmp_path.chmod(0o755)
    paths = sorted(tmp_path.rglob("*"))
    with pytest.raises(UsageError, match="is not a run directory and is not empty"):
        plan_launch(tmp_path)
    assert (sorted(tmp_path.rglob("*")), get_mode(tmp_path)) == (paths, 0o755)


def test_existing_directory_becomes_private_and_may_gain_files(tmp_path):
    (tmp_path / "lost+found").mkdir()
    tmp_path.chmod(0o777)
    plan_launch(tmp_path)
    assert get_mode(tmp_path) == 0o700
    token = (tmp_path / "token").read_text()
    (tmp_path / "report.html").touch()
    plan_launch(tmp_path)
    assert (tmp_path / "token").read_text() == token


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
@pytest.mark.parametrize("name", [".", "token"])
def test_directory_or_token_of_another_user_is_refused(tmp_path, name):
    (tmp_path / "token").write_text("a token that another user chose")
    os.chown(tmp_path / name, 12345, -1)
    with pytest.raises(UsageError, match="belongs to uid 12345"):
        plan_launch(tmp_path)


def test_token_that_every_user_can_read_is_refused():
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        token_file = Path(directory) / "token"
        token_file.touch()
        token_file.chmod(0o644)
        check_token_file(token_file)  # Its directory is private.
        token_file.parent.chmod(0o755)
        with pytest.raises(UsageError, match="mode 0644"):
            check_token_file(token_file)
        token_file.chmod(0o440)
        check_token_file(token_file)


def test_export_is_private_and_follows_no_symbolic_link(tmp_path):
    other_file, destination = tmp_path / "other", tmp_path / "export"
    other_file.write_text("user data")
    directory = open_external_directory(str(destination))
    directory.write("objects/first", b"state")
    (destination / "record.partial").symlink_to(other_file)
    directory.write("record", b"record")
    assert other_file.read_text() == "user data"
    modes = [get_mode(destination / name) for name in (".", "objects", "objects/first", "record")]
    assert modes == [0o700, 0o700, 0o600, 0o600]


@pytest.mark.parametrize("name", ["witness", "witness-0"])
def test_directory_with_a_witness_needs_no_launch_info(tmp_path, name):
    (tmp_path / name).mkdir()
    (tmp_path / "launch.json").touch()
    with pytest.raises(UsageError, match=r"launch\.json is damaged"):
        read_launch_info(tmp_path)
    plan_launch(tmp_path)
    assert read_launch_info(tmp_path).is_local


def test_token_file_must_be_readable_again(tmp_path):
    os.mkfifo(tmp_path / "token", 0o600)
    with pytest.raises(UsageError, match="must be a regular file"):
        check_token_file(tmp_path / "token")


@pytest.mark.parametrize(
    ("name", "args", "expected"),
    [("run\udcff", (), "--dir"), ("run", ("é", "\udcff"), "argument 2")],
)
def test_text_that_is_not_utf_8_is_refused_by_name(tmp_path, name, args, expected):
    with pytest.raises(UsageError, match=f"{expected} .*not valid UTF-8"), ExitStack() as resources:
        plan_local_cluster(resources, tmp_path / name, JobConfig(args=args), 0, 1)
    assert not any(tmp_path.iterdir())
