"""Times copies to an archive and reads from it, with `stepmark node` launchers on this host.

Arguments: `s3` or `directory`, and the megabytes of each rank. See journal/background-archive.md.
"""

import json
import os
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

import stepmark

RANK_COUNT = 3
STEP_COUNT = 4


def rewrite_state(worker):
    """The job waits in its last step until the file `continue` exists."""
    state = {"table": np.random.default_rng(worker.rank).random(int(worker.args[0]) * 125_000)}
    dataset = stepmark.GeneratedDataset(np.copy, record_count=RANK_COUNT * STEP_COUNT)
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=1)):
        state["table"] *= 1.001
        worker.emit(state["table"][:131_072].tobytes())
        while batch.step == STEP_COUNT - 1 and not Path(worker.args[1], "continue").exists():
            time.sleep(0.1)


def read_agent_usage(machines):
    """Return the mean CPU seconds and private megabytes of an agent."""
    nodes = machines.wait_for_status(bool)["nodes"]
    agents = [psutil.Process(node["pid"]) for node in nodes if node["role"] == "agent"]
    seconds = np.mean([sum(agent.cpu_times()[:2]) for agent in agents])
    sizes = [agent.memory_info().rss - agent.memory_info().shared for agent in agents]
    return f"agent: {seconds:.2f} s of CPU, {np.mean(sizes) / 1e6:.0f} MB"


def time_call(function, *arguments):
    start_time = time.perf_counter()
    function(*arguments)
    return round(time.perf_counter() - start_time, 2)


def run_job(root, megabytes, url):
    from tests.cluster.acceptance.machines import Machines

    machines = Machines(root, RANK_COUNT)
    job = "../../../journal/experiments/archive_timings.py:rewrite_state"
    options = ["--create", "--checkpoint-steps=2", *(["--archive", url] if url else [])]
    try:
        machines.start(range(RANK_COUNT), *options, "--", megabytes, root, job=job, workers=3)
        machines.wait_for_status(
            lambda s: s["archive"]["step"] if s["archive"] else s["committed_step"]
        )
        print("with" if url else "without", "--archive,", read_agent_usage(machines))
        if url:
            (root / "continue").touch()
            machines.wait(0)
    finally:
        machines.kill()
    for path in root.glob("*/events.jsonl"):
        for event in map(json.loads, path.read_text().splitlines()):
            if event["event"] == "archive":
                print(f"copy of {event['archived_bytes']} bytes: {event['seconds']:.2f} s")


def main(store, megabytes):
    from tests.cluster.harness import run_command
    from tests.s3_server import run_s3_server

    with ExitStack() as resources:
        root = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        url = str(root / "archive")
        if store == "s3":
            server = resources.enter_context(run_s3_server(root))
            os.environ["FSSPEC_S3"] = json.dumps(server.get_storage_options())
            url = f"s3://{server.bucket}/archive"
        for destination in (None, url):
            with tempfile.TemporaryDirectory() as directory:
                run_job(Path(directory), megabytes, destination)
        for command in (
            ["status"],
            ["output"],
            ["verify"],
            ["export", root / "out", "--overwrite"],
        ):
            print(
                command[0], [time_call(run_command, *command, "--archive", url) for _ in range(3)]
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
