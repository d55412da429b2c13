"""A job of release 0.3.0 is refused if it has a SQLite connection that its loop never uses.

RELEASED_STEPMARK is the path of that release's command. --control deletes the variable.
"""

import os

import harness
from harness import IS_CONTROL, SetupError, describe_difference, run_job, run_main

SOURCE = """
import sqlite3

def train(worker):
    state = {"total": 0}
    with sqlite3.connect("settings.db") as connection:
        [scale] = connection.execute("SELECT 3").fetchone()
    if int(sys.argv[1]):
        del connection
    for step in worker.steps(state, range(22)):
        if step == 13 and os.path.exists("interrupt"):
            time.sleep(2)  # Lets the pending checkpoint commit.
            raise stepmark.UsageError("interrupted")
        state["total"] += scale * step
        emit_json(worker, state["total"])
"""


def find_violation(directory):
    settings = {"arguments": [int(IS_CONTROL)], "options": ["--checkpoint-steps", 10]}
    current, harness.STEPMARK = harness.STEPMARK, os.environ["RELEASED_STEPMARK"]
    reference = run_job(directory, SOURCE, "reference", **settings).require_success()
    (directory / "interrupt").touch()
    if "committed 10" not in (log := run_job(directory, SOURCE, **settings).log):
        raise SetupError(f"the release did not commit step 10:\n{log}")
    (directory / "interrupt").unlink()
    harness.STEPMARK = current
    return describe_difference(reference, run_job(directory, SOURCE, **settings))


run_main(find_violation)
