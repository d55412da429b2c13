"""The wait of an ended job's launcher for reads in progress."""

import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stepmark.launch import launcher, plan

READING, IDLE = SimpleNamespace(has_readers=True), SimpleNamespace(has_readers=False)


@pytest.mark.parametrize(
    ("statuses", "expected_seconds"),
    [([IDLE], 0), ([READING, None, IDLE, READING, READING], 7), ([READING] * 1000, 300)],
)
def test_wait_outlasts_a_restart_of_the_coordinator(monkeypatch, statuses, expected_seconds):
    remaining = iter(statuses)
    poller = SimpleNamespace(status=next(remaining), seconds=0)

    def poll_nodes(_timeout):
        poller.status, poller.seconds = next(remaining, IDLE), poller.seconds + 1

    monkeypatch.setattr(launcher, "time", SimpleNamespace(monotonic=lambda: poller.seconds))
    launcher._wait_for_readers(SimpleNamespace(poll_nodes=poll_nodes), poller, threading.Event())
    assert poller.seconds == expected_seconds


@pytest.mark.parametrize(("has_readers", "expected_seconds"), [(False, 90), (True, 200)])
def test_resume_waits_for_a_launcher_that_has_readers(monkeypatch, has_readers, expected_seconds):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    clock.sleep = lambda _: setattr(clock, "seconds", clock.seconds + 1)
    client = Mock(get_status=lambda **_: Mock(state="stopped", has_readers=has_readers))
    monkeypatch.setattr(plan, "time", clock)
    monkeypatch.setattr(plan, "_is_locked", lambda _: clock.seconds < 200)
    monkeypatch.setattr(plan, "ControlClient", Mock(return_value=client))
    for name in ("read_launch_info", "read_job_id", "list_known_machines"):
        monkeypatch.setattr(plan, name, Mock(return_value=Mock(is_local=False)))
    plan._wait_for_previous_launcher(Mock())
    assert clock.seconds == expected_seconds
