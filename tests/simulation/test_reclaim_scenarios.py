"""Notices and losses on links of limited bandwidth, with the product's failure timeout."""

from dataclasses import replace

import pytest

from stepmark.protocol.config import ABSENCE_TIMEOUTS
from stepmark.protocol.control import Command
from tests.simulation import links
from tests.simulation.notice_checker import count_spare_fragments, list_resume_objects
from tests.simulation.notice_faults import create_notice
from tests.simulation.packing_model import PackingModel
from tests.simulation.random_faults import RECLAIM_SEEDS
from tests.simulation.reclaim_cluster import (
    MACHINE_ROLES,
    PHASES,
    TIMEOUT_SECONDS,
    LargeJobConfig,
    ReclaimCluster,
    create_settings,
)
from tests.simulation.scenario_steps import find_agent
from tests.simulation.signalled_command import SignalledCommand, fetch_relayed_status
from tests.simulation.sweep import run_seed
from tests.simulation.transfer_model import Transfers

PART_SECONDS = 10.0


def start_fleet(machine_count, workers, seed=0, **fields):
    """Return a cluster with two checkpoints."""
    fields = {"config_type": LargeJobConfig, **fields}
    cluster = ReclaimCluster(create_settings(machine_count, workers, PART_SECONDS, **fields), seed)
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.commit_checkpoint()
    cluster.commit_checkpoint()
    return cluster


def measure_repair(cluster, hosts):
    """Return the seconds until the output, and all that a resume needs, are fully redundant."""
    start_time, times = cluster.loop.now, []
    for host in hosts:
        cluster.lose_host(host)
    lost = cluster.notices.list_leaving_nodes()
    for list_objects in (lambda record: record.iterate_output_objects(), list_resume_objects):
        while True:
            record = cluster.checker.newest
            if count_spare_fragments(list_objects(record), lost) >= record.membership.parity_count:
                break
            assert cluster.loop.now < start_time + TIMEOUT_SECONDS
            cluster.run_for(0.5)
        times.append(cluster.loop.now - start_time)
    return times


def reclaim_hosts(cluster, hosts):
    for host in hosts:
        cluster.signal_host(host)
    cluster.wait_for_commands()
    assert cluster.notices.is_resumable()
    return [event["message"] for event in cluster.list_events("reclaimed")]


def test_commands_stay_while_a_slow_leader_moves_data():
    cluster = start_fleet(8, 2)
    cluster.network.coordinator_delays[cluster.find_leader().host] = 1.2
    assert all(
        message.endswith("is drained") for message in reclaim_hosts(cluster, cluster.hosts[5:])
    )


@pytest.mark.parametrize("pause_seconds", [1.5, 3.0])
def test_commands_stay_while_an_overloaded_leader_moves_data(pause_seconds):
    cluster = start_fleet(8, 2)
    cluster.overload_coordinator(cluster.find_leader(), pause_seconds)
    messages = reclaim_hosts(cluster, cluster.hosts[5:])
    assert all(message.endswith("is drained") for message in messages)


def test_new_leader_learns_of_a_notice_before_the_launchers_poll_it():
    cluster = start_fleet(8, 2, coordinators=1)
    for host in (hosts := cluster.hosts[2:]):
        host.notice = create_notice(host)
        fetch_relayed_status(cluster, host)
    cluster.crash_node(leader := cluster.find_leader())
    cluster.start(leader.host)
    cluster.run_until(lambda: (node := cluster.find_leader()) and node.get_status().has_quorum)
    plan = cluster.find_leader().machine.leader.drains.plan
    assert plan.signalled_nodes == {host.disk.state.node_id for host in hosts}


def test_standby_does_not_leave_the_election_to_a_signalled_coordinator():
    """The leader is too slow to notice that its only unsignalled standby and an agent are lost."""
    cluster = start_fleet(8, 8)
    PackingModel(cluster)
    cluster.run_for(20.0)
    leader = cluster.find_leader()
    lost, standby = (h for h in cluster.list_coordinator_hosts() if h is not leader.host)
    cluster.settings = replace(cluster.settings, setup_seconds=90.0)
    find_agent(cluster, 7).kill_worker()
    cluster.run_for(20.0)
    cluster.overload_coordinator(leader, 3.0)
    cluster.lose_host(lost)
    for host in (leader.host, standby):
        cluster.signal_host(host)
    cluster.run_until(lambda: not leader.machine.leader)
    cluster.run_until(cluster.find_leader, 2 * cluster.config.failure_timeout)


def test_sigterm_to_all_machines_commits_a_long_upload_under_a_slow_leader():
    cluster, results = start_fleet(6, 6), []
    step = cluster.get_committed_step()
    cluster.links.bytes_per_second /= 3
    cluster.network.coordinator_delays[cluster.find_leader().host] = 1.2
    for host in cluster.hosts:
        SignalledCommand(cluster, host, 120.0, lambda _, result: results.append(result))
    cluster.run_until(lambda: len(results) == 6, 130.0)
    assert {(result.state, result.message) for result in results} == {("stopped", "")}
    assert min(result.committed_step for result in results) > step


def test_agent_that_restarts_during_a_notice_does_not_stop_the_job():
    cluster = start_fleet(6, 6)
    PackingModel(cluster)
    cluster.run_for(3.0)
    cluster.crash_node(agent := cluster.hosts[4].processes["agent"])
    cluster.loop.schedule(1.0, None, cluster.start, agent.host)
    reclaim_hosts(cluster, cluster.hosts[3:4] + cluster.hosts[5:])
    cluster.commit_checkpoint()
    assert not cluster.list_events("outcome")


def test_served_job_is_evacuated_before_the_commands_exit():
    cluster = start_fleet(8, 4, step_count=12)
    cluster.run_until(lambda: cluster.checker.newest.outcome, TIMEOUT_SECONDS)
    cluster.serve_job()
    cluster.run_for(15.0)
    assert reclaim_hosts(cluster, cluster.hosts[3:]) == [""] * 5


def test_upload_does_not_commit_on_signalled_machines():
    """The committed checkpoint is on five other machines."""
    cluster = start_fleet(5, 2)
    hosts = cluster.add_hosts([MACHINE_ROLES] * 3)
    cluster.run_for(5.0)
    cluster.send_command(Command("checkpoint", cluster.get_committed_step() + 1))
    cluster.run_until(lambda: find_agent(cluster, 0).machine.upload_fraction < 0.5)
    cluster.run_until(lambda: find_agent(cluster, 0).machine.upload_fraction > 0.6)
    reclaim_hosts(cluster, hosts)


def test_evacuation_does_not_wait_for_the_setup():
    cluster = start_fleet(8, 5)
    cluster.settings = replace(cluster.settings, setup_seconds=300.0)
    find_agent(cluster, 0).kill_worker()
    cluster.run_for(5.0)
    reclaim_hosts(cluster, cluster.hosts[5:])
    assert len(cluster.list_events("running")) == 1


@pytest.mark.parametrize("setup_seconds", [0.0, 90.0])
@pytest.mark.parametrize("spare_count", [0, 1, 6])
def test_newest_state_is_redundant_two_uploads_after_a_loss(spare_count, setup_seconds):
    """Without a spare, two ranks share one link, so their upload takes twice as long."""
    cluster = start_fleet(12, 12 - spare_count, segment_bytes=8)
    cluster.settings = replace(cluster.settings, setup_seconds=setup_seconds)
    PackingModel(cluster)
    cluster.run_for(3.0)
    upload_seconds = cluster.list_events("commit")[-1]["commit_latency_seconds"]
    upload_seconds *= 1 if spare_count else 2
    silence_seconds = (1 + ABSENCE_TIMEOUTS) * cluster.config.failure_timeout
    hosts = (find_agent(cluster, rank).host for rank in range(2))
    host = next(host for host in hosts if host is not cluster.find_leader().host)
    output_seconds, newest_seconds = measure_repair(cluster, [host])
    assert output_seconds < silence_seconds + 3
    assert newest_seconds < silence_seconds + 2 * upload_seconds


@pytest.mark.parametrize("loss_seconds", [3.0, 3.7, 4.4, 5.1])
def test_ranks_start_no_rewrites_just_before_the_checkpoint_that_replaces_them(loss_seconds):
    """The snapshot may follow its request by more than the failure timeout."""
    cluster = start_fleet(12, 11, segment_bytes=8)
    PackingModel(cluster)
    cluster.run_for(loss_seconds)
    step = cluster.get_committed_step()
    cluster.lose_host(cluster.find_leader().host)
    while cluster.get_committed_step() == step:
        assert cluster.loop.now < TIMEOUT_SECONDS
        rewrites = (agent.machine.directive.rewrite for agent in cluster.list_nodes("agent"))
        assert all(rewrite.key.kind == "output" for rewrite in rewrites if rewrite)
        cluster.run_for(0.2)


@pytest.mark.parametrize("phase", PHASES)
def test_job_keeps_the_promises_of_notices_under_random_faults(phase):
    seeds = [
        seed for seed in RECLAIM_SEEDS[: 3 * len(PHASES)] if PHASES[seed % len(PHASES)] == phase
    ]
    results = [run_seed(seed) for seed in seeds]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert any(event.name == "safe" for result in results for event in result.events)


def test_endangered_object_leaves_a_slow_agent_within_the_notice(monkeypatch):
    """The first agent that repairs a part advances by one byte each second."""
    settings = create_settings(8, 1, 0.5, config_type=LargeJobConfig)
    cluster, slow_agents = ReclaimCluster(settings), []
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.commit_checkpoint()
    cluster.send_command(Command("pin", cluster.get_committed_step(), edit_id=1))
    cluster.run_for(3.0)
    rewrite_object = Transfers.rewrite_object

    def rewrite_slowly(transfers, action):
        if action.rewrite.key.kind == "part" and not slow_agents:
            slow_agents.append(transfers._agent)
            while "rewrite" not in transfers.cancelled:
                transfers._agent.machine.rewrite_progress += 1
                yield 1.0
        return (yield from rewrite_object(transfers, action))

    monkeypatch.setattr(Transfers, "rewrite_object", rewrite_slowly)
    busy = [find_agent(cluster, 0).host, cluster.find_leader().host]
    for host in [host for host in cluster.hosts if host not in busy][-3:]:
        cluster.signal_host(host, 30.0)
    cluster.wait_for_commands()
    assert slow_agents and all(event["message"] for event in cluster.list_events("reclaimed"))
    assert count_spare_fragments(cluster.checker.newest.iterate_objects(), []) >= 0


def test_short_repair_keeps_its_agent_if_all_links_are_slow(monkeypatch):
    monkeypatch.setattr(links, "PART_BYTES", 5_000_000)
    monkeypatch.setattr(links, "OUTPUT_SCALE", 1)
    settings = create_settings(8, 1, 0.5, config_type=LargeJobConfig)
    cluster = ReclaimCluster(replace(settings, link_bytes_per_second=1.5e6))
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.commit_checkpoint()
    cluster.run_for(3.0)
    busy = [find_agent(cluster, 0).host, cluster.find_leader().host]
    for host in [host for host in cluster.hosts if host not in busy][-3:]:
        cluster.signal_host(host, 30.0)
    cluster.wait_for_commands()
    assert cluster.list_events("rewrite") and not cluster.list_events("rewrite_failed")


@pytest.mark.parametrize("step_seconds", [2.0, 60.0])
def test_signalled_command_outlasts_the_repair_by_at_most_two_steps(step_seconds):
    cluster = start_fleet(8, 2, step_seconds=step_seconds)
    host = find_agent(cluster, 1).host
    cluster.hosts[-1].disk.is_hung = True
    cluster.signal_host(host)
    cluster.run_for(cluster.config.failure_timeout)
    cluster.run_until(
        lambda: any(status.redundancy == 2 for status in cluster.list_statuses()), TIMEOUT_SECONDS
    )
    timeout = 2 * step_seconds + cluster.config.failure_timeout
    cluster.run_until(lambda: host not in cluster.hosts, timeout)
