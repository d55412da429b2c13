"""The way from the call of the job's function to its generation.

An early process calls the function with a forecast. It has no Session until it has an assignment,
so it cannot step, emit, accept a peer or show progress before then. See journal/prestart.md.
"""

import os
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NoReturn

from stepmark.data.index.contexts import confirm_imported_indexes, set_index_exchange
from stepmark.data.order.sampler_version import select_sampler_version
from stepmark.data.rules import select_rules_version
from stepmark.errors import Rollback
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.prestart import Forecast, SetupComplete, SetupRejected
from stepmark.protocol.process import adopt_orphans, read_private_bytes
from stepmark.protocol.worker import WorkerDirective
from stepmark.worker.agent_link import AgentLink
from stepmark.worker.early_reads import EarlyReads
from stepmark.worker.error_text import describe_error, redact_text
from stepmark.worker.failures import create_failure
from stepmark.worker.rank_variables import (
    defer_programs,
    defer_rank,
    forbid_local_rank_reads,
    resolve_deferred_rank,
    set_rank,
)
from stepmark.worker.session import Session
from stepmark.worker.store_outages import start_outage_reports
from stepmark.worker.user_code import is_job_module

_OOM_SCORE_PATH = Path("/proc/self/oom_score_adj")


class Startup:
    """directive is the first one that has an assignment or a forecast."""

    def __init__(
        self,
        config: NodeConfig,
        link: AgentLink,
        directive: WorkerDirective,
        create_session: Callable[[WorkerDirective], Session],
    ) -> None:
        self.args = config.job.args
        self.session: Session | None = None
        self.cleanup = ExitStack()
        """What must be released before the process can exit."""
        if assignment := directive.assignment:
            fingerprint = None if assignment.start_step is None else assignment.input_fingerprint
            self.forecast = Forecast(assignment.rank, assignment.world_size, fingerprint)
        else:
            assert directive.forecast
            self.forecast = directive.forecast
        self._config, self._link, self._directive = config, link, directive
        self._create_session = create_session
        self._lock = threading.RLock()
        self._start_time = time.monotonic()
        self._is_setup_complete = False
        self._imported_bytes = read_private_bytes(os.getpid())
        self._rankless_bytes: int | None = None
        self._reads: EarlyReads | None = None
        self._session_callbacks: list[Callable[[Session], object]] = []

    def prepare_process(self) -> None:
        """Call it just before the job's function."""
        config, forecast = self._config, self.forecast
        is_distributed = forecast.world_size > 1
        if forecast.rank is not None:
            set_rank(forecast.rank, is_distributed)
        is_on_many_machines = is_distributed and config.machine != config.name
        if is_on_many_machines and not config.job.accept_global_local_rank:
            forbid_local_rank_reads()
        select_sampler_version(forecast.input_versions)
        select_rules_version(forecast.input_versions)
        if self._directive.assignment:
            self._open_session(self._directive)
        else:
            self._prepare_early_process()
        set_index_exchange(lambda: self.get_session().index_exchange)

    def get_rank(self) -> int:
        """In an early process without a rank, block until the assignment."""
        self._measure_rankless_bytes()
        rank = self.forecast.rank
        return self.get_session().assignment.rank if rank is None else rank

    def get_session(self) -> Session:
        """In an early process, block until the assignment. Any thread may call it."""
        if not self._is_setup_complete:
            with self._lock:
                if not self._is_setup_complete:
                    self._complete_setup()
        assert self.session
        return self.session

    def call_with_session(self, callback: Callable[[Session], object]) -> None:
        """Call it now, or in an early process once that has its assignment."""
        with self._lock:
            if self.session:
                callback(self.session)
            else:
                self._session_callbacks.append(callback)

    def report_error(self, error: BaseException) -> None:
        """An early process is only replaced, since the running job may have caused its error."""
        if self.session is None and self._directive.assignment:
            self.session = self._create_session(self._directive)
            self.session.set_activity("starting")
        if self.session is None:
            print(describe_error(error), file=sys.stderr)
            self._reject_process(redact_text(f"its set-up raised {type(error).__name__}: {error}"))
        if not self.session.is_fenced():
            self._link.send(create_failure(self.session, error))

    def _prepare_early_process(self) -> None:
        self._link.call_when_closed(lambda: None if self.session else os._exit(0))
        if self.forecast.rank is None:
            defer_rank(self.get_rank)
            self.call_with_session(lambda session: resolve_deferred_rank(session.assignment.rank))
        # A child could never get the assignment. This handler precedes those that take locks.
        os.register_at_fork(before=lambda: self.session or self.get_session())
        if not self._config.job.prestart:
            return
        adopt_orphans()  # The agent kills its own orphans together with the running worker.
        self.call_with_session(lambda _: adopt_orphans(False))
        with suppress(OSError):
            score = _OOM_SCORE_PATH.read_text()
            _OOM_SCORE_PATH.write_text("1000")
            self.call_with_session(lambda _: _OOM_SCORE_PATH.write_text(score))
        self._reads = EarlyReads(self._reject_process)
        if self._reads.error:
            self._reject_process(self._reads.error)
        if self.forecast.rank is None:
            defer_programs(self.get_rank)

    def _measure_rankless_bytes(self) -> int:
        """Only the first call measures. Other reads of the rank make the result an upper bound."""
        if self._rankless_bytes is None:
            self._rankless_bytes = max(0, read_private_bytes(os.getpid()) - self._imported_bytes)
        return self._rankless_bytes

    def _complete_setup(self) -> None:
        if self.session:
            seconds = time.monotonic() - self._start_time
            self._link.send(SetupComplete(seconds, self._measure_rankless_bytes()))
        else:
            self._wait_for_assignment()
        self._is_setup_complete = True

    def _wait_for_assignment(self) -> None:
        seconds = time.monotonic() - self._start_time
        if self._config.job.prestart and seconds >= 1:
            print(f"prestart: ran {seconds:.1f} s ahead, to {_locate_job()}", file=sys.stderr)
        self._link.send(SetupComplete(seconds, self._measure_rankless_bytes()))
        directive = self._link.wait_until(lambda directive: directive.assignment)
        if directive.assignment is None:
            os._exit(0)  # The job's exit handlers would see the initial state.
        if self._reads and self._reads.describe_change():
            self._wait_for_kill()  # The tracer's thread rejects this process.
        try:
            self._open_session(directive)
        except Exception as error:  # The job's function must not catch it.
            self.report_error(error)
            self._link.wait_until(lambda _: False)
            raise Rollback from None

    def _open_session(self, directive: WorkerDirective) -> None:
        self.session = session = self._create_session(directive)
        self.cleanup.push(session.cleanup)
        session.set_activity("starting")
        for callback in self._session_callbacks:
            callback(session)
        start_outage_reports(session)
        confirm_imported_indexes(session.index_exchange)  # As the owner, in whichever thread.
        session.index_exchange.set_owner(threading.main_thread())

    def _reject_process(self, reason: str) -> NoReturn:
        self._link.send(SetupRejected(reason[:500].encode(errors="backslashreplace").decode()))
        self._wait_for_kill()

    def _wait_for_kill(self) -> NoReturn:
        self._link.wait_until(lambda _: False)
        os._exit(0)


def _locate_job() -> str:
    """Return the innermost line of the job's own code in this thread."""
    for frame, line_number in traceback.walk_stack(sys._getframe()):
        name = frame.f_globals.get("__name__") or ""
        if not name.startswith("stepmark.") and is_job_module(name):
            return f"{frame.f_code.co_filename}:{line_number}"
    return "a call in a library's thread"
