"""The wait of an ended job's launcher for reads in progress."""

import threading
from types import SimpleNamespace

import pytest

from stepmark.launch import launcher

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
