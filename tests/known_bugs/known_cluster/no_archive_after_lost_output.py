"""The cluster loses output that the archive holds. The job resumes with --accept-lost-output.

Its later checkpoints must be archived. The control loses no output.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    SetupError,
    get_last_line,
    list_steps,
    run_job,
    run_scenario,
    run_stepmark,
    start_job,
    wait_for_commit,
)

OPTIONS = ["--archive", "archive", "--archive-seconds", 1, "--archive-timeout", 15]
OPTIONS += ["--checkpoint-steps", 10]
ARGUMENTS = ["--steps", 200, "--line-count", 4000]


def check_archive():
    job = start_job("run", OPTIONS, ARGUMENTS, workers=1)
    wait_for_commit(20, "--dir", "run")
    run_stepmark("stop", "--dir", "run")
    if job.wait(60) != 75:
        raise SetupError("the job did not stop")
    run_stepmark("verify", "--archive", "archive")
    for path in () if IS_CONTROL else list(Path("run").glob("storage-*/fragments/*.output.*")):
        path.unlink()
    options = [*OPTIONS, "--accept-lost-output"]
    for _ in range(2):  # The error advises a second run.
        result = run_job("run", options, ARGUMENTS, workers=1, expected_code=None)
        print(f"the job exited {result.returncode}: {get_last_line(result.stderr)[:400]}")
    manual = run_stepmark("archive", "manual", "--dir", "run", expected_code=None)
    print(f"stepmark archive exited {manual.returncode}: {get_last_line(manual.stderr)[:200]}")
    committed, archived = list_steps("--dir", "run")[-1], list_steps("--archive", "archive")[-1]
    if committed != 200:
        raise SetupError(f"the job ended at step {committed}")
    return archived != committed, f"step {committed} is committed, and step {archived} is archived"


run_scenario(check_archive)
