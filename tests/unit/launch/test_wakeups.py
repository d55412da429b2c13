"""The launcher waits for events while the job runs, and misses none."""

import subprocess
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import MagicMock

from stepmark.launch import launcher
from stepmark.launch.supervisor import SIGTERM_GRACE_SECONDS, Supervisor, _Slot
from stepmark.launch.wakeup import Wakeup
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from tests.cluster.harness import wait_until

LONG_WAIT_SECONDS = 60.0


def create_supervisor():
    return Supervisor([], subprocess.DEVNULL, SimpleNamespace(check_ownership=lambda: None))


def test_notifications_end_one_wait():
    supervisor = create_supervisor()
    with closing(Wakeup()) as wakeup:
        supervisor.watch_wakeup(wakeup)
        wakeup.notify()
        wakeup.notify()
        start_time = time.monotonic()
        supervisor.poll_nodes(LONG_WAIT_SECONDS)
        assert time.monotonic() - start_time < LONG_WAIT_SECONDS
        assert supervisor._selector.select(0) == []
    wakeup.notify()  # The poller's thread may outlast the launch.


def test_wait_ends_when_a_restart_or_a_kill_is_due():
    supervisor = create_supervisor()
    supervisor._selector.close()
    supervisor._selector = selector = MagicMock()
    restarting = _Slot(None, start_time=102.0)
    signalled = _Slot(None, process=object(), sigterm_time=100.0)
    for slots in ([], [restarting], [restarting, signalled]):
        supervisor._slots = slots
        supervisor._wait_for_events(100.0, LONG_WAIT_SECONDS)
    timeouts = [call.args[0] for call in selector.select.call_args_list]
    assert timeouts == [LONG_WAIT_SECONDS, 2.0, SIGTERM_GRACE_SECONDS]


def test_poller_notifies_once_of_each_status(monkeypatch):
    for name in ("ControlClient", "RelayClient", "CoordinatorHost"):
        monkeypatch.setattr(launcher, name, MagicMock())
    fetch_status, notify = launcher.RelayClient().fetch_status, MagicMock()
    fetch_status.return_value = JobStatus(state="running", has_quorum=True)
    with closing(launcher._StatusPoller(MagicMock(job=JobConfig()), notify)) as poller:
        wait_until(lambda: fetch_status.call_count > 2, lambda: "the relay was not polled")
        assert notify.call_count == 1
        fetch_status.return_value = JobStatus(state="finished", has_quorum=True)
        wait_until(lambda: notify.call_count == 2, lambda: "the new status was not announced")
        assert poller.status.state == "finished"
