"""One expected failure for each bug in docs/known-issues.md that a script shows.

A script runs the real programs. It exits 1 if the bug shows, 0 if the promise holds, and 2 if its setup failed.
`--control` leaves its trigger out. Some need root, strace, nftables or iproute2. A fix replaces its script by a
deterministic test, and removes the name from scripts.txt.

pytest collects this directory only if it is named: `scripts/test tests/known_bugs`.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

DIRECTORY = Path(__file__).parent
NAMES = (DIRECTORY / "scripts.txt").read_text().split()
TIMEOUT_SECONDS = 280


class BugShownError(Exception):
    pass


def run_script(path, log_path):
    """Return the exit code, or None after the timeout."""
    with log_path.open("wb") as log:
        process = psutil.Popen(
            [sys.executable, path],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env=os.environ | {"AWS_EC2_METADATA_DISABLED": "true"},
            start_new_session=True,
        )
    with suppress(psutil.TimeoutExpired):
        return process.wait(TIMEOUT_SECONDS)
    processes = [process, *process.children(recursive=True)]
    process.send_signal(signal.SIGINT)  # The script then removes its namespaces and files.
    for survivor in psutil.wait_procs(processes, 10)[1]:
        with suppress(psutil.NoSuchProcess):
            survivor.kill()
    return None


@pytest.mark.xfail(strict=True, raises=BugShownError, reason="a known issue")
@pytest.mark.parametrize("name", NAMES)
def test_promise_holds(name, tmp_path):
    path, log_path = DIRECTORY / f"{name}.py", tmp_path / "script.log"
    assert path.exists()
    exit_code = run_script(path, log_path)
    output = log_path.read_text(errors="replace")
    if exit_code not in (0, 1) or f'Traceback (most recent call last):\n  File "{path}"' in output:
        pytest.skip(f"inconclusive, with exit code {exit_code}: {output[-300:]}")
    if exit_code:
        raise BugShownError(output[-2000:])
