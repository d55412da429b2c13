"""During a notice, a task goes to a free agent only if most of its duration remains."""

from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.rewrites import RewriteLimits, Rewrites
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.registry import Registry
from stepmark.protocol.agent import Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ObjectKey, OutputSegment, StoredObject, Version
from tests.records import build_record

SIZE = 30_000_000
STORED = StoredObject(ObjectKey(0, 0, 0, "output"), SIZE, b"", 1, holders=(7, 8, 9))


def find_move_time(read_seconds, write_seconds, free_time, best_rate):
    """A second agent is free from free_time on. Return when it gets the task, or None."""
    info = NodeInfo(1, 1, "coordinator", "host", "host", ("host", 1))
    context = CoordinatorContext(info, JobConfig(), Registry(5.0))
    agent_info, agents = SimpleNamespace(name="agent", machine="host"), context.registry.agents
    for key in (1, 2):
        agents[key] = SimpleNamespace(info=agent_info, rewrite=None, rewrite_progress=0)
    outputs = {0: (OutputSegment(0, SIZE, STORED),)}
    record = build_record(1, Version(1, 1), 1, (1,), outputs=outputs)
    storage, attempts = StorageMap({}, (), 1, 1), iter(range(1000))
    storage.signalled_nodes = {7}
    storage.can_store = lambda: True
    storage.may_be_readable = lambda *_: True
    storage.resolve_holders = lambda *_: ()
    storage.get_rewrite_placement = lambda *_: Placement((), 1)
    rewrites = Rewrites(context, 1, lambda: next(attempts))
    rewrites.plan_tasks(record, storage, (), expects_commit=False)
    rewrites._best_bytes_per_second = best_rate
    for now in range(read_seconds + write_seconds):
        written_bytes = 3 * SIZE * max(0, now - read_seconds) // write_seconds
        agents[1].rewrite_progress = min(SIZE, SIZE * now // read_seconds) + written_bytes
        limits = RewriteLimits([1, 2] if now >= free_time else [1])
        rewrites.advance_tasks(now, record, storage, limits)
        if list(rewrites.tasks) != [1]:
            return now
    return None


@pytest.mark.parametrize("free_time", [10, 20, 31])
def test_task_on_equally_slow_links_is_not_started_again_near_its_end(free_time):
    assert find_move_time(30, 10, free_time, best_rate=SIZE / 24) is None


@pytest.mark.parametrize(
    ("read_seconds", "write_seconds", "free_time", "best_rate", "expected_time"),
    [(60, 1, 1, 0.0, 5), (2, 600, 1, 0.0, 5), (30, 10, 20, 1e8, 20), (12, 1, 1, 1e8, 5)],
)
def test_task_with_a_long_rest_goes_to_a_free_agent(
    read_seconds, write_seconds, free_time, best_rate, expected_time
):
    assert find_move_time(read_seconds, write_seconds, free_time, best_rate) == expected_time
