"""A slow machine receives fragments only in an upload that the ranks wait for."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.scenario_steps import find_agent
from tests.simulation.test_speed_scenarios import (
    count_fragments,
    run_until_restart,
    slow_down_rank,
    start_job,
)

AVOIDED_FRAGMENT_COUNT, EVEN_FRAGMENT_COUNT = 0, 4


def start_job_with_slow_host(**options):
    counts = {"workers": 12, "spares": 0, "storage_nodes": 12}
    cluster = start_job(colocated=True, options={"data_fragments": 1, **options}, **counts)
    host = slow_down_rank(cluster, 5, 2.0)
    cluster.run_until_step(40)
    assert count_fragments(cluster, [host]) == [AVOIDED_FRAGMENT_COUNT]
    return cluster, host


def test_first_upload_of_a_generation_avoids_the_slow_machine():
    cluster, host = start_job_with_slow_host()
    find_agent(cluster, 0).kill_worker()
    run_until_restart(cluster)
    assert cluster.checker.newest.checkpoints[-1].step == 40
    cluster.run_until_step(60)
    assert count_fragments(cluster, [host]) == [AVOIDED_FRAGMENT_COUNT]


def test_commit_at_a_recovery_uses_every_machine():
    cluster, host = start_job_with_slow_host(snapshot_seconds=2.0)
    cluster.run_for(8)
    find_agent(cluster, 0).kill_worker()
    run_until_restart(cluster)
    assert 40 < cluster.checker.newest.checkpoints[-1].step < 60
    assert count_fragments(cluster, [host]) == [EVEN_FRAGMENT_COUNT]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_held_checkpoint_uses_every_machine(is_stopped):
    cluster, host = start_job_with_slow_host()
    if is_stopped:
        cluster.send_command(Command("stop"))
        cluster.run_until(lambda: cluster.list_events("outcome"))
    else:
        cluster.run_to_end(timeout=200)
    assert count_fragments(cluster, [host]) == [EVEN_FRAGMENT_COUNT]
