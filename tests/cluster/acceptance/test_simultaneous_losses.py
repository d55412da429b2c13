"""Several machines are lost together, with their disks and their memory."""

import json
import shlex
import shutil

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import kill_launchers, run_command, start_command, wait_until


@pytest.fixture
def machines(tmp_path):
    yield (machines := Machines(tmp_path, host_count=12))
    machines.kill()


def destroy_machines(machines, indexes):
    kill_launchers([machines.processes.pop(index) for index in indexes])
    for index in indexes:
        shutil.rmtree(machines.root / machines.hosts[index])


def test_job_survives_the_loss_of_three_of_twelve_machines(machines, job):
    """Machine 0 has the only coordinator. Of the others, those with a rank are lost first."""
    options = ("--storage-nodes", 12, "--coordinators", 1, "--checkpoint-steps", 5)
    options += ("--milestone-steps", 15)  # Otherwise an unfinished upload of step 10 skips it.
    for control in (job, machines):
        control.configure(grow_at=[1, 2])  # The part of rank 1 gets 8+3, and the others 1+3.
    job.run()
    machines.hold_at("step-7")
    machines.start(range(12), "--create", "--keep-serving", *options)
    machines.wait_for_arrivals(describe=machines.read_logs)
    status = machines.wait_for_status(lambda s: (s["committed_step"], s["redundancy"]) == (5, 3))
    assert status["counters"]["stored_bytes"] < 1.4 * status["counters"]["part_bytes"]
    machines.call("pin", "--step", 5)
    with_rank = {node["machine"] for node in status["nodes"] if node["rank"] is not None}
    indexes = sorted(range(1, 12), key=lambda i: f"{machines.hosts[i]}:7450" not in with_rank)
    destroy_machines(machines, indexes[:3])
    machines.hold_at("step-17")
    machines.wait_for_status(lambda s: (s["committed_step"], s["redundancy"]) == (15, 3))
    machines.hold_at(None)
    status = machines.wait_for_status(lambda status: status["state"] == "finished")
    assert status["failure_count"] >= 1
    assert machines.call("output").stdout == job.cluster.read_output()
    assert json.loads(machines.call("verify", "--json").stdout)["redundancy"] == 3


@pytest.mark.parametrize("loss", ["voters", "manifests"])
def test_printed_command_resumes_from_the_archive_after_a_larger_loss(
    machines, expected_output, loss
):
    archive = machines.root / "archive"
    options = ("--coordinators", 1, "--checkpoint-steps", 5, "--failure-timeout", 2)
    machines.hold_at("step-7")
    options += ("--archive", archive, "--milestone-steps", 5)
    machines.start(range(3), "--create", *options)
    machines.wait_for_status(lambda status: (status["archive"] or {}).get("step") == 5)
    fragments = set((machines.root / machines.hosts[0]).glob("*/fragments/*"))
    if loss == "voters":
        destroy_machines(machines, [1, 2])
    else:
        machines.kill()
        for path in machines.root.glob("*/storage/manifests/*"):
            path.unlink()
        machines.start(range(3), *options)
    log_path = machines.root / "machine-0.log"
    wait_until(lambda: "--from-archive /" in log_path.read_text(), machines.read_logs)
    machines.kill()
    (command,) = (line for line in log_path.read_text().splitlines() if "--from-archive /" in line)
    machines.hold_at(None)
    for index, host in enumerate(machines.hosts[:3]):
        program, *arguments = (host if a == machines.hosts[0] else a for a in shlex.split(command))
        assert program == "stepmark"
        log_path = machines.root / f"machine-{index}.log"
        machines.processes[index] = start_command(arguments, log_path, machines.environment)
    machines.wait(0)
    assert run_command("output", "--archive", archive).stdout == expected_output
    assert fragments and all(path.exists() for path in fragments)


def test_run_refuses_more_parity_than_its_voters_survive(tmp_path):
    options = ("--workers", 1, "--dir", tmp_path / "run", "--parity-fragments", 3)
    result = run_command("run", "job.py:train", *options, check=False)
    assert result.returncode == 2
    assert b"--parity-fragments 3 needs --storage-nodes 7" in result.stderr
