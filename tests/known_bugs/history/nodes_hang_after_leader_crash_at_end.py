"""Healthy machines never exit if the leading coordinator crashes while the launchers learn of the job's end.

Needs root and iproute2. --control leaves the crash out.
"""

import signal
import time

from cluster import is_alive, send_signal, wait_until
from scenario import require, run_main, start_job, wait_for_running

MACHINE_COUNT = 6


def run_scenario(cluster, is_control):
    for index in range(MACHINE_COUNT):  # As on real machines, the launchers do not poll in phase.
        start_job(cluster, [index], 2, "--storage-nodes", str(MACHINE_COUNT), "--create", "--no-trial-restore")
        time.sleep(0.3)
    leader = cluster.find_leader(wait_for_running(cluster))
    coordinator = cluster.list_processes(leader, "coordinator")
    storage = [process for index in range(MACHINE_COUNT) for process in cluster.list_processes(index, "storage")]
    (cluster.root / "fast").touch()
    require(wait_until(lambda: sum(map(is_alive, storage)) <= MACHINE_COUNT // 2, 100, 0.002), "the job did not finish")
    if not is_control:
        send_signal(coordinator, signal.SIGKILL)
        print(f"half of the storage nodes have ended; the leading coordinator, on machine {leader}, is killed")
    wait_until(lambda: not any(map(cluster.is_running, range(MACHINE_COUNT))), 70)
    codes = [cluster.launchers[index].poll() for index in range(MACHINE_COUNT)]
    print(f"exit codes: {codes}")
    for index in (index for index, code in enumerate(codes) if code is None):
        print(f"machine {index}: {(cluster.root / f'launcher-{index}.log').read_text().splitlines()[-1][:200]}")
    require(0 in codes, "no machine exited 0")
    is_correct = set(codes) == {0}
    print(
        "OK: every node command exited 0"
        if is_correct
        else f"BUG: {codes.count(None)} node commands still run 70 s after the job has finished"
    )
    return int(not is_correct)


run_main(run_scenario, MACHINE_COUNT)
