"""A status takes linear time, so the polls of all launchers must share one."""

import asyncio
import time
from unittest.mock import Mock

import pytest

from stepmark.coordinator.node import CoordinatorNode
from stepmark.protocol.control import Command, JobStatus, StatusRequest

LAUNCHER_COUNT = 500


@pytest.mark.parametrize(("is_forced", "expected_count"), [(True, 1), (False, LAUNCHER_COUNT)])
def test_only_notices_keep_the_cached_status(is_forced, expected_count):
    node = CoordinatorNode.__new__(CoordinatorNode)
    node._machine, node._connections, node._wake = Mock(), Mock(), Mock()
    node._config = Mock(job=Mock(heartbeat_seconds=3600.0))
    node._polled_status = None
    node._machine.get_status.return_value = JobStatus(state="running")

    async def dispatch_messages(_decoder, handle_request):
        for index in range(LAUNCHER_COUNT):
            handle_request(Command("drain", machine=f"host{index}", is_forced=is_forced))
            handle_request(StatusRequest(include_nodes=False))

    channel = Mock(dispatch_messages=dispatch_messages)
    asyncio.run(node._serve_channel(channel))
    assert node._machine.handle_message.call_count == channel.send.call_count == LAUNCHER_COUNT
    assert node._machine.get_status.call_count == expected_count


def test_status_names_a_recent_failure_to_accept_a_connection():
    node = CoordinatorNode.__new__(CoordinatorNode)
    node._machine, node._config = Mock(), Mock()
    node._machine.get_status.return_value = JobStatus(state="waiting")
    node._observe_accept_error("Too many open files")
    now = time.monotonic()
    assert node._create_status(now - 3600, False).message.endswith("Too many open files")
    assert not node._create_status(now + 3600, False).message
