"""With --archive, an upgrade that fails in the set-up deletes its backup and converts the archive.

With --pin, `pin` converts the run directory first, and no backup is made at all.
"""

import argparse
from pathlib import Path

from operator_harness import get_last_line, run_scenario
from release_harness import extract_release

TARGET = f"{Path(__file__).resolve().with_name('upgrade_job.py')}:train"


def fail_upgrade(harness, options):
    earlier = extract_release(harness, "0.5.0")
    command = ["run", TARGET, "--workers", 2, "--storage-nodes", 3, "--checkpoint-steps", 20]
    if not (options.control or options.pin):
        command += ["--archive", "archive"]
    harness.run_command(*command, "--dir", "job", "--stop-at-step", 40, program=earlier, exit_codes=[75])
    if options.pin and not options.control:
        harness.run_command("pin", "--dir", "job", "--step", 40, exit_codes=[0])
    harness.environment["SETUP_FAILS"] = "1"
    harness.run_command(*command, "--dir", "job", exit_codes=[1])
    del harness.environment["SETUP_FAILS"]
    has_backup = (harness.root / "job/before-upgrade").exists()
    run_dir = "job/before-upgrade" if has_backup else "job"
    results = [harness.run_command("status", "--dir", run_dir, program=earlier)]
    if "--archive" in command:
        results.append(harness.run_command("status", "--archive", "archive", program=earlier))
    lines = [get_last_line(result.stderr) or "readable" for result in results]
    has_bug = any(result.returncode for result in results)
    return has_bug, f"before-upgrade exists: {has_backup}; for 0.5.0: {lines}"


parser = argparse.ArgumentParser()
parser.add_argument("--pin", action="store_true")
run_scenario(fail_upgrade, parser)
