"""The job of `check_resume`. Unlike helpers.py, this module counts as the job's code."""


def run_step_function(worker, create_job, record_result):
    state, run_step = create_job()
    for step in worker.steps(state):
        record_result(step, run_step(step))
