"""A correct job over a range exits 1 if only its first step and its last lines change `state`.

--control stores the summary in a local variable.
"""

from harness import IS_CONTROL, run_job, run_main

SOURCE = """
def train(worker):
    state = {"best": None}
    for step in worker.steps(state, range(12)):
        score = 100 - step
        if state["best"] is None or score > state["best"]:
            state["best"] = score
    summary = {} if int(sys.argv[1]) else state
    summary["label"] = f"best score {state['best']}"
    print(summary)
"""


def find_violation(directory):
    result = run_job(directory, SOURCE, arguments=[int(IS_CONTROL)])
    return result.exit_code and f"exit code {result.exit_code}: {result.get_error_line()}"


run_main(find_violation)
