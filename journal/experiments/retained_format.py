"""Resumes a job of 0.5.0 with 0.5.0, after this release has been refused on it or has served it.

python -m journal.experiments.retained_format OLD_STEPMARK NEW_STEPMARK
"""

import secrets
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from stepmark.reader.run_directory import read_format_version
from tests.cluster.tools import counting_job

OLD, NEW = sys.argv[1:]
HOSTS = [f"127.0.1.{index}" for index in range(1, 6)]
TARGET = [f"{counting_job.__file__}:train_with_control_files", "--workers", "2"]


def run_case(root: Path, ending: str, action: str) -> None:
    (root / "token").touch(0o600)
    (root / "token").write_text(secrets.token_hex(32))
    connection = ["--join", ",".join(HOSTS), "--token-file", "token"]

    def start_machines(program, *options, hosts=HOSTS):
        log = (root / "log").open("a")
        commands = (
            [program, "node", "--dir", h, "--host", h, "--bind", h, *connection, *options]
            for h in hosts
        )
        return [subprocess.Popen(c, cwd=root, stdout=log, stderr=log) for c in commands]

    def end_machines(processes, number=None):
        for process in processes if number else ():
            process.send_signal(number)
        return {process.wait(120) for process in processes}

    def call_command(program, *arguments):
        return subprocess.run([program, *arguments, *connection], cwd=root, capture_output=True)

    job, arguments = [*TARGET, "--checkpoint-steps", "5", "--archive", "archive"], ["--", "30", "."]
    if ending == "killed":
        (root / "pause-18").touch()
        processes = start_machines(OLD, *job, "--create", *arguments)
        while b"committed 15" not in call_command(OLD, "status").stdout:
            time.sleep(0.2)
        end_machines(processes, signal.SIGKILL)
        (root / "pause-18").unlink()
    else:
        end_machines(start_machines(OLD, *job, "--create", "--stop-at-step", "15", *arguments))
    if action == "refused":
        assert end_machines(start_machines(NEW, *job, "--", "40", ".")) == {1}
    elif action == "killed in a step":
        (root / "pause-15").touch()
        processes = start_machines(NEW, *job, *arguments)
        while b"running" not in call_command(NEW, "status").stdout:
            time.sleep(0.2)
        time.sleep(3)
        end_machines(processes, signal.SIGKILL)
        (root / "pause-15").unlink()
    else:
        processes = start_machines(NEW, hosts=HOSTS[: 4 if action == "served by 4" else 5])
        while call_command(NEW, "output", "--rank", "0").returncode:
            time.sleep(0.2)
        time.sleep(5)
        end_machines(processes, signal.SIGTERM)
    versions = [read_format_version(root / host) for host in HOSTS]
    exit_codes = is_equal = None
    if max(versions) == 6:
        exit_codes = end_machines(start_machines(OLD, *job, *arguments))
        command = [OLD, "output", "--rank", "0", "--archive", "archive"]
        output = subprocess.run(command, cwd=root, capture_output=True).stdout
        is_equal = output == counting_job.compute_output(0, 30)
    print(f"{ending}, {action}: {versions=} {exit_codes=} {is_equal=}", flush=True)
    if exit_codes not in (None, {0}):
        print((root / "log").read_text()[-2000:])


for ending in ("stopped", "killed"):
    for action in ("refused", "served", "served by 4", "killed in a step"):
        with tempfile.TemporaryDirectory() as directory:
            run_case(Path(directory), ending, action)
