"""Makes the worker wait for an unreachable store, and tells its agent."""

import threading
import time

from stepmark.protocol.agent import StoreOutage
from stepmark.retries import store_monitor
from stepmark.worker.session import Session

MAX_ERROR_CHARACTERS = 500


def start_outage_reports(session: Session) -> None:
    store_monitor.enable_waiting(has_reached_store=session.assignment.start_step is not None)
    threading.Thread(
        target=_report_outages, args=(session,), name="stepmark-outages", daemon=True
    ).start()


def _report_outages(session: Session) -> None:
    """A client library may retry for a minute before it raises, so this polls for pending calls."""
    config, reported = session.config.job, ""
    while not session.is_fenced():
        time.sleep(config.retry_seconds)
        error = store_monitor.describe_outage(config.failure_timeout / 2)
        if error != reported:
            reported, text = error, error[:MAX_ERROR_CHARACTERS].encode(errors="backslashreplace")
            session.link.send(StoreOutage(session.generation, text.decode()))
