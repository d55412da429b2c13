"""Measures a machine's peak memory, steps, pauses, recoveries and disk writes under a memory limit.

Usage: python journal/experiments/disk_snapshots.py DIRECTORY STATE_MB LIMIT_MB [repair|pack]

Ten `node` commands run on loopback. The first has a storage node and the large
rank, and the second a rank without state. The other eight only store, on tmpfs.
With `pack`, the second rank is as large, and moves to the first machine when its own is lost.

The limit is emulated: the first machine's processes read a /proc/meminfo that this script writes
from their usage, which is their anonymous memory plus the pages of their memory files.
"""

import json
import os
import random
import secrets
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

COMMAND = [sys.executable, "-m", "stepmark"]
MEMINFO_PATCH = """
import os, pathlib

def read_text(path, *arguments, read_file=pathlib.Path.read_text, **options):
    if str(path) == "/proc/meminfo":
        path = pathlib.Path(os.environ["EMULATED_MEMINFO"])
    return read_file(path, *arguments, **options)

pathlib.Path.read_text = read_text
"""


def train(worker):
    size = int(worker.args[1 + worker.rank])
    assert worker.rank or os.environ["EMULATED_MEMINFO"]
    state = {"values": np.random.default_rng(0).integers(2**63, size=size // 8, dtype=np.uint64)}
    for step in worker.steps(state, range(10**6)):
        total = int(state["values"].sum())
        state["values"] += np.uint64(1)
        worker.all_reduce(0)
        if worker.rank == 0:
            worker.emit(b"%d\n" % total)
            with open(worker.args[0], "a") as file:
                file.write(json.dumps([time.time(), worker.generation, step]) + "\n")


def wait_until(condition, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"no result in {timeout_seconds} s"
        time.sleep(0.05)
    return value


def read_rows(path):
    return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []


class Fleet:
    def __init__(self, directory, memory_directory, sizes, limit, options):
        self.directory, self.step_log, self.limit = directory, directory / "steps", limit
        self.hosts = [f"127.78.{os.getpid() % 256}.{index + 1}" for index in range(10)]
        self.directories = [(directory if i < 2 else memory_directory) / str(i) for i in range(10)]
        (directory / "token").touch(0o600)
        (directory / "token").write_text(secrets.token_hex(32))
        (directory / "sitecustomize.py").write_text(MEMINFO_PATCH)
        self.connection = ["--join", self.hosts[2], "--token-file", directory / "token"]
        self.connection.append("--trusted-network")
        self.options = [*options, *self.connection, "--", self.step_log, *map(str, sizes)]
        self.launchers, self.peak_bytes, self.is_running = {}, 0, True
        self.write_meminfo(0)

    def start_machine(self, index):
        environment, host = dict(os.environ), self.hosts[index]
        if index == 0:
            paths = [str(self.directory), *filter(None, [environment.get("PYTHONPATH")])]
            environment["PYTHONPATH"] = ":".join(paths)
            environment["EMULATED_MEMINFO"] = str(self.directories[2].parent / "meminfo")
        command = [*COMMAND, "node", f"{__file__}:train", "--workers=2", "--storage-nodes=10"]
        command += ["--create", "--coordinators=1"]
        command += [f"--agents={int(index < 2)}", f"--host={host}", f"--bind={host}"]
        command += ["--dir", self.directories[index], *self.options]
        with (self.directory / f"{index}.log").open("a") as log:
            self.launchers[index] = subprocess.Popen(command, env=environment, stderr=log)

    def kill_machine(self, index):
        processes = self.list_processes(index)
        self.launchers[index].kill()
        self.launchers.pop(index).wait()
        psutil.wait_procs(processes, 0.2)

    def list_processes(self, index=0):
        with suppress(KeyError, psutil.NoSuchProcess):
            launcher = psutil.Process(self.launchers[index].pid)
            return [launcher, *launcher.children(recursive=True)]
        return []

    def write_meminfo(self, used_bytes):
        path = self.directories[2].parent / "meminfo.new"
        path.write_text(
            f"MemTotal: 1 kB\nMemAvailable: {max(0, self.limit - used_bytes) >> 10} kB\n"
        )
        path.rename(path.with_suffix(""))

    def sample_memory(self):
        while self.is_running:
            with suppress(OSError, IndexError):
                processes = self.list_processes()
                statuses = [Path(f"/proc/{each.pid}/status").read_text() for each in processes]
                used_bytes = sum(int(s.split("RssAnon:")[1].split()[0]) << 10 for s in statuses)
                for path in Path(f"/proc/{processes[0].pid}/fd").iterdir():
                    used_bytes += 512 * path.stat().st_blocks * ("memfd" in os.readlink(path))
                self.peak_bytes = max(self.peak_bytes, used_bytes)
                self.write_meminfo(used_bytes)
            time.sleep(0.1)

    def take_peak_megabytes(self):
        peak_bytes, self.peak_bytes = self.peak_bytes, 0
        return round(peak_bytes / 1e6)

    def call(self, *arguments):
        return subprocess.run([*COMMAND, *arguments, *self.connection], capture_output=True).stdout

    def list_events(self, name):
        rows = read_rows(self.directories[2] / "events.jsonl")
        return [row for row in rows if row["event"] == name]

    def wait_for_events(self, name, count=1):
        expected_count = len(self.list_events(name)) + count
        wait_until(lambda: len(self.list_events(name)) >= expected_count)

    def find_agent(self):
        nodes = json.loads(self.call("status", "--json"))["nodes"]
        return psutil.Process(next(node["pid"] for node in nodes if node["rank"] == 0))

    def measure_recovery(self, inject_fault):
        """Return the seconds until a step ends, the repeated steps, and the peak."""
        _, generation, step = read_rows(self.step_log)[-1]
        start_time = time.time()
        inject_fault()
        rows = wait_until(lambda: [r for r in read_rows(self.step_log) if r[1] > generation])
        time.sleep(2)
        return round(rows[0][0] - start_time, 2), step + 1 - rows[0][2], self.take_peak_megabytes()

    def restart_machine(self, index):
        self.kill_machine(index)
        self.start_machine(index)


def measure_steps_and_recoveries(fleet, interval):
    wait_until(
        lambda: fleet.list_events("trial") and len({r[1] for r in read_rows(fleet.step_log)}) > 1
    )
    fleet.wait_for_events("commit")
    results = {"trial_peak_mb": fleet.take_peak_megabytes()}
    agent, start_time = fleet.find_agent(), time.time()
    written_bytes, cpu_seconds = agent.io_counters().write_bytes, sum(agent.cpu_times()[:2])
    snapshot_count = len(fleet.list_events("snapshot"))
    fleet.wait_for_events("commit")
    times = [row[0] for row in read_rows(fleet.step_log) if row[0] > start_time]
    snapshots = fleet.list_events("snapshot")[snapshot_count:]
    results |= {
        "seconds": round(time.time() - start_time),
        "local_snapshots": len(snapshots),
        "mean_step_ms": round(1000 * statistics.mean(np.diff(times)), 1),
        "pause_ms": round(1000 * statistics.median(s["max_pause_seconds"] for s in snapshots)),
        "agent_written_mb": round((agent.io_counters().write_bytes - written_bytes) / 1e6),
        "agent_cpu_seconds": round(sum(agent.cpu_times()[:2]) - cpu_seconds, 1),
        "steady_peak_mb": fleet.take_peak_megabytes(),
    }
    for name, inject_fault in (
        ("kill", lambda: max(agent.children(), key=lambda p: sum(p.cpu_times()[:2])).kill()),
        ("other_memory_lost", lambda: fleet.restart_machine(1)),
    ):
        fleet.wait_for_events("snapshot")
        time.sleep(random.uniform(0, interval))
        results[name] = fleet.measure_recovery(inject_fault)
    return results


def measure_download_and_repair(fleet):
    wait_until(lambda: fleet.list_events("commit"))
    fleet.take_peak_megabytes()
    for index in (8, 9):
        fleet.kill_machine(index)
    results = {"download": fleet.measure_recovery(lambda: fleet.restart_machine(0))}
    wait_until(lambda: fleet.list_events("rewrite"))
    time.sleep(5)
    return results | {"rewrites": fleet.list_events("rewrite"), "peak": fleet.take_peak_megabytes()}


def measure_packing(fleet):
    fleet.wait_for_events("commit")
    fleet.wait_for_events("snapshot", 3)
    results = {"one_rank_peak_mb": fleet.take_peak_megabytes()}
    results["machine_lost"] = fleet.measure_recovery(lambda: fleet.kill_machine(1))
    fleet.wait_for_events("commit", 2)
    status_lines = fleet.call("status").decode().splitlines()
    results["status"] = [line for line in status_lines if line.startswith(("memory", "packed"))]
    return results | {"two_ranks_peak_mb": fleet.take_peak_megabytes()}


def main():
    size, limit = int(sys.argv[2]) * 10**6, int(sys.argv[3]) * 10**6
    is_repair, is_packed = "repair" in sys.argv[4:], "pack" in sys.argv[4:]
    interval = 3 + size / 500e6
    options = [f"--checkpoint-seconds={4 * interval}", f"--snapshot-seconds={interval}"]
    options += ["--trial-restore-seconds=2", "--upload-mb-per-second=1000"]
    if is_repair:
        options = ["--checkpoint-steps=1000000", "--no-trial-restore"]
    options += ["--no-trial-restore"] if is_packed else ["--no-pack-ranks"]
    sizes = (size, size if is_packed else 8)
    with (
        tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory,
    ):
        fleet = Fleet(Path(directory), Path(memory_directory), sizes, limit, options)
        threading.Thread(target=fleet.sample_memory, daemon=True).start()
        try:
            for index in range(10):
                fleet.start_machine(index)
            if is_repair:
                wait_until(lambda: read_rows(fleet.step_log))
                fleet.call("checkpoint")
                results = measure_download_and_repair(fleet)
            elif is_packed:
                results = measure_packing(fleet)
            else:
                results = measure_steps_and_recoveries(fleet, interval)
            totals = list(map(int, fleet.call("output", "--rank=0").split()))
            assert totals == [(totals[0] + i * (size // 8)) % 2**64 for i in range(len(totals))]
            print(json.dumps({"arguments": sys.argv[2:], "checked_steps": len(totals), **results}))
        except BaseException:
            print(*((fleet.directory / f"{i}.log").read_text()[-1500:] for i in (0, 2)))
            print(read_rows(fleet.directories[2] / "events.jsonl")[-8:])
            raise
        finally:
            fleet.is_running = False
            for index in list(fleet.launchers):
                fleet.kill_machine(index)


if __name__ == "__main__":
    main()
