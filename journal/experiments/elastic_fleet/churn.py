"""Injects a fault every 10 to 20 s into 11 ranks on 12 machines. See journal/churn.md.

Usage: python churn.py SECONDS NEW_DIRECTORY [SEED]

Half of the faults destroy a machine, a quarter kill a process, and a quarter give 30 s of notice.
An empty machine starts at a new address 5 to 30 s after each has gone. samples.jsonl gets the
resources of each machine before each fault. Steps sleep, so this is a control-plane test.
"""

import contextlib
import json
import os
import random
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from fleet import Fleet, list_process_tree

MACHINE_COUNT = 12
STEP_SECONDS = 0.25
NOTICE_SECONDS = 30
ANCHOR_FRACTION = 0.9
"""Machine 0 is replaced only after this part of the run, to show what grows in old processes."""


def measure_machine(fleet, index):
    usage = Counter()
    for pid in list_process_tree(fleet.processes[index].pid):
        with contextlib.suppress(OSError, TypeError):
            status = Path(f"/proc/{pid}/status").read_text()
            command = Path(f"/proc/{pid}/cmdline").read_text()
            role = re.search(r"node_main\0.*/([a-z]+)", command)
            name = role[1] if role else "worker" if "entry_point" in command else "launcher"
            usage[f"{name}_kb"] += int(re.search(r"RssAnon:\s+(\d+)", status)[1])
            usage[f"{name}_descriptors"] += len(os.listdir(f"/proc/{pid}/fd"))
            usage[f"{name}_threads"] += int(re.search(r"Threads:\s+(\d+)", status)[1])
    directory = fleet.directory / f"machine-{index}"
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):
            parts = path.relative_to(directory).parts
            name = parts[1] if parts[0] == "storage" and parts[1:] else parts[0]
            name = name.partition("-")[0]
            usage[f"{name}_bytes"] += path.stat().st_size * path.is_file()
            usage["file_count"] += 1
    return usage


class Churn:
    def __init__(self, fleet, rng, seconds):
        self.counts = Counter()
        self._fleet, self._rng, self._seconds = fleet, rng, seconds
        self._start_time = time.monotonic()
        self._notice_deadlines = {}
        self._join_times = []

    def run_faults(self):
        fault_time = self._start_time
        while self._get_elapsed_seconds() < self._seconds:
            if time.monotonic() >= fault_time:
                fault_time = time.monotonic() + self._rng.uniform(10, 20)
                self._record_sample()
                self._inject_fault()
            self._replace_machines()
        while self._notice_deadlines or self._join_times:
            self._replace_machines()

    def _get_elapsed_seconds(self):
        return time.monotonic() - self._start_time

    def _record_sample(self):
        fleet, status = self._fleet, self._fleet.get_status()
        names = ("state", "message", "step", "committed_step", "generation", "redundancy")
        sample = {name: status.get(name) for name in (*names, "extra_agents")}
        sample["seconds"] = round(self._get_elapsed_seconds())
        fleet.log_message(sample)
        sample["machines"] = {index: measure_machine(fleet, index) for index in fleet.processes}
        with open(fleet.directory / "samples.jsonl", "a") as file:
            file.write(json.dumps(sample) + "\n")
        if status["state"] in ("failed", "stopped"):
            raise AssertionError(f"the job has {status['state']}: {status['message']}")

    def _inject_fault(self):
        fleet, rng = self._fleet, self._rng
        indexes = [index for index in fleet.processes if index not in self._notice_deadlines]
        if self._get_elapsed_seconds() < ANCHOR_FRACTION * self._seconds:
            indexes.remove(0)
        index = indexes[0] if indexes[0] == 0 or rng.random() < 0.5 else rng.choice(indexes)
        kind = rng.choice(("loss", "loss", "process", "notice"))
        fleet.log_message(kind, "on machine", index)
        self.counts[kind] += 1
        if kind == "loss":
            self._destroy_machine(index)
        elif kind == "notice":
            fleet.processes[index].terminate()
            self._notice_deadlines[index] = time.monotonic() + NOTICE_SECONDS
        elif pids := list_process_tree(fleet.processes[index].pid)[1:]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(rng.choice(pids), signal.SIGKILL)

    def _destroy_machine(self, index):
        self._fleet.destroy_machines([index])
        self._join_times.append(time.monotonic() + self._rng.uniform(5, 30))

    def _replace_machines(self):
        fleet, now = self._fleet, time.monotonic()
        time.sleep(0.1)
        for index, process in list(fleet.processes.items()):
            deadline = self._notice_deadlines.get(index)
            if deadline is None and process.poll() is not None:
                raise AssertionError(f"machine {index} has exited with code {process.returncode}")
            if deadline and (process.poll() is not None or now > deadline):
                seconds = now - deadline + NOTICE_SECONDS
                fleet.log_message(f"machine {index}: exit code {process.poll()} in {seconds:.1f} s")
                self.counts["missed_notice"] += process.poll() is None
                del self._notice_deadlines[index]
                self._destroy_machine(index)
        for join_time in [join_time for join_time in self._join_times if join_time < now]:
            self._join_times.remove(join_time)
            fleet.start_machine()


def print_summary(directory):
    """Print the largest value of any machine, in each sixth of the run."""
    lines = (Path(directory) / "samples.jsonl").read_text().splitlines()
    samples = list(map(json.loads, lines))
    columns = [Counter() for _ in range(6)]
    for position, sample in enumerate(samples):
        for usage in sample["machines"].values():
            columns[6 * position // len(samples)] |= Counter(usage)
    for name in sorted(set().union(*columns)):
        print(f"{name:28}", *(f"{column[name]:10}" for column in columns))


def main():
    seconds, directory = float(sys.argv[1]), sys.argv[2]
    rng = random.Random(sys.argv[3] if sys.argv[3:] else None)
    options = [f"--sleep-seconds={STEP_SECONDS}", f"--sleep-deadline={time.time() + seconds + 30}"]
    step_count = int(seconds / STEP_SECONDS) + 200
    with Fleet(directory, MACHINE_COUNT - 1, step_count, 4, options) as fleet:
        fleet.create_job(MACHINE_COUNT)
        fleet.wait_for_steps(40)
        churn, first_step = Churn(fleet, rng, seconds), fleet.get_furthest_step()
        churn.run_faults()
        original_count = sum(index < MACHINE_COUNT for index in fleet.processes)
        fleet.log_message(dict(churn.counts), f"{original_count} original machines remain")
        fleet.log_message(f"{fleet.get_furthest_step() - first_step} steps ran during the faults")
        print_summary(directory)
        fleet.check_output(1800)


if __name__ == "__main__":
    main() if len(sys.argv) in (3, 4) else sys.exit(__doc__)
