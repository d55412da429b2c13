"""--allow-change expires at the first commit of its launch, and a request ends with its launch."""

import json
import os
import signal

import psutil
import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import JOB_DIRECTORY, list_descendants
from tests.cluster.harness import TIMEOUT_SECONDS, kill_launchers, signal_node

IMPORTING_SOURCE = """
from jobs import pass_gate

def train(worker):
    import settings

    for step in worker.steps({}, range(12)):
        pass_gate(worker, f"step-{step}")
        worker.emit(settings.TEXT * (step == 11))
"""
STREAM_SOURCE = """
import random

from jobs import append_line, pass_gate
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader

class Stream(IterableDataset):
    def __init__(self, state):
        self.state, self.position = state, 0

    def __iter__(self):
        rng, buffer = random.Random(1), []
        while self.position < 400:
            buffer.append(self.position)
            self.position += 1
            if len(buffer) == 32:
                yield buffer.pop(rng.randrange(32)) + 400 * self.state["count"]
        yield from buffer

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, values):
        self.position = values["position"]

def train(worker):
    state = {"count": 0, "ids": []}
    loader = TorchLoader(StatefulDataLoader(Stream(state), batch_size=10), max_batches=40)
    for batch in worker.steps(state, loader):
        state["count"] += 1
        pass_gate(worker, f"step-{batch.step}")
        state["ids"] += [] if batch.records is None else (batch.records % 400).tolist()
    append_line("ids", *sorted(state["ids"]))
"""


@pytest.fixture
def write_job(tmp_path, monkeypatch):
    def write_source(source):
        (tmp_path / "train.py").write_text(source)
        return f"{tmp_path}/train.py:train"

    monkeypatch.setenv("PYTHONPATH", str(JOB_DIRECTORY))
    return write_source


@pytest.fixture
def machines(tmp_path):
    yield (machines := Machines(tmp_path))
    machines.kill()


def kill_agents(job):
    for node in job.cluster.get_status().nodes:
        if node.role == "agent":
            signal_node(node, signal.SIGKILL)


def write_records(path, record_count):
    path.write_text("".join(json.dumps({"value": 3 * i}) + "\n" for i in range(record_count)))


def test_rewritten_input_is_refused_after_all_agents_were_killed(job, tmp_path):
    shard = tmp_path / "records.jsonl"
    job.configure(pattern=str(shard), epochs=1)
    write_records(shard, 1000)
    job.run_until("step-6", 5, checkpoint_steps=5)
    job.kill_all()
    job.run_until("step-11", 10, checkpoint_steps=5, allow_change=["dataset", "order"])
    write_records(shard, 1200)
    kill_agents(job)
    job.hold_at(None)
    assert job.cluster.wait(1).get_status().committed_step == 10


def test_restarted_machine_skips_no_record_of_a_shuffle_buffer(machines, write_job):
    """The records depend on the state, so only the reference batch can reject a seek."""
    pytest.importorskip("torchdata")
    target = os.path.relpath(write_job(STREAM_SOURCE), JOB_DIRECTORY)
    options = ("--workers", 1, "--checkpoint-steps", 4, "--allow-change", "dataset")
    machines.hold_at("step-5")
    machines.start([0, 1], "--create", "--agents", 0, *options, job=target)
    machines.start([2], "--create", *options, job=target)
    machines.wait_for_status(lambda status: status["committed_step"] == 4)
    kill_launchers([machines.processes[2]])
    machines.start([2], *options, job=target)
    machines.hold_at(None)
    if machines.processes[0].wait(TIMEOUT_SECONDS) == 0:
        assert machines.read_lines("ids") == [list(range(400))]
    else:
        assert "MismatchError" in machines.read_logs()


def test_restarted_agent_refuses_a_changed_import(job, write_job, tmp_path):
    (tmp_path / "settings.py").write_text("TEXT = b'old'")
    options = {"workers": 1, "checkpoint_steps": 4, "allow_change": "code"}
    job.run_until("step-5", 4, target=write_job(IMPORTING_SOURCE), **options)
    (tmp_path / "settings.py").write_text("TEXT = b'changed'")
    kill_agents(job)
    job.hold_at(None)
    assert "settings.py has changed" in job.cluster.wait(1).read_log()


def test_restarted_machine_compares_the_repeated_step_in_full(machines):
    names = ["replay", "code", "args", "dataset", "seed", "batch_size", "shuffle", "arithmetic"]
    options = [*(f"--allow-change={name}" for name in names), "--checkpoint-steps=4"]
    # With an extra agent, the job could end before the restarted machine has joined it.
    options += ["--no-pack-ranks", "--", "state"]
    target = "verified_jobs.py:depend_on_process"
    machines.hold_at("step-5")
    machines.start(range(3), "--create", *options, job=target)
    machines.wait_for_arrivals(describe=machines.read_logs)
    status = machines.wait_for_status(lambda status: status["committed_step"] == 4)
    index = machines.hosts.index(next(n["address"][0] for n in status["nodes"] if n["rank"] == 1))
    kill_launchers([machines.processes[index]])
    machines.start([index], *options, job=target)
    machines.hold_at(None)
    machines.wait(1)
    assert "step 4 ran again" in machines.read_logs()


def test_coordinator_that_was_paused_during_a_stop_leads_the_resumed_job(machines):
    def count_coordinators(status):
        return sum(node["role"] == "coordinator" for node in status["nodes"])

    options = ("--coordinators", 2, "--storage-nodes", 5, "--failure-timeout", 2)
    machines.hold_at("step-6")
    machines.set_flag("expects-stop")
    machines.start([0, 1], "--create", "--agents", 0, *options)
    machines.start([2, 3, 4], "--create", *options)
    machines.wait_for_arrivals(describe=machines.read_logs)
    status = machines.wait_for_status(lambda status: count_coordinators(status) == 2)
    leader = next(node for node in status["nodes"] if node["leader"])
    leader_index = machines.hosts.index(leader["address"][0])
    standby = machines.processes[1 - leader_index]
    assert b"pending" in machines.call("stop", "--timeout", 0.5, check=False).stderr
    machines.wait_for_stop_requests(machines.read_logs)
    paused_processes = [psutil.Process(standby.pid), *list_descendants(standby)]
    for process in paused_processes:
        process.suspend()
    machines.hold_at("step-20")
    machines.wait(75, [leader_index, 2, 3, 4])

    machines.start([leader_index], "--agents", 0, *options)
    machines.start([2, 3, 4], *options)
    machines.wait_for_arrivals(describe=machines.read_logs)
    for process in paused_processes:
        process.resume()
    status = machines.wait_for_status(lambda status: count_coordinators(status) == 2)
    kill_launchers([machines.processes[leader_index]])
    machines.wait_for_status(lambda later: later["generation"] > status["generation"])
    machines.hold_at(None)
    machines.wait(0, [1 - leader_index, 2, 3, 4])
