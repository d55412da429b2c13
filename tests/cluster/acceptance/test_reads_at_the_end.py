"""Reading commands that overlap the end of a job on many machines."""

import json
import time

import psutil
import pytest
from typer.testing import CliRunner

from stepmark.cli.main import app
from stepmark.coordinator.machine import READER_TIMEOUT_SECONDS
from stepmark.reader import verify
from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import wait_until


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    machines.hold_at("step-7")
    machines.start(range(3), "--create", "--checkpoint-steps", 5)
    try:
        machines.wait_for_status(lambda status: status["committed_step"] == 5)
        yield machines
    finally:
        machines.kill()


def run_delayed_verify(machines, monkeypatch, delay):
    """Call delay once the command has fetched the record."""

    def verify_after_delay(*arguments):
        if delays:
            delays.pop()()
        return verify_object(*arguments)

    verify_object, delays = verify._verify_object, [delay]
    monkeypatch.setattr(verify, "_verify_object", verify_after_delay)
    monkeypatch.setattr(verify, "PARALLEL_OBJECTS", 1)
    arguments = ["verify", "--json", *map(str, machines.connection_options)]
    return CliRunner().invoke(app, arguments, catch_exceptions=False)


def test_nodes_stay_until_a_read_in_progress_has_ended(machines, monkeypatch):
    def finish_job():
        machines.hold_at(None)
        machines.wait_for_status(lambda status: status["state"] == "finished")
        time.sleep(READER_TIMEOUT_SECONDS + 1)

    result = run_delayed_verify(machines, monkeypatch, finish_job)
    report = json.loads(result.stdout)
    assert (result.exit_code, report["redundancy"], report["problems"]) == (0, 1, [])
    machines.wait(0)


def test_nodes_that_have_exited_are_not_reported_as_lost_data(machines, monkeypatch):
    def wait_for_storage_to_exit():
        nodes = machines.wait_for_status(bool)["nodes"]
        machines.terminate()  # A launcher that got SIGTERM waits for no reader.
        machines.hold_at(None)
        pids = [node["pid"] for node in nodes if node["role"] == "storage"]
        wait_until(lambda: not any(map(psutil.pid_exists, pids)), machines.read_logs)

    result = run_delayed_verify(machines, monkeypatch, wait_for_storage_to_exit)
    assert result.exit_code == 75 and result.output.startswith("not verified: ")
