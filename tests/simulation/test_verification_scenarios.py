"""Reference digests, the step after a stop's snapshot, and the trial restore."""

from functools import partial

import pytest
from msgspec.structs import replace

from stepmark.coordinator.scheduling.trial import TRIAL_STEPS, TrialPhase
from stepmark.protocol.agent import Snapshot
from stepmark.protocol.control import Command
from tests.simulation import worker_model
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import assert_no_commit, find_agent, start_cluster
from tests.simulation.worker_model import WorkerProcess


def get_machine(cluster, rank):
    return cluster.sessions[max(cluster.sessions)][rank]._machine


def hang_after_next_snapshot(cluster, rank):
    session = cluster.sessions[max(cluster.sessions)][rank]
    take_snapshot = session._take_snapshot

    def take_snapshot_and_hang(action):
        take_snapshot(action)
        session.worker.hangs_in_next_step = True

    session._take_snapshot = take_snapshot_and_hang
    cluster.run_until(lambda: session.worker.hangs_in_next_step)
    return get_machine(cluster, rank).pending.step


def start_stop(**options):
    cluster = Cluster(Settings(options={"checkpoint_steps": 100, **options}))
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.run_for(1.0)
    cluster.send_command(Command("stop"))
    return cluster


def test_manifest_waits_for_the_step_after_its_boundary():
    cluster = start_cluster(options={"step_timeout": 1000.0})
    step = hang_after_next_snapshot(cluster, 1)
    assert_no_commit(cluster)
    worker = find_agent(cluster, 1).worker
    worker.hangs_in_next_step = False
    worker.wake()
    cluster.run_until_step(step)
    assert cluster.checker.newest.checkpoints[-1].is_verified
    assert not cluster.list_events("abort")


@pytest.mark.parametrize("fault", [None, "hang", "crash"])
def test_stop_commits_its_snapshot_and_marks_it_if_the_next_step_does_not_end(fault):
    cluster = start_stop()
    if fault:
        hang_after_next_snapshot(cluster, 1)
    cluster.run_until(lambda: get_machine(cluster, 1).pending)
    step = get_machine(cluster, 1).pending.step
    if fault == "crash":
        find_agent(cluster, 1).kill_worker()
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    [checkpoint] = cluster.checker.newest.checkpoints
    assert cluster.checker.newest.outcome.state == "stopped"
    assert (checkpoint.step, checkpoint.is_verified) == (step, fault is None)
    cluster.relaunch_job()
    cluster.run_to_end()


def test_stop_is_verified_although_every_step_outlasts_the_timeout(monkeypatch):
    monkeypatch.setattr(worker_model, "Snapshot", partial(Snapshot, work_seconds=10.0))
    cluster = Cluster(
        Settings(step_seconds=10.0, step_noise=0.0, options={"checkpoint_steps": 100})
    )
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.checkpoints[-1].is_verified


def test_hung_step_after_a_held_snapshot_times_out_although_the_drain_is_suspended():
    cluster = Cluster(Settings(spares=1, options={"checkpoint_steps": 100}))
    cluster.run_until(lambda: cluster.list_events("running"))
    hosts = [find_agent(cluster, rank).host for rank in range(2)]
    [spare] = set(cluster.list_hosts("agent")) - set(hosts)
    cluster.send_command(Command("drain", machine=hosts[0].name))
    step = hang_after_next_snapshot(cluster, 1)
    cluster.destroy_host(spare)
    cluster.run_to_end()
    assert list(cluster.checker.start_steps.values()) == [0, step]


def start_long_job(step_count=200, seed=0, **options):
    options = {"trial_restore_seconds": 15.0, **options}
    return Cluster(Settings(step_count=step_count, step_seconds=0.2, options=options), seed)


def run_until_trial_phase(cluster, phase):
    cluster.run_until(lambda: cluster.list_events("running"))
    trial = cluster.find_leader().machine.leader.group.trial
    cluster.run_until(lambda: trial.phase is phase)


@pytest.mark.parametrize("checkpoint_steps", [None, 1, 1000])
def test_long_job_repeats_about_thirty_steps_once_and_counts_no_failure(checkpoint_steps):
    cluster = start_long_job(300, checkpoint_steps=checkpoint_steps)
    cluster.run_to_end(timeout=300.0)
    [trial] = cluster.list_events("trial")
    assert abs(trial["step"] - trial["restored_step"] - TRIAL_STEPS) <= 3
    assert cluster.checker.start_steps == {1: 0, 2: cluster.checker.newest.launch.trial_step}
    assert not cluster.list_events("failure")


def test_snapshot_with_a_new_omission_repeats_the_trial_once(monkeypatch):
    def create_snapshot(generation, attempt, step, **fields):
        needs_trial = cluster.checker.start_steps[generation] < 250 <= step
        return Snapshot(generation, attempt, step, needs_trial=needs_trial, **fields)

    monkeypatch.setattr(worker_model, "Snapshot", create_snapshot)
    cluster = start_long_job(500, checkpoint_steps=10)
    cluster.run_to_end(timeout=300.0)
    first, second = cluster.list_events("trial")
    assert first["restored_step"] < 250 <= second["restored_step"] < 270
    assert cluster.checker.newest.launch.trial_step == second["restored_step"]
    assert not cluster.list_events("failure")


def test_job_of_unknown_length_has_a_trial(monkeypatch):
    read_progress = WorkerProcess.read_progress
    monkeypatch.setattr(
        WorkerProcess, "read_progress", lambda worker: replace(read_progress(worker), step_count=0)
    )
    cluster = start_long_job()
    cluster.run_to_end()
    assert len(cluster.list_events("trial")) == 1


@pytest.mark.parametrize(
    "options", [{"step_count": 100}, {"trial_restore_seconds": None}, {"replay_check": False}]
)
def test_short_job_or_one_that_turns_it_off_has_no_trial(options):
    cluster = start_long_job(**options)
    cluster.run_to_end()
    assert cluster.checker.start_steps == {1: 0}


@pytest.mark.parametrize("phase", list(TrialPhase)[1:])
def test_stop_during_the_trial_loses_at_most_the_reference_step(phase):
    cluster = start_long_job()
    run_until_trial_phase(cluster, phase)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.get_committed_step() == cluster.sessions[1][0]._machine.step
    assert cluster.checker.newest.launch.trial_step is None
    cluster.relaunch_job()
    cluster.run_to_end()
