"""Measures the time from the loss of coordinators' machines until a new generation runs a step.

Usage: python journal/experiments/coordinator_loss.py [REPEATS]

A control-plane test: 12 `node` commands on loopback, default timeouts, and steps that sleep.
SIGSTOP makes the machines silent, as a power loss does. SIGKILL resets their connections.
"""

import hashlib
import itertools
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

MACHINE_COUNT, WORKERS, STEP_COUNT = 12, 4, 200
COMMAND = [sys.executable, "-m", "stepmark"]


def train(worker):
    state = {"digest": b""}
    for step in worker.steps(state, range(STEP_COUNT)):
        time.sleep(0.05)
        state["digest"] = hashlib.sha256(state["digest"] + b"%d" % worker.all_reduce(step)).digest()
        worker.emit(state["digest"])
        with open(worker.args[0], "a") as file:
            file.write(json.dumps([time.time(), worker.generation]) + "\n")


def compute_expected_output():
    digests = [b""]
    for step in range(STEP_COUNT):
        digests.append(hashlib.sha256(digests[-1] + b"%d" % (WORKERS * step)).digest())
    return b"".join(digests) * WORKERS


def wait_until(condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"no result in {timeout_seconds} s"
        time.sleep(0.2)
    return value


def signal_machines(launchers, number):
    processes = []
    for launcher in (each for each in launchers if each.poll() is None):
        processes += [process := psutil.Process(launcher.pid), *process.children(recursive=True)]
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def measure_loss(directory, loses_all, number):
    hosts = [f"127.77.{os.getpid() % 256}.{index + 1}" for index in range(MACHINE_COUNT)]
    token_file, step_log = directory / "token", directory / "steps"
    token_file.touch(0o600)
    token_file.write_text(secrets.token_hex(32))

    def run_command(*arguments):
        options = ["--join", hosts[-1], "--token-file", token_file]
        return subprocess.run([*COMMAND, *arguments, *options], capture_output=True).stdout

    def get_status(condition):
        status = json.loads(run_command("status", "--json") or "null")
        return status and condition(status) and status

    def list_step_times(generation):
        rows = map(json.loads, step_log.read_text().split("\n")[:-1])
        return [step_time for step_time, other in rows if other > generation]

    options = [f"{__file__}:train", f"--workers={WORKERS}", f"--storage-nodes={MACHINE_COUNT}"]
    options += ["--create", "--keep-serving", "--no-trial-restore", "--checkpoint-steps=20"]
    options += ["--join", ",".join(hosts[:3]), "--token-file", token_file]
    options += ["--dir", directory / "{host}", "--", step_log]
    commands = ([*COMMAND, "node", f"--host={host}", f"--bind={host}", *options] for host in hosts)
    launchers = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
    try:
        status = wait_until(lambda: get_status(lambda s: s["committed_step"] >= 20))
        leader = next(node for node in status["nodes"] if node["leader"])
        lost = launchers[:3] if loses_all else [launchers[hosts.index(leader["address"][0])]]
        time.sleep(random.random())
        loss_time = time.time()
        signal_machines(lost, number)
        seconds = min(wait_until(lambda: list_step_times(status["generation"]))) - loss_time
        wait_until(lambda: get_status(lambda s: s["state"] == "finished"))
        assert run_command("output") == compute_expected_output()
        return seconds
    finally:
        signal_machines(launchers, signal.SIGKILL)
        for launcher in launchers:
            launcher.wait()


def main():
    cases = list(itertools.product((False, True), (signal.SIGSTOP, signal.SIGKILL)))
    for loses_all, number in cases * int(sys.argv[1] if sys.argv[1:] else 3):
        with tempfile.TemporaryDirectory() as directory:
            seconds = measure_loss(Path(directory), loses_all, number)
        lost = "all coordinators" if loses_all else "the leader"
        print(f"{number.name} to {lost}: {seconds:.2f} s", flush=True)


if __name__ == "__main__":
    main()
