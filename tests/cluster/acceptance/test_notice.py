"""SIGTERM to more machines than the job's parity covers, whose disks are then deleted."""

import shutil

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import wait_until


@pytest.fixture
def machines(tmp_path):
    yield (machines := Machines(tmp_path, host_count=6))
    machines.kill()


def test_job_resumes_without_the_disks_of_the_signalled_machines(machines, expected_output):
    """The first two machines have both coordinators and all agents, so the job stops."""
    options = ("--storage-nodes", 4, "--coordinators", 2, "--checkpoint-steps", 5)
    options += ("--no-pack-ranks",)
    machines.hold_at("step-6")
    machines.set_flag("expects-stop")
    machines.start(range(2), "--create", *options, "--agents", 2)
    machines.start(range(2, 4), "--create", *options, "--agents", 0)
    machines.wait_for_arrivals(describe=machines.read_logs)
    machines.wait_for_status(lambda status: status["committed_step"] == 5)
    machines.call("pin", "--step", 5)
    for index in (0, 1):
        machines.processes[index].terminate()
    machines.wait_for_stop_requests(machines.read_logs)
    machines.hold_at(None)
    machines.wait(75)
    for index in (0, 1):
        shutil.rmtree(machines.root / machines.hosts[index])

    machines.start(range(4), *options, "--keep-serving")
    machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output
    machines.call("verify")


def test_served_job_survives_without_the_disks_of_the_signalled_machines(machines, expected_output):
    """Six machines can lose two."""
    machines.start(range(6), "--create", "--storage-nodes", 6, "--keep-serving")
    machines.wait_for_status(lambda status: status["state"] == "finished")
    log_paths = [machines.root / f"machine-{index}.log" for index in range(6)]
    wait_until(lambda: all("finished" in p.read_text() for p in log_paths), machines.read_logs)
    for index in (3, 4, 5):
        machines.processes[index].terminate()
    machines.wait(0, [3, 4, 5])
    for index in (3, 4, 5):
        shutil.rmtree(machines.root / machines.hosts[index])
    assert machines.call("output").stdout == expected_output
    machines.call("verify")
    machines.terminate()
    machines.wait(0)
