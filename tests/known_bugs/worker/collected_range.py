"""list(worker.steps(state, range(n))) commits the initial state as that of step n."""

import functools
import tempfile
from pathlib import Path

import stepmark
from harness import DIRECTORY, IS_CONTROL, RUN_OPTIONS, run_cases, run_stepmark

EXPECTED_TOTAL = 2 * sum(range(100))


def run_job(function_name):
    with tempfile.TemporaryDirectory() as name:
        run_directory = Path(name, "run")
        result = run_stepmark(
            *("run", DIRECTORY / f"collected_range_job.py:{function_name}", *RUN_OPTIONS),
            *("--dir", run_directory, "--", *(["control"] if IS_CONTROL else [])),
        )
        if result.exit_code == 1 and "UsageError" in result.text:
            return 0, f"refused: {result.get_last_line()}"
        if result.exit_code != 0:
            return 2, result.get_last_line()
        total = stepmark.load_state(run_directory)["total"]
        return int(total != EXPECTED_TOTAL), f"exit code 0, total {total}, expected {EXPECTED_TOTAL}"


run_cases({name: functools.partial(run_job, name) for name in ("iterate_list", "map_in_pool")})
