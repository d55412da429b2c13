"""Faults during a gated upload, and gates under PyTorch, with three `stepmark node` launchers."""

import json
import os
import signal
import time

import numpy as np
import psutil
import pytest
import xxhash

from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import JOB_DIRECTORY, WORKERS
from tests.cluster.harness import start_command, wait_until

CHECKPOINT_STEP = 3


class GatedMachines(Machines):
    def __init__(self, directory):
        super().__init__(directory, WORKERS + 1)
        self.environment["PYTHONPATH"] = str(JOB_DIRECTORY / "forced_gating")

    def launch(self, *options, job="closed_gate_job.py:train", indexes=range(WORKERS)):
        common = "--create", "--keep-serving", "--checkpoint-seconds=3600", "--step-timeout=600"
        self.start(indexes, *common, *options, job=job)

    def run_until_upload_is_paused(self, *options):
        """Return the worker of rank 1, whose gate is closed."""
        self.hold_at("step-5")
        self.launch(*options)
        worker = psutil.Process(self.wait_for_arrivals(1, describe=self.read_logs)[1])
        wait_until((self.directory / "has-gated-bytes").exists, self.read_logs)
        assert not self.read_events("commit")
        return worker

    def read_events(self, *kinds):
        texts = (path.read_text() for path in self.root.glob("*/events.jsonl"))
        events = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        return [event for event in events if event["event"] in kinds]

    def read_final_output(self):
        status = self.wait_for_status(lambda status: status["state"] in ("finished", "failed"))
        assert status["state"] == "finished", self.read_logs()
        return self.call("output").stdout

    def check_output(self):
        tables = np.array(
            [np.random.default_rng(rank).integers(0, 1 << 40, 1 << 20) for rank in range(WORKERS)]
        )
        digests = []
        for step in range(12):
            tables += tables[:, step].sum() % 1009
            digests.append(list(map(xxhash.xxh3_64_hexdigest, tables)))
        assert self.read_final_output().decode().split() == np.ravel(digests, "F").tolist()

    def check_gated_commit(self):
        commit = wait_until(lambda: self.read_events("commit"), self.read_logs)[0]
        assert not self.read_events("abort", "failure")
        assert commit["step"] == CHECKPOINT_STEP and commit["gated_bytes"] > 0


@pytest.fixture
def machines(tmp_path):
    machines = GatedMachines(tmp_path)
    yield machines
    machines.kill()


def test_checkpoint_commits_while_a_rank_is_paused_with_its_gate_closed(machines):
    worker = machines.run_until_upload_is_paused()
    machines.set_flag("pause")
    machines.clear_flag("gate-step-5")
    wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
    machines.check_gated_commit()
    assert worker.status() == psutil.STATUS_STOPPED
    machines.kill()
    machines.launch()  # It has no local snapshot, so it reads the gated upload's fragments.
    machines.check_output()


def test_rank_and_agent_paused_with_the_gate_closed_wake_in_a_new_generation(machines):
    group_id = os.getpgid(machines.run_until_upload_is_paused("--failure-timeout=3").pid)
    os.killpg(group_id, signal.SIGSTOP)
    machines.launch("--failure-timeout=3", indexes=[WORKERS])
    wait_until(lambda: machines.read_events("failure"), machines.read_logs)
    os.killpg(group_id, signal.SIGCONT)
    machines.check_output()


def test_rank_killed_with_its_gate_closed_is_replaced(machines):
    machines.run_until_upload_is_paused().kill()
    machines.check_output()
    assert machines.read_events("failure")


def test_stop_ends_a_gated_upload(machines):
    machines.run_until_upload_is_paused()
    stop = start_command(["stop", *machines.connection_options], machines.root / "stop.log")
    try:
        machines.check_gated_commit()  # The gate of rank 1 is still closed.
        machines.set_flag("stop")
        machines.clear_flag("gate-step-5")
        wait_until(lambda: stop.poll() is not None, machines.read_logs)
        assert stop.returncode == 0
    finally:
        stop.kill()
    assert CHECKPOINT_STEP < machines.read_events("commit")[-1]["step"] < 12
    machines.kill()
    machines.launch()
    machines.check_output()


def test_checkpoint_command_ends_a_gated_upload(machines):
    machines.run_until_upload_is_paused()
    command = start_command(["checkpoint", *machines.connection_options], machines.root / "log")
    try:
        machines.check_gated_commit()  # The gate of rank 1 is still closed, and no rank holds.
    finally:
        command.kill()
        command.wait()
    assert machines.read_events("commit")[0]["gated_seconds"] == 0


def test_step_longer_than_the_timeouts_aborts_no_gated_upload(machines):
    machines.run_until_upload_is_paused("--failure-timeout=3")
    time.sleep(15)
    assert not machines.read_events("commit", "abort", "failure")
    machines.clear_flag("gate-step-5")
    machines.check_gated_commit()
    machines.check_output()


@pytest.mark.parametrize("kind", ["ddp", "fsdp"])
def test_gate_opens_only_while_a_pytorch_job_is_blocked(machines, kind):
    pytest.importorskip("torch")
    machines.configure(
        kind=kind,
        product_counts=[10, 10, 200],
        table_bytes=4 << 20,
        step_count=9,
        requests_checkpoint=True,
        lease_seconds=1e6,
        observes_gate=True,
    )
    machines.launch(job="uneven_torch_job.py:train")
    assert len(machines.read_final_output().split()) == 9 * WORKERS
    rows = machines.read_lines("steps")
    assert all(counts["closed"] and "open" not in counts for *_, counts in rows)
    assert {rank for rank, _, counts in rows if counts["idle_seconds"]} == set(range(WORKERS))
    assert machines.read_events("commit")[0]["gated_bytes"] > 0
    assert json.loads(machines.call("verify", "--json").stdout)["redundancy"] == 1
