"""Executes the commands of docs/tutorial.md."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import Cluster

ROOT_DIRECTORY = Path(__file__).parents[2]
TIMEOUT_SECONDS = 240
PRINT_AND_WAIT_SOURCE = f"""

def print_and_wait(step, text, flush):
    marker_path = f"waited-at-{{step}}"
    if step in (100, 200) and os.path.exists("runs/second") and not os.path.exists(marker_path):
        open(marker_path, "x").close()  # The kill may follow the print at once.
        print(text, flush=flush)
        time.sleep({TIMEOUT_SECONDS})
    else:
        print(text, flush=flush)
"""


def read_code_blocks(language):
    page = (ROOT_DIRECTORY / "docs/tutorial.md").read_text()
    return "".join(re.findall(rf"^```{language}\n(.*?)^```", page, re.DOTALL | re.MULTILINE))


def create_job_source():
    """In the second run, rank 0 waits once for each kill, so no later step can precede it."""
    source = read_code_blocks("python")
    assert source.count("print(") == 1
    return source.replace("print(", "print_and_wait(batch.step, ") + PRINT_AND_WAIT_SOURCE


def run_script(script, directory):
    log_path = directory / "terminal.log"
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    with log_path.open("wb") as log:
        shell = subprocess.Popen(
            ["bash", "-e", "-o", "pipefail", "-c", script],
            cwd=directory,
            env=os.environ | {"PATH": search_path},
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        assert shell.wait(TIMEOUT_SECONDS) == 0, log_path.read_text()
    finally:
        if shell.returncode != 0:  # Background launchers remain in the shell's process group.
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    return log_path.read_text()


def test_tutorial_commands_give_the_described_results(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT_DIRECTORY / "examples")
    (tmp_path / "train.py").write_text(create_job_source())
    hosts = Machines(tmp_path).hosts  # Concurrent test processes need distinct addresses.
    script = re.sub(r"127\.0\.0\.(\d)", lambda match: hosts[int(match[1])], read_code_blocks("sh"))

    terminal_output = run_script(script, tmp_path)

    assert re.findall(r"step (\d+):", (tmp_path / "expected.txt").read_text()) == [
        str(step) for step in range(0, 400, 100)
    ]
    worker_log = (tmp_path / "runs/second/logs/rank-0.log").read_text()
    failure = Cluster(tmp_path / "runs/second").read_events("failure")[0]
    assert (failure["cause"], failure["ranks"]) == ("exit", [0])
    assert worker_log.count("step 100 in process") >= 2
    assert "interrupted" in terminal_output
    assert "same weights: True" in terminal_output
    assert "finished: step 400, committed 400" in terminal_output  # An archive has no step count.
    assert "<html" in (tmp_path / "runs/report.html").read_text()
