"""The job's last prints are lost, also from its log file, if standard output is read slowly.

The reader takes 40 lines per second, like a pager or a slow link. --control reads at full speed.
"""

import subprocess
import time

from harness import IS_CONTROL, run_scenario

LINE_COUNT = 2000
JOB = f"""
def train(worker):
    state = {{"count": 0}}
    for step in worker.steps(state, range(10)):
        state["count"] += 1
    for index in range({LINE_COUNT}):
        print(f"result {{index:04}}", "x" * 80)
"""


def check_prints(workspace):
    workspace.write_file("job.py", JOB)
    run = ("run", "job.py:train", "--workers", 1, "--dir", "run")
    launcher = workspace.start_command(*run, stdout=subprocess.PIPE)
    printed_count = 0
    for line in launcher.stdout:
        printed_count += b"result" in line
        time.sleep(0 if IS_CONTROL or launcher.poll() is not None else 0.025)
    assert launcher.wait(60) == 0, "the job did not finish"
    logged_count = (workspace.directory / "run/logs/rank-0.log").read_text().count("result")
    if min(printed_count, logged_count) < LINE_COUNT:
        return (
            f"exit 0, but of {LINE_COUNT} lines standard output has {printed_count}, and logs/rank-0.log {logged_count}"
        )
    return None


run_scenario(check_prints)
