from types import SimpleNamespace

import pytest

from stepmark.cli import operate
from stepmark.errors import StepmarkError
from stepmark.protocol.control import Command, JobStatus

SILENCE = StepmarkError("no coordinator answers")


def request_stop(*replies):
    remaining = iter(replies)

    def get_status(_commands):
        if isinstance(reply := next(remaining), Exception):
            raise reply
        return JobStatus(state=reply)

    job = SimpleNamespace(get_status=get_status)
    return operate._repeat_until(job, Command("stop"), 60, lambda s: s.state == "stopped")


def test_command_outlasts_a_failover():
    assert request_stop("running", SILENCE, SILENCE, "stopped").state == "stopped"


def test_long_silence_says_that_the_command_was_delivered(monkeypatch):
    monkeypatch.setattr(operate, "FAILOVER_SECONDS", 0.0)
    with pytest.raises(StepmarkError, match="stop was delivered"):
        request_stop("running", SILENCE)


def test_unreachable_job_is_reported_at_once():
    with pytest.raises(StepmarkError, match=r"^no coordinator answers"):
        request_stop(SILENCE)
