"""The job of `check_resume`. Unlike helpers.py, this module counts as the job's code."""


def run_step_function(worker, create_job, process_local):
    state, run_step = create_job()
    for step in worker.steps(state, process_local=process_local):
        worker.results[step] = run_step(step)
