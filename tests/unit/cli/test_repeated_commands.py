import math
from types import SimpleNamespace

import pytest

from stepmark.cli import operate
from stepmark.errors import StepmarkError
from stepmark.protocol.control import Command, JobStatus, NodeStatus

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


def create_status(roles, **fields):
    nodes = [NodeStatus(role, role, "a", 1, "", ("a", 1)) for role in roles]
    nodes += [
        NodeStatus(role, role, "b", 1, "", ("b", 1))
        for role in ("agent", "coordinator", "storage", "storage")
    ]
    return JobStatus(state="running", workers=1, is_leader=True, nodes=tuple(nodes), **fields)


@pytest.mark.parametrize(
    ("roles", "last_status"),
    [
        (["agent", "storage"], create_status([])),
        (["agent", "storage"], create_status(["storage"], drained=("a",))),
        (["storage"], create_status([])),
    ],
)
def test_drain_is_repeated_until_the_launcher_has_acted(monkeypatch, roles, last_status):
    monkeypatch.setattr(operate, "LAUNCHER_POLL_SECONDS", math.inf)
    drained, forgotten = create_status(roles, drained=("a",)), create_status(roles)
    replies = [drained, forgotten, drained, last_status]
    job = SimpleNamespace(
        local_dir=None, get_leader_status=lambda: forgotten, get_status=lambda _: replies.pop(0)
    )
    operate.drain_machine.__wrapped__(job, "a")
    assert not replies
