"""A machine takes a second rank that fits only if both ranks keep one snapshot buffer."""

from unittest.mock import patch

import pytest

from stepmark.coordinator.scheduling import memory
from stepmark.coordinator.scheduling.rank_fitting import RankPlacement
from stepmark.coordinator.status import list_nodes
from stepmark.protocol.packing import MemoryReport
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.disk_snapshot_model import EMPTY
from tests.simulation.packing_model import PackingModel
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, start_cluster
from tests.simulation.violations import Violation, require

PART_BYTES = 25
"""The size of a simulated part."""


class BufferMemoryModel(PackingModel):
    """A rank needs its part's size for the state, and again for each buffer."""

    def _report_memory(self, host) -> None:
        agents = self._list_agents(host)
        buffer_counts = [sum(buffer != EMPTY for buffer in agent.buffers) for agent in agents]
        available = {id(host): self._get_memory_bytes(host) - PART_BYTES * sum(buffer_counts)}
        for agent, count in zip(agents, buffer_counts, strict=True):
            machine = agent.machine
            rank = machine.get_stepping_rank(agent.worker.read_progress())
            machine.memory = MemoryReport(
                PART_BYTES * count,
                available,
                rank=machine.memory.rank if rank is None and machine.memory else rank,
                peak_bytes=4 * PART_BYTES,
                buffer_count=3,
                releasable_bytes=PART_BYTES * max(0, count - 1),
            )

    def _check_memory(self, host) -> None:
        agents = self._list_agents(host)
        if sum(agent.machine.directive.assignment is not None for agent in agents) > 1:
            buffer_count = sum(buffer != EMPTY for agent in agents for buffer in agent.buffers)
            peak_bytes = PART_BYTES * (len(agents) + buffer_count)
            require(peak_bytes <= self._get_memory_bytes(host), "memory", "the buffers do not fit")


@pytest.fixture(autouse=True)
def count_peaks_in_bytes():
    with (
        patch.object(memory, "MEGABYTE", 1),
        patch("stepmark.coordinator.scheduling.packing.MEGABYTE", 1),
    ):
        yield


def lose_machine(copy_count):
    """Each machine has the memory for copy_count parts."""
    options = {"checkpoint_steps": 8, "snapshot_seconds": 0.5}
    cluster = start_cluster(workers=3, step_count=80, options=options)
    model = BufferMemoryModel(cluster)
    model.default_memory_bytes = int(copy_count * PART_BYTES)
    cluster.run_until_step(16)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.destroy_host(cluster.list_hosts("agent")[-1])
    return cluster, model


def list_disk_machines(cluster):
    leader = cluster.find_leader().machine.leader
    nodes = list_nodes(leader._context, leader)
    return [node.machine for node in nodes if node.snapshot_location == "disk"]


@pytest.mark.parametrize(("copy_count", "is_bounded"), [(5.9, True), (10, False)])
def test_packed_ranks_keep_one_buffer_only_if_they_must(copy_count, is_bounded):
    cluster, model = lose_machine(copy_count)
    cluster.run_until_step(cluster.get_committed_step() + 16)
    (host,) = model.extra_hosts
    assert list_disk_machines(cluster) == [host.name] * 2 * is_bounded
    cluster.add_hosts([("agent",)])
    cluster.run_until(lambda: not model.extra_hosts and not list_disk_machines(cluster))
    cluster.run_to_end()


def test_job_waits_if_the_ranks_do_not_fit_with_one_buffer_each():
    cluster, _ = lose_machine(4.4)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "no machine has a free slot and the memory" in cluster.find_leader().get_status().message
    assert not list_disk_machines(cluster)


def test_planted_assignment_before_the_release_is_detected():
    with (
        patch.object(RankPlacement, "list_unready_machines", lambda _: set()),
        patch("stepmark.agent.buffer_state.BufferState.reconcile_eviction", lambda *_, **__: []),
        pytest.raises(Violation, match="the buffers do not fit"),
    ):
        lose_machine(5.9)[0].run_to_end()
