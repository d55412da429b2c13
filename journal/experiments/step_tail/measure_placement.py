"""Measures whether a VM can shorten its own steps when its host steals CPU time. See journal/step-tail.md.

    python measure_placement.py run OUTPUT.csv [SECONDS [MODE...]]    on each two-core VM, with nothing else running
    python measure_placement.py report RESULTS_DIRECTORY              reads every placement*.csv below it

Steps of fixed work begin together on all machines, by the wall clock. Each machine draws a mode for each step, so
the hosts' load is the same for all modes. Four processes wake as often, and use as much CPU time, as Stepmark's.
"""

import hashlib
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

import numpy as np

MODES = (
    "default",  # The kernel places the worker and the helpers.
    "no_helpers",  # The limit of any change to the helpers.
    "batched_helpers",  # They use the same CPU time, but wake together once a second.
    "separate_cores",
    "shared_core",  # The second virtual core stays halted, so it takes no share of the VM's weight on the host.
    "migrate",  # The worker changes its core whenever it has lost a quarter of the last 0.1 s.
    "fewer_wakeups",  # A quarter of the wakeups, and half of the CPU time.
)
PERIOD_SECONDS = 3.0
HASH_BLOCK, HASH_ROUNDS, CHUNK_ROUNDS = bytes(256 << 10), 3800, 200
HELPER_COUNT, WAKEUPS_PER_SECOND, HELPER_CORE_SHARE = 4, 16, 0.01
CPU_FACTORS = {"no_helpers": 0, "fewer_wakeups": 0.5}
RANK_COUNT, RESAMPLE_COUNT = 480, 300
COLUMNS = ("mode", "seconds", "cpu_seconds", "run_queue_seconds", "steal0_seconds", "steal1_seconds")


def run_helper(mode_index, parent_pid):
    while os.getppid() == parent_pid:
        mode = MODES[mode_index.value]
        if mode in ("no_helpers", "batched_helpers"):
            time.sleep((interval := 1.0 if mode == "batched_helpers" else PERIOD_SECONDS) - (time.time() - 0.02) % interval)
        else:
            time.sleep(interval := random.expovariate(WAKEUPS_PER_SECOND / (4 if mode == "fewer_wakeups" else 1)))
        end_seconds = time.thread_time() + HELPER_CORE_SHARE * interval * CPU_FACTORS.get(MODES[mode_index.value], 1)
        while time.thread_time() < end_seconds:
            pass


def read_clocks(cores):
    run_queue_seconds = int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    lines = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    return np.array([time.time(), time.thread_time(), run_queue_seconds, *(int(lines[f"cpu{core}"][8]) / 100 for core in cores)])


def run_step(mode, cores):
    running_hash, core_index = hashlib.md5(usedforsecurity=False), 1
    for _ in range(HASH_ROUNDS // CHUNK_ROUNDS):
        start_time, start_cpu_seconds = time.time(), time.thread_time()
        for _ in range(CHUNK_ROUNDS):
            running_hash.update(HASH_BLOCK)
        if mode == "migrate" and time.thread_time() - start_cpu_seconds < 0.75 * (time.time() - start_time):
            core_index = 1 - core_index
            os.sched_setaffinity(0, [cores[core_index]])


def run_steps(output_path, seconds=600, *modes):
    cores, end_time = sorted(os.sched_getaffinity(0))[:2], time.time() + float(seconds)
    mode_index = multiprocessing.RawValue("i", 0)
    helpers = [multiprocessing.Process(target=run_helper, args=(mode_index, os.getpid()), daemon=True) for _ in range(HELPER_COUNT)]
    for helper in helpers:
        helper.start()
    with open(output_path, "w", buffering=1) as output:
        print(*COLUMNS, sep=",", file=output)
        while time.time() < end_time:
            mode_index.value = MODES.index(random.choice(modes or MODES))
            mode = MODES[mode_index.value]
            os.sched_setaffinity(0, cores[1:] if mode in ("separate_cores", "shared_core", "migrate") else cores)
            for helper in helpers:
                os.sched_setaffinity(helper.pid, {"separate_cores": cores[:1], "shared_core": cores[1:]}.get(mode, cores))
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
            start_clocks = read_clocks(cores)
            run_step(mode, cores)
            print(mode_index.value, *(read_clocks(cores) - start_clocks).round(4), sep=",", file=output)


def compute_expected_maximum(values):
    """Of RANK_COUNT draws from values."""
    return np.diff(np.linspace(0, 1, len(values) + 1) ** RANK_COUNT) @ np.sort(values)


def print_report(directory):
    tables = [np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2) for path in Path(directory).rglob("placement*.csv")]
    # The mean of a step's four neighbours predicts its stolen time, and does not depend on its own mode.
    stolen = [table[:, 1] - table[:, 2] - table[:, 3] for table in tables]
    predicted = np.concatenate([np.mean([np.roll(seconds, shift) for shift in (-2, -1, 1, 2)], 0) for seconds in stolen])
    rows, stolen, rng = np.concatenate(tables), np.concatenate(stolen), np.random.default_rng(0)
    print(f"{len(tables)} machines, {len(rows)} steps; ± is two standard errors. Means of {', '.join(COLUMNS[1:])}:")
    for index in np.unique(rows[:, 0]).astype(int):
        seconds = rows[is_chosen := rows[:, 0] == index, 1]
        deviation = np.std([compute_expected_maximum(rng.choice(seconds, len(seconds))) for _ in range(RESAMPLE_COUNT)])
        ratio = stolen[is_chosen].sum() / predicted[is_chosen].sum()
        error = np.linalg.norm((stolen - ratio * predicted)[is_chosen]) / predicted[is_chosen].sum()
        print(
            f"{MODES[index]:16} {rows[is_chosen, 1:].mean(0).round(3)}, 99% {np.percentile(seconds, 99):.2f},",
            f"last of {RANK_COUNT} {compute_expected_maximum(seconds):.2f} ± {2 * deviation:.2f};",
            f"stolen from the worker {stolen[is_chosen].mean():.4f}, or {ratio:.2f} ± {2 * error:.2f} times its neighbours'",
        )


if __name__ == "__main__":
    {"run": run_steps, "report": print_report}[sys.argv[1]](*sys.argv[2:])
