"""Runs one machine's share of the synthetic job, and injects that machine's faults.

Usage, with the same arguments on every machine apart from --host:
    python run_stepmark.py --results DIR --dir DIR --join HOSTS --token-file FILE [FAULT_FLAGS] \
        NODE_FLAGS -- JOB_FLAGS

All machines derive one schedule from --seed. A fault names a rank, and the machine that has that
rank kills its own processes. A fault that is due during a recovery waits for the rank's first step.

lose-machine kills the launcher and its nodes, and destroy-machine also empties their directory.
silence-machine stops them 15 s earlier, which counts as a pause because the kernel still answers.
For a silent machine, partition it from outside and use report_run.py --outside-faults. notice sends
SIGTERM, and destroys the machine when its launcher exits or after 30 s. Each machine starts again.
kill-all and notice-all strike every machine and keep its disk. They and kill-leader need
--origin-time, because a spare learns of --origin-step seconds late.
"""

import argparse
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from stepmark.bench import timing
from stepmark.bench.pinning import list_children  # The tag `baseline` has it only there.

KINDS = ("kill-worker", "kill-agent", "lose-machine", "pause", "kill-leader", "kill-all")
KINDS += ("destroy-machine", "silence-machine", "notice", "notice-all")
KIND_WEIGHTS = (3, 3, 2, 0, 0, 0, 0, 0, 0, 0)
PAUSE_SECONDS = 40
OUTAGE_SECONDS = 10
SILENCE_SECONDS = 15
NOTICE_SECONDS = 30
ERASING_KINDS = ("destroy-machine", "silence-machine", "notice")
MACHINE_KINDS = ("lose-machine", *ERASING_KINDS)
RECENT_STEP_SECONDS = 5
DEFERRAL_SECONDS = 30
RESTART_SECONDS = 3
ORIGIN_SKEW_SECONDS = 8
"""How late a spare's log may show --origin-step."""
POLL_SECONDS = 0.2
STEPMARK = (sys.executable, "-m", "stepmark")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--results", type=Path, required=True)
    add("--dir", type=Path, required=True)
    add("--join", required=True)
    add("--token-file", required=True)
    add("--workers", type=int, required=True)
    add("--read-output", action="store_true", help="for one machine")
    add("--warm-up-count", type=int, default=0, help="checkpoints that this machine requests")
    add("--warm-up-gap-seconds", type=float, default=6, help="from a commit to the next request")
    add("--target", default="stepmark.bench.job:train", help="a job that writes timing files")
    add("--linger-seconds", type=float, default=6, help="to serve the reader of the output")
    add("--timeout-seconds", type=float, default=3600)
    add("--seed", type=int, default=0)
    add("--origin-time", type=float, help="the Unix time from which the fault times count")
    add("--origin-step", type=int, default=1, help="or the step from which they count")
    add("--fault", action="append", default=[], help="KIND:MIN:MAX[:RANK_COUNT]; seconds apart")
    add("--mean-fault-seconds", type=float, help="exponential gaps, with random kinds")
    add("--last-fault-seconds", type=float, default=1800)
    separator = sys.argv.index("--")
    arguments, node_flags = parser.parse_known_args(sys.argv[1:separator])
    return arguments, node_flags + sys.argv[separator:]


def create_schedule(arguments):
    """Return (seconds after the origin, kind, ranks) for each fault."""
    generator, seconds, schedule = random.Random(arguments.seed), 0.0, []
    for kind, minimum, maximum, *count in (text.split(":") for text in arguments.fault):
        seconds += generator.uniform(float(minimum), float(maximum))
        ranks = generator.sample(range(arguments.workers), int(*count or [1]))
        schedule.append((seconds, KINDS[KINDS.index(kind)], ranks))
    while arguments.mean_fault_seconds:
        seconds += generator.expovariate(1 / arguments.mean_fault_seconds)
        if seconds > arguments.last_fault_seconds:
            break
        [kind] = generator.choices(KINDS, KIND_WEIGHTS)
        schedule.append((seconds, kind, [generator.randrange(arguments.workers)]))
    return schedule


def read_used_bytes():
    """Return the machine's anonymous and shared memory, which omits the page cache."""
    values = re.findall(r"^(?:AnonPages|Shmem): +(\d+)", Path("/proc/meminfo").read_text(), re.M)
    return 1024 * sum(map(int, values))


class Machine:
    def __init__(
        self, command, results, outage_seconds=OUTAGE_SECONDS, erasing_kinds=ERASING_KINDS
    ):
        self.command, self.results = command, results
        self.outage_seconds, self.erasing_kinds = outage_seconds, erasing_kinds
        self.offsets, self.assignment_time = {}, 0.0
        self.generation, self.step_end_times = 0, {}
        self.start_launcher()

    def start_launcher(self):
        self.read_new_entries()
        self.rank = self.worker_pid = None
        environment = os.environ | {timing.DIRECTORY_VARIABLE: str(self.results)}
        with (self.results / "log").open("ab") as log:
            self.launcher = subprocess.Popen(self.command, env=environment, stdout=log, stderr=log)

    def signal_nodes(self, number):
        self.launcher.send_signal(signal.SIGSTOP)  # It must not restart or reap a node.
        for pid in list_children(self.launcher.pid):
            with suppress(ProcessLookupError):
                os.killpg(pid, number)

    def kill_launcher(self):
        if self.launcher.poll() is None:
            self.signal_nodes(signal.SIGKILL)
            self.launcher.kill()
            self.launcher.wait()

    def read_new_entries(self):
        for path in self.results.glob(timing.TIMING_PATTERN):
            with path.open("rb") as file:
                file.seek(self.offsets.setdefault(path, 0))
                lines = file.read().split(b"\n")[:-1]
            self.offsets[path] += sum(len(line) + 1 for line in lines)
            for entry in map(json.loads, lines):
                if entry["type"] == "start":
                    if entry["rank"] != self.rank:
                        self.assignment_time = entry["time"]
                    self.rank, self.worker_pid = entry["rank"], int(path.stem.rpartition("-")[2])
                    self.generation = entry["generation"]
                elif entry["type"] == "step":
                    self.step_end_times.setdefault(entry["step"], entry["exchange_end_time"])

    def find_agent(self):
        """Return the agent's process id if its worker has begun a step and still runs."""
        with suppress(FileNotFoundError):
            nodes = list_children(self.launcher.pid)
            return next((pid for pid in nodes if self.worker_pid in list_children(pid)), None)

    def has_stepped_recently(self):
        return time.time() - max(self.step_end_times.values(), default=0) < RECENT_STEP_SECONDS

    def kill_leader(self, run_dir):
        """Only the leader logs an event every 5 s."""
        with suppress(FileNotFoundError):
            if time.time() - (run_dir / "events.jsonl").stat().st_mtime < 6:
                for pid in list_children(self.launcher.pid):
                    if b"coordinator" in Path(f"/proc/{pid}/cmdline").read_bytes():
                        timing.append_entry(self.results, timing.Fault("kill-leader", time.time()))
                        os.killpg(pid, signal.SIGKILL)

    def restart_with_all_machines(self):
        """R counts from the new start."""
        start_time = time.time() + RESTART_SECONDS
        self.kill_launcher()
        time.sleep(max(0, start_time - time.time()))
        if self.rank == 0:
            timing.append_entry(self.results, timing.Fault("kill-all", time.time()))
        self.start_launcher()

    def stop_with_all_machines(self):
        """No machine starts again before the notice has ended for all."""
        start_time = time.time() + NOTICE_SECONDS + RESTART_SECONDS
        if self.rank == 0:
            timing.append_entry(self.results, timing.Fault("notice-all", time.time()))
        self.serve_notice(self.rank)
        self.kill_launcher()
        time.sleep(max(0, start_time - time.time()))
        self.start_launcher()

    def serve_notice(self, rank):
        start_time = time.time()
        self.launcher.terminate()
        try:
            self.launcher.wait(NOTICE_SECONDS)
        except subprocess.TimeoutExpired:
            timing.append_entry(self.results, timing.Fault("notice-expired", time.time(), rank))
        entry = {"start": start_time, "end": time.time(), "exit_code": self.launcher.returncode}
        with (self.results / "notices.jsonl").open("a") as file:
            print(json.dumps(entry), file=file)

    def replace_machine(self, kind, rank):
        if kind == "silence-machine":
            self.signal_nodes(signal.SIGSTOP)
            time.sleep(SILENCE_SECONDS)
        elif kind == "notice":
            self.serve_notice(rank)
        self.kill_launcher()
        if kind in self.erasing_kinds:
            directory = Path(self.command[self.command.index("--dir") + 1])
            with suppress(FileNotFoundError):  # This machine may have been the leader.
                saved = self.results / f"erased-{time.time()}"
                saved.mkdir()
                shutil.copy(directory / "events.jsonl", saved)
            shutil.rmtree(directory)
        time.sleep(self.outage_seconds)
        self.start_launcher()

    def strike_rank(self, kind, rank):
        deadline = time.monotonic() + DEFERRAL_SECONDS
        while self.rank == rank and time.monotonic() < deadline:
            if agent_pid := self.find_agent():
                timing.append_entry(self.results, timing.Fault(kind, time.time(), rank))
                if kind == "kill-worker":
                    os.kill(self.worker_pid, signal.SIGKILL)
                elif kind == "pause":
                    descriptor = os.pidfd_open(self.worker_pid)
                    signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
                    time.sleep(PAUSE_SECONDS)
                    with suppress(ProcessLookupError):
                        signal.pidfd_send_signal(descriptor, signal.SIGCONT)
                    return
                elif kind == "kill-agent":
                    os.killpg(agent_pid, signal.SIGKILL)
                else:
                    self.replace_machine(kind, rank)
                self.worker_pid = None
                return
            time.sleep(POLL_SECONDS)
            self.read_new_entries()

    def has_reached(self, step):
        """The launcher prints the job's step every few seconds, also on a spare."""
        steps = re.findall(rb"running: step (\d+)", (self.results / "log").read_bytes()[-1000:])
        return any(int(text) >= step for text in steps)

    def has_ended(self):
        log = (self.results / "log").read_bytes()
        return self.launcher.poll() is not None or re.search(rb"^(finished|failed)", log, re.M)


def request_warm_up_checkpoints(machine, access, count, gap_seconds):
    """Release 0.4.0 gates no upload before it has measured a second one. Later ones need none."""
    while count and not machine.has_reached(1):
        time.sleep(POLL_SECONDS)
    for _ in range(count):
        subprocess.run([*STEPMARK, "checkpoint", *access], timeout=120)
        time.sleep(gap_seconds)


def main():
    arguments, flags = parse_arguments()
    results, schedule = arguments.results, create_schedule(arguments)
    results.mkdir(parents=True)
    access = ["--join", arguments.join, "--token-file", arguments.token_file]
    command = [*STEPMARK, "node", arguments.target, *access, "--create", "--keep-serving"]
    command += ["--dir", str(arguments.dir), "--workers", str(arguments.workers), *flags]
    idle_bytes, used_megabytes = read_used_bytes(), {}
    deadline = time.monotonic() + arguments.timeout_seconds
    machine, origin = Machine(command, results), arguments.origin_time
    warm_up = machine, access, arguments.warm_up_count, arguments.warm_up_gap_seconds
    threading.Thread(target=request_warm_up_checkpoints, args=warm_up, daemon=True).start()
    try:
        while not machine.has_ended() and time.monotonic() < deadline:
            due_seconds = origin + schedule[0][0] - time.time() if origin and schedule else math.inf
            time.sleep(max(0, min(POLL_SECONDS, due_seconds)))
            machine.read_new_entries()
            second, megabytes = int(time.time()), (read_used_bytes() - idle_bytes) // 10**6
            used_megabytes[second] = max(megabytes, used_megabytes.get(second, 0))
            if not origin and machine.has_reached(arguments.origin_step):
                origin = time.time()
            # Ranks agree on this time, which the log only nears. A later rank may repeat the step.
            if exact_time := machine.step_end_times.get(arguments.origin_step - 1):
                origin = arguments.origin_time or min(exact_time, origin or exact_time)
            if origin and schedule and time.time() >= origin + schedule[0][0]:
                seconds, kind, ranks = schedule.pop(0)
                skew_seconds = 0 if arguments.origin_time else ORIGIN_SKEW_SECONDS
                if kind == "kill-leader":
                    machine.kill_leader(arguments.dir)
                elif kind == "kill-all":
                    machine.restart_with_all_machines()
                elif kind == "notice-all":
                    machine.stop_with_all_machines()
                elif machine.assignment_time > origin + seconds - skew_seconds:
                    pass  # The rank's previous machine may have had this fault.
                elif machine.rank in ranks and len(ranks) > 1 and kind in MACHINE_KINDS:
                    # Another machine's loss may already have ended this one's worker.
                    if machine.find_agent() or machine.has_stepped_recently():
                        timing.append_entry(results, timing.Fault(kind, time.time(), machine.rank))
                        machine.replace_machine(kind, machine.rank)
                elif machine.rank in ranks:
                    machine.strike_rank(kind, machine.rank)
        (results / "memory.json").write_text(json.dumps(used_megabytes))
        end_time = time.monotonic() + arguments.linger_seconds
        if arguments.read_output:
            with (results / "output").open("wb") as output:
                subprocess.run([*STEPMARK, "output", *access], stdout=output, timeout=120)
        time.sleep(max(0, end_time - time.monotonic()))
    finally:
        machine.kill_launcher()
        with suppress(FileNotFoundError):  # Only a coordinator's machine has it.
            shutil.copy(arguments.dir / "events.jsonl", results)


if __name__ == "__main__":
    main()
