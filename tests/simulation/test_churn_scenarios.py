"""Machines come and go for a long time, and no table grows with their number."""

import functools
import gc
import operator
import weakref
from collections import Counter, deque

import pytest
from msgspec import Struct

from stepmark.quorum.messages import NodeInfo
from tests.simulation import network
from tests.simulation.cluster import FAILURE_TIMEOUT, Settings
from tests.simulation.fleet_faults import MACHINE_ROLES
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.notice_faults import send_notice
from tests.simulation.packing_model import PackingModel
from tests.simulation.scenario_steps import find_agent, has_full_redundancy, start_cluster

MACHINE_COUNT = 5
SMALL_LIMITS = {
    "quorum.identities.MIN_FORMER_NODE_COUNT": 2,
    "coordinator.appointments.MAX_FORMER_MACHINES": 1,
    "coordinator.checkpoint.upload_samples.LATENCY_SAMPLE_COUNT": 2,
    "coordinator.checkpoint.upload_samples.SAMPLE_COUNT": 2,
    "coordinator.operations.DRAIN_EXPIRY_SECONDS": 5.0,
    "coordinator.recovery.failure_recorder.ENTRY_LIMIT_FACTOR": 1,
    "coordinator.recovery.failure_recorder.MAX_DEAD_MACHINES": 2,
    "coordinator.recovery.failure_recorder.MAX_INTERRUPTIONS": 4,
    "coordinator.registry.MAX_FORMER_LAUNCHERS": 2,
    "protocol.timeline.MAX_INTERRUPTIONS": 2,
    "protocol.timeline.MAX_LISTED_ITEMS": 2,
    "protocol.timeline.MAX_MACHINES": 2,
    "protocol.timeline.MAX_SAMPLES": 2,
    "protocol.timeline.MAX_SPANS": 4,
    "quorum.record.MAX_RECORDED_LEADERS": 4,
}
"""A few replacements then fill each table that has a limit."""


def create_node_info(**fields):
    """Each machine's launcher has its own id."""
    return NodeInfo(**fields | {"launch_id": 1 + int(fields["machine"].removeprefix("host"))})


def count_entries(root):
    """Return the entries of every container that root reaches, by the attribute that holds it."""
    counts, visited, pending = Counter(), set(), [("", root)]
    while pending:
        name, value = pending.pop()
        if id(value) in visited:
            continue
        visited.add(id(value))
        if hasattr(value, "_fields") or isinstance(value, Struct):
            fields = getattr(value, "_fields", None) or value.__struct_fields__
        elif isinstance(value, dict | list | set | frozenset | tuple | deque):
            counts[name] += len(value)
            items = value.values() if isinstance(value, dict) else value
            pending += [(f"{name}[]", item) for item in items]
            continue
        elif type(value).__module__.startswith("stepmark."):
            fields = [*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ())]
        else:
            continue
        pending += [(f"{type(value).__name__}.{f}", getattr(value, f)) for f in fields]
    return counts


def is_repaired(cluster):
    node_ids = {host.disk.state.node_id for host in cluster.hosts}
    return node_ids.issubset(cluster.checker.newest.voters) and has_full_redundancy(cluster)


def replace_machine(cluster, host, has_notice):
    relay, coordinator = host.relay, host.processes.get("coordinator")
    if has_notice:
        send_notice(cluster, host)
        cluster.run_until(lambda: host not in cluster.hosts)
    else:
        cluster.destroy_host(host)
    cluster.run_until_step(cluster.get_committed_step() + 1)
    relay.close_connections()  # The simulated network has no TCP keepalive.
    for other in cluster.list_relays() if coordinator else ():
        other.call_later(0.0, other.handle_disconnect, coordinator)
    cluster.add_hosts([MACHINE_ROLES])
    cluster.run_for(4 * FAILURE_TIMEOUT)
    assert any(cluster.run_for(0.5) or is_repaired(cluster) for _ in range(100))


def sample_entries(cluster, replacement_count, keeps_leader):
    """Return the entries on the leader's machine after each replacement."""
    samples = []
    for index in range(replacement_count):
        leader_host = cluster.find_leader().host
        others = (host for host in cluster.hosts if host is not leader_host)
        replace_machine(cluster, next(others) if keeps_leader else leader_host, index % 2)
        cluster.run_until(cluster.find_leader)
        host = cluster.find_leader().host
        machines = [host.processes[role].machine for role in ("coordinator", *MACHINE_ROLES)]
        own = [host.processes["launcher"].succession, host.relay.machine]
        samples.append(count_entries([cluster.find_leader().connections, *machines, *own]))
    return samples


@pytest.mark.parametrize("keeps_leader", [False, True])
def test_record_and_tables_stay_bounded_while_machines_are_replaced(monkeypatch, keeps_leader):
    for name, limit in SMALL_LIMITS.items():
        monkeypatch.setattr(f"stepmark.{name}", limit)
    monkeypatch.setattr(network, "NodeInfo", create_node_info)
    settings = Settings(
        workers=MACHINE_COUNT,
        storage_nodes=MACHINE_COUNT,
        coordinators=3,
        colocated=True,
        step_count=1000,
        step_seconds=0.8,
        options={"checkpoint_steps": 4},
    )
    cluster = MovingCluster(settings)
    cluster.has_group_name = True
    PackingModel(cluster)
    cluster.run_until_step(4)
    samples = sample_entries(cluster, 18, keeps_leader)
    highest_before = functools.reduce(operator.or_, samples[:7])
    lowest_after = functools.reduce(operator.and_, samples[-4:])
    growth = lowest_after - highest_before
    assert not [name for name in growth if growth[name] > 2], growth
    assert cluster.list_events("extra_agent") and cluster.list_events("appointment")


def test_ended_generation_is_freed_without_a_garbage_collection():
    cluster = start_cluster(step_count=1000)
    leader = weakref.ref(cluster.find_leader().machine.leader)
    gc.disable()
    try:
        find_agent(cluster, 0).kill_worker()
        cluster.run_until_step(cluster.get_committed_step() + 10)
        assert leader() is None
    finally:
        gc.enable()
