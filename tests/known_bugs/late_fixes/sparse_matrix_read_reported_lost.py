"""A job that only reads a constant SciPy sparse matrix ends at its first failure.

--control makes the same read once before the loop.
"""

from harness import IS_CONTROL, describe_difference, run_job, run_main

SOURCE = """
import numpy as np
import scipy.sparse

def train(worker):
    matrix = scipy.sparse.csr_array(np.eye(22))
    if int(sys.argv[1]):
        matrix.max()
    state = {"total": 0.0}
    for step in worker.steps(state, range(22)):
        kill_if_requested(worker, step)
        state["total"] += float(matrix[step, step] / matrix.max())
        emit_json(worker, state["total"])
"""


def find_violation(directory):
    settings = {"arguments": [int(IS_CONTROL)], "options": ["--checkpoint-steps", 10]}
    reference = run_job(directory, SOURCE, "reference", **settings).require_success()
    return describe_difference(reference, run_job(directory, SOURCE, kill_steps=[13], **settings))


run_main(find_violation)
