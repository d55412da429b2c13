"""After a recovery, a job with list(worker.steps(state, range(n))) finishes with its initial state.

--control kills no worker, and the job is refused.
"""

from harness import IS_CONTROL, run_job, run_main

SOURCE = """
def train(worker):
    state = {"total": 0}
    for step in list(worker.steps(state, range(22))):
        kill_if_requested(worker, step)
        state["total"] += step
    print("total", state["total"])
"""


def find_violation(directory):
    result = run_job(directory, SOURCE, kill_steps=[] if IS_CONTROL else [13])
    return result.exit_code == 0 and "total 0" in result.log and "exit code 0 with total 0, not 231"


run_main(find_violation)
