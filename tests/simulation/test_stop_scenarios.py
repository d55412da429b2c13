"""A stop or a drain takes effect in bounded time, or shows as `waiting`, which ends a launcher."""

import pytest

from stepmark.protocol.control import Command
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    find_agent,
    list_holders,
    start_cluster,
)
from tests.simulation.worker_model import Session

STEP_SECONDS = 20.0


def get_status(cluster):
    return cluster.find_leader().get_status()


def set_disks_full(cluster, is_full):
    for host in cluster.list_hosts("storage"):
        host.disk.is_full = is_full


def start_long_evaluation(monkeypatch):
    """Return a cluster whose ranks call collectives after the loop while durations is not empty."""
    run_collective, durations = Session._run_collective, [0.1]

    def run_evaluation(session, *arguments):
        if session.worker.read_progress().activity == "finishing":
            while (yield from run_collective(session, len(durations))):
                yield from session._wait_until(lambda _: False, 0.1)
        return (yield from run_collective(session, *arguments))

    monkeypatch.setattr(Session, "_run_collective", run_evaluation)
    cluster = start_cluster(step_count=6, spares=1)
    cluster.run_until_step(6)
    cluster.run_for(LONG_WAIT_SECONDS)
    return cluster, durations


def test_stop_before_the_last_report_of_a_restore_keeps_the_checkpoint_and_resumes_exactly():
    cluster = start_cluster(step_count=40)
    agents, leader = [find_agent(cluster, rank) for rank in range(2)], cluster.find_leader()
    agents[0].kill_worker()
    cluster.run_until(lambda: len(cluster.list_events("assignment")) == 2)
    committed_step = cluster.get_committed_step()
    cluster.network.filters.append(
        lambda source, target, _: source.host is agents[1].host and target is leader
    )
    cluster.run_until(
        lambda: (
            (report := leader.machine.leader.group.reports[0]).progress.step > committed_step
            and report.progress.generation == leader.machine.leader.generation
        )
    )
    assert len(cluster.list_events("running")) == 1
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome, FAILURE_TIMEOUT)
    assert cluster.checker.newest.outcome.state == "stopped"
    assert cluster.get_committed_step() == committed_step
    cluster.network.filters.clear()
    cluster.relaunch_job()
    cluster.run_to_end()
    assert cluster.list_events("running")[-1]["step"] == committed_step


def test_stop_interrupts_the_code_after_the_loop(monkeypatch):
    cluster, durations = start_long_evaluation(monkeypatch)
    for _ in range(2):  # The second launch takes no checkpoint of its own.
        cluster.send_command(Command("stop"))
        cluster.run_until(lambda: cluster.checker.newest.outcome, 2 * FAILURE_TIMEOUT)
        assert (cluster.checker.newest.outcome.state, cluster.get_committed_step()) == (
            "stopped",
            6,
        )
        cluster.relaunch_job()
        cluster.run_for(LONG_WAIT_SECONDS)
    durations.clear()
    cluster.run_to_end()


def test_job_that_returns_just_after_a_stop_finishes(monkeypatch):
    cluster, durations = start_long_evaluation(monkeypatch)
    cluster.send_command(Command("stop"))
    cluster.run_for(FAILURE_TIMEOUT / 4)
    durations.clear()
    cluster.run_to_end()


def test_drain_interrupts_the_code_after_the_loop(monkeypatch):
    cluster, durations = start_long_evaluation(monkeypatch)
    machine = find_agent(cluster, 0).host.name
    cluster.send_command(Command("drain", machine=machine))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_status(cluster).drained == (machine,)
    durations.clear()
    cluster.run_to_end()
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("action", ["stop", "drain", None])
def test_job_shows_as_waiting_while_a_checkpoint_that_it_needs_aborts(action):
    cluster = start_cluster(step_count=100, spares=1)
    set_disks_full(cluster, True)
    cluster.run_until(lambda: len(cluster.list_events("abort")) >= 4)
    assert get_status(cluster).state == "running"  # The steps go on.
    if action:
        cluster.send_command(Command(action, machine=find_agent(cluster, 0).host.name))
    cluster.run_until(lambda: get_status(cluster).state == "waiting", 15.0 if action else 60.0)
    for _ in range(50):
        cluster.run_for(0.5)
        assert get_status(cluster).state == "waiting"
    assert "aborted" in get_status(cluster).message
    set_disks_full(cluster, False)
    committed_step = cluster.get_committed_step()
    cluster.run_until_step(committed_step + 1)


def test_stop_shows_as_waiting_without_enough_failure_domains():
    cluster = start_cluster(step_count=1000)
    for host in cluster.list_hosts("storage")[:2]:
        cluster.destroy_host(host)
        cluster.run_for(LONG_WAIT_SECONDS)
    cluster.send_command(Command("stop"))
    cluster.run_for(FAILURE_TIMEOUT)
    assert get_status(cluster).state == "waiting"


def test_stop_with_long_steps_and_one_abort_never_shows_as_waiting():
    options = {"checkpoint_steps": 100, "step_timeout": 1000.0}
    cluster = Cluster(Settings(step_seconds=STEP_SECONDS, options=options))
    cluster.run_until(lambda: cluster.list_events("running"))
    set_disks_full(cluster, True)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.list_events("abort"))
    set_disks_full(cluster, False)
    while not cluster.checker.newest.outcome:
        assert get_status(cluster).state == "running"
        cluster.run_for(0.5)
    assert cluster.get_committed_step() > 0


def stop_after_the_collective_of_step_2(monkeypatch):
    """Return the committed step of a job whose steps compute after their collective."""
    run_step = Session._run_step

    def run_step_and_compute(session):
        yield from run_step(session)
        yield from session._wait_until(lambda _: False, STEP_SECONDS)

    monkeypatch.setattr(Session, "_run_step", run_step_and_compute)
    cluster = Cluster(Settings(step_seconds=0.01, options={"checkpoint_steps": 100}))
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.run_for(1.1 * STEP_SECONDS)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome, 3 * STEP_SECONDS)
    return cluster.get_committed_step()


def test_stop_takes_at_most_three_steps(monkeypatch):
    assert stop_after_the_collective_of_step_2(monkeypatch) in (2, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop_takes_three_steps")
def test_stop_takes_two_steps_if_the_collective_comes_first(monkeypatch):
    assert stop_after_the_collective_of_step_2(monkeypatch) == 2


def test_stop_ends_while_all_ranks_hang():
    cluster = start_cluster(step_count=1000)
    for rank in range(cluster.settings.workers):
        find_agent(cluster, rank).worker.hangs_in_next_step = True
    cluster.run_for(2.0)
    cluster.send_command(Command("stop"))
    cluster.run_for(60 * FAILURE_TIMEOUT)
    assert get_status(cluster).state == "stopped"


def test_stop_waits_while_a_rank_computes_and_then_commits_the_local_snapshots():
    options = {"checkpoint_steps": 1000, "snapshot_seconds": 0.5, "trial_restore_seconds": None}
    cluster = Cluster(Settings(step_count=40, options=options))
    cluster.run_until(lambda: len(cluster.list_events("snapshot")) >= 3)
    agents = cluster.list_nodes("agent")
    for agent in agents:
        agent.worker.hangs_in_next_step = True
    agents[0].machine.idle_seconds = 0.0
    cluster.run_for(2.0)
    cluster.send_command(Command("stop"))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert get_status(cluster).state == "running"
    agents[0].machine.idle_seconds = LONG_WAIT_SECONDS
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.get_committed_step() >= cluster.list_events("snapshot")[-1]["step"]
    cluster.relaunch_job()
    cluster.run_to_end()


def test_status_says_that_the_data_of_a_terminating_machine_cannot_be_moved():
    cluster = start_cluster(step_count=1000, storage_nodes=4)
    [part, *_] = cluster.checker.newest.checkpoints[-1].parts
    _, host = list_holders(cluster, part.base)[0]
    set_disks_full(cluster, True)
    cluster.send_command(Command("drain", machine=host.name, is_forced=True))
    cluster.run_for(LONG_WAIT_SECONDS)
    assert "accept fragments" in get_status(cluster).drain_error
    set_disks_full(cluster, False)
    cluster.run_until(lambda: not get_status(cluster).draining)
    assert get_status(cluster).drain_error == ""


def test_successor_confirms_its_outcome_to_the_client_after_losing_its_quorum():
    cluster = start_cluster(step_count=1000)
    cluster.cut_power(cluster.find_leader().host)
    cluster.send_command(Command("stop", client_id=7))
    cluster.run_until(lambda: any(s.state == "stopped" for s in cluster.list_statuses()))
    successor = cluster.find_leader()
    for node in cluster.list_nodes("storage"):
        node.kill()
    cluster.run_for(LONG_WAIT_SECONDS)
    status = successor.get_status()
    assert (status.state, status.has_quorum) == ("stopped", False)
    assert status.confirmed_client_ids == (7,)


def test_outcome_is_not_confirmed_to_a_client_whose_command_follows_the_proposal():
    cluster = start_cluster(step_count=1000)
    machine = cluster.find_leader().machine
    cluster.send_command(Command("stop", client_id=7))
    cluster.run_until(lambda: machine.leader._outcome)
    assert get_status(cluster).confirmed_client_ids == ()  # It is not yet committed.
    machine.handle_message(machine._clock, Command("stop", client_id=8))
    cluster.run_until(lambda: get_status(cluster).state == "stopped")
    assert get_status(cluster).confirmed_client_ids == (7,)


def test_stop_during_a_failover_commits_or_reports_the_completed_steps():
    cluster = start_cluster(step_count=1000)
    committed_step = cluster.get_committed_step()
    cluster.run_until(lambda: get_status(cluster).step >= committed_step + 3)
    reached_step = get_status(cluster).step
    cluster.crash_node(cluster.find_leader())
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(1)
    assert get_status(cluster).step >= reached_step


@pytest.mark.parametrize("has_recovered", [False, True])
def test_stop_reports_the_steps_of_a_failed_rank_until_the_recovery_ends(has_recovered):
    options = {"checkpoint_steps": 100}
    cluster = Cluster(Settings(step_count=1000, spares=int(has_recovered), options=options))
    cluster.run_until(lambda: any(status.step >= 30 for status in cluster.list_statuses()))
    cluster.destroy_host(find_agent(cluster, 0).host)
    cluster.run_until(lambda: cluster.list_events("failure"))
    cluster.run_until(lambda: len(cluster.list_events("running")) > has_recovered)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(1)
    status = get_status(cluster)
    assert status.committed_step < 29
    assert status.step == status.committed_step if has_recovered else status.step >= 30
