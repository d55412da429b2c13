"""Readers report that there is no leader with a quorum while that leader commits checkpoints.

The packets of the leading coordinator are delayed by 1.2 s. With --control, by 0.3 s.
With --longer, the delay is 3.2 s and --failure-timeout is 30.
"""

import sys
import time

from scale_cluster import (
    IS_CONTROL,
    PORT,
    Cluster,
    SetupError,
    delay_packets,
    get_host,
    get_index,
    run_script,
)

DELAY_SECONDS, FAILURE_TIMEOUT = (3.2, 30) if "--longer" in sys.argv else (1.2, 5)


def check_promise():
    options = ["--checkpoint-seconds=3", f"--failure-timeout={FAILURE_TIMEOUT}"]
    with Cluster(2, options) as cluster:
        cluster.create_job([0, 0, 0, 1, 1])
        cluster.require_status(lambda s: s["committed_step"] > 3, 120, "committed")
        leader_host, failures = get_host(get_index(cluster.find_leader()["machine"])), []
        with delay_packets(leader_host, PORT, 0.3 if IS_CONTROL else DELAY_SECONDS):
            time.sleep(3)
            delay_time = time.time()
            for name in ("output", "verify", "checkpoints", "status"):
                start_time = time.time()
                result = cluster.run_command(name, timeout=60)
                seconds, error = time.time() - start_time, result.stderr.strip()[-200:]
                cluster.log_message(f"{name} exits {result.returncode} after {seconds:.0f} s:", error)
                if result.returncode:
                    failures.append(name)
            time.sleep(max(0.0, delay_time + 20 - time.time()))
            commit_count = len(cluster.read_events("commit", start_time=delay_time))
            if not commit_count or cluster.read_events("generation", start_time=delay_time):
                raise SetupError("the delay has disturbed the job itself")
        if failures:
            return f"{', '.join(failures)} failed while one leader made {commit_count} commits"


run_script(check_promise)
