"""Set-ups that run before their generation. The cluster checks every promise."""

from collections import Counter
from unittest.mock import patch

import pytest

from stepmark.agent.prestart import EarlyStart, PrestartPolicy
from stepmark.protocol.control import Command
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.prestart_model import PRESTART_SEED_OFFSET, SETUP_FAULTS
from tests.simulation.random_faults import (
    FIRST_TWO_LEVEL_SEED,
    MOVING_SEEDS,
    NOTICE_SEEDS,
    PACKING_SEEDS,
    RESIZE_SEEDS,
)
from tests.simulation.scenario_steps import find_agent
from tests.simulation.sweep import run_seed
from tests.simulation.violations import Violation

SETUP_SECONDS = 20.0


def start_prestarted_cluster(fault=None, **options):
    options = {"prestart": True, "trial_restore_seconds": None, **options}
    settings = Settings(spares=1, step_count=400, setup_seconds=SETUP_SECONDS, options=options)
    cluster = Cluster(settings)
    cluster.prestart_model.draw_fault = lambda _: fault
    cluster.run_for(2.5 * SETUP_SECONDS)
    return cluster


def kill_worker(cluster):
    find_agent(cluster, 1).kill_worker()


def destroy_machine(cluster):
    cluster.destroy_host(find_agent(cluster, 1).host)


def drain_machine(cluster):
    cluster.send_command(Command("drain", machine=find_agent(cluster, 1).host.name))


def measure_stall(cluster, interrupt):
    """Return the simulated seconds until the next generation runs."""
    start_time, count = cluster.loop.now, len(cluster.list_events("running"))
    interrupt(cluster)
    cluster.run_until(lambda: len(cluster.list_events("running")) > count, 10 * SETUP_SECONDS)
    return cluster.loop.now - start_time


@pytest.mark.parametrize("interrupt", [kill_worker, destroy_machine, drain_machine])
@pytest.mark.parametrize("has_option", [True, False])
def test_only_the_option_takes_the_setup_out_of_a_recovery(interrupt, has_option):
    cluster = start_prestarted_cluster(prestart=has_option)
    assert (measure_stall(cluster, interrupt) < SETUP_SECONDS) == has_option
    cluster.run_to_end(400)


@pytest.mark.parametrize("fault", SETUP_FAULTS)
@pytest.mark.parametrize("interrupt", [kill_worker, destroy_machine])
def test_faulty_setup_is_no_failure_and_runs_once_in_a_generation(fault, interrupt):
    cluster = start_prestarted_cluster(fault)
    cluster.run_for(2 * SETUP_SECONDS)
    assert len(cluster.list_events("prestart")) == 3
    assert measure_stall(cluster, interrupt) < 2 * SETUP_SECONDS
    cluster.run_to_end(400)
    assert len(cluster.list_events("failure")) == 1


def test_standby_starts_again_after_a_recovery_that_discarded_the_last():
    cluster = start_prestarted_cluster("changed_file")
    cluster.prestart_model.draw_fault = lambda _: None
    assert measure_stall(cluster, kill_worker) > SETUP_SECONDS
    cluster.run_for(1.5 * SETUP_SECONDS)
    assert measure_stall(cluster, lambda _: find_agent(cluster, 0).kill_worker()) < SETUP_SECONDS


def test_machine_that_is_short_of_memory_gives_up_its_standby():
    cluster = start_prestarted_cluster()
    agent = find_agent(cluster, 0)
    cluster.prestart_model.hosts_without_memory.append(agent.host)
    cluster.run_for(5)
    assert agent.standby is None and find_agent(cluster, 1).standby
    assert measure_stall(cluster, kill_worker) > SETUP_SECONDS
    cluster.run_to_end(400)


def test_setup_overlaps_the_commit_of_local_snapshots_without_the_option():
    def measure_kill():
        options = {"checkpoint_steps": 1000, "snapshot_seconds": 1.0}
        settings = Settings(step_count=200, setup_seconds=5.0, upload_seconds=2.0, options=options)
        cluster = Cluster(settings)
        cluster.run_for(30)
        seconds = measure_stall(cluster, kill_worker)
        cluster.run_to_end(400)
        return seconds

    with patch.object(PrestartPolicy, "start_worker", lambda *_: None):
        sequential_seconds = measure_kill()
    assert measure_kill() < sequential_seconds - 1


@pytest.mark.parametrize(
    "first_seed",
    [FIRST_TWO_LEVEL_SEED, MOVING_SEEDS[0], NOTICE_SEEDS[0], PACKING_SEEDS[0], RESIZE_SEEDS[0]],
)
def test_prestarted_job_keeps_every_promise_under_random_faults(first_seed):
    results = [run_seed(PRESTART_SEED_OFFSET + first_seed + index) for index in range(8)]
    assert {result.seed: result.error for result in results if result.error} == {}
    counts = Counter(event.name for result in results for event in result.events)
    assert counts["prestart"] > counts["prestart_used"] > 0


def swap_ranks(cluster):
    first, second = (find_agent(cluster, rank).machine for rank in range(2))
    with patch("stepmark.coordinator.scheduling.assignment._displace_ranks", reverse_ranks):
        measure_stall(cluster, kill_worker)
    assert (first.directive.assignment.rank, second.directive.assignment.rank) == (1, 0)


def reverse_ranks(order, world_size, *_):
    order[:world_size] = reversed(order[:world_size])


def test_standby_of_another_rank_is_replaced():
    cluster = start_prestarted_cluster()
    swap_ranks(cluster)
    assert not cluster.list_events("prestart_used")
    cluster.run_to_end(400)


def test_invariant_detects_a_standby_that_gets_another_rank():
    cluster = start_prestarted_cluster()
    with (
        patch.object(EarlyStart, "describe_mismatch", lambda *_: ""),
        pytest.raises(Violation, match="got rank"),
    ):
        swap_ranks(cluster)


@pytest.mark.parametrize("interrupt", [destroy_machine, drain_machine])
def test_rank_goes_to_the_spare_whose_setup_has_ended(interrupt):
    options = {"prestart": True, "trial_restore_seconds": None}
    settings = Settings(spares=2, step_count=400, setup_seconds=SETUP_SECONDS, options=options)
    cluster = Cluster(settings)
    cluster.prestart_model.draw_fault = lambda _: None
    cluster.run_for(2.5 * SETUP_SECONDS)
    spares = [n for n in cluster.list_nodes("agent") if not n.machine.directive.assignment]
    cluster.crash_node(spares[0])
    cluster.start(spares[0].host)
    cluster.run_for(SETUP_SECONDS / 10)
    assert measure_stall(cluster, interrupt) < SETUP_SECONDS / 2
    assert find_agent(cluster, 1) is spares[1]
