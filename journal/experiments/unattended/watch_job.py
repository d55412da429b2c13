"""Prints each change of a job's status until the job ends or all given conditions hold.

Other options, such as --join, go to `stepmark status`. It changes nothing in the job.
"""

import argparse
import json
import subprocess
import sys
import time

PRINT_INTERVAL_SECONDS = 30


def get_status(connection_options):
    command = [sys.executable, "-m", "stepmark", "status", "--json", *connection_options]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "null")


def describe_roles(status):
    nodes = status["nodes"]
    ranks = sorted((node["rank"], node["machine"]) for node in nodes if node["rank"] is not None)
    return {
        "leader": next((node["machine"] for node in nodes if node["leader"]), None),
        "ranks": " ".join(machine.partition(":")[0] for _, machine in ranks),
        "failures": status["failures_by_machine"],
        "quarantined": sorted(status["quarantined"]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--step", type=float, default="inf", help="the job runs, past this step")
    parser.add_argument("--without", metavar="HOST", help="this host has no rank")
    parser.add_argument("--timeout", type=float, default="inf", help="exit 1 after these seconds")
    options, connection_options = parser.parse_known_args()
    deadline, print_time = time.monotonic() + options.timeout, 0.0
    last_phase = last_roles = None
    while time.monotonic() < deadline:
        if status := get_status(connection_options):
            phase, roles = (status["state"], status["generation"]), describe_roles(status)
            if phase != last_phase or time.monotonic() > print_time + PRINT_INTERVAL_SECONDS:
                last_phase, print_time = phase, time.monotonic()
                text = "{state} generation {generation} step {step} committed {committed_step}"
                print(time.strftime("%T"), text.format(**status), status["message"][:300])
            is_running = status["state"] == "running"
            if is_running and roles != last_roles:
                print("   ", last_roles := roles)
            sys.stdout.flush()
            has_rank = options.without in roles["ranks"].split()
            if is_running and status["step"] >= options.step and not has_rank:
                return
            if status["state"] in ("finished", "failed", "stopped"):
                sys.exit(status["state"] != "finished")
        time.sleep(1)
    sys.exit(f"--timeout {options.timeout} expired")


if __name__ == "__main__":
    main()
