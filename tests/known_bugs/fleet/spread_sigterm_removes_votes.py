"""SIGTERM to all five machines of a running job within 3 s leaves a job that two losses destroy.

The two machines with agents get it first, and every disk is kept. Later two others are lost.
With --control, all get SIGTERM together.
"""

import time

from fleet_cluster import IS_CONTROL, Cluster, SetupError, run_script

WAVES = [[4, 3], [2, 1, 0]]
SPREAD_SECONDS = 3.0


def check_promise():
    with Cluster(2, ["--no-trial-restore"], ["--steps=100000"]) as cluster:
        cluster.machine_options = {index: ["--agents=0"] for index in WAVES[1]}
        cluster.create_job(5)
        cluster.require_status(lambda s: s["step"], 150, "running")
        cluster.run_command("checkpoint").check_returncode()
        cluster.send_notices(WAVES[0])
        time.sleep(0 if IS_CONTROL else SPREAD_SECONDS)
        cluster.send_notices(WAVES[1])
        if not cluster.wait_for_exit(range(5), 60):
            raise SetupError("the machines did not exit")
        for index in range(5):
            cluster.log_message(index, cluster.read_last_line(index))
        cluster.log_events("membership", "outcome")
        cluster.kill_machines([0, 1], delete_directories=True)
        for index in range(2, 5):
            cluster.start_machine(index, "--accept-bare-majority", has_target=False)
        if cluster.wait_for_status(lambda s: s.get("has_quorum"), 30):
            return cluster.find_output_problem()
        return f"three of five disks cannot serve the job: {cluster.get_status()['message'].strip()}"


run_script(check_promise)
