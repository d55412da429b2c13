"""SIGTERM reaches a serving launcher before its periodic poll has seen a rollback."""

import threading
import time
from unittest.mock import MagicMock

import pytest

from stepmark.launch import launcher
from stepmark.protocol.control import JobStatus

FINISHED = JobStatus(state="finished", is_leader=True, has_quorum=True)
ROLLED_BACK = JobStatus(state="stopped", is_leader=True, has_quorum=True)


@pytest.mark.parametrize("last_reply", [ROLLED_BACK, FINISHED, JobStatus(state="stopped"), None])
def test_serving_launcher_polls_once_more_after_sigterm(monkeypatch, last_reply):
    for name in ("Supervisor", "ControlClient"):
        monkeypatch.setattr(launcher, name, MagicMock())
    monkeypatch.setattr(launcher, "_wait_for_end", lambda *_: FINISHED)
    client, is_terminating = launcher.ControlClient(), threading.Event()
    client.poll_status.return_value, client.get_status.return_value = FINISHED, last_reply
    launcher.Supervisor().poll_nodes = lambda *_: is_terminating.set()
    plan, observer = MagicMock(machine=None), launcher.SilentObserver()
    start_time = time.monotonic()
    status = launcher.run_launch(plan, observer, keep_serving=True, is_terminating=is_terminating)
    if last_reply is ROLLED_BACK:
        assert status is ROLLED_BACK
        assert time.monotonic() - start_time >= launcher.ROLLBACK_ANNOUNCEMENT_SECONDS
    else:
        assert status is FINISHED
