"""The coordinators' work for a notice to all machines, and a slow leader's probe."""

import asyncio
import itertools
from unittest.mock import Mock, patch

from stepmark.coordinator.node import CoordinatorNode
from stepmark.coordinator.operations import Operations
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command
from stepmark.protocol.relay import RelayDirective
from stepmark.relay.machine import RelayMachine
from stepmark.relay.messages import LauncherPoll

MACHINE_COUNT = 500
STANDBY = ("standby", 1)


def test_notices_to_all_machines_take_one_pass_over_the_requests():
    operations = Operations(Mock(), Mock(storage={}))
    with patch.object(operations, "_list_requests", return_value=[]) as list_requests:
        for index in list(range(MACHINE_COUNT)) * 3:
            notice = Command(
                "drain", machine=f"m{index}", is_forced=True, launch_id=1, generation=1
            )
            operations.handle_command(index / 1000, notice)
    assert list_requests.call_count == 1
    assert len(operations.list_drains()) == MACHINE_COUNT


def test_standby_that_has_muted_a_relay_gets_its_notice_once():
    relay, notice = RelayMachine(JobConfig(), [STANDBY]), Command("drain", is_forced=True)
    relay.handle_connect(0.0, STANDBY)
    relay.handle_deadline(0.0)
    relay.handle_message(0.0, STANDBY, RelayDirective((), is_muted=True))
    reports = []
    for now in range(1, 10):
        relay.handle_poll(now, LauncherPoll(7, notice))
        reports += [report for action in relay.handle_deadline(now) for report in action.messages]
    assert [report.notice for report in reports] == [notice]


def confirm_quorum(is_confirmed, may_confirm):
    node = CoordinatorNode.__new__(CoordinatorNode)
    node._config, node._wake = Mock(job=JobConfig(failure_timeout=3600.0)), Mock()
    node._machine = Mock(is_probe_confirmed=Mock(side_effect=is_confirmed))
    node._machine.may_confirm_probe.side_effect = may_confirm
    node._tick_ended = Mock(wait=lambda: asyncio.sleep(0.5))
    return asyncio.run(node._confirm_quorum())


def test_probe_lasts_as_long_as_a_quorum_reports():
    assert confirm_quorum([False, False, True], itertools.repeat(True))
    assert not confirm_quorum(itertools.repeat(False), [False])
