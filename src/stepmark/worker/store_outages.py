"""Makes the worker wait for an unreachable store, and tells its agent."""

import threading
import time

from stepmark.protocol.agent import StoreOutage
from stepmark.protocol.progress import NOT_WAITING
from stepmark.retries import store_monitor
from stepmark.worker.error_text import redact_text
from stepmark.worker.session import Session

MAX_ERROR_CHARACTERS = 500
PROBE_TIMEOUTS = 3
"""The probe interval in failure timeouts. Two must end well within STORE_OUTAGE_TIMEOUTS."""


def start_outage_reports(session: Session) -> None:
    store_monitor.enable_waiting(has_reached_store=session.assignment.start_step is not None)
    for target in (_report_outages, _probe_store_while_blocked):
        threading.Thread(
            target=target, args=(session,), name="stepmark-outages", daemon=True
        ).start()


def _probe_store_while_blocked(session: Session) -> None:
    """A rank that waits for a peer reads nothing, so an outage would seem to be the peer's own."""
    previous = None
    while not session.is_fenced():
        time.sleep(PROBE_TIMEOUTS * session.config.job.failure_timeout)
        progress = session.page.read()
        if progress == previous and progress.waiting_for != NOT_WAITING:
            store_monitor.probe_store()
        previous = progress


def _report_outages(session: Session) -> None:
    """A client library may retry for a minute before it raises, so this polls for pending calls."""
    config, reported = session.config.job, ""
    while not session.is_fenced():
        time.sleep(config.retry_seconds)
        error = store_monitor.describe_outage(config.failure_timeout / 2)
        error = error and redact_text(error)
        if error != reported:
            reported, text = error, error[:MAX_ERROR_CHARACTERS].encode(errors="backslashreplace")
            session.link.send(StoreOutage(session.generation, text.decode()))
