"""A restart with the documented number of storage nodes waits forever if racks differ in size.

Seven machines in five racks (2, 2, 1, 1, 1) are killed. Five return, which is n - floor(n / 2) + 1.
With --control no machine has --failure-domain.
"""

import time

from scenario import require, run_command, run_main, start_job, wait_for_running

OPTIONS = ("--workers", "1", "--checkpoint-seconds", "1", "--failure-timeout", "2")
RACKS = (0, 1, 2, 0, 1, 3, 4)


def start_machines(cluster, indexes, is_control, *options):
    for index in indexes:
        domain = () if is_control else ("--failure-domain", f"rack-{RACKS[index]}")
        start_job(cluster, [index], *OPTIONS, *domain, "--agents", str(int(index == 0)), *options)


def run_scenario(cluster, is_control):
    start_machines(cluster, range(7), is_control, "--create", "--storage-nodes", "7")
    wait_for_running(cluster)
    time.sleep(4)
    status = cluster.wait_for_status(lambda s: s["redundancy"] == 2 and s["committed_step"])
    step = require(status, "no commit with a redundancy of 2")["step"]
    print("voters:", [node["machine"] for node in status["nodes"] if node["voter"]])
    cluster.kill_machines(range(7))
    start_machines(cluster, range(5), is_control)
    has_progress = cluster.wait_for_status(lambda s: s["committed_step"] > step + 40, 25)
    run_command(cluster, "status")
    if has_progress:
        print("OK: the job resumed on 5 of 7 storage nodes")
        return 0
    print("BUG: the job does not resume on 5 of 7 storage nodes")
    return 1


run_main(run_scenario, 7)
