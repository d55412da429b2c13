"""What ends with a launch or its first commit, and what a recovery refuses."""

import json

import pytest
from msgspec.structs import replace

from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.protocol.agent import Failure
from stepmark.protocol.control import Command
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.protocol.worker import WorkerLoaded
from stepmark.quorum.record import LostVariable
from stepmark.worker.machine import WorkerPhase
from tests.simulation import agent_node, worker_model
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import drop_writes_to, find_agent, heal_network, start_cluster

LOCAL_SNAPSHOTS = {"checkpoint_steps": 100, "snapshot_seconds": 0.1}


def run_until_outcome(cluster):
    version = cluster.checker.newest.version
    cluster.run_until(lambda: (r := cluster.checker.newest).version > version and not r.outcome)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    return cluster.checker.newest.outcome.get_launch_outcome()


def run_until_assignment(cluster):
    """Return rank 0's assignment in the next generation that starts."""
    count = len(cluster.checker.start_steps)
    cluster.run_until(lambda: len(cluster.checker.start_steps) > count)
    return next(iter(cluster.find_leader().machine.leader.group.assignments.values()))


def replace_launchers(cluster, hosts):
    cluster.cut_power(*hosts)
    cluster.launch_id += 1
    cluster.start(*hosts)


def set_environment(monkeypatch, **environment):
    for module in (agent_node, worker_model):
        monkeypatch.setattr(module, "LOADED", WorkerLoaded(environment))


def list_lost_names(cluster):
    return [variable.name for variable in cluster.checker.newest.diagnostics.lost_variables]


def test_allowed_change_lasts_until_the_first_commit_of_its_launch():
    cluster = start_cluster()
    cluster.relaunch_job(allowed_changes=("dataset",), checkpoint_steps=10)
    assert run_until_assignment(cluster).accepted_changes == ("dataset",)
    find_agent(cluster, 0).kill_worker()
    find_agent(cluster, 1).kill_worker()
    assert run_until_assignment(cluster).accepted_changes == ("dataset",)
    cluster.run_until_step(10)
    for node in cluster.list_nodes("agent") + cluster.list_nodes("coordinator"):
        cluster.crash_node(node)
    cluster.start(*cluster.hosts)
    assert run_until_assignment(cluster).accepted_changes == ()
    cluster.run_to_end()


def test_survivor_of_an_ended_launch_does_not_bring_its_allowed_change():
    cluster = start_cluster(options={"allowed_changes": ("dataset",)})
    leader_host = cluster.find_leader().host
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    [survivor] = [n for n in cluster.list_nodes("coordinator") if n.host is not leader_host]
    survivor.pause()
    cluster.config = replace(cluster.config, allowed_changes=())
    cluster.cut_power(*cluster.list_hosts("agent"))
    replace_launchers(cluster, [leader_host])
    cluster.run_until(lambda: not cluster.checker.newest.outcome)
    cluster.cut_power(leader_host)
    survivor.resume()
    cluster.start(*cluster.list_hosts("agent"))
    assert run_until_assignment(cluster).accepted_changes == ()


@pytest.mark.parametrize("name", ["args", "code", "python", "torch", "OMP_NUM_THREADS"])
def test_second_change_in_one_launch_is_refused(monkeypatch, name):
    set_environment(monkeypatch, **{name: "first"})
    cluster = start_cluster()
    set_environment(monkeypatch, **{name: "second"})
    cluster.relaunch_job(allowed_changes=(name,))
    cluster.run_until_step(10)
    set_environment(monkeypatch, **{name: "third"})
    replace_launchers(cluster, cluster.list_hosts("agent"))
    assert f"--allow-change {name}" in run_until_outcome(cluster).message
    cluster.relaunch_job()
    cluster.run_to_end()


def test_launch_outlasts_the_replacement_of_each_launcher_in_turn():
    cluster = start_cluster(colocated=True, workers=3, coordinators=3, step_count=60)
    for host in cluster.hosts:
        replace_launchers(cluster, [host])
        assert run_until_assignment(cluster).is_recovery
    replace_launchers(cluster, cluster.hosts)
    assert not run_until_assignment(cluster).is_recovery
    cluster.run_to_end()


def test_launch_goes_on_if_its_survivors_report_after_the_election():
    cluster = start_cluster()
    agent_hosts = cluster.list_hosts("agent")
    cluster.partition_network(agent_hosts)
    generation = cluster.checker.newest.version.generation
    replace_launchers(cluster, [host for host in cluster.hosts if host not in agent_hosts])
    cluster.run_until(lambda: cluster.checker.newest.version.generation > generation)
    cluster.run_for(3.0)
    heal_network(cluster)
    assert run_until_assignment(cluster).is_recovery


@pytest.mark.parametrize("delay", ["none", "until the resume"])
@pytest.mark.parametrize("action", ["stop", "drain"])
def test_request_ends_with_its_launch_in_a_paused_coordinator(action, delay):
    """The forced drain of the job's only agent stops it too."""
    cluster = start_cluster(workers=1, step_count=60)
    leader = cluster.find_leader()
    [standby] = [node for node in cluster.list_nodes("coordinator") if node is not leader]
    command = Command(action, machine=find_agent(cluster, 0).host.name, is_forced=True)
    late_command = replace(command, generation=leader.machine.leader.generation)
    cluster.send_command(command)
    cluster.run_for(0.01)
    standby.pause()
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    replace_launchers(cluster, [leader.host])
    cluster.run_until_step(cluster.get_committed_step() + 2)
    standby.resume()
    cluster.run_for(1.0)
    if delay != "none":
        standby.receive(None, late_command)
    cluster.crash_node(cluster.find_leader())
    cluster.run_to_end()


@pytest.mark.parametrize("options", [{"checkpoint_steps": 5}, LOCAL_SNAPSHOTS])
def test_first_snapshot_with_an_unsaved_variable_commits_and_fails_the_job(options):
    settings = Settings(workers=3, has_unsaved_variables=True, step_count=60, options=options)
    cluster = Cluster(settings)
    cluster.run_until(lambda: cluster.list_events("running"))
    message = run_until_outcome(cluster).message
    [checkpoint] = cluster.checker.newest.checkpoints
    assert REFUSAL_REASON in message and json.dumps(checkpoint.unsaved_variables) in message
    assert checkpoint.step < 15 and not cluster.list_events("failure")
    cluster.relaunch_job()
    assert REFUSAL_REASON in run_until_outcome(cluster).message
    cluster.launch_model.are_variables_declared = True
    cluster.relaunch_job()
    cluster.run_to_end()


def test_recovery_from_a_local_snapshot_is_refused_also_by_the_next_leader():
    settings = Settings(
        workers=3, has_unsaved_variables=True, step_seconds=0.05, options=LOCAL_SNAPSHOTS
    )
    cluster = Cluster(settings)
    cluster.run_until(lambda: cluster.list_events("running"))
    cluster.run_until(
        lambda: (
            all(s._machine.phase is WorkerPhase.COMMITTING for s in cluster.sessions[1].values())
            and all(a.machine.buffers.list_local_snapshots() for a in cluster.list_nodes("agent"))
        )
    )
    find_agent(cluster, 0).kill_worker()
    step = run_until_assignment(cluster).start_step
    drop_writes_to(cluster, cluster.hosts)
    cluster.run_for(1.0)
    cluster.crash_node(cluster.find_leader())
    heal_network(cluster)
    assert REFUSAL_REASON in run_until_outcome(cluster).message
    assert cluster.get_committed_step() == step

    cluster.launch_model.are_variables_declared = True
    cluster.relaunch_job()
    cluster.run_to_end()
    assert list_lost_names(cluster) == []


def test_status_names_recorded_variables_during_an_election(monkeypatch):
    update_record = FailureRecorder.update_record

    def add_lost_variable(*arguments):
        variables = (LostVariable("total", 1, True),)
        return update_record(*arguments).replace_diagnostics(lost_variables=variables)

    monkeypatch.setattr(FailureRecorder, "update_record", add_lost_variable)
    cluster = start_cluster(step_count=100)
    cluster.run_until_step(5)
    leader = cluster.find_leader()
    cluster.run_until(lambda: leader.get_status().lost_variables)
    expected = leader.get_status().lost_variables
    find_agent(cluster, 0).kill_worker()
    cluster.run_until(lambda: leader.get_status().message == "starting a generation")
    assert leader.get_status().lost_variables == expected


@pytest.mark.parametrize("spare_count", [0, 2])
def test_surviving_agent_does_not_fail_the_next_launch_with_its_replay_mismatch(spare_count):
    cluster = start_cluster(spares=spare_count)
    survivor = find_agent(cluster, 1)
    survivor.send_from_worker(Failure(1, "replay", 5, "step 5 differs", 1))
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    if spare_count:  # The survivor then joins as a spare.
        cluster.partition_network([survivor.host])
    cluster.config = replace(cluster.config, allowed_changes=("replay",))
    replace_launchers(cluster, [host for host in cluster.hosts if host is not survivor.host])
    cluster.run_until_step(10)
    cluster.network.partitions.clear()
    cluster.run_to_end()
    assert not any(r.failure for r in cluster.find_leader().machine.registry.agents.values())
