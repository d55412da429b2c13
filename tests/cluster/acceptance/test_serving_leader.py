"""Commands with a target, while the leader's machine still serves the finished job."""

import re

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import wait_until

OPTIONS = ("--coordinators", 2, "--storage-nodes", 3)


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    machines.configure(epochs=1)
    yield machines
    machines.kill()


def finish_job(machines, *options, storage_indexes=range(3), has_spares=True):
    """Without spares, the first storage machine has the rank, and so a fragment of each object."""
    machines.start(range(min(storage_indexes)), *OPTIONS, *options, "--no-storage", workers=1)
    for index in storage_indexes:
        agent_count = int(has_spares or index == storage_indexes[0])
        machines.start([index], *OPTIONS, *options, "--agents", agent_count, workers=1)
    wait_until_served(machines)


def wait_until_served(machines):
    paths = [machines.root / f"machine-{index}.log" for index in machines.processes]
    wait_until(lambda: all("finished" in path.read_text() for path in paths), machines.read_logs)


def restart_other_machines(machines, *options):
    """Return the index of the leader's machine, once each new command waits for it.

    The others exit 0 only if they do not have all fragments of an object.
    """
    nodes = machines.wait_for_status(lambda status: status["has_quorum"])["nodes"]
    [leader_index] = [machines.hosts.index(node["address"][0]) for node in nodes if node["leader"]]
    indexes = sorted(machines.processes.keys() - {leader_index})
    for index in indexes:
        machines.processes[index].terminate()
    machines.wait(0, indexes)
    machines.wait_for_status(lambda status: status["superseded_launch_ids"])
    for index in indexes:  # The first command must wait too, although it is not a majority.
        start_waiting_machine(machines, index, *options)
    return leader_index


def start_waiting_machine(machines, index, *options):
    machines.start([index], *OPTIONS, *options, workers=1)
    read_log = (machines.root / f"machine-{index}.log").read_text
    wait_until(lambda: re.search("finished|still serves", read_log()), machines.read_logs)
    assert "finished" not in read_log()


@pytest.mark.parametrize("leader_kind", ["no_target", "keep_serving", "no_storage"])
def test_extension_runs_once_the_serving_command_has_ended(machines, leader_kind):
    if leader_kind == "no_target":
        finish_job(machines, "--create", has_spares=False)
        machines.wait(0)
        machines.start(range(3), *OPTIONS, has_target=False)
        wait_until_served(machines)
    elif leader_kind == "no_storage":
        finish_job(machines, "--create", "--keep-serving", storage_indexes=range(2, 5))
    else:
        finish_job(machines, "--create", "--keep-serving", has_spares=False)
    machines.configure(epochs=2)
    leader_index = restart_other_machines(machines)
    machines.wait_for_storage_nodes(machines.processes.keys() - {leader_index})
    machines.wait_for_status(lambda status: status["redundancy"] == 1)  # All are confirmed.
    machines.processes[leader_index].terminate()
    machines.wait(0)
    assert max(machines.list_executed_steps()) == 59


@pytest.mark.parametrize("options", [(), ("--keep-serving",)])
def test_waiting_commands_exit_at_sigterm(machines, options):
    finish_job(machines, "--create", "--keep-serving", has_spares=False)
    leader_index = restart_other_machines(machines, *options)
    indexes = machines.processes.keys() - {leader_index}
    for index in indexes:
        machines.processes[index].terminate()
    machines.wait(75, indexes)
    assert machines.read_logs().count("this command has run no step") == len(indexes)


def test_extension_beside_a_serving_majority_exits_75(machines):
    finish_job(machines, "--create", "--keep-serving")
    machines.configure(epochs=2)
    machines.start([3], *OPTIONS, "--no-storage", workers=1)
    machines.start([4], *OPTIONS, "--no-storage", "--keep-serving", workers=1)
    machines.wait(75, [3])
    read_log = (machines.root / "machine-4.log").read_text
    wait_until(lambda: re.search("(finished|still serve).*\n", read_log()), machines.read_logs)
    machines.processes[4].terminate()
    machines.wait(75, [4])
    assert "finished" not in read_log()
    for index in (3, 4):
        log = (machines.root / f"machine-{index}.log").read_text()
        assert "has run no step; to extend the job, first end" in log
    assert max(machines.list_executed_steps()) == 29

    machines.terminate()
    machines.wait(0)
    machines.start(range(3), *OPTIONS, workers=1)
    machines.wait(0)
    assert max(machines.list_executed_steps()) == 59


def test_declared_extension_beside_a_serving_majority_exits_75(machines):
    finish_job(machines, "--create", "--keep-serving", "--allow-change", "code")
    machines.start([3], *OPTIONS, "--no-storage", "--allow-change", "code", workers=1)
    machines.start([4], *OPTIONS, "--no-storage", "--continue-after", 30, workers=1)
    machines.wait(75, [3, 4])
    assert machines.read_logs().count("has run no step; to extend the job, first end") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="serving_restart_reports_stopped")
def test_late_machine_with_the_options_of_the_finished_launch_reports_finished(machines):
    finish_job(machines, "--create", "--keep-serving", "--allow-change", "code")
    machines.start([3], *OPTIONS, "--no-storage", "--allow-change", "code", workers=1)
    machines.wait(0, [3])
