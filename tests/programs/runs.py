"""Runs one program through the `stepmark` command, uninterrupted or with faults."""

import json
import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import psutil

from tests.cluster.harness import COMMAND, Cluster, run_command, wait_until
from tests.programs.input_files import write_input_files

INJECTION_DIRECTORY = Path(__file__).with_name("injection")
TIMEOUT_SECONDS = 240
STOPPED_EXIT_CODE = 75
UNCOMMITTED_STEP_COUNT = 3
# Only the harness causes checkpoints and failures: a breakpoint or a loaded machine causes none.
OPTIONS = [
    "--storage-nodes=3",
    "--checkpoint-seconds=3600",
    "--step-timeout=3600",
    "--failure-timeout=30",
]


class JobEnded(Exception):
    """The launcher exited at another time or with another code than the harness expected."""


class UninterruptedRun(Cluster):
    def __init__(self, program, directory):
        super().__init__(directory / "run")
        self.program = program
        self.directory = directory
        self.environment = {"HF_HOME": str(directory / "cache"), "HF_HUB_OFFLINE": "1"}
        write_input_files(directory / "data")

    def run_to_end(self):
        self.launch_job()
        self.wait_for_exit(0)

    def launch_job(self):
        """The log gets only the launcher's messages; the program's prints are in run/logs."""
        arguments = [f"{self.program.path}:train", f"--workers={self.program.workers}", *OPTIONS]
        with self.log_path.open("wb") as log:
            self.process = subprocess.Popen(
                [*COMMAND, "run", "--dir", self.run_dir, *arguments],
                cwd=self.directory,
                env=os.environ | self.environment,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )

    def has_exited(self):
        return self.process.poll() is not None

    def wait_for_exit(self, exit_code):
        wait_until(self.has_exited, self.read_log, TIMEOUT_SECONDS)
        if self.process.returncode != exit_code:
            raise JobEnded


class InterruptedRun(UninterruptedRun):
    """Each fault is injected while the last rank waits at a breakpoint, before a step."""

    def __init__(self, program, directory):
        super().__init__(program, directory)
        search_path = filter(None, [str(INJECTION_DIRECTORY), os.environ.get("PYTHONPATH")])
        self.environment["PYTHONPATH"] = os.pathsep.join(search_path)
        self.environment["PROGRAM_CONTROL_DIRECTORY"] = str(directory)
        self.position_path = directory / "position.json"
        self.resume_steps = []

    def run_to_end(self):
        worker_kill_step, job_kill_step, *stop_steps = self.program.fault_steps
        self.set_breakpoint(0)
        self.launch_job()
        self.kill_worker(worker_kill_step)
        self.kill_job(job_kill_step)
        first, second = map(self.stop_job, stop_steps)
        assert first.epoch == second.epoch, f"the stops are in two epochs: {first}, {second}"
        self.set_breakpoint(float("inf"))
        self.wait_for_exit(0)
        causes = [event["cause"] for event in self.read_events("failure")]
        assert "exit" in causes, f"the worker kill is not among the failures {causes}"

    def kill_worker(self, step):
        position = self.commit_checkpoint(step)
        self.set_breakpoint(0)
        self.position_path.unlink()
        os.kill(position.pid, signal.SIGKILL)
        assert self.wait_for_resume(step).pid != position.pid

    def kill_job(self, step):
        self.commit_checkpoint(step)
        self.run_to_step(step + UNCOMMITTED_STEP_COUNT)
        descendants = psutil.Process(self.process.pid).children(recursive=True)
        self.kill()
        for process in descendants:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        wait_until(lambda: not any(map(is_alive, descendants)))
        self.wait_for_exit(-signal.SIGKILL)
        self.resume_job(step)

    def stop_job(self, step):
        """Nothing shows when a worker has the request, so each further step waits 3 times longer.

        The command delivers the request and then times out, because of the breakpoint.
        """
        position, timeout = self.run_to_step(step - 1), 0.2
        with suppress(JobEnded):
            while True:
                run_command("stop", "--dir", self.run_dir, "--timeout", timeout, check=False)
                # A stop executes one step after its checkpoint.
                position = self.run_to_step(max(position.step, step) + 1)
                timeout *= 3
        self.wait_for_exit(STOPPED_EXIT_CODE)
        return self.resume_job(step)

    def resume_job(self, step):
        self.set_breakpoint(0)
        self.position_path.unlink()
        self.launch_job()
        return self.wait_for_resume(step)

    def wait_for_resume(self, minimum_step):
        position = self.run_to_step(0)
        assert position.step >= minimum_step > 0, f"{position} precedes step {minimum_step}"
        self.resume_steps.append(position.step)
        return position

    def commit_checkpoint(self, step):
        """A checkpoint commits only once the step after it has ended."""
        position = self.run_to_step(step + 1, checkpoint_step=step)
        self.wait_while_running(lambda: any(e["step"] == step for e in self.read_events("commit")))
        return position

    def run_to_step(self, step, checkpoint_step=None):
        def read_position():
            with suppress(FileNotFoundError):
                position = SimpleNamespace(**json.loads(self.position_path.read_text()))
                return position if position.step >= step else None

        self.set_breakpoint(step, checkpoint_step)
        return self.wait_while_running(read_position)

    def set_breakpoint(self, step, checkpoint_step=None):
        path = self.directory / "control.tmp"
        path.write_text(json.dumps({"breakpoint_step": step, "checkpoint_step": checkpoint_step}))
        path.replace(path.with_suffix(".json"))

    def wait_while_running(self, condition):
        def check_condition():
            if self.has_exited():
                raise JobEnded
            return condition()

        return wait_until(check_condition, self.read_log, TIMEOUT_SECONDS)


class RelaunchedRun(InterruptedRun):
    """Every restart is a new launch, which refuses a checkpoint that lacks a variable."""

    def run_to_end(self):
        self.set_breakpoint(0)
        self.launch_job()
        for step in self.program.fault_steps:
            self.kill_job(step)
        self.set_breakpoint(float("inf"))
        self.wait_for_exit(0)
        self.launch_job()
        self.wait_for_exit(0)


def is_alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
