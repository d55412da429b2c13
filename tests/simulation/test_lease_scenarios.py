"""A reader's lease of a checkpoint."""

import pytest

from stepmark.coordinator.machine import LEASE_SECONDS
from stepmark.protocol.control import Command
from tests.simulation.scenario_steps import start_cluster


def test_restarted_coordinator_retains_a_leased_checkpoint_until_its_renewal_is_overdue():
    cluster = start_cluster(step_count=1000, coordinators=1)
    cluster.checker._keep_count += 1
    step, leader = cluster.get_committed_step(), cluster.find_leader()
    cluster.send_command(Command("lease", step))
    cluster.run_until_step(step + 10)
    cluster.crash_node(leader)
    cluster.start(leader.host)
    commit_count = len(cluster.list_events("commit"))
    cluster.run_until(lambda: len(cluster.list_events("commit")) > commit_count)
    assert cluster.checker.newest.checkpoints[0].step == step
    cluster.run_for(LEASE_SECONDS)
    assert cluster.checker.newest.checkpoints[0].step > step
    assert cluster.checker.newest.index.leased_steps == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="crash_loses_unrecorded_lease")
def test_lease_survives_a_crash_before_its_record_is_committed():
    cluster = start_cluster(step_count=1000, coordinators=1)
    cluster.checker._keep_count += 1
    cluster.run_until(lambda: len(cluster.checker.newest.checkpoints) == 2)
    step, newest_step = (checkpoint.step for checkpoint in cluster.checker.newest.checkpoints)
    leader = cluster.find_leader()
    leader.receive(None, Command("lease", step))
    cluster.crash_node(leader)
    cluster.start(leader.host)
    cluster.run_until(lambda: cluster.get_committed_step() > newest_step)
    assert cluster.checker.newest.checkpoints[0].step == step


@pytest.mark.parametrize(
    ("is_same_reader", "is_last", "read_count"),
    [(False, True, 15), (False, False, 42), (True, False, 42)],
)
def test_only_a_read_that_started_before_the_end_delays_the_exit(
    is_same_reader, is_last, read_count
):
    """Each case lasts for 12 s more than one lease."""
    cluster = start_cluster(step_count=1000)
    leader = cluster.find_leader()
    cluster.send_command(Command("stop"))
    for client_id in range(1, read_count + 1):
        client_id = 1 if is_same_reader else client_id
        cluster.send_command(Command("read", client_id=client_id, is_last=is_last))
        cluster.run_for(1)
        status = leader.machine.get_status(leader.read_clock(), include_nodes=False)
    assert (status.state, status.has_readers) == ("stopped", is_same_reader)


def test_reader_that_is_paused_after_the_end_delays_the_exit():
    cluster = start_cluster(step_count=1000)
    leader = cluster.find_leader()
    cluster.send_command(Command("read", client_id=1))
    cluster.send_command(Command("stop"))
    cluster.run_for(8)
    status = leader.machine.get_status(leader.read_clock(), include_nodes=False)
    assert (status.state, status.has_readers) == ("stopped", True)
