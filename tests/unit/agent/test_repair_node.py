"""The agent of a machine without workers."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from stepmark.agent import repair_node
from stepmark.launch.serving import list_repair_agents
from stepmark.protocol.agent import AgentDirective, Placement, Rewrite
from stepmark.protocol.config import JobConfig, NodeConfig
from stepmark.protocol.packing import is_repair_agent
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ObjectKey
from stepmark.transport.handshake import Credentials

JOB = JobConfig(target="job.py:main", upload_bytes_per_second=2e6)


def create_config(role):
    return NodeConfig(
        role=role,
        name=f"host:1/{role}",
        machine="host:1",
        failure_domain="host",
        launch_id=1,
        address=("host", 1),
        listener_descriptor=-1,
        data_dir=f"/run/{role}",
        run_dir="/run",
        coordinators=(),
        credentials=Credentials("token"),
        job=JOB,
    )


@pytest.mark.parametrize("deadlines", [(False,), (True,), (False, True)])
def test_deadline_lifts_the_limit_of_a_new_and_of_a_running_rewrite(monkeypatch, deadlines):
    monkeypatch.setattr(repair_node, "Uplink", MagicMock())
    info = NodeInfo(1, 1, "host:1/repair", "host:1", "host", ("host", 1))
    tasks = MagicMock(asyncio.TaskGroup, create_task=lambda coroutine: coroutine.close())
    node = repair_node.RepairNode(create_config("agent"), info, tasks)
    rewrite = Rewrite(ObjectKey(1, 1, 0, "part"), (), (), (), None)
    directive = AgentDirective(1, job_id=1, rewrite=rewrite, placement=Placement((), 1))
    for sequence, has_deadline in enumerate(deadlines):
        node._handle_directive(replace(directive, sequence=sequence, has_deadline=has_deadline))
    assert node._transfer.bytes_per_second == (None if deadlines[-1] else 2e6)


@pytest.mark.parametrize(
    ("roles", "expected_count"),
    [
        (["storage"], 1),
        (["coordinator", "storage"], 1),
        (["relay"], 1),
        (["coordinator"], 0),
        (["storage", "agent"], 0),
    ],
)
def test_machine_without_agents_runs_a_repair_agent(roles, expected_count):
    nodes, coordinator = list(map(create_config, roles)), create_config("coordinator")
    plan = SimpleNamespace(machine="host:1", job=JOB, nodes=nodes, coordinator=coordinator)
    agents = [(node.role, is_repair_agent(node.name)) for node in list_repair_agents(plan)]
    assert agents == [("agent", True)] * expected_count
