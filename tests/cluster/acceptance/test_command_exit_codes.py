"""A command exits 0 only if it took effect, and `verify` exits 1 only if data is lost."""

import json
import os
import signal
import socket
from functools import partial

import pytest

from stepmark.cli.main import main
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.reader.job import Job
from tests.cluster.acceptance.test_reads_at_the_end import machines, run_delayed_verify  # noqa: F401


def run_interrupted_command(job, monkeypatch, arguments, interrupt):
    """Call interrupt once the request is delivered. Return the command's exit code."""

    def get_status_and_interrupt(self, commands=()):
        status = get_status(self, commands)
        if commands and interrupts:
            interrupts.pop()()
        return status

    get_status, interrupts = Job.get_status, [interrupt]
    monkeypatch.setattr(Job, "get_status", get_status_and_interrupt)
    monkeypatch.setattr("gc.freeze", lambda: None)
    monkeypatch.setattr("sys.argv", ["stepmark", *arguments, "--dir", str(job.cluster.run_dir)])
    with pytest.raises(SystemExit) as raised:
        main()
    assert not interrupts
    return raised.value.code


def start_job(job):
    pids = job.run_until("step-8", 5, checkpoint_steps=5, spares=1, target="failing_job.py:train")
    job.cluster.wait_for_status(lambda status: status.step == 8 and len(status.nodes) == 8)
    return pids


@pytest.mark.parametrize("command", ["stop", "drain"])
@pytest.mark.parametrize("state", ["failed", "interrupted"])
def test_command_exits_1_if_the_job_ends_while_it_waits(job, monkeypatch, capsys, command, state):
    pids = start_job(job)
    arguments = [command] if command == "stop" else [command, job.cluster.find_node(rank=0).name]
    end_job = job.kill_all if state == "interrupted" else lambda: os.kill(pids[1], signal.SIGUSR1)
    assert run_interrupted_command(job, monkeypatch, arguments, end_job) == 1
    assert f"before {command} took effect: {state}" in capsys.readouterr().err
    assert job.list_committed_steps() == [5]


def test_stop_exits_1_if_a_lost_rank_prevents_its_checkpoint(job, monkeypatch, capsys):
    start_job(job)
    kill_rank = partial(job.cluster.kill_node, rank=1)
    assert run_interrupted_command(job, monkeypatch, ["stop"], kill_rank) == 1
    assert "before stop took effect: stopped" in capsys.readouterr().err


def test_verify_exits_75_if_the_holders_are_unreachable(machines, monkeypatch):  # noqa: F811
    """The leader keeps its quorum: only this client's connections to the holders are refused."""
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = closed_port.getsockname()
        monkeypatch.setattr(RemoteFragmentSource, "_get_address", lambda *_: address)
        result = run_delayed_verify(machines, monkeypatch, lambda: None)
    report = json.loads(result.stdout)
    assert (result.exit_code, report["unreadable_objects"]) == (75, 0)
    assert report["unreachable_objects"] > 0
