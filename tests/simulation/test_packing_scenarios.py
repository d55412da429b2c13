"""Without spares, the remaining machines run more ranks. The cluster checks every promise."""

import pytest

from stepmark.coordinator.scheduling.packing import LAUNCH_JOIN_TIMEOUTS
from stepmark.protocol.control import Command
from stepmark.protocol.worker import WorkerLoaded
from tests.simulation import agent_node, worker_model
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings, StepError
from tests.simulation.fleet_faults import FLEET_FAULT_KINDS
from tests.simulation.notice_faults import send_notice
from tests.simulation.packing_model import RANK_BYTES, PackingModel
from tests.simulation.random_faults import FLEET_SEEDS, PACKING_SEEDS
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    find_agent,
    has_full_redundancy,
    start_cluster,
    stop_and_shut_down,
)
from tests.simulation.sweep import run_seed
from tests.simulation.violations import Violation


def start_packing_cluster(**settings):
    cluster = start_cluster(**{"workers": 4, "step_count": 150, **settings})
    model = PackingModel(cluster)
    cluster.run_until_step(8)
    return cluster, model


def run_further_steps(cluster):
    cluster.run_until_step(cluster.get_committed_step() + 8)


def destroy_agents(cluster, count):
    for host in cluster.list_hosts("agent")[-count:]:
        cluster.destroy_host(host)


def test_job_goes_down_to_half_of_its_machines_and_spreads_out_again():
    cluster, model = start_packing_cluster(workers=16)
    for lost_count, extra_count in ((3, 3), (5, 8)):
        destroy_agents(cluster, lost_count)
        run_further_steps(cluster)
        assert len(model.extra_hosts) == extra_count
    cluster.add_hosts([("agent",)] * 3)
    cluster.run_until(lambda: len(model.extra_hosts) == 5)
    for _ in range(5):
        cluster.add_hosts([("agent",)])
        cluster.run_for(FAILURE_TIMEOUT)
    cluster.run_until(lambda: not model.extra_hosts)
    assert not cluster.checker.newest.outcome
    cluster.run_to_end()
    assert len(cluster.list_events("drain")) == 2


def test_packed_rank_moves_back_to_a_machine_name_that_was_lost_twice():
    cluster, model = start_packing_cluster(step_count=1000)
    host = cluster.list_hosts("agent")[-1]
    for _ in range(2):
        cluster.cut_power(host)
        cluster.run_until(lambda: model.extra_hosts)
        run_further_steps(cluster)
        cluster.launch_id += 1
        cluster.start(host)
        cluster.run_until(lambda: not model.extra_hosts, LONG_WAIT_SECONDS)
        run_further_steps(cluster)


def test_job_waits_and_names_the_memory_if_no_machine_has_enough():
    cluster, model = start_packing_cluster()
    small, large, *others = cluster.list_hosts("agent")
    model.memory_bytes = {host.name: 2 * RANK_BYTES - 1 for host in (small, *others)}
    cluster.run_for(FAILURE_TIMEOUT)
    destroy_agents(cluster, 1)
    run_further_steps(cluster)
    assert list(model.extra_hosts) == [large]
    destroy_agents(cluster, 1)
    cluster.run_for(LONG_WAIT_SECONDS)
    status = cluster.find_leader().get_status()
    assert status.state == "waiting" and "memory for 1 rank of up to 1.00 GB" in status.message
    cluster.add_hosts([("agent",)])
    cluster.run_to_end()


def test_new_leader_fits_uneven_ranks_that_it_has_never_seen():
    cluster = start_cluster(workers=4, step_count=150)
    model = PackingModel(
        cluster, {0: RANK_BYTES, 1: 2 * RANK_BYTES, 2: RANK_BYTES, 3: 2 * RANK_BYTES}
    )
    small_rank_host, large_rank_host, *_ = cluster.list_hosts("agent")
    model.default_memory_bytes = int(3.5 * RANK_BYTES)
    run_further_steps(cluster)
    destroy_agents(cluster, 2)
    for node in cluster.list_nodes("coordinator"):
        cluster.crash_node(node)
    cluster.start(*cluster.hosts)
    run_further_steps(cluster)
    assert find_agent(cluster, 3).host.parent is small_rank_host
    assert find_agent(cluster, 2).host.parent is large_rank_host


def test_machines_that_share_a_host_share_its_memory():
    cluster, model = start_packing_cluster()
    model.shared_bytes = 10 * RANK_BYTES
    model.memory_bytes = {host.name: 100 * RANK_BYTES for host in cluster.hosts}
    destroy_agents(cluster, 1)
    run_further_steps(cluster)
    model.shared_bytes = int(3.9 * RANK_BYTES)
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.destroy_host(next(iter(model.extra_hosts)))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "memory for 1 rank" in cluster.find_leader().get_status().message
    assert not model.extra_hosts


def test_resume_on_fewer_machines_packs_once_no_more_machines_join():
    cluster, model = start_packing_cluster()
    run_further_steps(cluster)
    stop_and_shut_down(cluster)
    destroy_agents(cluster, 2)
    cluster.relaunch_job()
    cluster.run_for((LAUNCH_JOIN_TIMEOUTS - 2) * FAILURE_TIMEOUT)
    assert not model.extra_hosts
    cluster.run_to_end()
    assert len(cluster.list_events("extra_agent")) == 2


def test_changed_program_is_not_packed_by_the_peaks_of_the_old_one():
    cluster, model = start_packing_cluster()
    run_further_steps(cluster)
    stop_and_shut_down(cluster)
    destroy_agents(cluster, 1)
    cluster.relaunch_job(allowed_changes=("code",))
    cluster.run_for(2 * LAUNCH_JOIN_TIMEOUTS * FAILURE_TIMEOUT)
    assert "before a step has shown" in cluster.find_leader().get_status().message
    assert not model.extra_hosts


def test_rank_of_a_quarantined_machine_is_packed():
    cluster, model = start_packing_cluster()
    bad_host = cluster.list_hosts("agent")[1]
    cluster.step_errors.append(StepError("exit", lambda host, *_: host.name == bad_host.name))
    run_further_steps(cluster)
    assert len(model.extra_hosts) == 1 and bad_host not in model.extra_hosts
    assert bad_host.name in cluster.find_leader().get_status().quarantined


def test_extra_agent_starts_while_a_machine_is_silent_and_ends_if_it_returns():
    cluster, model = start_packing_cluster()
    links = cluster.partition_network(cluster.list_hosts("agent")[-1:])
    cluster.run_until(lambda: model.extra_hosts)
    cluster.network.partitions.remove(links)
    run_further_steps(cluster)
    assert not model.extra_hosts and not cluster.list_events("failure")


def test_machines_with_no_pack_ranks_start_no_agent():
    cluster, model = start_packing_cluster()
    model.may_pack = False
    cluster.run_for(FAILURE_TIMEOUT)
    destroy_agents(cluster, 1)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().message.endswith("there is no spare")


def test_another_machine_replaces_a_launcher_that_starts_no_agent():
    cluster, model = start_packing_cluster()
    model.ignoring_machines = {host.name for host in cluster.list_hosts("agent")[:2]}
    destroy_agents(cluster, 1)
    cluster.run_to_end()


def test_agent_that_its_launcher_restarts_is_not_replaced():
    cluster, _ = start_packing_cluster(colocated=True, storage_nodes=4)
    cluster.crash_node(cluster.hosts[3].processes["agent"])
    cluster.run_for(FAILURE_TIMEOUT)
    cluster.start(cluster.hosts[3])
    run_further_steps(cluster)
    assert not cluster.list_events("extra_agent")


@pytest.mark.parametrize("role", ["agent", "coordinator"])
def test_extra_agent_is_kept_through_a_crash(role):
    cluster, model = start_packing_cluster()
    destroy_agents(cluster, 1)
    run_further_steps(cluster)
    (extra,) = model.extra_hosts.values()
    cluster.crash_node(extra.processes["agent"] if role == "agent" else cluster.find_leader())
    run_further_steps(cluster)
    assert list(model.extra_hosts.values()) == [extra]


@pytest.mark.parametrize("setup_seconds", [0.0, 40.0])
def test_job_goes_on_after_a_notice_to_more_machines_than_it_has_spares(setup_seconds):
    cluster, model = start_packing_cluster(
        workers=10,
        spares=2,
        storage_nodes=12,
        coordinators=3,
        colocated=True,
        step_count=40,
        setup_seconds=setup_seconds,
    )
    for index in (0, 3, 4, 5, 6):
        send_notice(cluster, cluster.hosts[index])
    cluster.run_until(lambda: len(cluster.hosts) == 7)
    assert has_full_redundancy(cluster) and len(model.extra_hosts) == 3
    cluster.run_to_end()
    assert len(cluster.list_events("running")) == 2 and not cluster.list_events("failure")


def test_sigterm_to_all_machines_starts_no_agent():
    cluster, _ = start_packing_cluster(workers=6, storage_nodes=6, colocated=True)
    for host in cluster.hosts:
        cluster.send_command(Command("drain", machine=host.name, is_forced=True))
        cluster.run_for(0.04)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.outcome.state == "stopped"
    assert not cluster.list_events("extra_agent")


def test_fleet_without_spares_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in FLEET_SEEDS[:8]]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert set(FLEET_FAULT_KINDS) <= {event.name for result in results for event in result.events}


def test_new_job_survives_a_loss_before_its_first_step():
    cluster = Cluster(Settings(workers=4, setup_seconds=3.0))
    PackingModel(cluster)
    cluster.run_until(lambda: cluster.list_events("assignment"))
    destroy_agents(cluster, 1)
    cluster.run_to_end(30.0)


@pytest.mark.parametrize("has_kill", [False, True])
def test_new_job_waits_if_the_estimate_does_not_fit_or_a_worker_was_killed(has_kill):
    cluster = Cluster(Settings(workers=4, setup_seconds=3.0))
    model = PackingModel(cluster)
    model.default_memory_bytes = (3 if has_kill else 2) * RANK_BYTES
    cluster.run_until(lambda: cluster.list_events("assignment"))
    if has_kill:
        cluster.run_for(1.0)
        find_agent(cluster, 0).kill_worker(-9)
        cluster.run_until(lambda: len(cluster.list_events("assignment")) == 2)
    destroy_agents(cluster, 1)
    cluster.run_for(2 * LAUNCH_JOIN_TIMEOUTS * FAILURE_TIMEOUT)
    assert cluster.find_leader().get_status().state == "waiting" and not model.extra_hosts


def test_new_job_survives_the_loss_of_its_leaders_machine_before_its_first_checkpoint():
    options = {"checkpoint_steps": 20}
    cluster = Cluster(Settings(workers=5, storage_nodes=5, colocated=True, options=options))
    PackingModel(cluster).default_memory_bytes = 6 * RANK_BYTES
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.destroy_host(cluster.find_leader().host)
    cluster.run_to_end(30.0)


@pytest.mark.xfail(strict=True, raises=Violation, reason="peaks are checked only at an assignment")
def test_packed_ranks_whose_memory_grows_stay_within_their_machine():
    cluster, model = start_packing_cluster()
    destroy_agents(cluster, 1)
    run_further_steps(cluster)
    model.rank_bytes = dict.fromkeys(model.rank_bytes, 2 * RANK_BYTES)
    run_further_steps(cluster)


def test_job_waits_for_machines_after_a_notice_that_leaves_too_little_memory():
    cluster, model = start_packing_cluster(workers=6, storage_nodes=6, colocated=True)
    model.default_memory_bytes = int(1.5 * RANK_BYTES)
    cluster.run_for(FAILURE_TIMEOUT)
    send_notice(cluster, cluster.hosts[5])
    cluster.run_until(lambda: len(cluster.hosts) == 5)
    assert cluster.checker.newest.outcome is None


@pytest.fixture
def slow_import(monkeypatch):
    loaded = WorkerLoaded(worker_model.LOADED.environment, load_seconds=4.0)
    for module in (agent_node, worker_model):
        monkeypatch.setattr(module, "LOADED", loaded)


@pytest.mark.parametrize("lost_index", [0, 3])
def test_lost_rank_goes_to_an_agent_that_has_imported_the_job(slow_import, lost_index):
    cluster, model = start_packing_cluster()
    run_further_steps(cluster)
    hosts = cluster.list_hosts("agent")
    assert list(model.extra_hosts) == hosts[:2]
    idle = [extra.processes["agent"] for extra in model.extra_hosts.values()]
    cluster.destroy_host(hosts[lost_index])
    run_further_steps(cluster)
    assert find_agent(cluster, lost_index) in idle
    cluster.run_to_end()


def test_restarted_agent_is_awaited_although_an_idle_agent_is_ready(slow_import):
    cluster, model = start_packing_cluster(colocated=True)
    run_further_steps(cluster)
    assert model.extra_hosts
    agent = find_agent(cluster, 3)
    cluster.crash_node(agent)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.start(agent.host)
    run_further_steps(cluster)
    assert find_agent(cluster, 3).host is agent.host
    assert len(cluster.list_events("assignment")) == 2


def test_idle_agents_end_when_a_spare_joins_or_the_memory_shrinks(slow_import):
    cluster, model = start_packing_cluster()
    run_further_steps(cluster)
    first, second = model.extra_hosts
    model.memory_bytes[first.name] = 2 * RANK_BYTES - 1
    run_further_steps(cluster)
    assert list(model.extra_hosts) == [second]
    cluster.add_hosts([("agent",)])
    run_further_steps(cluster)
    assert not model.extra_hosts
    assert len(cluster.list_events("assignment")) == 1


@pytest.mark.parametrize("seed", PACKING_SEEDS[:8])
def test_random_faults_with_idle_agents(slow_import, seed):
    run_seed(seed)
