"""Ends a reused worker process that blocks before its first step.

An earlier generation may have left a lock held or a thread dead. The coordinator cannot tell that
from a slow start and waits for minutes, but the process knows how long its own start has taken.
"""

import faulthandler
import os
import threading
import time

from stepmark.protocol.agent import NOT_WAITING
from stepmark.worker.session import Session

POLL_SECONDS = 0.1
IDLE_CPU_FRACTION = 0.05
"""A process that uses less of one core than this is blocked."""
_STANDARD_ERROR = 2


class StartupWatchdog:
    def __init__(self) -> None:
        self._is_process_reused = False
        self._longest_idle_seconds = 0.0

    def watch(self, session: Session) -> None:
        """Call before the job's function. The thread ends when the first step begins."""
        timeout = float("inf")
        if self._is_process_reused:
            failure_timeout = session.resources.config.job.failure_timeout
            timeout = 2 * (failure_timeout + self._longest_idle_seconds)
        self._is_process_reused = True
        threading.Thread(target=self._poll, args=(session, timeout), daemon=True).start()

    def _poll(self, session: Session, timeout: float) -> None:
        link, page = session.resources.link, session.resources.page
        idle_seconds = 0.0
        while True:
            cpu_seconds, previous = time.process_time(), page.read()
            directive = link.wait_until(lambda _: session.is_fenced(), POLL_SECONDS)
            progress = page.read()
            if session.is_fenced():
                # Ranks that are blocked alike restart together, not in one generation each.
                if idle_seconds >= timeout / 2:
                    _exit_process(idle_seconds)
                return
            if progress.activity != "starting" or session.has_failed:
                return
            is_idle = (
                time.process_time() - cpu_seconds < IDLE_CPU_FRACTION * POLL_SECONDS
                and progress == previous
                and progress.waiting_for == NOT_WAITING
                and (directive.restored is not None or session.assignment.start_step is None)
            )
            # Counted in polls, so that a pause of the whole process adds nothing.
            idle_seconds = idle_seconds + POLL_SECONDS if is_idle else 0.0
            self._longest_idle_seconds = max(self._longest_idle_seconds, idle_seconds)
            if idle_seconds >= timeout:
                _exit_process(idle_seconds)


def _exit_process(idle_seconds: float) -> None:
    """Bypass sys.stderr and the exit handlers, which may need the lock that blocks the process."""
    message = (
        f"the job's function was blocked for {idle_seconds:.1f} s before its first step, in a "
        "process that ran an earlier generation; restarting the worker process. Its stacks:\n"
    )
    os.write(_STANDARD_ERROR, message.encode())
    faulthandler.dump_traceback(_STANDARD_ERROR)
    os._exit(os.EX_TEMPFAIL)
