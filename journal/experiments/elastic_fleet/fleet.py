"""Runs job.py with one `stepmark node` command for each loopback address."""

import contextlib
import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from stepmark.protocol.process import list_children

STEPMARK = str(Path(sys.executable).with_name("stepmark"))
TARGET = f"{Path(__file__).resolve().with_name('job.py')}:train"


def list_process_tree(pid):
    with contextlib.suppress(OSError):
        return [pid, *itertools.chain(*map(list_process_tree, list_children(pid)))]
    return []


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no result after {timeout_seconds} s")
        time.sleep(0.05)
    return result


class Fleet:
    """Machines are numbered from 0, and no number or address is used twice."""

    def __init__(self, directory, workers, steps, state_mb, job_options=(), node_options=()):
        self.directory = Path(directory).resolve()
        self.directory.mkdir(parents=True)
        self.processes = {}
        self.steps = steps
        self._workers = workers
        self._result_options = [f"--steps={steps}", f"--state-mb={state_mb}"]
        self._job_options, self._node_options = job_options, node_options
        self._token_file = self.directory / "token"
        self._token_file.touch(0o600)
        self._token_file.write_text(secrets.token_hex(32))
        self._indexes = itertools.count()
        self._start_time = time.monotonic()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy_machines(list(self.processes))

    def log_message(self, *values):
        print(f"[{time.monotonic() - self._start_time:7.1f}]", *values, flush=True)

    def get_host(self, index):
        """The process id keeps concurrent experiments apart."""
        high, low = divmod(os.getpid(), 127)
        return f"127.{128 + low}.{(high + index // 250) % 256}.{2 + index % 250}"

    def create_job(self, machine_count, cores=None):
        """cores has the CPU of each machine."""
        options = ("--create", f"--storage-nodes={machine_count}")
        join = ",".join(map(self.get_host, range(3)))
        for index in range(machine_count):
            self.start_machine(join, *options, core=cores and cores[index])

    def start_machine(self, join=None, *options, core=None):
        """By default it joins through the oldest machines."""
        index, join = next(self._indexes), join or self._get_join_list()
        host = self.get_host(index)
        command = [] if core is None else ["taskset", "--cpu-list", str(core)]
        command += [STEPMARK, "node", TARGET, f"--workers={self._workers}", "--keep-serving"]
        command += [f"--join={join}", f"--token-file={self._token_file}", f"--host={host}"]
        command += [f"--bind={host}", f"--dir={self.directory}/machine-{index}", *options]
        command += [*self._node_options, "--", *self._result_options, *self._job_options]
        environment = os.environ | {"STEP_LOG": str(self.directory / "steps")}
        with open(self.directory / f"machine-{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment
            )
        return index

    def destroy_machines(self, indexes, is_silent=False):
        """is_silent: their connections stay open for 20 s, as after a loss of power."""
        processes = [self.processes.pop(index) for index in indexes]
        pids = [pid for p in processes if p.poll() is None for pid in list_process_tree(p.pid)]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)
            time.sleep(20 * (is_silent and signal_number == signal.SIGSTOP))
        for index, process in zip(indexes, processes, strict=True):
            process.wait()
            directory = self.directory / f"machine-{index}"
            with contextlib.suppress(OSError):
                shutil.move(directory / "events.jsonl", f"{directory}.events")
            shutil.rmtree(directory, ignore_errors=True)

    def send_notice(self, indexes, notice_seconds=30):
        """Log each command's exit code, which is None if it has missed the deadline."""
        processes, start_time = [self.processes[index] for index in indexes], time.monotonic()
        for process in processes:
            process.terminate()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: all(p.poll() is not None for p in processes), notice_seconds)
        exit_codes = [process.poll() for process in processes]
        self.log_message(f"exit codes {exit_codes} after {time.monotonic() - start_time:.1f} s")
        self.destroy_machines(indexes)

    def run_command(self, *arguments):
        connection = [f"--join={self._get_join_list()}", f"--token-file={self._token_file}"]
        return subprocess.run([STEPMARK, *arguments, *connection], capture_output=True, text=True)

    def get_status(self):
        result = self.run_command("status", "--json")
        if result.stdout:
            return json.loads(result.stdout)
        return {"state": "unreachable", "message": result.stderr, "nodes": []}

    def read_steps(self):
        """Return the step, the time and rank 0's process id, for each step that has run."""
        path = self.directory / "steps"
        rows = map(str.split, path.read_text().splitlines() if path.exists() else ())
        return [(int(step), float(unix_time), int(pid)) for step, unix_time, pid in rows]

    def get_furthest_step(self):
        return max((step for step, _, _ in self.read_steps()), default=-1)

    def wait_for_steps(self, count, timeout_seconds=180):
        step = min(self.get_furthest_step() + count, self.steps - 1)
        try:
            wait_until(lambda: self.get_furthest_step() >= step, timeout_seconds)
        except TimeoutError:
            self.log_message("status:", self.get_status() | {"nodes": None})
            raise

    def check_output(self, timeout_seconds=600):
        """Compare the job's output with that of a run on one machine without faults."""
        self.wait_for_steps(self.steps, timeout_seconds)
        wait_until(lambda: self.get_status()["state"] == "finished", 120)
        output = self.run_command("output").stdout
        directory = f"--dir={self.directory}/reference"
        command = [STEPMARK, "run", TARGET, f"--workers={self._workers}", directory]
        subprocess.run([*command, "--", *self._result_options], check=True, capture_output=True)
        expected = subprocess.check_output([STEPMARK, "output", directory], text=True)
        shutil.rmtree(self.directory / "reference")
        if output != expected or len(output.splitlines()) != self.steps:
            raise AssertionError("the output differs from the reference")
        self.log_message(f"the output of all {self.steps} steps equals the reference")

    def _get_join_list(self):
        return ",".join(map(self.get_host, list(self.processes)[:3]))
