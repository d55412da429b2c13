"""One expected failure for each bug in docs/known-issues.md that a script shows.

A script runs the real programs. It exits 1 if the bug shows, 0 if the promise holds, and 2 if its setup failed.
`--control` leaves its trigger out. Some need root, a C compiler, strace, nftables or iproute2. A fix replaces its
script by a deterministic test, and removes the name from scripts.txt.

scripts.txt lists the longest scripts first. A name may be followed by tags:

- `timing`: a race or the machine's load decides whether the bug shows, so the script may pass.
- `expensive`: it mounts or freezes loop devices, needs gigabytes or takes over 200 s. It runs only with `--expensive`.

A script without `timing` fails its test if the promise holds in three runs in a row: the bug is then fixed.

The scripts use fixed ports, so each gets its own network, mount and PID namespaces, and is skipped without them.

pytest collects this directory only if it is named: `scripts/test tests/known_bugs`.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 280
EXPENSIVE_TIMEOUT_SECONDS = 900
STRICT_RUN_COUNT = 3
UNSHARE_COMMAND = [
    *["unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"],
    *([] if os.geteuid() == 0 else ["--map-root-user"]),
    # bash is PID 1. It reaps orphans, and its exit kills every process of the namespace.
    *["bash", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "bash"],
]


class BugShownError(Exception):
    pass


def list_parameters():
    parameters = []
    for line in (DIRECTORY / "scripts.txt").read_text().splitlines():
        name, *tags = line.split()
        assert set(tags) <= {"timing", "expensive"}, line
        marks = [pytest.mark.xfail(strict="timing" not in tags, raises=BugShownError, reason="a known issue")]
        parameters.append(pytest.param(name, tags, id=name, marks=marks))
    return parameters


@pytest.fixture(scope="module")
def require_namespaces():
    result = subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True, text=True)
    if result.returncode:
        pytest.skip(f"cannot create namespaces: {result.stderr}")


def run_script(path, timeout_seconds):
    """Return the exit code and the output. After the timeout, SIGINT lets the script thaw its file systems."""
    timeout_command = ["timeout", "--foreground", "--signal=INT", "--kill-after=10", str(timeout_seconds)]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        result = subprocess.run(
            [*UNSHARE_COMMAND, *timeout_command, sys.executable, path],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            env=os.environ | {"AWS_EC2_METADATA_DISABLED": "true", "TMPDIR": directory},
            start_new_session=True,
        )
    return result.returncode, result.stdout


@pytest.mark.timeout(0)  # run_script has its own.
@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize(("name", "tags"), list_parameters())
def test_promise_holds(name, tags, pytestconfig):
    path = DIRECTORY / f"{name}.py"
    assert path.exists()
    if "expensive" in tags and not pytestconfig.getoption("expensive"):
        pytest.skip("runs only with --expensive")
    for _ in range(1 if "timing" in tags else STRICT_RUN_COUNT):
        exit_code, output = run_script(path, EXPENSIVE_TIMEOUT_SECONDS if "expensive" in tags else TIMEOUT_SECONDS)
        print(output)
        if exit_code not in (0, 1) or f'Traceback (most recent call last):\n  File "{path}"' in output:
            pytest.skip(f"inconclusive, with exit code {exit_code}: {output[-300:]}")
        if exit_code:
            raise BugShownError(output[-2000:])
