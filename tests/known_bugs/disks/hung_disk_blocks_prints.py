"""One machine's disk hangs in a job without spares whose ranks print. With --control, the ranks print nothing."""

import time

from harness import require

from disks import run_main

MACHINES = range(4)
TIMEOUT_SECONDS = 150
STEP_COUNT = 400
"""More steps than the pipes of a few generations can buffer the prints of."""


def run_scenario(cluster, has_trigger):
    cluster.environment |= {"STATE_MB": "1"} | ({"PRINT_BYTES": "1000"} if has_trigger else {})
    for index in MACHINES:
        cluster.start_machine(index, MACHINES, "--create")
    require(cluster.wait_for_commit(MACHINES, timeout=90), f"no first commit: {cluster.read_log(0)}")
    cluster.freeze_disk(3)
    time.sleep(25)
    before = require(cluster.wait_for_commit(MACHINES), "no status")
    after = cluster.wait_for_commit(MACHINES, before["step"] + STEP_COUNT, TIMEOUT_SECONDS)
    status = cluster.get_status(MACHINES)
    description = f"{cluster.describe_status(status)}; step {status['step']}; extra agents {status['extra_agents']}"
    return (
        not after,
        f"{'a' if after else 'no'} commit of {STEP_COUNT} more steps in {TIMEOUT_SECONDS} s; {description}",
    )


if __name__ == "__main__":
    run_main(run_scenario, worker_count=4, checkpoint_seconds=15, disk_mb=100)
