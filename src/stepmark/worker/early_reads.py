"""Follows what a set-up reads before its assignment. See journal/prestart.md."""

import os
import subprocess
import sys

from stepmark.system_calls import permit_tracer
from stepmark.worker import read_tracer


class EarlyReads:
    """Sees the files that this process and its later descendants access, also in native code."""

    def __init__(self) -> None:
        command = (sys.executable, "-I", "-S", read_tracer.__file__, str(os.getpid()))
        self._tracer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._tracer.stdin
        permit_tracer(self._tracer.pid)
        self._tracer.stdin.close()
        self.error = self._read_reason()
        """Why nothing is traced. The process must then not run the set-up."""

    def end_setup(self) -> None:
        """From now on, a change counts also in a file that the set-up has written itself."""
        os.access(read_tracer.SETUP_END_PATH, os.F_OK)

    def describe_change(self) -> str:
        """Stop the tracing. Return why a new process might read something else, if it might."""
        os.access(read_tracer.EXIT_PATH, os.F_OK)
        with self._tracer:
            return self._read_reason()

    def _read_reason(self) -> str:
        assert self._tracer.stdout
        line = self._tracer.stdout.readline()
        return os.fsdecode(line[:-1]) if line else "the tracer of its set-up's reads has exited"
