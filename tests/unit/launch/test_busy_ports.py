"""A port that another process holds when a launch starts."""

import threading
from contextlib import ExitStack

import pytest

from stepmark.errors import UsageError
from stepmark.launch import plan
from stepmark.transport.sockets import create_listener


def add_node(directory, address):
    with ExitStack() as resources:
        launch_plan = plan.LaunchPlan(directory, None, None, None, resources)
        return launch_plan.add_node("agent", "agent-0", "agent-0", address, address[0], None)


def test_launch_waits_for_a_port_that_an_exiting_worker_holds(tmp_path):
    listener = create_listener("127.0.0.77", 0)
    address = listener.getsockname()
    threading.Timer(0.3, listener.close).start()
    assert add_node(tmp_path, address) == address


def test_port_that_stays_in_use_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(plan, "PORT_TIMEOUT_SECONDS", 0.1)
    with create_listener("127.0.0.77", 0) as listener:
        address = listener.getsockname()
        with pytest.raises(UsageError, match=f":{address[1]} for agent-0: .*already in use"):
            add_node(tmp_path, address)
