"""Runs a job through many random faults, with `stepmark node` launchers on this host.

Usage: python random_faults.py RESULTS [--python OTHER_VERSION/bin/python] [NODE_FLAGS] -- JOB_FLAGS

Give it two cores for each worker, with taskset. A fault strikes a random rank at an exponentially
distributed time after all ranks step and all machines are back. Machines keep their disks, because
they fail faster than any repair. See journal/projection-check.md.
"""

import argparse
import os
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from report_run import print_run
from run_stepmark import Machine

from stepmark.bench.spec import TARGET, parse_spec

POLL_SECONDS = 0.02
END_MARGIN_STEPS = 30
COORDINATOR_COUNT = 3
PREEMPTIBLE_KINDS = "lose-machine,lose-machine,kill-worker,notice"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("results", type=Path)
    add("--python", default=sys.executable, help="of the version to measure")
    add("--target", default=TARGET)
    add("--workers", type=int, default=3)
    add("--spares", type=int, default=2)
    add("--kinds", default=PREEMPTIBLE_KINDS, help="equally likely; empty for no faults")
    add("--mean-fault-seconds", type=float, default=2.7)
    add("--first-fault-step", type=int, default=200)
    add("--seed", type=int, default=0)
    add("--timeout-seconds", type=float, default=1200)
    separator = sys.argv.index("--")
    return *parser.parse_known_args(sys.argv[1:separator]), sys.argv[separator + 1 :]


class Fleet:
    def __init__(self, machines, timeout_seconds):
        self.machines, self.deadline = machines, time.monotonic() + timeout_seconds

    def wait_until(self, condition):
        while True:
            for machine in self.machines:
                machine.read_new_entries()
            if condition():
                return
            if time.monotonic() > self.deadline or any(
                machine.launcher.poll() is not None for machine in self.machines
            ):
                raise SystemExit("the job timed out or a launcher exited; see the logs")
            time.sleep(POLL_SECONDS)

    def get_step(self):
        return max(max(machine.step_end_times, default=0) for machine in self.machines)

    def get_generation(self):
        return max(machine.generation for machine in self.machines)

    def list_ranks(self):
        """Return the machines whose ranks have begun a step in the newest generation."""
        generation = self.get_generation()
        return [m for m in self.machines if m.generation == generation and m.rank is not None]


def inject_faults(fleet, arguments, step_count):
    generator, kinds = random.Random(arguments.seed), arguments.kinds.split(",")
    fleet.wait_until(lambda: fleet.get_step() >= arguments.first_fault_step)
    while True:
        time.sleep(generator.expovariate(1 / arguments.mean_fault_seconds))
        fleet.wait_until(lambda: len(fleet.list_ranks()) == arguments.workers)
        if fleet.get_step() > step_count - END_MARGIN_STEPS:
            return
        inject_fault(fleet, generator.choice(fleet.list_ranks()), generator.choice(kinds))


def inject_fault(fleet, machine, kind):
    """Return once a new generation steps, and the machine's launcher has heard of it."""
    generation, launcher, log = fleet.get_generation(), machine.launcher, machine.results / "log"
    machine.strike_rank(kind, machine.rank)
    offset = log.stat().st_size if machine.launcher is not launcher else 0
    fleet.wait_until(lambda: fleet.get_generation() > generation or machine.has_ended())
    fleet.wait_until(lambda: b"running: " in log.read_bytes()[offset:] or machine.has_ended())


def main():
    arguments, node_flags, job_flags = parse_arguments()
    results, count = arguments.results.absolute(), arguments.workers + arguments.spares
    results.mkdir(parents=True)
    hosts = [f"127.78.{os.getpid() % 256}.{index + 1}" for index in range(count)]
    stepmark, machines = [arguments.python, "-m", "stepmark"], []
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=results.parent)))
        (directory / "token").touch(0o600)
        (directory / "token").write_text(secrets.token_hex())
        access = [
            "--join",
            ",".join(hosts[:COORDINATOR_COUNT]),
            "--token-file",
            directory / "token",
        ]

        def stop_machine(machine, run_directory):
            machine.kill_launcher()
            with suppress(FileNotFoundError):  # Only a leader's machine has it.
                shutil.copy(run_directory / "events.jsonl", machine.results)

        for host in hosts:
            (results / host).mkdir()
            command = [*stepmark, "node", arguments.target, *access, "--create", "--keep-serving"]
            command += ["--dir", directory / host, "--host", host, "--bind", host]
            command += [f"--workers={arguments.workers}", f"--storage-nodes={count}"]
            command += ["--no-trial-restore", *node_flags, "--", *job_flags]
            machines.append(Machine(command, results / host, outage_seconds=0, erasing_kinds=()))
            resources.callback(stop_machine, machines[-1], directory / host)
        fleet = Fleet(machines, arguments.timeout_seconds)
        if arguments.kinds:
            inject_faults(fleet, arguments, parse_spec(job_flags).steps)
        fleet.wait_until(lambda: all(machine.has_ended() for machine in machines))
        with (results / "output").open("wb") as output:
            subprocess.run([*stepmark, "output", *access], stdout=output, check=True)
    print_run(results)


if __name__ == "__main__":
    main()
