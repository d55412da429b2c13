"""After a rollback during `stepmark checkpoint`, the job checkpoints without a pause.

A rank's machine is destroyed during the requested upload. With --control, there is no request.
"""

import subprocess
import time

from scale_cluster import (
    ENVIRONMENT,
    IS_CONTROL,
    STEPMARK,
    Cluster,
    SetupError,
    get_index,
    limit_bandwidth,
    run_script,
)

MAX_COMMIT_COUNT = 2


def check_promise():
    with Cluster(2, ["--checkpoint-seconds=600"], ["--state-mb=16"]) as cluster:
        cluster.create_job([0, 0, 0, 1, 1, 1])
        cluster.require_status(lambda s: s["step"] > 3, 90, "running")
        cluster.run_command("checkpoint").check_returncode()
        status = cluster.require_status(lambda s: s["step"] > s["committed_step"] + 40, 90, "ahead")
        rank_machine = next(get_index(n["machine"]) for n in status["nodes"] if n["rank"] == 0)
        limit_bandwidth(20)
        stored_bytes = cluster.count_stored_bytes([0, 1, 2])
        command = ["true"] if IS_CONTROL else [STEPMARK, "checkpoint", *cluster.connection]
        request = subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL)
        try:
            deadline = time.time() + (3 if IS_CONTROL else 30)
            while time.time() < deadline and cluster.count_stored_bytes([0, 1, 2]) < stored_bytes + 1e6:
                time.sleep(0.1)
            loss_time = time.time()
            cluster.destroy_machines([rank_machine])
            limit_bandwidth(None)
            cluster.require_status(
                lambda s: s["generation"] > status["generation"] and s["step"] > status["step"] + 8,
                120,
                "past the step of the request",
            )
        finally:
            request.kill()
            request.wait()
        if cluster.read_events("running", start_time=loss_time)[0]["step"] > status["committed_step"]:
            raise SetupError("the job has not rolled back")
        steps = [event["step"] for event in cluster.read_events("commit", start_time=loss_time)]
        if len(steps) > MAX_COMMIT_COUNT:
            return f"one request caused {len(steps)} checkpoints, at the steps {steps}"


run_script(check_promise)
