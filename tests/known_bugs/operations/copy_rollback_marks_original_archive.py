"""A second `rollback` on a debugging copy marks the original job's archive as rolled back."""

import argparse
import shutil

from operator_harness import STEPMARK, TARGET, get_last_line, run_scenario


def roll_back_copy_twice(harness, options):
    def run_command(*arguments, **keywords):
        return harness.run_command(*arguments, program=options.program, **keywords)

    command = ["run", TARGET, "--workers", 2, "--storage-nodes", 3, "--checkpoint-steps", 20]
    arguments = ["--", "--steps", 100]
    url = harness.root / "archive"
    run_command(
        *command,
        "--dir",
        "a",
        "--archive",
        url,
        "--keep-checkpoints",
        10,
        *arguments,
        exit_codes=[0],
    )
    shutil.copytree(harness.root / "a", harness.root / "debug")
    run_command("rollback", "--dir", "debug", "--step", 20, exit_codes=[0])
    run_command(*command, "--dir", "debug", "--stop-at-step", 70, *arguments, exit_codes=[75])
    if not options.control:
        run_command("rollback", "--dir", "debug", "--step", 20, exit_codes=[0])
    status = harness.read_json("status", "--archive", url, program=options.program)
    imported = run_command(*command, "--dir", "b", "--from-archive", url, *arguments)
    description = (
        f"the original's archive says {status['state']}: {status['message']!r}; "
        f"--from-archive exited {imported.returncode}: {get_last_line(imported.stderr)}"
    )
    return bool(imported.returncode or "rolled back" in status["message"]), description


parser = argparse.ArgumentParser()
parser.add_argument("--program", default=STEPMARK)
run_scenario(roll_back_copy_twice, parser)
