"""Runs the real `stepmark` command in a subprocess, and injects faults into its nodes."""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import psutil
from typer.testing import CliRunner

from stepmark.cli.main import app
from stepmark.errors import StepmarkError
from stepmark.reader.job import Job
from stepmark.reader.run_directory import LAUNCH_NAME

COMMAND = [sys.executable, "-m", "stepmark"]
TIMEOUT_SECONDS = 90
FRAMEWORK_TIMEOUT_SECONDS = 240
"""For a launch that imports a training framework again after each fault."""
MAX_IDLE_SECONDS = 45
"""The longer timeout is only for computing: such a launch may wait this long in total."""


def run_command(*arguments, check=True, **options):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, timeout=TIMEOUT_SECONDS, **options
    )
    assert not check or result.returncode == 0, result.stderr.decode()
    return result


def read_command_output(*arguments, check=True):
    """Run a read-only command in this process, which saves a process start, and return stdout.

    With check=False, return None if the command reports an error.
    """
    start_time = time.monotonic()
    try:
        result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    except (StepmarkError, OSError):
        if check:
            raise
        return None
    finally:
        assert time.monotonic() - start_time < TIMEOUT_SECONDS, f"{arguments} timed out"
    assert result.exit_code == 0, result.output
    return result.stdout_bytes


def start_command(arguments, log_path, environment=None, log_mode="wb", command_prefix=()):
    with log_path.open(log_mode) as log:
        return subprocess.Popen(
            [*command_prefix, *COMMAND, *map(str, arguments)],
            stdout=log,
            stderr=log,
            env=os.environ | (environment or {}),
        )


def wait_until(condition, describe=str, timeout=TIMEOUT_SECONDS):
    """Return the first true value of condition()."""
    deadline = time.monotonic() + timeout
    cpu_time = time.thread_time()
    while not (value := condition()):
        assert time.monotonic() < deadline, f"condition not met in {timeout} s\n{describe()}"
        # An expensive condition may use a tenth of a core; the cluster needs the rest.
        time.sleep(min(0.25, max(0.02, 9 * (time.thread_time() - cpu_time))))
        cpu_time = time.thread_time()
    return value


def has_ended(process):
    try:
        # A zombie's other threads may still hold its sockets.
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


def is_tree_idle(pid):
    """Whether neither the process nor a descendant is runnable or waits for a disk."""
    with suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        states = {process.status() for process in (root, *root.children(recursive=True))}
        return not states & {psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP}
    return False


def kill_launchers(launchers):
    """The kernel kills each node with its launcher."""
    running = [launcher for launcher in launchers if launcher.poll() is None]
    nodes = [node for launcher in running for node in psutil.Process(launcher.pid).children()]
    for launcher in launchers:
        launcher.kill()
    for launcher in launchers:
        launcher.wait()
    wait_until(lambda: all(map(has_ended, nodes)))


def signal_node(node, number):
    """Signal a node's process group, which includes an agent's worker."""
    with suppress(ProcessLookupError):
        os.killpg(node.pid, number)


class Cluster:
    """One run directory. Options are keyword arguments: checkpoint_steps=5, some_flag=True.

    A list repeats its option.
    """

    def __init__(self, run_dir):
        self.run_dir = Path(run_dir)
        self.log_path = self.run_dir.with_suffix(".log")
        self.process = None

    def start(self, target, *args, environment=None, **options):
        command = ["run", target, "--dir", self.run_dir]
        for name, value in options.items():
            flag = "--" + name.replace("_", "-")
            for element in value if isinstance(value, list) else [value]:
                command += [flag] if element is True else [flag, element]
        self.process = start_command([*command, "--", *args], self.log_path, environment)
        return self

    def run(self, target, *args, exit_code=0, **options):
        return self.start(target, *args, **options).wait(exit_code)

    def wait(self, exit_code=0, timeout=TIMEOUT_SECONDS):
        idle_seconds, sample_time = 0.0, time.monotonic()

        def has_exited():
            nonlocal idle_seconds, sample_time
            previous_time, sample_time = sample_time, time.monotonic()
            if timeout > TIMEOUT_SECONDS and is_tree_idle(self.process.pid):
                idle_seconds += sample_time - previous_time
            assert idle_seconds < MAX_IDLE_SECONDS, f"the launch has stalled\n{self.read_log()}"
            return self.process.poll() is not None

        wait_until(has_exited, self.read_log, timeout)
        assert self.process.returncode == exit_code, self.read_log()
        return self

    def kill(self):
        """SIGKILL the launcher, with which the kernel kills every node and worker."""
        if self.process:
            self.process.kill()
            self.process.wait()

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def get_status(self):
        """Return None before the first launch has written its files."""
        if not (self.run_dir / LAUNCH_NAME).exists():
            return None
        with closing(Job.open_directory(self.run_dir)) as job:
            return job.get_status()

    def wait_for_status(self, condition):
        def check_condition():
            has_exited = self.process.poll() is not None
            status = self.get_status()
            if status and condition(status):
                return status
            assert not has_exited, f"the run ended with {status}\n{self.read_log()}"

        return wait_until(check_condition, lambda: f"{self.get_status()}\n{self.read_log()}")

    def find_node(self, **fields):
        """Wait for a live node with these NodeStatus fields, such as rank=1 or leader=True."""

        def select_nodes(status):
            return [n for n in status.nodes if all(getattr(n, k) == v for k, v in fields.items())]

        return select_nodes(self.wait_for_status(select_nodes))[0]

    def kill_node(self, **fields):
        node = self.find_node(**fields)
        signal_node(node, signal.SIGKILL)
        return node

    def read_output(self, rank=None):
        selection = [] if rank is None else ["--rank", rank]
        return read_command_output("output", "--dir", self.run_dir, *selection)

    def read_events(self, name=None):
        path = self.run_dir / "events.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [event for event in map(json.loads, lines) if name in (None, event["event"])]
