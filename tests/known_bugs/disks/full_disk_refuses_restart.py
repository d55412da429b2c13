"""All machines restart while two of five disks are full. With --control, those disks have 20 MiB free."""

import time

from harness import require

from disks import run_main

MACHINES, FULL_MACHINES = range(5), (3, 4)


def run_scenario(cluster, has_trigger):
    cluster.environment |= {"STATE_MB": "0.1"}
    for index in MACHINES:
        cluster.start_machine(index, MACHINES, "--create", "--storage-nodes", 5)
    before = require(cluster.wait_for_commit(MACHINES, timeout=90), f"no first commit: {cluster.read_log(0)}")
    cluster.kill_machines(MACHINES)
    for index in FULL_MACHINES:
        cluster.fill_disk(index, 0 if has_trigger else 20 << 20)
    for index in MACHINES:
        cluster.start_machine(index, MACHINES, "--storage-nodes", 5)
    time.sleep(10)
    exit_codes = {index: cluster.launchers[index].poll() for index in FULL_MACHINES}
    for index in FULL_MACHINES:
        cluster.free_disk(index)
    after = cluster.wait_for_status(MACHINES, lambda s: s["has_quorum"] and s["generation"] > before["generation"], 40)
    return not after, f"exit codes {exit_codes}; {cluster.read_log(4, 1)}; first host: {cluster.read_log(0, 1)}"


if __name__ == "__main__":
    run_main(run_scenario, worker_count=3, checkpoint_seconds=2, disk_mb=100)
