"""A worker's death is reported while its children still exist."""

import asyncio
import signal
from unittest.mock import AsyncMock, Mock

import pytest

from stepmark.agent.machine import AgentMachine
from stepmark.agent.worker_supervisor import WorkerSupervisor
from stepmark.protocol.agent import AgentDirective
from stepmark.quorum.messages import NodeInfo


def test_death_is_handled_before_the_children_are_killed():
    supervisor = Mock(_kill_orphans=AsyncMock(side_effect=TimeoutError))
    handle_death, handle_exit = Mock(), Mock()
    with pytest.raises(TimeoutError):
        asyncio.run(WorkerSupervisor.run(supervisor, handle_death, handle_exit))
    assert (handle_death.call_count, handle_exit.call_count) == (1, 0)


def test_death_publishes_the_failure():
    machine = AgentMachine(NodeInfo(1, 1, "agent", "machine", "domain", ("localhost", 1)), 5.0)
    machine.directive = AgentDirective(generation=2)
    machine._worker.assigned_generation = 2
    failure = machine.handle_worker_death(0.0, -signal.SIGKILL, 7)[-1].message.failure
    assert (failure.generation, failure.cause, failure.step) == (2, "exit", 7)
