import socket
from contextlib import closing

import pytest

from stepmark.errors import StepmarkError
from stepmark.launch.pause_monitor import PauseMonitor
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials
from tests.cluster.harness import wait_until


def check_each_second(monitor, start, end, has_quorum=False, is_refusing=True):
    for now in range(start, end):
        monitor.check_quorum(now, has_quorum, is_refusing)


def test_paused_machine_exits_once_every_coordinator_refuses():
    monitor = PauseMonitor(0, failure_timeout=5)
    check_each_second(monitor, 100, 103, has_quorum=True)  # A status from before the pause.
    check_each_second(monitor, 103, 1000, is_refusing=False)  # Silence proves nothing.
    check_each_second(monitor, 1000, 1120)
    with pytest.raises(StepmarkError, match="result is unknown"):
        monitor.check_quorum(1120, False, True)


def test_only_a_pause_since_the_last_quorum_ends_the_wait():
    monitor = PauseMonitor(0, failure_timeout=5)
    check_each_second(monitor, 0, 1000)
    check_each_second(monitor, 2000, 2020, has_quorum=True)
    check_each_second(monitor, 2020, 3000)
    with pytest.raises(StepmarkError, match="this machine was paused"):
        check_each_second(monitor, 4000, 4200)


def test_silent_coordinator_does_not_count_as_refusing():
    with socket.socket() as refusing, socket.create_server(("127.0.0.1", 0)) as silent:
        refusing.bind(("127.0.0.1", 0))
        addresses = [refusing.getsockname(), silent.getsockname()]
        with closing(ControlClient(addresses, Credentials("token"), timeout_seconds=0.1)) as client:
            assert not client.are_coordinators_refusing(addresses[1:])
            wait_until(
                lambda: not client.get_status() and client.are_coordinators_refusing(addresses[1:])
            )
            assert not client.are_coordinators_refusing([])
            assert not client.are_coordinators_refusing(addresses)
