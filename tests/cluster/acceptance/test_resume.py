"""A job that is killed and resumed gives the output and state of a failure-free run."""

import json
import os
import random
import signal
import subprocess
import time

import numpy as np
import pytest

import stepmark
from tests.cluster.acceptance.support import EPOCH_STEPS, STEP_COUNT, check_exactly_once
from tests.cluster.harness import COMMAND, wait_until


def test_resumes_within_and_around_an_epoch_boundary(job, expected_output):
    boundaries = [3, EPOCH_STEPS - 1, EPOCH_STEPS, EPOCH_STEPS + 1]
    expected_steps, start = [], 0
    for step in boundaries:
        job.run_until(f"step-{step + 1}", step, checkpoint_steps=step)
        job.kill_all()
        expected_steps += range(start, step + 2)
        start = step
    status = job.read_json("status")
    assert (status["state"], status["committed_step"]) == ("interrupted", start)
    job.run()
    assert job.list_executed_steps() == [*expected_steps, *range(start, STEP_COUNT)]
    assert job.cluster.read_output() == expected_output


def test_kills_before_the_first_commit_in_a_restore_and_after_the_last_step(job, expected_output):
    job.run_until("step-4", checkpoint_steps=20)
    job.kill_all()
    assert job.cluster.read_output() == b""
    pids = job.run_until("step-4", checkpoint_steps=20, failure_timeout=2)
    generation = job.cluster.get_status().generation
    os.kill(pids[0], signal.SIGKILL)
    assert set(job.wait_at_gate(generation=generation + 1).values()).isdisjoint(pids.values())

    job.hold_at("step-21")
    pids = job.wait_at_gate(20)
    job.set_flag("gate-restore")
    (job.directory / "arrivals").unlink()
    job.cluster.kill_node(rank=1)
    restoring_pids = job.wait_at_gate(20)
    assert set(restoring_pids.values()).isdisjoint(pids.values())
    generation = job.cluster.get_status().generation
    job.cluster.kill_node(rank=2)
    job.wait_at_gate(20, generation=generation + 1)
    assert {gate for gate, *_ in job.read_lines("arrivals")} == {"restore"}
    job.kill_all()

    job.run_until("end", STEP_COUNT, checkpoint_steps=20)
    generation = job.cluster.get_status().generation
    job.cluster.kill_node(rank=0)
    job.wait_at_gate(STEP_COUNT, generation=generation + 1)
    job.kill_all()
    assert job.read_json("status")["state"] == "interrupted"
    executed = job.read_lines("executed")
    for _ in range(2):
        assert job.run().count(f"completed {STEP_COUNT}") == 3
        assert job.read_json("status")["state"] == "finished"
        assert job.cluster.read_output() == expected_output
    assert job.read_lines("executed") == executed


def test_kills_of_everything_at_random_moments(job, expected_output):
    rng = random.Random(2)
    job.hold_at("end")
    job.set_flag("slow")
    progress = [(0, 0)]
    for round_index in range(8):
        executed_count = len(job.read_lines("executed"))
        job.start(checkpoint_steps=1)
        if round_index % 3:  # The other rounds strike during startup, creation or the election.
            wait_until(
                lambda count=executed_count: (
                    len(job.read_lines("executed")) > count or job.read_lines("arrivals")
                ),
                job.cluster.read_log,
            )
        if round_index % 3 == 2:
            status = job.cluster.wait_for_status(
                lambda status: status.committed_step >= min(progress[-1][1] + 1, STEP_COUNT)
            )
            progress.append((status.generation, status.committed_step))
        time.sleep(rng.uniform(0, 0.2) if round_index % 3 else rng.uniform(0.3, 1.2))
        assert job.cluster.process.poll() is None
        job.cluster.kill()
        if status := job.cluster.get_status():
            progress.append((status.generation, status.committed_step))
    assert all(list(values) == sorted(values) for values in zip(*progress, strict=True))
    assert progress[-1][1] > 0
    job.clear_flag("slow")
    job.run()
    assert job.cluster.read_output() == expected_output


@pytest.mark.parametrize("shard_sizes", [[0, 1, 1500, 0, 2, 40], [0, 1, 1]])
def test_each_jsonl_record_is_applied_once(job, tmp_path, shard_sizes):
    ids = iter(range(sum(shard_sizes)))
    for index, size in enumerate(shard_sizes):
        lines = [json.dumps({"value": 3 * next(ids)}) + "\n" for _ in range(size)]
        (tmp_path / f"shard-{index}.jsonl").write_text("".join(lines))
    job.configure(pattern=str(tmp_path / "shard-*.jsonl"), batch_size=64, epochs=4)
    job.run_until("step-3", 2, checkpoint_steps=2)
    job.cluster.kill_node(rank=2)
    job.wait_at_gate(2, generation=2)
    job.hold_at(None)
    check_exactly_once(job.cluster.wait().read_output(), sum(shard_sizes), 64, epochs=4)
    histories = [stepmark.load_state(job.cluster.run_dir, rank)["history"] for rank in range(3)]
    assert np.bincount(np.concatenate(histories)).tolist() == [4] * sum(shard_sizes)


def test_deltas_and_large_output_survive_a_restore(job):
    options = {"target": "jobs.py:update_sparsely", "workers": 2, "checkpoint_steps": 2}
    job.hold_at("step-3")
    job.start(**options)
    job.wait_at_gate(2, count=1)
    for step in (4, 6):
        job.hold_at(f"step-{step + 1}")
        job.wait_at_gate(step, count=1)
    commit = wait_until(lambda: job.cluster.read_events("commit")[2:])[0]
    assert commit["stored_bytes"] < commit["part_bytes"]
    job.cluster.kill_node(rank=0)
    job.wait_at_gate(6, count=1, generation=2)
    job.hold_at(None)
    job.cluster.wait()
    for rank in range(2):
        expected = np.random.default_rng(rank).integers(0, 256, 8 << 20, np.uint8)
        expected[np.arange(12) * 100_000] = np.arange(12)
        assert np.array_equal(stepmark.load_state(job.cluster.run_dir, rank)["table"], expected)
    expected_output = b"".join(np.random.default_rng(step).bytes(300_000) for step in range(12))
    assert job.cluster.read_output() == expected_output
    assert job.cluster.read_output(rank=1) == b""

    command = [*COMMAND, "output", "--dir", job.cluster.run_dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as reader:
        assert reader.stdout.read(10) == expected_output[:10]
        reader.stdout.close()  # As `stepmark output | head` does.
        assert reader.stderr.read() == b""
