"""The options and fingerprints that a launch fixes, and those that each checkpoint keeps."""

import pytest
from msgspec.structs import replace

from stepmark.protocol.control import Command
from stepmark.protocol.worker import WorkerLoaded
from tests.simulation import agent_node, worker_model
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.scenario_steps import find_agent, start_cluster
from tests.simulation.test_launch_scenarios import (
    replace_launchers,
    run_until_assignment,
    run_until_outcome,
    set_environment,
)

ARCHIVE = {"archive_destination": "archive"}


def restart_with_options(cluster, hosts, **options):
    config, cluster.config = cluster.config, replace(cluster.config, **options)
    replace_launchers(cluster, hosts)
    cluster.config = config


def stop_job(cluster):
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)


def list_steps(cluster):
    return [checkpoint.step for checkpoint in cluster.checker.newest.checkpoints]


def find_spare(cluster):
    assignments = cluster.find_leader().machine.leader.group.assignments
    return next(n for n in cluster.list_nodes("agent") if n.info.process_id not in assignments)


def load_on_host(monkeypatch, host, loaded):
    """Make each import on host give loaded. Return a function that undoes it."""
    send = agent_node.AgentNode.send_from_worker

    def send_from_worker(node, message):
        is_replaced = node.host is host and isinstance(message, WorkerLoaded)
        send(node, loaded if is_replaced else message)

    monkeypatch.setattr(agent_node.AgentNode, "send_from_worker", send_from_worker)
    return lambda: monkeypatch.setattr(agent_node.AgentNode, "send_from_worker", send)


def get_refused_spares(cluster):
    leader = cluster.find_leader()
    return leader.get_status().refused_spares if leader else {}


@pytest.mark.parametrize("workers", [2, 3])
def test_new_leader_uses_the_options_of_the_launch(workers):
    cluster = start_cluster(options={"keep_checkpoints": 20, **ARCHIVE})
    leader = cluster.find_leader()
    [standby] = [host for host in cluster.list_hosts("coordinator") if host is not leader.host]
    restart_with_options(
        cluster, [standby], keep_checkpoints=2, archive_destination=None, workers=workers
    )
    cluster.run_for(1.0)
    before = list_steps(cluster)
    cluster.cut_power(leader.host)
    cluster.run_to_end()
    assert list_steps(cluster)[: len(before)] == before
    assert cluster.checker.newest.archive.step == cluster.settings.step_count


def test_options_of_most_agents_outrank_those_of_the_first_leader():
    cluster = Cluster(Settings(coordinators=1, options=ARCHIVE))
    restart_with_options(cluster, cluster.list_hosts("coordinator"), archive_destination=None)
    cluster.run_to_end()
    assert cluster.checker.newest.archive.step == cluster.settings.step_count


@pytest.mark.parametrize(
    ("options", "difference"),
    [
        ({"checkpoint_steps": 3}, "--checkpoint-steps is 3, expected 2"),
        ({"milestone_steps": 7}, "--milestone-steps is 7, expected unset"),
        ({"replay_check": False}, "--replay-check is off, expected on"),
        ({"workers": 5}, "--workers is 5, expected 2"),
        ({"keep_checkpoints": 9}, "--keep-checkpoints is 9, expected 2"),
        (ARCHIVE, "--archive is archive, expected unset"),
    ],
)
def test_agent_with_other_options_is_named_and_gets_no_rank(options, difference):
    cluster = start_cluster(spares=1, step_count=60)
    spare_host, rank_host = find_spare(cluster).host, find_agent(cluster, 0).host
    restart_with_options(cluster, [spare_host], **options)
    cluster.run_until(lambda: get_refused_spares(cluster))
    [refusal] = get_refused_spares(cluster).values()
    assert refusal.endswith(difference)
    cluster.cut_power(rank_host)
    cluster.run_until(lambda: any(difference in s.message for s in cluster.list_statuses()))
    cluster.start(rank_host)
    cluster.run_to_end()


def test_spare_that_omits_the_milestones_takes_those_of_the_launch():
    cluster = start_cluster(spares=1, options={"milestone_steps": 11})
    cluster.config = replace(cluster.config, milestone_steps=None)
    replace_launchers(cluster, [find_spare(cluster).host])
    cluster.cut_power(find_agent(cluster, 0).host)
    cluster.run_to_end()
    assert {11, 22} <= set(list_steps(cluster))


def test_resume_inherits_the_retention_options_that_it_omits():
    cluster = start_cluster(options={"keep_checkpoints": 20, "milestone_steps": 11})
    stop_job(cluster)
    before = list_steps(cluster)
    cluster.relaunch_job(keep_checkpoints=None, milestone_steps=None)
    cluster.run_until_step(14)
    stop_job(cluster)
    assert list_steps(cluster)[: len(before)] == before
    cluster.relaunch_job(keep_checkpoints=2, milestone_steps=0)
    cluster.run_to_end()
    assert list_steps(cluster) == [11, 28, 30]


def test_status_shows_that_a_resume_omits_the_archive():
    cluster = start_cluster(options=ARCHIVE)
    assert cluster.find_leader().get_status().archive.is_active
    cluster.relaunch_job(archive_destination=None)
    cluster.run_until_step(10)
    assert not cluster.find_leader().get_status().archive.is_active


@pytest.mark.parametrize("is_resume", [False, True])
def test_recovery_before_the_first_commit_refuses_edited_code(monkeypatch, is_resume):
    cluster = Cluster(Settings(options={"checkpoint_steps": 20}))
    if is_resume:
        cluster.run_until_step(20)
        set_environment(monkeypatch, code="intended")
        cluster.relaunch_job(allowed_changes=("code",))
    step = run_until_assignment(cluster).start_step or 0
    set_environment(monkeypatch, code="edited")
    for node in cluster.list_nodes("agent"):
        node.kill_worker()
    assert "code is edited" in run_until_outcome(cluster).message
    assert cluster.get_committed_step() == step


@pytest.mark.parametrize("loaded", [WorkerLoaded({"code": "edited"}), WorkerLoaded({}, "error")])
@pytest.mark.parametrize("is_needed", [False, True])
def test_refused_spare_imports_the_job_again(monkeypatch, loaded, is_needed):
    cluster = start_cluster(workers=1, spares=1, step_count=100)
    spare_host = find_spare(cluster).host
    restore_files = load_on_host(monkeypatch, spare_host, loaded)
    replace_launchers(cluster, [spare_host])
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert list(get_refused_spares(cluster)) == [spare_host.processes["agent"].info.name]
    restore_files()
    if is_needed:
        cluster.cut_power(find_agent(cluster, 0).host)
        cluster.run_to_end()
    else:
        cluster.run_until(lambda: not get_refused_spares(cluster), 7 * FAILURE_TIMEOUT)
        assert not cluster.checker.newest.outcome


def test_rollback_restores_the_fingerprints_of_its_checkpoint(monkeypatch):
    set_environment(monkeypatch, code="first")
    cluster = start_cluster(options={"keep_checkpoints": 20})
    set_environment(monkeypatch, code="second")
    cluster.relaunch_job(allowed_changes=("code",))
    cluster.run_until_step(10)
    record = cluster.checker.newest
    assert record.index.environment == {"code": "second"}
    assert record.truncate_history(4).index.environment == {"code": "first"}


def test_allowed_arithmetic_is_compared_by_the_next_launch(monkeypatch):
    set_environment(monkeypatch, arithmetic="first")
    cluster = start_cluster()
    set_environment(monkeypatch, arithmetic="second")
    cluster.relaunch_job(allowed_changes=("arithmetic",))
    cluster.run_until_step(10)
    set_environment(monkeypatch, arithmetic="first")
    cluster.relaunch_job(allowed_changes=())
    assert "arithmetic is first, expected second" in run_until_outcome(cluster).message


@pytest.mark.parametrize("is_resume", [False, True])
def test_job_on_mixed_processors_resumes_without_the_option(monkeypatch, is_resume):
    set_environment(monkeypatch, arithmetic="first")
    allowed = {"allowed_changes": ("arithmetic",)}
    cluster = start_cluster(options={} if is_resume else allowed)
    other = replace(worker_model.LOADED, environment={"arithmetic": "second"})
    load_on_host(monkeypatch, cluster.list_hosts("agent")[0], other)
    if is_resume:
        cluster.relaunch_job(**allowed)
        cluster.run_until_step(10)
    cluster.relaunch_job(allowed_changes=())
    cluster.run_to_end()
