"""A rank with a file dataset moves while the only spare has a hung disk. With --control, no disk hangs."""

import os
import time
from pathlib import Path

import harness
from harness import require

from disks import run_main

MACHINES = range(5)
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))
harness.TARGET = f"{Path(__file__).resolve().with_name('dataset_job.py')}:train"


def list_rank_machines(cluster, status):
    return sorted(cluster.get_index(node["machine"]) for node in status["nodes"] if node["rank"] is not None)


def run_scenario(cluster, has_trigger):
    for index in range(4):
        (cluster.root / f"shard-{index}.jsonl").write_text("".join(f"{value}\n" for value in range(1000)))
    for index in MACHINES:
        cluster.start_machine(index, MACHINES, "--create", "--storage-nodes", 5)
    status = require(cluster.wait_for_commit(MACHINES, timeout=90), f"no first commit: {cluster.read_log(0)}")
    ranks = list_rank_machines(cluster, status)
    spares = [index for index in MACHINES if index not in ranks]
    before = status
    if has_trigger:
        cluster.freeze_disk(spares[0])
        before = cluster.wait_for_status(MACHINES, lambda status: any(node["disk_error"] for node in status["nodes"]))
        require(before, "no disk_error")
    cluster.kill_machines(ranks[-1:])
    start_time = time.monotonic()
    after = cluster.wait_for_status(
        MACHINES, lambda s: s["generation"] > before["generation"] and s["state"] == "running", TIMEOUT_SECONDS
    )
    status = cluster.get_status(MACHINES)
    return not after, (
        f"after {time.monotonic() - start_time:.0f} s: {cluster.describe_status(status)}; "
        f"ranks on {list_rank_machines(cluster, status)}, spares were {spares}"
    )


if __name__ == "__main__":
    run_main(run_scenario, worker_count=4, checkpoint_seconds=2, disk_mb=100)
