"""The state of a command's standard streams changes neither the job nor the exit code."""

import fcntl
import os
import pty
import subprocess

import psutil
import pytest

from tests.cluster.harness import COMMAND, TIMEOUT_SECONDS, wait_until

LINE_COUNT = 5000
JOB = f"""
import os, time

def train(worker):
    for step in worker.steps({{}}, range(2)):
        open("started", "w").close()
        while os.path.exists("hold"):
            time.sleep(0.02)
    for index in range({LINE_COUNT}):
        print(index, "x" * 80)
"""


@pytest.fixture
def start_job(cluster, tmp_path):
    def start(prefix=(), **options):
        (tmp_path / "job.py").write_text(JOB)
        cluster.log_path.touch()
        run = ["run", "job.py:train", "--workers=1", "--storage-nodes=3", "--dir", cluster.run_dir]
        cluster.process = subprocess.Popen([*prefix, *COMMAND, *run], cwd=tmp_path, **options)

    return start


def list_indexes(text):
    return [int(line.split()[-2]) for line in text.splitlines() if line.endswith(b"xxx")]


def test_job_finishes_with_closed_streams(cluster, start_job):
    prefix = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
    start_job(prefix)
    assert cluster.wait().read_events("failure") == []
    command = ["sh", "-c", 'exec "$@" >&-', "sh", *COMMAND, "output", "--dir", cluster.run_dir]
    result = subprocess.run(command, stderr=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stderr) == (1, b"error: standard output is closed\n")


@pytest.mark.parametrize("is_blocking", [True, False])
def test_job_finishes_while_its_reader_is_paused_and_loses_no_line(cluster, start_job, is_blocking):
    reader, writer = os.pipe()
    os.set_blocking(writer, is_blocking)
    start_job(stdout=writer, stderr=writer)
    os.close(writer)
    with open(reader, "rb") as pipe:
        wait_until(lambda: cluster.read_events("outcome"))
        launcher = psutil.Process(cluster.process.pid)
        wait_until(lambda: not launcher.children())
        assert list_indexes(pipe.read()) == list(range(LINE_COUNT))
    cluster.wait()
    log = (cluster.run_dir / "logs/rank-0.log").read_bytes()
    assert list_indexes(log) == list(range(LINE_COUNT))


def test_sigterm_ends_the_command_while_its_reader_is_paused(cluster, start_job):
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    start_job(stdout=writer, stderr=writer)
    os.close(writer)
    with open(reader, "rb"):
        wait_until(lambda: cluster.read_events("outcome"))
        cluster.process.terminate()
        cluster.wait()


def test_job_exits_0_after_its_terminal_has_closed(cluster, start_job, tmp_path):
    master, terminal = pty.openpty()
    (tmp_path / "hold").touch()
    environment = os.environ | {"TERM": "xterm"}
    start_job(stdout=terminal, stderr=terminal, env=environment, start_new_session=True)
    os.close(terminal)
    wait_until((tmp_path / "started").exists)
    os.close(master)
    (tmp_path / "hold").unlink()
    cluster.wait()
