"""Rows of a DuckDB TEMP table or open transaction are lost in a recovery, without a warning.

--transaction uses an ordinary table in an open transaction. --control uses an ordinary table,
which is reported.
"""

import sys

from harness import IS_CONTROL, describe_difference, run_job, run_main

SOURCE = """
import duckdb

def train(worker):
    connection = duckdb.connect()
    connection.execute(f"CREATE {'TEMP' * (sys.argv[1] == 'temporary')} TABLE seen (step INT)")
    if sys.argv[1] == "transaction":
        connection.begin()
    for step in worker.steps({}, range(22)):
        kill_if_requested(worker, step)
        connection.execute("INSERT INTO seen VALUES (?)", [step])
        if step == 21:
            emit_json(worker, connection.execute("SELECT count(*) FROM seen").fetchone())
"""


def find_violation(directory):
    mode = "transaction" if "--transaction" in sys.argv else "temporary"
    settings = {"arguments": ["plain" if IS_CONTROL else mode]}
    settings["options"] = ["--checkpoint-steps", 10]
    reference = run_job(directory, SOURCE, "reference", **settings).require_success()
    result = run_job(directory, SOURCE, kill_steps=[13], **settings)
    if "no checkpoint holds the value of connection" in result.log:
        return None
    return describe_difference(reference, result)


run_main(find_violation)
