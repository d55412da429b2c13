"""Destroys a rank's machine at random points of slow uploads, with and without adoption.

Usage: python measure.py DIRECTORY SEED with|without. It prints one JSON line for each fault.
Equal seeds give equal ranks and delays. The cost of a fault is the time until the job passes the
furthest step that it had begun.
"""

import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

from job import STATE_BYTES, compute_expected_output

from stepmark.reader.job import Job

HOSTS = [f"127.77.{os.getpid() & 255}.{index + 1}" for index in range(6)]
INTERVAL_STEPS = 80
UPLOAD_MB_PER_SECOND = 20
UPLOAD_SECONDS = 9.0
"""Of the largest part, with its parity."""
FAULT_COUNT = 4


def start_machine(directory, host, has_adoption):
    here = Path(__file__).parent
    command = [
        *(sys.executable, "-m", "stepmark", "node", f"{here / 'job.py'}:train", "--create"),
        *("--dir", directory / host, "--token-file", directory / "token", "--join", HOSTS[0]),
        *("--host", host, "--bind", host, "--agents", int(host != HOSTS[0])),
        *("--workers", len(STATE_BYTES), "--storage-nodes", len(HOSTS), "--coordinators", 1),
        *("--checkpoint-steps", INTERVAL_STEPS, "--snapshot-seconds", 10**6, "--no-trial-restore"),
        *("--upload-mb-per-second", UPLOAD_MB_PER_SECOND, "--", directory / "steps"),
    ]
    paths = [os.getenv("PYTHONPATH"), None if has_adoption else str(here / "without_adoption")]
    environment = {"PYTHONPATH": os.pathsep.join(filter(None, paths))}
    with (directory / "log").open("ab") as log:
        return subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log, env=os.environ | environment
        )


def wait_for_step(directory, step):
    """Return when the job first began step."""
    deadline = time.monotonic() + 300
    while time.monotonic() < deadline:
        for begin_time, begun_step in read_steps(directory):
            if begun_step == step:
                return begin_time
        time.sleep(0.1)
    raise TimeoutError(f"step {step} has not begun")


def read_steps(directory):
    lines = (directory / "steps").read_text().split("\n")[:-1]
    return [(float(begin_time), int(step)) for begin_time, step in map(str.split, lines)]


def read_events(directory, start_time):
    lines = (directory / HOSTS[0] / "events.jsonl").read_text().splitlines()
    return [event for event in map(json.loads, lines) if event["time"] >= start_time]


def measure_fault(directory, machines, step, rank, delay_seconds, has_adoption):
    snapshot_time = wait_for_step(directory, step)
    with closing(Job.open_directory(directory / HOSTS[0])) as job:
        host = next(node.address[0] for node in job.get_status().nodes if node.rank == rank)
    time.sleep(max(0.0, snapshot_time + delay_seconds - time.time()))
    fault_time, furthest_step = time.time(), max(step for _, step in read_steps(directory))
    machines[host].kill()
    machines[host].wait()
    lost_seconds = wait_for_step(directory, furthest_step + 2) - fault_time
    shutil.rmtree(directory / host)
    machines[host] = start_machine(directory, host, has_adoption)
    events = read_events(directory, fault_time)
    running = next(event for event in events if event["event"] == "running")
    return {
        "has_adoption": has_adoption,
        "rank": rank,
        "delay_seconds": round(delay_seconds, 1),
        "is_step_kept": running["step"] == step,
        "adoption_seconds": sum(e["commit_latency_seconds"] for e in events if e.get("adopted")),
        "recovery_seconds": running["time"] - fault_time,
        "lost_seconds": lost_seconds,
    }


def main():
    directory, rng = Path(sys.argv[1]).resolve(), random.Random(int(sys.argv[2]))
    has_adoption = sys.argv[3] == "with"
    directory.mkdir()
    (directory / "steps").touch()
    (directory / "token").touch(0o600)
    (directory / "token").write_text(secrets.token_hex(32))
    machines = {host: start_machine(directory, host, has_adoption) for host in HOSTS}
    try:
        for index in range(FAULT_COUNT):
            step, rank = (2 + index) * INTERVAL_STEPS, rng.randrange(len(STATE_BYTES))
            delay_seconds = rng.uniform(0, UPLOAD_SECONDS)
            result = measure_fault(directory, machines, step, rank, delay_seconds, has_adoption)
            print(json.dumps(result), flush=True)
        with closing(Job.open_directory(directory / HOSTS[0])) as job:
            checkpoint = job.get_view().find_checkpoint()
            for rank, part in enumerate(checkpoint.parts):
                output = b"".join(job.iterate_output(rank, part.output_size))
                assert output == compute_expected_output(rank, checkpoint.step), rank
        first = next(event for event in read_events(directory, 0) if event["event"] == "commit")
        names = ("commit_latency_seconds", "mean_part_durable_seconds")
        print(json.dumps({name: first[name] for name in names}))
    finally:
        for process in machines.values():
            process.kill()
            process.wait()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
