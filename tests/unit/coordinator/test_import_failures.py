"""An import fails the job only if the error is the archive's, and not one machine's."""

from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.rewrites import RewriteLimits, Rewrites
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.registry import Registry
from stepmark.errors import StepmarkError
from stepmark.protocol.agent import Placement, RewriteResult
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ObjectKey, OutputSegment, StoredObject, Version
from tests.records import build_record

STORED = StoredObject(ObjectKey(0, 0, 0, "output"), 1, b"", 1, holders=())


def run_import(agent_count, failing_count, world_size, is_damage=True):
    """The first failing_count agents fail each task. Return the agents that have a task."""
    info = NodeInfo(1, 1, "coordinator", "host", "host", ("host", 1))
    context = CoordinatorContext(info, JobConfig(), Registry(5.0))
    agents = context.registry.agents
    for key in range(agent_count):
        agent_info = SimpleNamespace(name=f"agent-{key}", machine="host")
        agents[key] = SimpleNamespace(info=agent_info, rewrite=None, rewrite_progress=0)
    record = build_record(
        1, Version(1, 1), world_size, (1,), outputs={0: (OutputSegment(0, 1, STORED),)}
    )
    storage, attempts = StorageMap({}, (), 1, 1), iter(range(1000))
    storage.can_store = lambda: True
    storage.get_rewrite_placement = lambda *_: Placement((), 1)
    rewrites = Rewrites(context, 1, lambda: next(attempts))
    rewrites.plan_tasks(record, storage, (), expects_commit=False)
    for now in range(200):
        rewrites.advance_tasks(now, record, storage, RewriteLimits(list(agents)))
        for key, task in rewrites.tasks.items():
            agents[key].rewrite_progress += 1
            if key < failing_count:
                agents[key].rewrite = RewriteResult(task.rewrite.key, None, "failed", is_damage)
    return list(rewrites.tasks)


@pytest.mark.parametrize("failing_count", [1, 4])
def test_import_goes_to_the_agent_that_can_do_it(failing_count):
    assert run_import(5, failing_count, world_size=4) == [failing_count]


def test_import_waits_for_agents_that_start_later():
    assert run_import(1, 1, world_size=4) in ([], [0])


def test_fault_of_the_cluster_or_the_store_never_fails_the_job():
    assert len(run_import(5, 5, world_size=4, is_damage=False)) <= 1


def test_damage_that_every_agent_finds_fails_the_job_and_names_one():
    with pytest.raises(StepmarkError, match=r"cannot import the archive: agent-\d: failed"):
        run_import(5, 5, world_size=4)
