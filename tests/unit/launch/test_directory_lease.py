"""Each DirectoryLease here has a mount id of its own, like a process on another host."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.errors import StepmarkError, UsageError
from stepmark.quorum.acceptor import AcceptorState
from stepmark.reader import lease
from stepmark.reader.lease import DirectoryLease, find_remote_holder
from stepmark.reader.run_directory import (
    LaunchFileRestorer,
    read_launch_info,
    write_job_id,
    write_launch_info,
)
from stepmark.storage.control_files import fence_earlier_writers, read_state, write_state
from stepmark.transport.handshake import Credentials


@pytest.fixture
def separate_hosts(monkeypatch):
    numbers = itertools.count()
    monkeypatch.setattr(lease, "_get_mount_id", lambda _: str(next(numbers)))
    monkeypatch.setattr(lease, "RENEWAL_SECONDS", 0.02)


def acquire_without_renewal(run_dir):
    holder = DirectoryLease(run_dir)
    holder._is_closed.set()
    holder._thread.join()
    return holder


@pytest.mark.usefixtures("separate_hosts")
def test_one_of_many_simultaneous_hosts_gets_the_lease(tmp_path):
    for _ in range(10):
        with ThreadPoolExecutor(8) as executor:
            futures = [executor.submit(DirectoryLease, tmp_path) for _ in range(8)]
        (holder,) = [f.result() for f in futures if not isinstance(f.exception(), UsageError)]
        holder.check_ownership()
        assert find_remote_holder(tmp_path)
        holder.close()
        assert not find_remote_holder(tmp_path)


@pytest.mark.usefixtures("separate_hosts")
@pytest.mark.parametrize("is_file_empty", [False, True])
def test_expired_lease_is_taken_over(tmp_path, monkeypatch, is_file_empty):
    monkeypatch.setattr(lease, "EXPIRY_SECONDS", 0.1)
    first = acquire_without_renewal(tmp_path)
    if is_file_empty:  # As after a power loss.
        (tmp_path / "lease" / "1").write_bytes(b"")
    with closing(DirectoryLease(tmp_path)) as second:
        with pytest.raises(StepmarkError, match="has taken over"):
            first.check_ownership()
        first.close()
        second.check_ownership()


def test_restart_on_the_same_mount_does_not_wait(tmp_path, monkeypatch):
    first = acquire_without_renewal(tmp_path)
    clock = SimpleNamespace(time=time.time, monotonic=time.monotonic, sleep=pytest.fail)
    monkeypatch.setattr(lease, "time", clock)  # Other tests' threads keep the real module.
    with closing(DirectoryLease(tmp_path)), pytest.raises(StepmarkError, match="has taken over"):
        first.check_ownership()


def test_storage_node_that_was_paused_before_its_rename_is_fenced(tmp_path, monkeypatch):
    def start_next_process(_):
        monkeypatch.undo()
        write_state(tmp_path, AcceptorState(node_id=2), fence_earlier_writers(tmp_path))

    staging_dir = fence_earlier_writers(tmp_path)
    monkeypatch.setattr("os.fsync", start_next_process)
    for _ in range(2):
        with pytest.raises(FileNotFoundError):
            write_state(tmp_path, AcceptorState(node_id=1), staging_dir)
    assert read_state(tmp_path).node_id == 2


@pytest.mark.parametrize("has_finished", [False, True])
def test_holder_of_a_deleted_directory_yields_to_a_lower_number(tmp_path, has_finished):
    DirectoryLease(tmp_path).close()
    suspended = acquire_without_renewal(tmp_path)
    shutil.rmtree(tmp_path / "lease")
    successor = DirectoryLease(tmp_path)
    if has_finished:
        successor.close()
    files = set(tmp_path.rglob("*"))
    with pytest.raises(StepmarkError, match="has taken over"):
        suspended.check_ownership()
    suspended.check_ownership = lambda: None  # It was suspended just after that check.
    suspended.close()
    assert set(tmp_path.rglob("*")) == files
    successor.check_ownership()
    successor.close()


def test_wiped_directory_gets_its_lease_and_launch_files_again(tmp_path):
    write_launch_info(tmp_path, (), False, tmp_path / "token", Credentials(""), {"host": "rack"})
    write_job_id(tmp_path, 7)
    info, holder = read_launch_info(tmp_path), acquire_without_renewal(tmp_path)
    holder.set_file_restorer(LaunchFileRestorer(tmp_path).restore_files)
    holder._renew_lease()
    shutil.rmtree(tmp_path)
    (tmp_path / "storage").mkdir(parents=True)
    holder._renew_lease()
    assert holder.marker_path.exists() and not (tmp_path / "created").exists()
    assert read_launch_info(tmp_path) == replace(info, directory_inode=tmp_path.stat().st_ino)
    write_state(tmp_path / "storage", AcceptorState(node_id=1, job_id=7))
    holder._renew_lease()
    assert (tmp_path / "created").read_text() == "7\n"
