"""The launcher's polls and waits while the leader answers late."""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from stepmark.launch import launcher
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, JobStatus
from tests.cluster.harness import wait_until

RUNNING = JobStatus(state="running", generation=3, is_leader=True, has_quorum=True)
STOPPED = replace(RUNNING, state="stopped", record_sequence=1)
STANDBY = JobStatus(state="starting")


def test_signalled_launcher_polls_the_coordinators_only_without_a_relayed_status(monkeypatch):
    for name in ("ControlClient", "RelayClient", "CoordinatorHost"):
        monkeypatch.setattr(launcher, name, MagicMock())
    client, relay = launcher.ControlClient(), launcher.RelayClient()
    client.get_status.return_value, relay.fetch_status.return_value = STANDBY, RUNNING
    with closing(launcher._StatusPoller(MagicMock(job=JobConfig()))) as poller:
        poller.repeat_command(notice := Command("drain"))
        wait_until(lambda: relay.fetch_status.call_count > 3, lambda: "the relay was not polled")
        assert poller.status is RUNNING
        assert client.get_status.call_count == client.poll_status.call_count == 0
        relay.fetch_status.assert_called_with(client.job_id, client.address_command())
        relay.fetch_status.return_value = None
        wait_until(lambda: poller.status is STANDBY, lambda: "no request was sent")
    client.get_status.assert_called_with(False, [notice])


def test_status_that_the_relay_gets_during_a_poll_replaces_that_of_a_standby(monkeypatch):
    def reply_as_standby(*_):
        relay.fetch_status.return_value = RUNNING
        return STANDBY

    for name in ("ControlClient", "RelayClient", "CoordinatorHost"):
        monkeypatch.setattr(launcher, name, MagicMock())
    client, relay, statuses = launcher.ControlClient(), launcher.RelayClient(), []
    relay.fetch_status.return_value = client.poll_status.return_value = None
    client.get_status.side_effect = reply_as_standby
    plan = MagicMock(job=JobConfig())
    with closing(launcher._StatusPoller(plan, lambda: statuses.append(poller.status))) as poller:
        poller.repeat_command(Command("drain"))
        wait_until(lambda: statuses, lambda: "no request was sent")
    assert statuses == [RUNNING]


def test_machine_without_a_coordinator_asks_for_no_node_list_at_the_end():
    poller = SimpleNamespace(include_nodes=False)
    launcher._wait_for_other_machines(MagicMock(nodes=[]), None, poller, STOPPED, {"agent"})
    assert not poller.include_nodes


@pytest.mark.parametrize(
    ("statuses", "expected_seconds"),
    [
        ([STOPPED, RUNNING, STOPPED], 3),
        ([STOPPED, None, STANDBY, STOPPED], 4),
        ([STOPPED, *[None] * 100], 6),
        ([STOPPED, *[replace(RUNNING, generation=4)] * 100], 1),
        ([STOPPED] * 100, 11),
    ],
    ids=["late relay", "missed polls", "silent machine", "next launch", "served"],
)
def test_command_exits_once_the_coordinators_have(monkeypatch, statuses, expected_seconds):
    poller = SimpleNamespace(status=statuses[0], are_coordinators_gone=False, host=None, seconds=0)

    def advance_time(_):
        poller.seconds += 1
        poller.are_coordinators_gone = poller.seconds == len(statuses)
        poller.status = None if poller.are_coordinators_gone else statuses[poller.seconds]

    clock = SimpleNamespace(monotonic=lambda: poller.seconds, sleep=advance_time)
    monkeypatch.setattr(launcher, "time", clock)
    launcher._wait_for_coordinators(poller, STOPPED, failure_timeout=5.0)
    assert poller.seconds == expected_seconds
