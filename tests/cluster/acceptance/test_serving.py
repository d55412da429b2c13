"""`stepmark node` after the job has ended."""

import json
import shutil

import pytest

from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord
from stepmark.storage.control_files import read_state
from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import kill_launchers, wait_until

OPTIONS = ("--keep-serving", "--coordinators", 2)


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    yield machines
    machines.kill()


def restart_machine(machines, index, is_wiped=False, options=OPTIONS):
    """Return once its launcher has seen the job's end."""
    machines.processes[index].terminate()
    log_path = machines.root / f"machine-{index}.log"
    machines.wait(75 if "has run no step" in log_path.read_text() else 0, [index])
    if is_wiped:
        shutil.rmtree(machines.root / machines.hosts[index])
    machines.start([index], *options)
    wait_until(lambda: "has run no step" in log_path.read_text(), machines.read_logs)


def finish_job(machines, options=OPTIONS):
    machines.start(range(3), "--create", *options)
    wait_until(lambda: machines.read_logs().count("finished") >= 3, machines.read_logs)


def test_job_stays_finished_when_each_coordinator_is_restarted(machines, expected_output):
    finish_job(machines)
    for index in (0, 1, 0):
        restart_machine(machines, index)
        status = machines.wait_for_status(
            lambda s: s["has_quorum"] and sum(n["role"] == "coordinator" for n in s["nodes"]) == 2
        )
        assert status["state"] == "finished"
    assert machines.call("output").stdout == expected_output


@pytest.mark.parametrize("coordinator_count, indexes", [(1, (0, 1, 0)), (2, (2, 0, 1))])
def test_job_stays_finished_through_other_restarts(machines, coordinator_count, indexes):
    options = ("--keep-serving", "--coordinators", coordinator_count)
    finish_job(machines, options)
    for index in indexes:
        restart_machine(machines, index, options=options)
        assert machines.wait_for_status(lambda s: s["has_quorum"])["state"] == "finished"


def test_serving_command_that_is_signalled_before_the_election_waits_for_its_release(machines):
    machines.start(range(3), "--create")
    machines.wait(0)
    machines.start([2], "--failure-timeout", 20, has_target=False)
    log_path = machines.root / "machine-2.log"
    wait_until(lambda: "waiting" in log_path.read_text(), machines.read_logs)
    machines.processes[2].terminate()
    machines.start(range(2), has_target=False)
    machines.wait(0, [2])
    assert "data could not be moved" not in log_path.read_text()


def test_wiped_disks_are_rebuilt(machines, expected_output):
    def has_redundancy():
        report = machines.call("verify", "--json", check=False).stdout
        return report and json.loads(report)["redundancy"] == 1

    finish_job(machines)
    for index in (2, 1):
        restart_machine(machines, index, is_wiped=True)
        wait_until(has_redundancy, machines.read_logs)
    assert machines.call("output").stdout == expected_output


def test_serving_commands_exit_75_after_a_rollback(machines):
    machines.start(range(3), "--create", "--checkpoint-steps", 10, *OPTIONS)
    wait_until(lambda: machines.read_logs().count("finished") >= 3, machines.read_logs)
    step = json.loads(machines.call("checkpoints", "--json").stdout)[0]["step"]
    machines.call("rollback", "--step", step)
    wait_until(lambda: machines.read_logs().count("rolled back") >= 3, machines.read_logs)
    machines.terminate()
    machines.wait(75)


def test_worker_machine_serves_with_its_witness(machines):
    machines.start(range(3), "--create", "--storage-nodes", 3)
    machines.start([3], "--no-storage")
    machines.wait(0, range(3))
    machines.kill()
    directory = machines.root / machines.hosts[3]
    machines.start(range(4), has_target=False)
    log_path = machines.root / "machine-3.log"
    wait_until(lambda: "finished" in log_path.read_text(), machines.read_logs)
    assert (directory / "witness").is_dir() and not (directory / "storage").exists()


def test_logs_are_read_from_a_machine_without_storage(machines):
    machines.start(range(3), "--create", "--storage-nodes", 3, "--agents", 0, *OPTIONS, workers=1)
    machines.start([3], "--no-storage", *OPTIONS, workers=1)
    wait_until(lambda: machines.read_logs().count("finished") >= 4, machines.read_logs)
    assert b": completed " in machines.call("logs", "--rank", 0).stdout
    kill_launchers([machines.processes.pop(3)])
    result = machines.call("logs", check=False)
    assert result.returncode == 1
    assert b"the machines with the logs run no `node` command" in result.stderr


def test_resume_beside_serving_machines_says_why_it_does_not_run(machines):
    machines.hold_at("step-6")
    machines.start(range(3), "--create")
    machines.wait_for_arrivals(describe=machines.read_logs)
    machines.kill()
    machines.start(range(3), has_target=False)
    machines.wait_for_status(lambda status: status["state"] == "stopped")
    machines.start([3])
    machines.wait(75, [3])
    assert "first end the `node` commands that still serve it" in machines.read_logs()


def test_worker_machine_keeps_its_witness_while_it_serves(machines, expected_output):
    machines.hold_at("step-6")
    machines.start(range(3), "--create", *OPTIONS)
    machines.start([3], "--no-storage", *OPTIONS)
    witness_dir = machines.root / machines.hosts[3] / "witness"

    def is_witness_named():
        state = read_state(witness_dir)
        record = state and state.job_id and decode_envelope(state.encoded_record, ControlRecord)
        return record and record.membership.witnesses

    wait_until(is_witness_named, machines.read_logs)
    machines.hold_at(None)
    wait_until(lambda: machines.read_logs().count("finished") >= 4, machines.read_logs)
    kill_launchers([machines.processes.pop(2)])
    machines.wait_for_status(
        lambda s: s["has_quorum"] and sum(n["role"] == "storage" for n in s["nodes"]) == 2
    )
    assert machines.call("output").stdout == expected_output


def test_serving_machines_keep_their_failure_domains(machines):
    for index in range(3):
        machines.start([index], "--create", "--failure-domain", f"rack-{index}")
    machines.wait(0)
    machines.start(range(3), has_target=False)
    machines.wait_for_storage_nodes(range(3))
    nodes = machines.wait_for_status(lambda status: status["has_quorum"])["nodes"]
    assert {node["failure_domain"] for node in nodes} == {"rack-0", "rack-1", "rack-2"}
