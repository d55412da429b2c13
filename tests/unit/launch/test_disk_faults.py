"""A machine whose disk is full, hangs or returns errors, or whose working directory is deleted."""

import errno
import os
import secrets
import subprocess
import sys
import threading
from concurrent.futures import Future
from contextlib import ExitStack
from functools import cache, partial
from unittest.mock import Mock

import pytest

from stepmark import disk_thread
from stepmark.agent import log_writer, worker_process
from stepmark.agent.worker_process import WorkerProcess
from stepmark.launch import plan, supervisor
from stepmark.protocol.config import JobConfig
from stepmark.protocol.logs import LogEntry
from stepmark.protocol.process import PYTHON_COMMAND
from stepmark.reader import run_directory
from stepmark.reader.lease import DirectoryLease
from stepmark.storage.fragment_store import FragmentStore
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener
from tests.cluster.harness import wait_until


def test_machine_starts_on_a_full_disk_and_writes_its_files_later(tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "create_listener", lambda host, _: create_listener(host, 0))
    token_file, run_dir, host = tmp_path / "token", tmp_path / "run", "127.0.0.1"
    token_file.touch(0o600)
    token_file.write_text(token := secrets.token_hex(32))
    arguments = ((host, 7450),), token_file, Credentials(token), host, 7450
    with ExitStack() as resources:
        with monkeypatch.context() as full_disk:
            write = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
            full_disk.setattr(DirectoryLease, "_encode_holder", write)
            full_disk.setattr(run_directory, "replace_file", write)
            options = plan.MachineOptions(*arguments, bind_host=host)
            plan.plan_machine(resources, run_dir, JobConfig(), options).lease.check_ownership()
        wait_until((run_dir / "launch.json").exists)
        assert (run_dir / "lease" / "1").read_bytes()


def test_prints_go_on_while_the_log_hangs_and_the_log_names_its_gap(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(disk_thread, "STALL_SECONDS", 0.01)
    monkeypatch.setattr(log_writer, "MAX_PENDING_BYTES", 0)
    monkeypatch.setattr(worker_process, "get_log_writer", cache(log_writer.LogWriter))
    is_disk_working = threading.Event()
    process = Mock(_log_name="rank-0", **{"_setup.config.run_dir": tmp_path})
    process._setup.config.owns_run_directory = partial(is_disk_working.wait, 30)
    process._append_to_files = partial(WorkerProcess._append_to_files, process)
    process._create_entry = lambda data: LogEntry(0.0, "host", 0, 1, 0, data.decode())
    for line in (b"0\n", b"1\n", b"2\n"):
        WorkerProcess._write_lines(process, line)
    assert capfd.readouterr().out == "[rank-0] 0\n[rank-0] 1\n[rank-0] 2\n"
    is_disk_working.set()
    worker_process.get_log_writer().wait_for_writes()
    WorkerProcess._write_lines(process, b"3\n")
    worker_process.get_log_writer().wait_for_writes()
    assert (tmp_path / "logs/rank-0.log").read_text() == f"0\n1\n{log_writer.DROP_NOTICE}3\n"


def test_storage_node_starts_although_each_check_of_the_lease_is_slow(monkeypatch):
    def start_check(_function):
        checks.append(Future())
        return checks[-1]

    checks, clock = [], Mock(**{"monotonic.return_value": 0.0})
    monkeypatch.setattr(supervisor, "time", clock)
    monkeypatch.setattr(supervisor.DiskThread, "run_call", staticmethod(start_check))
    monkeypatch.setattr(supervisor.socket, "socketpair", Mock(side_effect=InterruptedError))
    nodes = supervisor.Supervisor([Mock(role="storage")], subprocess.DEVNULL, Mock())
    with pytest.raises(InterruptedError):  # The start has begun.
        for seconds in range(0, 20, 2):
            clock.monotonic.return_value = seconds
            nodes.poll_nodes(0.0)
            checks[-1].set_result(None)


@pytest.mark.parametrize(("number", "is_wiped"), [(errno.EIO, False), (errno.ENOENT, True)])
def test_only_a_missing_directory_is_a_wipe(tmp_path, monkeypatch, number, is_wiped):
    store = Mock(_incoming_dir=tmp_path, _fragments_dir=tmp_path)
    with monkeypatch.context() as faulty_disk:
        faulty_disk.setattr(os, "stat", Mock(side_effect=OSError(number, "stat has failed")))
        has_directories = FragmentStore.has_directories(store)
    assert has_directories != is_wiped


def run_in_deleted_directory(directory, command, is_replaced):
    script = f'rmdir "$PWD"; {"mkdir $PWD;" * is_replaced} exec "$@"'
    directory.mkdir()
    arguments = ["sh", "-c", script, "sh", *command]
    return subprocess.run(arguments, cwd=directory, capture_output=True, text=True)


def test_new_process_enters_the_replacement_of_a_deleted_working_directory(tmp_path, monkeypatch):
    (tmp_path / "module.py").write_text("import os\ndef main(): print(os.getcwd())")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    directory = tmp_path.resolve() / "checkout"
    result = run_in_deleted_directory(directory, [*PYTHON_COMMAND, "module"], is_replaced=True)
    assert result.stdout == f"{directory}\n"


def test_launch_names_a_deleted_working_directory(tmp_path):
    (job := tmp_path / "job.py").write_text("def train(worker): pass")
    command = [sys.executable, "-m", "stepmark", "run", f"{job}:train", "--workers=1"]
    command += ["--storage-nodes=3", f"--dir={tmp_path / 'run'}"]
    directory = tmp_path.resolve() / "checkout"
    result = run_in_deleted_directory(directory, command, is_replaced=False)
    assert result.returncode == 1
    assert f"the working directory {directory} was deleted" in result.stderr.splitlines()[-1]
