"""All machines lose power, and fewer disks return. The job must commit again with no operator.

Default: two of five machines are down until they have lost their votes. After the power loss they
return intact, and one other disk is gone, so 4 of 5 disks return.
The control has no earlier downtime.
--lost-disks N: no earlier downtime, and N of --machines disks are gone.
"""

import argparse
import shutil

from cluster import (
    describe_status,
    get_last_line,
    log_message,
    read_record,
    run_scenario,
    wait_for_redundancy,
    wait_until,
)


def check_restart(cluster, options):
    count = options.machines

    def start_machines(extra):
        for index in range(count):
            cluster.start_machine(index, ["--workers", 2, "--checkpoint-steps", 10, *extra])

    start_machines(["--create", "--storage-nodes", count])
    wait_for_redundancy(cluster, count, 2 if count >= 5 else 1)
    if not (options.control or options.lost_disks):
        cluster.kill_machines([3, 4])
        wait_until(lambda: len(read_record(cluster, 0).voters) == 3, 60, "the removal of two votes")
    status = wait_until(cluster.get_status, 30, "no status")
    log_message(f"before the power loss: {describe_status(status)}")
    step = status["committed_step"]
    cluster.kill_machines(cluster.processes)
    for index in range(1, 1 + (options.lost_disks or 1)):
        shutil.rmtree(cluster.get_directory(index))
    start_machines([])

    def has_committed():
        return cluster.get_status().get("committed_step", 0) > step + 20

    result = wait_until(lambda: cluster.processes[0].poll() is not None or has_committed(), 60)
    is_running = bool(result) and cluster.processes[0].poll() is None
    return not is_running, f"exit code {cluster.processes[0].poll()}: {get_last_line(cluster.read_log(0))}"


parser = argparse.ArgumentParser()
parser.add_argument("--machines", type=int, default=5)
parser.add_argument("--lost-disks", type=int, default=0)
run_scenario(check_restart, parser)
