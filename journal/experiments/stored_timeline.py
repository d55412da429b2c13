"""Compares the reported lost time with rank 0's own clock. See journal/stored-timeline.md."""

import os
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import stepmark

STEP_SECONDS = 0.1


def train(worker):
    [pattern] = worker.args
    state = {"total": 0}
    loader = stepmark.Loader(stepmark.JsonlDataset(pattern), batch_size=1)
    start_time = None
    for batch in worker.steps(state, loader, save_variables=False):
        start_time = start_time or time.time()
        time.sleep(STEP_SECONDS)
        state["total"] += worker.all_reduce(batch.records[0]["value"])
        if worker.rank == 0:
            with Path(pattern).with_name("step-times").open("a") as log:
                print(batch.step, start_time, start_time := time.time(), file=log)


def inject_faults(deployment, rng):
    from tests.cluster.harness import kill_launchers

    worker_step, leader_step = rng.randrange(110, 190), rng.randrange(210, 290)
    nodes = deployment.wait_for_status(lambda status: status["step"] >= worker_step)["nodes"]
    os.killpg(next(node["pid"] for node in nodes if node["rank"] == 3), signal.SIGKILL)
    nodes = deployment.wait_for_status(lambda status: status["step"] >= leader_step)["nodes"]
    index = deployment.names.index(next(node["machine"] for node in nodes if node["leader"]))
    kill_launchers([deployment.processes.pop(index)])
    shutil.rmtree(deployment.root / deployment.hosts[index])


def measure_lost_time(root, seed):
    from stepmark.monitoring.events import read_events
    from stepmark.protocol.timeline_builder import build_timeline
    from tests.cluster.acceptance.test_bad_machines import Deployment

    deployment = Deployment(root)
    deployment.write_datasets()
    options = ["--create", "--storage-nodes", 6, "--keep-serving", "--checkpoint-steps", 100]
    options += ["--snapshot-seconds", 2] * (seed % 2)
    job = "../../../journal/experiments/stored_timeline.py:train"
    try:
        deployment.start(range(6), *options, "--", root / "*.jsonl", job=job, workers=4)
        inject_faults(deployment, random.Random(seed))
        lost_time = deployment.wait_for_end()["lost_time"]
    finally:
        deployment.kill()
    rows = [list(map(float, line.split())) for line in (root / "step-times").open()]
    useful_seconds = sum({step: end - start for step, start, end in rows}.values())
    stored_seconds = lost_time["seconds"] - lost_time["by_cause"]["checkpoints"]
    surviving = build_timeline(read_events(root.glob("*/events.jsonl"))[0])
    print(
        f"seed={seed} measured={rows[-1][2] - rows[0][1] - useful_seconds:.2f}",
        f"stored={stored_seconds:.2f} surviving_logs={surviving.get_lost_seconds():.2f}",
        f"active={lost_time['active_seconds']:.1f}",
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        measure_lost_time(Path(directory), int(sys.argv[1]))
