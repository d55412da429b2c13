"""Follows what a set-up reads before its assignment. See journal/prestart.md."""

import os
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future

from stepmark.system_calls import permit_tracer
from stepmark.worker import read_tracer


class EarlyReads:
    """Sees the files that this process and its later descendants access, also in native code."""

    def __init__(self, handle_discard: Callable[[str], object] = lambda _: None) -> None:
        """Another thread calls `handle_discard` with the reason, as soon as the tracer has one."""
        command = (sys.executable, "-I", "-S", read_tracer.__file__, str(os.getpid()))
        self._tracer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._tracer.stdin
        permit_tracer(self._tracer.pid)
        self._tracer.stdin.close()
        self.error = self._read_reason()
        """Why nothing is traced. The process must then not run the set-up."""
        self._reason: Future[str] = Future()
        if not self.error:
            threading.Thread(target=self._wait_for_exit, args=[handle_discard], daemon=True).start()

    def describe_change(self) -> str:
        """Stop the tracing. Return why a new process might read something else, if it might."""
        os.access(read_tracer.EXIT_PATH, os.F_OK)
        return self._reason.result()

    def _wait_for_exit(self, handle_discard: Callable[[str], object]) -> None:
        with self._tracer:
            reason = self._read_reason()
        self._reason.set_result(reason)
        if reason:
            handle_discard(reason)

    def _read_reason(self) -> str:
        assert self._tracer.stdout
        line = self._tracer.stdout.readline()
        return os.fsdecode(line[:-1]) if line else "the tracer of its set-up's reads has exited"
