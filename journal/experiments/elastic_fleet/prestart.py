"""The stall of a kill, a lost machine and a drain, for a job with a long set-up.

Steps and set-up sleep, so this is a control-plane test. Each machine has its own compile cache.
Usage: python prestart.py DIRECTORY JOB_KIND SETUP_SECONDS ROUNDS [--prestart]
"""

import itertools
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import fleet as fleet_module
from fleet import Fleet, wait_until

fleet_module.TARGET = f"{Path(__file__).resolve().with_name('setup_job.py')}:train"
WORKERS, MACHINE_COUNT = 2, 4


class CachingFleet(Fleet):
    def start_machine(self, *arguments, **options):
        os.environ["TORCHINDUCTOR_CACHE_DIR"] = f"{self.directory}/cache-{time.monotonic_ns()}"
        return super().start_machine(*arguments, **options)


def wait_for_standbys(fleet):
    """Every import, and with --prestart every set-up, must have ended."""

    def is_ready():
        time.sleep(2)
        status = fleet.get_status()
        prestart = status.get("prestart", {})
        agent_count = sum(node["role"] == "agent" for node in status["nodes"])
        is_prestarted = prestart.get("ready_count") == prestart.get("agent_count")
        return status["state"] == "running" and agent_count == MACHINE_COUNT and is_prestarted

    wait_until(is_ready, 600)
    time.sleep(float(os.environ.get("IMPORT_SECONDS", 8)))


def find_victim(fleet):
    """Return a machine that has a rank and does not lead."""
    nodes = fleet.get_status()["nodes"]
    leaders = {node["address"][0] for node in nodes if node["leader"]}
    hosts = {node["address"][0] for node in nodes if node["rank"] is not None} - leaders
    return next(index for index in fleet.processes if fleet.get_host(index) in hosts)


def measure_stall(fleet, fault):
    """Return the longest time between two steps, repeated ones included."""
    victim, first = find_victim(fleet), len(fleet.read_steps()) - 1
    old_pid = fleet.read_steps()[-1][2]
    if fault == "kill":
        os.kill(old_pid, signal.SIGKILL)
    elif fault == "loss":
        fleet.destroy_machines([victim])
    else:
        fleet.send_notice([victim])
    wait_until(lambda: fleet.read_steps()[-1][2] != old_pid, 600)
    fleet.wait_for_steps(3)
    if fault != "kill":
        fleet.start_machine()
    times = [unix_time for _, unix_time, _ in fleet.read_steps()[first:]]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def main(directory, kind, setup_seconds, round_count, *options):
    os.environ.update(JOB_KIND=kind, SETUP_SECONDS=setup_seconds, TORCHINDUCTOR_COMPILE_THREADS="1")
    faults = ("kill", "loss") if "compile" in kind else ("kill", "loss", "drain")
    options = ("--no-trial-restore", "--checkpoint-seconds=5", *options)
    stalls = {fault: [] for fault in faults}
    with CachingFleet(directory, WORKERS, 3500 * int(round_count), 1, (), options) as fleet:
        (slow_path := fleet.directory / "steps.slow").touch()
        fleet.create_job(MACHINE_COUNT)
        fleet.wait_for_steps(10, 900)
        for fault in faults * int(round_count):
            wait_for_standbys(fleet)
            stalls[fault].append(round(measure_stall(fleet, fault), 2))
            fleet.log_message(stalls, f"load average {os.getloadavg()[0]:.0f}")
        slow_path.unlink()
        os.environ["SETUP_SECONDS"] = "0"
        fleet.check_output()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main(*sys.argv[1:])
