"""`export --overwrite` needs room for three exports, not the documented two, and then stays stuck.

The destination is a tmpfs in a mount namespace of this script's own.
"""

import argparse
import os
import subprocess
import sys

from operator_harness import STEPMARK, TARGET, get_last_line, log_message, run_scenario

STATE_BYTES, WORKER_COUNT = 20_000_000, 2


def overwrite_export(harness, options):
    def run_command(*arguments, **keywords):
        return harness.run_command(*arguments, program=options.program, **keywords)

    run_command(
        "run",
        TARGET,
        "--workers",
        WORKER_COUNT,
        "--storage-nodes",
        3,
        "--checkpoint-steps",
        5,
        "--dir",
        "a",
        "--",
        "--steps",
        10,
        "--state-bytes",
        STATE_BYTES,
        exit_codes=[0],
    )
    (disk := harness.root / "disk").mkdir()
    size = int((3.5 if options.control else 2.4) * WORKER_COUNT * STATE_BYTES)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
    harness.cleanups.append(lambda: subprocess.run(["umount", disk], check=False))
    run_command("export", disk / "export", "--dir", "a", "--step", 5, exit_codes=[0])
    exit_codes = []
    for _ in range(2):
        result = run_command("export", disk / "export", "--dir", "a", "--overwrite")
        exit_codes.append(result.returncode)
        log_message(f"{get_last_line(result.stderr)} {sorted(os.listdir(disk / 'export'))}")
    return any(exit_codes), f"the overwrites exited {exit_codes}"


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        sys.exit(2)
    command = ["unshare", "--mount", sys.executable, "-B", *sys.argv]
    os.execvpe("unshare", command, os.environ | {"HAS_MOUNT_NAMESPACE": "1"})
parser = argparse.ArgumentParser()
parser.add_argument("--program", default=STEPMARK)
run_scenario(overwrite_export, parser)
