"""A command does not print the password in its destination's URL."""

import subprocess

import pytest

from tests.cluster.harness import COMMAND, TIMEOUT_SECONDS


@pytest.mark.parametrize(
    ("command", "scheme", "exit_code"),
    [("export", "memory", 0), ("archive", "memory", 0), ("export", "unknown", 2)],
)
def test_password_is_hidden(finished_run_dir, command, scheme, exit_code):
    url = f"{scheme}://user:hunter2@store/run"
    arguments = [*COMMAND, command, url, "--dir", finished_run_dir]
    result = subprocess.run(arguments, capture_output=True, timeout=TIMEOUT_SECONDS)
    text = (result.stdout + result.stderr).decode()
    assert result.returncode == exit_code
    assert "user:***@store/run" in text and "hunter2" not in text
