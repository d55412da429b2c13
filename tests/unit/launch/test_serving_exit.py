"""SIGTERM reaches a serving launcher before its periodic poll has seen a rollback."""

import threading
import time
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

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


@pytest.mark.parametrize("state", ["finished", "stopped", "failed"])
def test_final_status_has_the_committed_step_of_the_last_rollback(monkeypatch, state):
    monkeypatch.setattr(launcher, "ROLLBACK_ANNOUNCEMENT_SECONDS", 0)
    poller = MagicMock(status=replace(ROLLED_BACK, committed_step=20))
    poller.fetch_status.return_value = replace(ROLLED_BACK, committed_step=15)
    observer, is_terminating = MagicMock(), MagicMock()
    is_terminating.is_set.side_effect = [False, False, True, True]
    final = replace(FINISHED, state=state, committed_step=23)
    status = launcher._serve_job(MagicMock(), poller, observer, final, is_terminating)
    assert status.committed_step == 15
    assert status.state == ("failed" if state == "failed" else "stopped")
