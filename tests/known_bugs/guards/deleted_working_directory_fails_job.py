"""After its working directory is replaced, a job fails at a recovery without naming the cause."""

import os
import signal
import subprocess

from guards_harness import STEPMARK, TARGET, SetupError, get_last_line, log_message, run_scenario, wait_until


def check_recoveries(harness, options):
    (directory := harness.root / "checkout").mkdir()
    trace_path, location = harness.root / "trace", ["--dir", harness.root / "run"]
    command = [STEPMARK, "run", TARGET, "--workers", 2, "--storage-nodes", 3, *location]
    command += ["--checkpoint-seconds", 1, "--", "--steps", 100_000, "--print-steps", 100_000]
    with open(harness.root / "log-run", "wb") as log:
        process = harness.processes["run"] = subprocess.Popen(
            list(map(str, command)),
            cwd=directory,
            stdout=log,
            stderr=log,
            stdin=subprocess.DEVNULL,
            env=harness.environment | {"TRACE_FILE": str(trace_path)},
        )
    status = harness.wait_for_status(location, lambda s: s["committed_step"] > 0, 60, "a commit")
    if not options.control:  # As a deployment does. The job uses no relative path.
        directory.rmdir()
        directory.mkdir()
    for _ in range(3):  # The first recovery may use standbys that started earlier.
        os.kill(int(trace_path.read_text().split("\n")[-2].split()[-1]), signal.SIGKILL)
        previous = status
        status = harness.wait_for_status(
            location,
            lambda s, previous=previous: (
                s["state"] == "failed"
                or (s["generation"] > previous["generation"] and s["committed_step"] > previous["step"] + 200)
            ),
            60,
            "the recovery or the failure",
        )
        if status["state"] == "failed":
            break
    else:
        return False, "the job recovered three times"
    if not wait_until(lambda: process.poll() is not None, 30):
        raise SetupError("the failed job's command did not exit")
    log_message(f"run exited {process.returncode}: {get_last_line(harness.read_log('run'))}")
    return "working directory" not in status["message"], f"the job failed: {status['message']}"


run_scenario(check_recoveries)
