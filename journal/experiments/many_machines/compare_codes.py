"""Compares codes and placements in the synthetic job, which loses one machine with its disk.

Usage:
    python compare_codes.py machine VARIANT RUN_STEPMARK_FLAGS -- JOB_FLAGS   (on every machine)
    python compare_codes.py loopback RESULTS     (a control-plane test with 42 machines on one host)
    python compare_codes.py report RESULTS

Alternate the variants, and gather each run in RESULTS/VARIANT-NUMBER. report_comparison.py gives C
for the same directory. The job must run until the repair has ended. See journal/wide-codes.md.
"""

import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median

from report_comparison import read_stepmark_run

VARIANTS = {
    "8+2": ["--parity-fragments", "2"],
    "8+2_ring": ["--parity-fragments", "2"],
    "16+4": ["--parity-fragments", "4"],
    "16+4_ring": ["--parity-fragments", "4"],
    "32+8": ["--parity-fragments", "8"],
    "32+8_ring": ["--parity-fragments", "8"],
}
SCRIPT = Path(__file__).absolute()
MACHINE_COUNT, WORKER_COUNT, SPARE_COUNT, RUN_COUNT = 42, 4, 2, 3


def run_machine(variant, *flags):
    environment = dict(os.environ)
    if variant.endswith("_ring"):
        paths = [str(SCRIPT.with_name("one_ring")), environment.get("PYTHONPATH")]
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    command = [sys.executable, SCRIPT.with_name("run_stepmark.py"), *VARIANTS[variant]]
    os.execve(sys.executable, [*command, "--fault", "destroy-machine:1:4", *flags], environment)


def run_on_loopback(results, variant, seed):
    hosts = [f"127.77.{os.getpid() % 256}.{index + 1}" for index in range(MACHINE_COUNT)]
    with tempfile.TemporaryDirectory(dir=results.parent.parent) as directory:
        Path(directory, "token").touch(0o600)
        Path(directory, "token").write_text(secrets.token_hex())
        processes = []
        for index, host in enumerate(hosts):
            flags = f"""--results {results}/{index} --dir {directory}/{index} --seed {seed}
                --token-file {directory}/token --host {host} --bind {host} --join {hosts[0]}
                --workers {WORKER_COUNT} --agents {int(0 < index <= WORKER_COUNT + SPARE_COUNT)}
                --storage-nodes {MACHINE_COUNT} --checkpoint-steps 15 --keep-checkpoints 10
                --no-trial-restore --upload-mb-per-second 10000 --failure-timeout 3
                --origin-step 32 --timeout-seconds 300 {"" if index else "--read-output"}
                -- --steps 120 --state-mb 100 --hash-rounds 400"""
            command = [sys.executable, SCRIPT, "machine", variant, *flags.split()]
            processes.append(subprocess.Popen(command))
        for process in processes:
            process.wait()


def compare_on_loopback(root):
    """With one holder group, 32+8_ring equals 32+8."""
    for number in range(1, RUN_COUNT + 1):
        for variant in list(VARIANTS)[:-1]:
            run_on_loopback(Path(root, f"{variant}-{number}").absolute(), variant, number)


def print_report(root):
    print("run | stored bytes | L | R | repaired objects | last repair | output")
    for directory in sorted(Path(root).iterdir()):
        log, _, recoveries, output = read_stepmark_run(directory)
        commits, fault_time = log.select_events("commit"), log.faults[0].time
        repairs = [event for event in log.select_events("rewrite") if event["sources"] == 1]
        figures = (
            median(commit["stored_bytes"] / commit["part_bytes"] for commit in commits),
            median(commit["commit_latency_seconds"] for commit in commits),
            recoveries["destroy-machine"],
            len(repairs),
            max((event["time"] - fault_time for event in repairs), default=0.0),
        )
        print(directory.name, *(f"{figure:.3g}" for figure in figures), output, sep=" | ")


if __name__ == "__main__":
    COMMANDS = {"machine": run_machine, "loopback": compare_on_loopback, "report": print_report}
    COMMANDS[sys.argv[1]](*sys.argv[2:])
