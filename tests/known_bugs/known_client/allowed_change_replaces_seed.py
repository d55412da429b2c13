"""A seed that the job draws into `state` is replaced when an unrelated argument changes.

--control resumes with the same arguments.
"""

from harness import IS_CONTROL, SetupError, run_test
from resume_harness import run_until_stopped

SOURCE = """
    import json
    import os
    import secrets
    import time
    import numpy as np

    def train(worker):
        state = {"seed": secrets.randbits(32)}
        for step in worker.steps(state, range(int(worker.args[0]))):
            if os.path.exists("slow"):
                time.sleep(0.1)
            order = np.random.default_rng(state["seed"]).permutation(400)
            worker.emit(json.dumps([state["seed"], int(order[step % 400])]).encode() + b"\\n")
"""


def check_resume(directory):
    job = run_until_stopped(directory, SOURCE, "--", "400")
    if job.run(*(("--", "400") if IS_CONTROL else ("--allow-change", "args", "--", "800"))):
        if "'seed'" not in job.read_log():
            raise SetupError(job.read_log())
        return False, "the resume was refused"
    print(job.read_log())
    seeds, ids = zip(*job.read_output()[0][:400], strict=False)
    return len(set(seeds)) > 1, (
        f"exit code 0; the first epoch used {len(set(seeds))} seeds and {len(set(ids))} of 400 ids"
    )


run_test(check_resume)
