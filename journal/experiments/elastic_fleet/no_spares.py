"""Takes machines from a job, and prints what that costs. See journal/packed-ranks.md.

Usage: python no_spares.py SCENARIO NEW_DIRECTORY
"""

import contextlib
import itertools
import os
import random
import re
import statistics
import sys
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

from fleet import Fleet, list_process_tree, wait_until

from stepmark.reader.job import Job

SLEEPING_STEPS = ["--sleep-seconds=0.25"]


def choose_machines(fleet, count):
    """Return random machines, those with a rank first."""
    hosts = {
        n["machine"].split(":")[0] for n in fleet.get_status()["nodes"] if n["rank"] is not None
    }
    indexes = random.sample(list(fleet.processes), len(fleet.processes))
    return sorted(indexes, key=lambda index: fleet.get_host(index) not in hosts)[:count]


def measure_fault(fleet, name, inject_fault):
    start_time, first = time.time(), len(fleet.read_steps()) - 1
    thread = threading.Thread(target=inject_fault)
    thread.start()
    wait_until(lambda: len({pid for _, _, pid in fleet.read_steps()[first:]}) > 1, 180)
    fleet.wait_for_steps(1)
    thread.join()
    fleet.wait_for_steps(10)
    rows = fleet.read_steps()[first:]
    resume_time = next(unix_time for _, unix_time, pid in rows if pid != rows[0][2])
    gap_seconds = max(after[1] - before[1] for before, after in itertools.pairwise(rows))
    repeated_count = len(rows) - len({step for step, _, _ in rows})
    status = fleet.get_status()
    fleet.log_message(
        f"{name}: steps ran again after {resume_time - start_time:.1f} s, the longest gap was "
        f"{gap_seconds:.1f} s, {repeated_count} steps were repeated, and "
        f"{len(status['extra_agents'] or ())} extra agents run"
    )


def lose_machines(fleet, count, is_silent=False):
    indexes = choose_machines(fleet, count)
    inject_fault = partial(fleet.destroy_machines, indexes, is_silent)
    measure_fault(fleet, f"loss of {sorted(indexes)}", inject_fault)


def wait_until_repaired(fleet, redundancy):
    """A loss counts until its machine has left the record and its fragments are rebuilt."""
    time.sleep(22)
    wait_until(lambda: fleet.get_status()["redundancy"] >= redundancy, 120)


def run_loss(directory, workers, machine_count, lost_count=3, is_silent=False):
    with Fleet(directory, workers, 110, 16, SLEEPING_STEPS) as fleet:
        fleet.create_job(machine_count)
        fleet.wait_for_steps(random.randint(60, 80))
        lose_machines(fleet, lost_count, is_silent)
        fleet.check_output()


def add_machines(fleet, count):
    for _ in range(count):
        fleet.start_machine()


def run_half(directory):
    with Fleet(directory, 16, 800, 16, SLEEPING_STEPS) as fleet:
        fleet.create_job(16)
        fleet.wait_for_steps(60)
        for count in (3, 3, 2):
            lose_machines(fleet, count)
            wait_until_repaired(fleet, 3 if count == 3 else 2)
        for count in (3, 5):
            measure_fault(fleet, f"{count} joins", partial(add_machines, fleet, count))
        fleet.check_output()


def run_notice(directory, setup_seconds):
    job_options = [*SLEEPING_STEPS, f"--setup-seconds={setup_seconds}"]
    with Fleet(directory, 12, 160, 16, job_options) as fleet:
        fleet.create_job(12)
        fleet.wait_for_steps(random.randint(60, 80))
        indexes = choose_machines(fleet, 5)
        measure_fault(fleet, f"notice to {sorted(indexes)}", partial(fleet.send_notice, indexes))
        fleet.check_output()


def run_step_time(directory, cores_per_machine):
    """Each machine has its own cores, and each step is a fixed amount of CPU work."""
    cores = sorted(os.sched_getaffinity(0))[-4 * cores_per_machine :]
    with Fleet(directory, 4, 220, 16, ["--hash-mb=250"]) as fleet:
        fleet.create_job(4, [",".join(map(str, cores[index::4])) for index in range(4)])
        for name in ("4 machines", "3 machines"):
            fleet.wait_for_steps(80)
            times = [unix_time for _, unix_time, _ in fleet.read_steps()[-60:]]
            seconds = statistics.median(b - a for a, b in itertools.pairwise(times))
            fleet.log_message(f"{name}: a step takes {seconds:.3f} s")
            if len(fleet.processes) == 4:
                lose_machines(fleet, 1)
        fleet.check_output()


def read_machine_bytes(fleet, index):
    """Return the anonymous memory of a machine's processes, and the size of its buffers."""
    total_bytes, buffers = 0, {}
    for pid in list_process_tree(fleet.processes[index].pid):
        with contextlib.suppress(OSError, TypeError):
            status = Path(f"/proc/{pid}/status").read_text()
            total_bytes += 1024 * int(re.search(r"RssAnon:\s+(\d+)", status)[1])
            for path in Path(f"/proc/{pid}/fd").iterdir():
                if "memfd" in os.readlink(path):
                    buffers[path.stat().st_ino] = 512 * path.stat().st_blocks
    return total_bytes + sum(buffers.values())


def run_memory(directory):
    """Compare the projected peaks with the memory of a machine that takes a second rank."""
    with Fleet(directory, 4, 150, 300, SLEEPING_STEPS, ["--snapshot-seconds=3"]) as fleet:
        fleet.create_job(4)
        fleet.wait_for_steps(50)
        with contextlib.closing(Job.open_directory(fleet.directory / "machine-0")) as job:
            fleet.log_message(
                "projected MB:", job.get_view().record.diagnostics.rank_peak_megabytes
            )
        fleet.destroy_machines([3])
        peaks = Counter()
        while fleet.get_furthest_step() < fleet.steps - 1:
            peaks |= Counter({i: read_machine_bytes(fleet, i) // 10**6 for i in fleet.processes})
            time.sleep(0.05)
        fleet.log_message("highest MB of each machine:", dict(peaks))
        fleet.check_output()


SCENARIOS = {
    "memory": run_memory,
    "3-of-16": partial(run_loss, workers=16, machine_count=16),
    "3-of-16-with-spares": partial(run_loss, workers=16, machine_count=19),
    "1-of-5": partial(run_loss, workers=5, machine_count=5, lost_count=1),
    "1-of-5-with-spare": partial(run_loss, workers=5, machine_count=6, lost_count=1),
    "1-of-5-silent": partial(run_loss, workers=5, machine_count=5, lost_count=1, is_silent=True),
    "1-of-5-silent-with-spare": partial(
        run_loss, workers=5, machine_count=6, lost_count=1, is_silent=True
    ),
    "3-of-12": partial(run_loss, workers=12, machine_count=12),
    "half": run_half,
    "notice": partial(run_notice, setup_seconds=0),
    "notice-with-setup": partial(run_notice, setup_seconds=60),
    "step-time": partial(run_step_time, cores_per_machine=1),
    "step-time-2-cores": partial(run_step_time, cores_per_machine=2),
}

if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in SCENARIOS:
        sys.exit(f"{__doc__}Scenarios: {', '.join(SCENARIOS)}")
    SCENARIOS[sys.argv[1]](sys.argv[2])
