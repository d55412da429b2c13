"""The coordinators leave the first hosts of --join, and the job goes on to the same output."""

import json
import os
import shutil

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import JOB_DIRECTORY
from tests.cluster.harness import (
    TIMEOUT_SECONDS,
    kill_launchers,
    read_command_output,
    start_command,
    wait_until,
)

OPTIONS = ("--checkpoint-steps", 5, "--failure-timeout", 2, "--no-trial-restore")


@pytest.fixture
def machines(tmp_path):
    yield (machines := Machines(tmp_path, host_count=12))
    machines.kill()


def set_join(machines, *indexes):
    """It applies to the machines that start from now on, and to all commands."""
    machines.connection_options[1] = ",".join(machines.hosts[index] for index in indexes)


def destroy_machines(machines, indexes):
    kill_launchers([machines.processes.pop(index) for index in indexes])
    for index in indexes:
        shutil.rmtree(machines.root / machines.hosts[index])


def list_coordinators(machines, status):
    nodes = (node for node in status["nodes"] if node["role"] == "coordinator")
    return {machines.hosts.index(node["address"][0]) for node in nodes}


def wait_for_repair(machines, redundancy, coordinator_count=3):
    """Return the status once the coordinators are replaced, and the data is repaired."""

    def is_repaired(status):
        coordinators = list_coordinators(machines, status)
        return (
            (status["state"], status["redundancy"]) == ("running", redundancy)
            and status["committed_step"] >= 5
            and len(coordinators) == len(status["appointed_coordinators"]) == coordinator_count
            and coordinators <= machines.processes.keys()
            and sum(node["voter"] for node in status["nodes"]) == len(machines.processes)
        )

    return machines.wait_for_status(is_repaired)


def finish_job(machines, expected_output):
    machines.hold_at(None)
    status = machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output
    return status


def test_first_hosts_are_replaced_in_turn_and_their_empty_replacements_join(
    machines, expected_output
):
    options = (*OPTIONS, "--keep-serving", "--create")
    machines.hold_at("step-7")
    set_join(machines, 0, 1, 2)
    machines.start(range(4), *options, "--storage-nodes", 4)
    job_id = wait_for_repair(machines, redundancy=1)["job_id"]
    for index in range(3):
        destroy_machines(machines, [index])
        set_join(machines, 3 + index)  # The newest machine.
        machines.start([4 + index], *options)
        status = wait_for_repair(machines, redundancy=1)
    (referrer,) = machines.processes.keys() - list_coordinators(machines, status)
    run_dir = machines.root / machines.hosts[referrer]
    assert json.loads(read_command_output("status", "--dir", run_dir, "--json"))["has_quorum"]
    kill_launchers([machines.processes.pop(referrer)])  # Its stored record names the others.
    assert json.loads(read_command_output("status", "--dir", run_dir, "--json"))["job_id"] == job_id
    if referrer == 5:  # A machine that its own --join lists would run a fifth coordinator.
        set_join(machines, 4)
    machines.start([referrer], *options)

    set_join(machines, 0, 1, 2)
    machines.start(range(3), *options)  # By themselves, they would create a job.
    status = wait_for_repair(machines, redundancy=2, coordinator_count=4)
    assert (status["job_id"], status["foreign_machines"]) == (job_id, [])
    assert list_coordinators(machines, status) > {0, 1, 2}  # The leader stays.
    set_join(machines, referrer)
    finish_job(machines, expected_output)


def test_job_survives_the_loss_of_all_coordinators_at_once(machines, expected_output):
    options = (*OPTIONS, "--coordinators", 2, "--storage-nodes", 5)
    machines.hold_at("step-7")
    set_join(machines, 0, 1)
    machines.start(range(5), *options, "--create", "--keep-serving")
    wait_for_repair(machines, redundancy=2, coordinator_count=2)
    path = machines.root / "followed"
    arguments = ["output", "--follow", "--rank", 0, *machines.connection_options]
    follower = start_command(arguments, path)  # It knows only the two lost machines at first.
    try:
        wait_until(path.read_bytes)
        destroy_machines(machines, [0, 1])
        set_join(machines, 4)
        status = finish_job(machines, expected_output)
        assert follower.wait(TIMEOUT_SECONDS) == 0
    finally:
        follower.kill()
    assert path.read_bytes() == machines.call("output", "--rank", 0).stdout
    assert status["failure_count"] >= 1
    machines.terminate()
    machines.wait(0)


def test_only_coordinator_is_drained_and_the_machines_exit_at_the_end(machines, expected_output):
    archive = machines.root / "archive"
    options = (*OPTIONS, "--coordinators", 1, "--storage-nodes", 4, "--archive", archive)
    machines.hold_at("step-7")
    set_join(machines, 0)
    machines.start(range(4), *options, "--create")
    wait_for_repair(machines, redundancy=1, coordinator_count=1)
    machines.processes[0].terminate()
    set_join(machines, 1)
    machines.wait_for_status(lambda status: list_coordinators(machines, status) - {0})
    machines.hold_at("step-27")
    machines.wait(75, [0])
    machines.hold_at(None)
    machines.wait(0)
    assert read_command_output("output", "--archive", archive) == expected_output
    assert "is drained" in (machines.root / "machine-0.log").read_text()


def set_group(machines, *indexes):
    """Make a DNS name of these machines the whole --join."""
    machines.environment["PYTHONPATH"] = str(JOB_DIRECTORY / "group_name")
    machines.connection_options[1] = "machines.test"
    (path := machines.directory / "group.new").write_text(
        " ".join(machines.hosts[index] for index in indexes)
    )
    path.replace(machines.directory / "group")


def read_log(machines, index):
    return (machines.root / f"machine-{index}.log").read_text()


@pytest.mark.parametrize("has_dns_name", [True, False])
def test_whole_cluster_restarts_at_new_addresses(machines, expected_output, has_dns_name):
    """No machine is among the first hosts of --join."""
    machines.hold_at("step-7")
    set_join(machines, 0, 1, 2)
    machines.start(range(3), *OPTIONS, "--create")
    wait_for_repair(machines, redundancy=1)
    machines.kill()
    for index in range(3):
        (machines.root / machines.hosts[index]).rename(machines.root / machines.hosts[3 + index])
    if has_dns_name:
        set_group(machines, *range(6))
    else:
        set_join(machines, 0, 1, 2, 5)
    machines.hold_at(None)
    machines.start(range(3, 6), *OPTIONS, "--create", "--keep-serving")
    wait_until(lambda: "finished" in read_log(machines, 3), machines.read_logs)
    assert machines.call("output", env=os.environ | machines.environment).stdout == expected_output


def test_dns_name_creates_no_job_although_its_first_machine_was_its_only_address(machines):
    set_group(machines, 0)
    machines.start([0], *OPTIONS, "--create")
    wait_until(lambda: "waiting for storage nodes" in read_log(machines, 0), machines.read_logs)
    set_group(machines, 0, 1, 2)
    machines.start([1, 2], *OPTIONS, "--create")
    machines.wait(1)
    assert "machines.test has several addresses" in read_log(machines, 1)
    assert not list(machines.root.glob("*/created"))
