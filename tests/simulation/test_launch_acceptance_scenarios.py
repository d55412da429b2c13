"""A launch accepts only what its record names, and a refused one leaves the job as it was."""

import pytest

from stepmark.protocol.agent import Failure
from stepmark.protocol.control import Command
from stepmark.protocol.fingerprint import LIBRARY_MISMATCH
from stepmark.protocol.worker import WorkerLoaded
from tests.simulation import worker_model
from tests.simulation.cluster import StepError
from tests.simulation.scenario_steps import (
    drop_writes_to,
    find_agent,
    heal_network,
    list_holders,
    start_cluster,
    stop_and_shut_down,
)
from tests.simulation.test_launch_requirement_scenarios import (
    find_spare,
    get_refused_spares,
    load_on_host,
)
from tests.simulation.test_launch_scenarios import set_environment


def wait_for_final_status(cluster):
    def get_final_status():
        status = (leader := cluster.find_leader()) and leader.get_status()
        return status if status and status.state in ("finished", "stopped", "failed") else None

    cluster.run_until(get_final_status)
    return get_final_status()


def delete_first_segment(cluster, rank):
    cluster.checker.accepts_lost_output = True
    for fragment, host in list_holders(cluster, cluster.checker.newest.outputs[rank][0].stored):
        cluster.delete_fragments(host.disk, [fragment])


def accept_loss_of_rank_0():
    cluster = start_cluster(segment_bytes=1, step_count=14)
    stop_and_shut_down(cluster)
    delete_first_segment(cluster, 0)
    cluster.relaunch_job(accept_lost_output=True)
    cluster.run_until_step(cluster.get_committed_step() + 1)
    return cluster


def test_accepted_loss_needs_no_option_in_the_next_launch():
    cluster = accept_loss_of_rank_0()
    cluster.relaunch_job(accept_lost_output=False)
    assert wait_for_final_status(cluster).state == "finished"


@pytest.mark.parametrize("is_requeued", [False, True])
def test_second_loss_fails_the_job_until_it_is_accepted(is_requeued):
    cluster = accept_loss_of_rank_0()
    delete_first_segment(cluster, 1)
    if is_requeued:
        cluster.relaunch_job(accept_lost_output=False)
    status = wait_for_final_status(cluster)
    assert status.state == "failed" and "the output of rank 1, bytes 0 to" in status.message
    cluster.relaunch_job(accept_lost_output=True)
    cluster.run_to_end()


def refuse_dataset(session):
    session._send(Failure(session._generation, "fatal", 0, "dataset differs"))
    while True:
        yield


def test_refused_launch_does_not_lift_a_failed_replay_check():
    cluster = start_cluster()
    generation = cluster.checker.newest.version.generation
    find_agent(cluster, 1).send_from_worker(Failure(generation, "replay", 4, "step 4 differs", 1))
    assert wait_for_final_status(cluster).state == "failed"
    cluster.relaunch_job(allowed_changes=("replay",), workers=3)
    assert "--workers 3" in wait_for_final_status(cluster).message
    cluster.relaunch_job(allowed_changes=(), workers=2)
    assert "step 4 differs" in wait_for_final_status(cluster).message


@pytest.mark.parametrize("difference", ["--workers 3", "code is other", "dataset"])
def test_refused_launch_leaves_the_job_and_its_archive_finished(monkeypatch, difference):
    cluster = start_cluster(step_count=8, options={"archive_destination": "archive"})
    assert wait_for_final_status(cluster).state == "finished"
    finished_launch_id = cluster.launch_id
    if difference == "code is other":
        set_environment(monkeypatch, code="other")
    elif difference == "dataset":
        monkeypatch.setattr(worker_model.Session, "_restore_snapshot", refuse_dataset)
    cluster.relaunch_job(workers=3 if difference == "--workers 3" else 2)
    status = wait_for_final_status(cluster)
    assert status.state == "failed" and difference in status.message
    for record in (cluster.checker.newest, cluster.archive_store.record):
        assert record.finished and record.outcome.state == "finished"

    for host in cluster.hosts:
        host.has_target = False
    cluster.relaunch_job()
    status = wait_for_final_status(cluster)
    assert (status.state, status.finished_launch_ids) == ("finished", (finished_launch_id,))


@pytest.mark.parametrize("stored_libraries", [{}, {"library:model": "1.0"}])
def test_spare_with_another_library_is_named_in_a_resumed_job(monkeypatch, stored_libraries):
    set_environment(monkeypatch, code="simulated", **stored_libraries)
    cluster = start_cluster(step_count=60, spares=1)
    host = find_spare(cluster).host
    set_environment(monkeypatch, code="simulated", **{"library:model": "1.0"})
    load_on_host(monkeypatch, host, WorkerLoaded({"code": "simulated", "library:model": "1.1"}))
    cluster.relaunch_job()
    cluster.run_until(lambda: get_refused_spares(cluster))
    [(name, reason)] = get_refused_spares(cluster).items()
    assert name.startswith(host.name) and ": model is 1.1, expected 1.0 (install" in reason
    cluster.run_to_end()


def test_commit_of_local_snapshots_drops_the_previous_outcome_and_reopens_the_archive():
    cluster = start_cluster(step_count=60, options={"archive_destination": "archive"})
    cluster.send_command(Command("stop"))
    step = wait_for_final_status(cluster).committed_step
    cluster.relaunch_job(checkpoint_steps=100, snapshot_seconds=0.1)
    cluster.run_until(lambda: len(cluster.list_events("assignment")) == 2)
    drop_writes_to(cluster, cluster.hosts)
    cluster.run_until(lambda: cluster.list_events("snapshot"))
    cluster.crash_node(cluster.find_leader())
    cluster.run_for(0.2)
    heal_network(cluster)
    assert cluster.checker.newest.launch.cleared_outcome and cluster.checker.newest.archive.is_final
    cluster.run_until_step(step + 1)
    record = cluster.checker.newest
    assert cluster.list_events("commit")[-1]["on_demand"]
    assert record.launch.cleared_outcome is None and not record.archive.is_final


@pytest.mark.parametrize("upgraded_count", [1, 3])
def test_machine_whose_libraries_differ_from_the_checkpoint_gives_its_rank_to_a_spare(
    upgraded_count,
):
    cluster = start_cluster(step_count=60, spares=1)
    stop_and_shut_down(cluster)
    hosts = []

    def is_upgraded(host, rank, step):
        if host not in hosts and len(hosts) < upgraded_count:
            hosts.append(host)
        return host in hosts

    cluster.step_errors.append(StepError("fatal", is_upgraded, error_type=LIBRARY_MISMATCH))
    cluster.relaunch_job()
    if upgraded_count == 3:
        status = wait_for_final_status(cluster)
        assert status.state == "failed" and LIBRARY_MISMATCH in status.message
        return
    cluster.run_until_step(30)
    [(name, reason)] = get_refused_spares(cluster).items()
    assert name.startswith(hosts[0].name) and LIBRARY_MISMATCH in reason
    cluster.crash_node(cluster.find_leader())
    cluster.run_to_end()


@pytest.mark.parametrize("completed_count", [0, 1])
@pytest.mark.parametrize("cause", ["fatal", "exception"])
def test_launch_is_accepted_only_once_it_has_completed_a_step(cause, completed_count):
    cluster = start_cluster(step_count=60, options={"archive_destination": "archive"})
    cluster.send_command(Command("stop"))
    step = wait_for_final_status(cluster).committed_step + completed_count
    expected_files = dict(cluster.archive_store.files)
    cluster.step_errors.append(StepError(cause, lambda _host, _rank, current: current == step))
    cluster.relaunch_job()
    assert wait_for_final_status(cluster).state == "failed"
    assert len(cluster.list_events("running")) >= 2
    assert cluster.checker.newest.outcome.state == ("failed" if completed_count else "stopped")
    assert (cluster.archive_store.files != expected_files) == bool(completed_count)
