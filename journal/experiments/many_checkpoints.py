"""Commits 3,000 checkpoints with output, and prints resource use after every 500.

Run from the repository root: python -m journal.experiments.many_checkpoints
"""

import tempfile
import time
from pathlib import Path

import psutil

from tests.cluster.faults.scenario import Scenario

SAMPLE_COUNTS = (100, 500, 1000, 1500, 2000, 2500, 3000)


def describe_processes(processes):
    """Return the highest RSS in MB, descriptor count and thread count."""
    rows = [(p.memory_info().rss >> 20, p.num_fds(), p.num_threads()) for p in processes]
    return "/".join(str(max(column)) for column in zip(*rows, strict=True))


def measure_disk_bytes(run_dir):
    while True:
        try:
            return sum(path.stat().st_blocks * 512 for path in run_dir.glob("storage-*/**/*"))
        except FileNotFoundError:
            continue


def print_sample(scenario, commit_count):
    status, record = scenario.get_status(), scenario.read_record()
    roles = {"launcher": [psutil.Process(scenario.process.pid)]}
    for node in status.nodes:
        roles.setdefault(node.role, []).append(psutil.Process(node.pid))
    roles["worker"] = [child for agent in roles["agent"] for child in agent.children()]
    output_bytes = sum(part.output_size for part in record.checkpoints[-1].parts)
    print(
        f"commits={commit_count} output_mb={output_bytes >> 20}",
        f"disk_mb={measure_disk_bytes(scenario.run_dir) >> 20}",
        f"record_bytes={(scenario.run_dir / 'storage-0/control').stat().st_size}",
        f"segments={sum(map(len, record.outputs.values()))}",
        f"event_log_kb={(scenario.run_dir / 'events.jsonl').stat().st_size >> 10}",
        *(f"{role}={describe_processes(processes)}" for role, processes in roles.items()),
        flush=True,
    )


def main():
    with tempfile.TemporaryDirectory() as directory:
        scenario = Scenario(Path(directory))
        scenario.configure_job(state_bytes=4 << 20, output_bytes=16 << 10)
        scenario.launch(checkpoint_steps=1)
        try:
            scenario.wait_for_commits()
            for count in SAMPLE_COUNTS:
                while scenario.get_status().counters.get("commit_count", 0) < count:
                    time.sleep(0.5)
                print_sample(scenario, count)
            step_count = scenario.stop_and_check(redundancy=2)
            counts = {name: len(scenario.read_events(name)) for name in ("abort", "failure")}
            print(f"{step_count} steps match the expected output; {counts}")
        finally:
            scenario.kill()


if __name__ == "__main__":
    main()
