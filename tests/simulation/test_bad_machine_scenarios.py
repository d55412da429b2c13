"""A bad machine or store costs time, a bug fails the job, and frequent failures allow progress."""

import signal

import pytest

from stepmark.coordinator.recovery import failures
from stepmark.protocol.control import Command
from stepmark.protocol.timeline import decode_timeline
from stepmark.protocol.worker import WorkerLoaded
from tests.simulation.cluster import Cluster, Settings, StepError
from tests.simulation.scenario_steps import find_agent, start_cluster

CAUSES = ("exception", "input", "exit")
FAILING_STEP = 12


def get_status(cluster):
    return cluster.find_leader().get_status(include_nodes=True)


def count_stored_failures(cluster):
    return decode_timeline(cluster.checker.newest.diagnostics.timeline).count_events("failure")


def has_state(cluster, state):
    return any(status.is_leader and status.state == state for status in cluster.list_statuses())


def break_hosts(cluster, hosts, cause="exception"):
    error = StepError(cause, lambda host, _, step: host in hosts and step >= FAILING_STEP)
    cluster.step_errors.append(error)


def list_failed_machines(cluster):
    return [name for event in cluster.list_events("failure") for name in event["machines"]]


def replace_leader(cluster):
    leader = cluster.find_leader()
    cluster.destroy_host(leader.host)
    cluster.run_until(cluster.find_leader)
    return leader.host


@pytest.mark.parametrize("cause", CAUSES)
def test_rank_of_a_bad_machine_finishes_on_a_spare(cause):
    cluster = start_cluster(workers=4, spares=2)
    host = find_agent(cluster, 2).host
    break_hosts(cluster, [host], cause)
    cluster.run_to_end()
    assert list_failed_machines(cluster) == [host.name] * (2 if cause == "exit" else 1)


@pytest.mark.parametrize("cause", ["exception", "input"])
def test_three_bad_machines_and_a_bad_spare_do_not_fail_the_job(cause):
    cluster = start_cluster(workers=6, spares=4)
    hosts = [find_agent(cluster, rank).host for rank in range(6)]
    spare = next(host for host in cluster.list_hosts("agent") if host not in hosts)
    break_hosts(cluster, [*hosts[:3], spare], cause)
    cluster.run_to_end()
    assert set(list_failed_machines(cluster)) == {host.name for host in (*hosts[:3], spare)}


def test_rank_moves_when_its_worker_dies_for_the_second_time():
    cluster = start_cluster(workers=4, spares=2, step_count=60, options={"snapshot_seconds": 1.0})
    host = find_agent(cluster, 2).host
    for _ in range(4):
        host.processes["agent"].kill_worker()
        cluster.run_for(3)
    status = get_status(cluster)
    assert list_failed_machines(cluster) == [host.name] * 2
    assert (list(status.quarantined), status.failures_by_machine) == ([host.name], {host.name: 2})
    cluster.run_to_end()


@pytest.mark.parametrize("cause", CAUSES)
@pytest.mark.parametrize(("workers", "bad_count"), [(2, 1), (4, 1), (4, 2)])
@pytest.mark.parametrize("remedy", ["repair", "spare"])
def test_job_without_a_spare_waits_and_says_so(cause, workers, bad_count, remedy):
    cluster = start_cluster(workers=workers, colocated=True)
    hosts = [find_agent(cluster, rank).host for rank in range(bad_count)]
    break_hosts(cluster, hosts, cause)
    cluster.run_for(200)
    cluster.run_until(lambda: has_state(cluster, "waiting"))
    status = get_status(cluster)
    assert status.quarantined.keys() == {host.name for host in hosts}
    assert f"the quarantine of {hosts[0].name}" in status.message
    assert len(cluster.checker.newest.voters) == 3
    events = [e for e in cluster.list_events("quarantine") if e["machine"] == hosts[0].name]
    durations = [event["seconds"] for event in events]
    assert len(durations) > 2 and durations == sorted(set(durations))
    if remedy == "repair":
        cluster.step_errors.clear()
    else:
        cluster.add_hosts([("agent",)] * bad_count)
    cluster.run_to_end(200)


@pytest.mark.parametrize(("bad_count", "expected_state"), [(1, "waiting"), (3, "failed")])
def test_import_errors_fail_a_running_job_only_on_most_machines(bad_count, expected_state):
    cluster = start_cluster(workers=4)
    error = WorkerLoaded({}, "OSError: [Errno 5]")
    for agent in (find_agent(cluster, rank) for rank in range(bad_count)):
        agent.send_from_worker = lambda _, send=agent.send_from_worker: send(error)
        agent.machine.standby_is_ready = False
        agent.kill_worker()
    cluster.run_for(30)
    status = get_status(cluster)
    assert status.state == expected_state and status.message.endswith("OSError: [Errno 5]")
    cluster.add_hosts([("agent",)])
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.finished == (expected_state == "waiting")


def test_quarantine_and_counts_survive_the_leaders_machine():
    cluster = start_cluster(workers=3)
    host = find_agent(cluster, 1).host
    break_hosts(cluster, [host])
    cluster.run_until(lambda: has_state(cluster, "waiting"))
    cluster.run_for(1)
    before = get_status(cluster)
    lost_host = replace_leader(cluster)
    after = get_status(cluster)
    assert (after.message, list(after.quarantined)) == (before.message, [host.name])
    assert after.failures_by_machine == before.failures_by_machine | {lost_host.name: 1}
    assert after.counters["failure_count"] == before.failure_count + 1


def test_quarantine_ends_although_no_leader_outlasts_it():
    cluster = start_cluster(workers=3)
    break_hosts(cluster, [find_agent(cluster, 1).host])
    cluster.run_until(lambda: has_state(cluster, "waiting"))
    cluster.step_errors.clear()
    for _ in range(20):
        cluster.crash_node(leader := cluster.find_leader())
        cluster.start(leader.host)
        cluster.run_for(7)
    assert cluster.checker.newest.finished


def test_drain_of_the_leader_and_a_stop_count_as_no_failure():
    cluster = start_cluster()
    name = cluster.find_leader().host.name
    cluster.send_command(Command("drain", machine=name))
    cluster.run_until(lambda: any(name in status.drained for status in cluster.list_statuses()))
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.relaunch_job()
    cluster.run_to_end()
    assert count_stored_failures(cluster) == 0


@pytest.mark.parametrize("cause", CAUSES)
@pytest.mark.parametrize(("workers", "spares"), [(1, 1), (2, 0), (4, 0), (4, 2), (2, 5)])
@pytest.mark.parametrize("ranks", [range(1), range(2), range(40)], ids=len)
def test_bug_fails_the_job_in_three_attempts(cause, workers, spares, ranks):
    """One machine is always the first to reach the bug, by far more than a report's delay."""
    cluster = start_cluster(workers=workers, spares=spares, step_noise=0.01, step_seconds=1.0)
    find_agent(cluster, 0).host.slowness = 0.1
    cluster.step_errors.append(StepError(cause, lambda _, rank, step: rank in ranks and step == 7))
    cluster.run_until(lambda: has_state(cluster, "failed"))
    assert [event["stops_job"] for event in cluster.list_events("failure")] == [False, False, True]
    assert get_status(cluster).message.startswith("3 failures at the same step")
    assert get_status(cluster).quarantined == {}
    assert cause == "exit" or not cluster.list_events("quarantine")


def test_bug_in_more_ranks_than_an_entry_holds_fails_the_job_in_three_attempts():
    test_bug_fails_the_job_in_three_attempts("exception", 40, 1, range(40))


def test_attempts_are_counted_across_leaders_and_start_again_in_a_new_launch():
    cluster = start_cluster(workers=3)
    cluster.step_errors.append(
        StepError("exception", lambda _, rank, step: (rank, step) == (1, 13))
    )
    cluster.run_until(lambda: count_stored_failures(cluster) == 2)
    replace_leader(cluster)
    cluster.run_until(lambda: has_state(cluster, "failed"))
    causes = [event["cause"] for event in cluster.list_events("failure")]
    assert causes == ["exception", "exception", "coordinator", "exception"]
    cluster.relaunch_job()
    cluster.run_until(lambda: not cluster.checker.newest.outcome)
    cluster.run_until(lambda: has_state(cluster, "failed"))
    assert len(cluster.list_events("failure")) == len(causes) + 3


@pytest.mark.parametrize("spares", [0, 2])
def test_step_that_the_kernel_kills_on_every_machine_fails_the_job(spares):
    cluster = start_cluster(workers=3, spares=spares)
    error = StepError("exit", lambda _, rank, step: (rank, step) == (1, 13), -signal.SIGKILL)
    cluster.step_errors.append(error)
    cluster.run_until(lambda: has_state(cluster, "failed") or has_state(cluster, "waiting"))
    assert get_status(cluster).message.startswith("12 failures at the same step")


def test_crashes_at_random_that_allow_no_checkpoint_fail_the_job():
    cluster = Cluster(Settings(workers=4, step_count=1000, options={"checkpoint_steps": 1000}))
    failed_steps = set()

    def should_crash(host, rank, step):
        """Three crashes at one step would fail the job by another rule."""
        is_crashing = cluster.rng.random() < 0.02 and step not in failed_steps
        failed_steps.update([step] * is_crashing)
        return is_crashing

    cluster.step_errors.append(StepError("exit", should_crash))
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.outcome, 2000)
    assert "failures without a new checkpoint" in get_status(cluster).message


@pytest.mark.parametrize("target", ["worker", "any worker", "agent", "leader"])
def test_job_that_crashes_every_12_seconds_makes_progress(target):
    options = {"checkpoint_steps": None, "trial_restore_seconds": None}
    cluster = Cluster(Settings(4, step_count=1000, checkpoint_cost_seconds=0.026, options=options))
    cluster.run_until_step(1)
    assert round(get_status(cluster).checkpoint_interval_seconds) == 24
    host, lost_steps = find_agent(cluster, 0).host, []
    for index in range(8):
        cluster.run_for(12)
        status = get_status(cluster)
        assert status.state == "running"
        lost_steps.append(status.step - status.committed_step)
        node = cluster.find_leader() if target == "leader" else host.processes["agent"]
        node = find_agent(cluster, index % 4) if target == "any worker" else node
        node.kill_worker() if target.endswith("worker") else cluster.crash_node(node)
        cluster.start(node.host)
    assert max(lost_steps[3:]) <= 6  # Of about 28 between two crashes.


def test_status_names_failures_that_a_fixed_interval_cannot_outlast():
    cluster = Cluster(Settings(step_count=1000, options={"checkpoint_steps": 1000}))
    for _ in range(3):
        cluster.run_for(4)
        cluster.crash_node(agent := find_agent(cluster, 0))
        cluster.start(agent.host)
    cluster.run_for(4)
    assert get_status(cluster).message == "3 failures since the last checkpoint"


@pytest.mark.parametrize("first_step", [0, 4])
def test_job_waits_through_a_store_outage_of_six_minutes(first_step):
    cluster = Cluster(Settings(workers=4, spares=2))
    cluster.run_until_step(first_step)
    cluster.store_outages.append(cluster.hosts)
    for _ in range(6):
        cluster.run_for(60)
        status = get_status(cluster)
        assert (status.state, status.quarantined) == ("waiting", {})
        assert "the dataset's store" in status.message and status.message.endswith(": 503")
    cluster.store_outages.clear()
    cluster.run_to_end()
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("workers", [1, 3])
def test_store_outage_outlasts_the_limit_for_a_hang_of_all_ranks(monkeypatch, workers):
    monkeypatch.setattr(failures, "ALL_RANKS_TIMEOUT_SECONDS", 30.0)
    cluster = start_cluster(workers=workers)
    cluster.store_outages.append(cluster.hosts)
    cluster.run_for(90)
    cluster.store_outages.clear()
    cluster.run_to_end()
    assert not cluster.list_events("failure")


def test_crashes_during_a_store_outage_do_not_fail_the_job():
    cluster = start_cluster(workers=3)
    cluster.store_outages.append(cluster.hosts)
    for _ in range(4):
        cluster.run_for(3)
        find_agent(cluster, 1).kill_worker(-signal.SIGBUS)
    cluster.run_for(3)
    cluster.store_outages.clear()
    cluster.run_to_end()
    assert len(cluster.list_events("failure")) == 4


def test_kills_of_agents_during_a_store_outage_do_not_fail_the_job():
    cluster = start_cluster(workers=3)
    cluster.store_outages.append(cluster.hosts)
    for index in range(13):
        cluster.run_for(3)
        cluster.crash_node(agent := find_agent(cluster, index % 3))
        cluster.start(agent.host)
    cluster.run_for(3)
    cluster.store_outages.clear()
    cluster.run_to_end()
    assert len(cluster.list_events("failure")) == 13


def test_only_machine_that_cannot_reach_the_store_is_replaced():
    cluster = start_cluster(workers=4, spares=1)
    host = find_agent(cluster, 1).host
    cluster.store_outages.append([host])
    cluster.run_for(10)
    assert f"store on {host.name}: 503" in get_status(cluster).message
    cluster.run_to_end()
    assert list_failed_machines(cluster) == [host.name]
