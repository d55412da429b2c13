"""`stepmark node`: one job on several machines."""

import json
import os
import signal

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import STEP_COUNT, check_exactly_once
from tests.cluster.harness import run_command, wait_until
from tests.tls_files import create_tls_files


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    yield machines
    machines.kill()


def test_job_with_tls_is_created_read_resumed_and_served(machines, tmp_path, expected_output):
    tls = create_tls_files(tmp_path / "tls")
    plain_options = list(machines.connection_options)
    machines.connection_options += [
        *("--tls-certificate", tls.certificate),
        *("--tls-key", tls.key),
        *("--tls-authority", tls.authority),
    ]
    machines.hold_at("step-6")
    machines.start(range(3), "--create", "--checkpoint-steps", 5)
    machines.wait_for_arrivals(describe=machines.read_logs)
    status = machines.wait_for_status(lambda status: status["committed_step"] == 5)
    assert {node["machine"] for node in status["nodes"]} == {
        f"{h}:7450" for h in machines.hosts[:3]
    }
    leader = next(node for node in status["nodes"] if node["leader"])
    os.kill(leader["pid"], signal.SIGSTOP)  # Until the failure timeout, only standbys answer.
    answers = []
    machines.wait_for_status(lambda s: answers.append(s) or s["generation"] > status["generation"])
    assert {answer["committed_step"] for answer in answers} == {5}
    os.kill(leader["pid"], signal.SIGCONT)
    machines.wait_for_arrivals(generation=status["generation"] + 1, describe=machines.read_logs)
    lines = expected_output.splitlines(True)
    assert machines.call("output", "--rank", 0).stdout == b"".join(lines[:5])
    by_directory = run_command("status", "--dir", tmp_path / machines.hosts[1])
    assert b"committed 5" in by_directory.stdout
    assert run_command("status", *plain_options, check=False).returncode != 0

    wrong_token = tmp_path / "wrong-token"
    wrong_token.write_text("a token of another job")
    result = machines.call("status", "--token-file", wrong_token, check=False)
    assert result.returncode == 2
    assert b"different job token" in result.stderr
    machines.start([3], "--token-file", wrong_token)
    machines.wait(2, [3])
    assert "different job token" in machines.read_logs()

    machines.kill()
    machines.hold_at(None)
    machines.start(range(3), "--create")
    machines.wait(0)
    assert machines.list_executed_steps() == [*range(7), 5, 6, *range(5, STEP_COUNT)]

    machines.start(range(3), has_target=False)
    machines.wait_for_storage_nodes(range(3))
    machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output
    machines.wait_for_status(lambda status: status["redundancy"])  # Every node is confirmed.
    assert json.loads(machines.call("verify", "--json").stdout)["redundancy"] == 1
    machines.terminate()
    machines.wait(0)


def test_empty_storage_needs_create(machines):
    machines.start(range(3), "--failure-timeout", 1, "--coordinators", 1)
    machines.wait(1)
    assert machines.read_logs().count("needs --create") >= 3


def test_drain_preemption_and_resume_on_fewer_machines_repeat_one_step_each(machines):
    def wait_for_step():
        count = len(machines.list_executed_steps())
        wait_until(lambda: len(machines.list_executed_steps()) > count, machines.read_logs)
        # Until every agent has reported its rank's restore, a stop takes no checkpoint.
        machines.wait_for_status(lambda status: status["state"] == "running")

    machines.configure(epochs=400)
    machines.set_flag("slow")
    machines.start(range(4), "--create", "--storage-nodes", 4, "--checkpoint-seconds", 3600)
    wait_for_step()
    status = machines.wait_for_status(lambda status: len(status["nodes"]) == 11)
    leader = next(node["machine"] for node in status["nodes"] if node["leader"]).partition(":")[0]
    assert b"is drained" in machines.call("drain", leader).stdout
    machines.wait(75, [machines.hosts.index(leader)])
    wait_for_step()
    remaining = list(machines.processes)
    machines.terminate()
    machines.wait(75)

    epochs = len(machines.list_executed_steps()) // 10 + 2
    machines.configure(epochs=epochs)
    machines.clear_flag("slow")
    machines.start(remaining[:1], "--agents", 3, "--keep-serving")
    machines.start(remaining[1:], "--agents", 0, "--keep-serving")
    machines.wait_for_status(lambda status: status["state"] == "finished")
    check_exactly_once(machines.call("output").stdout, epochs=epochs)
    for rank in range(3):
        steps = machines.list_executed_steps(rank)
        assert steps == sorted(steps) and set(steps) == set(range(10 * epochs))
        assert len(steps) == 10 * epochs + 2  # The reference steps of the drain and of the stop.
    machines.terminate()
    machines.wait(0)
