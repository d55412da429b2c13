"""A resume that is refused with "Finish the job with that release" makes that impossible."""

from pathlib import Path

from operator_harness import SetupError, get_last_line, run_scenario
from release_harness import extract_release

TARGET = f"{Path(__file__).resolve().with_name('upgrade_job.py')}:train"
RUN = ["run", TARGET, "--workers", 2, "--dir", "job", "--archive", "archive"]
RUN += ["--checkpoint-steps", 20, "--no-replay-check"]


def check_refused_upgrade(harness, options):
    earlier = extract_release(harness, "0.3.0")
    harness.start_process("job", *RUN, program=earlier)
    harness.wait_for_status(["--dir", "job"], lambda s: s["committed_step"] >= 40, 60, "no commit", program=earlier)
    harness.run_command("stop", "--dir", "job", program=earlier, exit_codes=[0])
    harness.wait_for_exits(30)
    advice = "no upgrade"
    if not options.control:
        refused = harness.run_command(*RUN, exit_codes=[1])
        if "Finish the job with that release" not in (advice := get_last_line(refused.stderr)):
            raise SetupError(f"the resume was not refused for its release: {refused.stderr[-900:]}")
    archived = harness.run_command("status", "--archive", "archive", program=earlier)
    resumed = harness.run_command(*RUN, program=earlier, timeout_seconds=60)
    return bool(resumed.returncode or archived.returncode), (
        f"{advice}\n0.3.0 reads the archive with exit code {archived.returncode}: "
        f"{get_last_line(archived.stderr)}\n0.3.0 resumes with exit code {resumed.returncode}: "
        f"{get_last_line(resumed.stderr)}"
    )


if __name__ == "__main__":
    run_scenario(check_refused_upgrade)
