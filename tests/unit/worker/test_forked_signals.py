"""A forked child gets SIGTERM as in plain Python, and never runs the worker's handler."""

import signal
import subprocess
import sys

import pytest

SCRIPT = """
import os, signal, sys
from stepmark.protocol.process import bind_to_parent

# This handler precedes Stepmark's, as a terminate() directly after start() can.
os.register_at_fork(after_in_child=lambda: os.kill(os.getpid(), signal.SIGTERM))
bind_to_parent()
signal.pthread_sigmask(int(sys.argv[1]), [signal.SIGTERM])
if not (pid := os.fork()):
    os._exit(0)
print(os.waitpid(pid, 0)[1], signal.SIGTERM in signal.pthread_sigmask(signal.SIG_BLOCK, []))
"""


@pytest.mark.parametrize(
    ("how", "expected"), [(signal.SIG_UNBLOCK, "15 False"), (signal.SIG_BLOCK, "0 True")]
)
def test_early_sigterm_ends_the_child_unless_the_job_has_blocked_it(how, expected):
    command = [sys.executable, "-c", SCRIPT, str(int(how))]
    assert subprocess.check_output(command, text=True, timeout=60).strip() == expected
