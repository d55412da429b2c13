"""The three failures that the design must handle: a missing part, prefetch, a paused worker."""

import itertools
import os
import signal

import psutil

from stepmark.storage.control_files import read_state
from tests.cluster.acceptance.support import STEP_COUNT, check_exactly_once, wait_for_exits
from tests.cluster.harness import wait_until


def test_checkpoint_with_one_part_missing_is_not_committed(job, expected_output):
    job.configure(grow_at=[1, 6])
    job.run_until("step-6", 5, checkpoint_steps=5, upload_mb_per_second=0.01)
    job.set_flag("upload-is-stalled")
    job.hold_at("step-14")

    def list_stored_ranks():
        names = [path.name for path in job.cluster.run_dir.glob("storage-*/fragments/g1-a2-*")]
        return [
            rank
            for rank in range(3)
            if sum(name.startswith(f"g1-a2-r{rank}.output.k") for name in names) >= 2
        ]

    wait_until(lambda: list_stored_ranks() == [0, 2], list_stored_ranks)
    job.wait_at_gate(committed_step=5)  # The job has gone on past the incomplete step 10.
    job.kill_all()
    assert list_stored_ranks() == [0, 2]
    assert [row["step"] for row in job.read_json("checkpoints")] == [5]
    assert job.cluster.read_output(0).count(b"\n") == 5

    job.run()
    assert job.list_executed_steps() == [*range(15), *range(5, STEP_COUNT)]
    assert job.cluster.read_output() == expected_output


def test_prefetched_batches_are_not_skipped(job, expected_output):
    job.configure(wait_for_prefetch_at=5)
    job.run_until("step-7", 6, checkpoint_steps=6)
    assert sorted(job.read_lines("prefetched")) == [[0, 8], [1, 8], [2, 8]]
    job.cluster.kill_node(rank=1)
    job.wait_at_gate(6, generation=2)
    job.hold_at(None)
    output = job.cluster.wait().read_output()
    assert job.list_executed_steps(1) == [*range(8), *range(6, STEP_COUNT)]
    check_exactly_once(output)
    assert output == expected_output


def test_paused_worker_is_rejected_everywhere(job):
    def pause_rank(rank, worker_pid):
        node = job.cluster.find_node(rank=rank)
        generation = job.cluster.get_status().generation
        assert os.getpgid(worker_pid) == node.pid
        os.kill(node.pid, signal.SIGSTOP)
        os.kill(worker_pid, signal.SIGSTOP)
        job.cluster.wait_for_status(lambda status: status.generation > generation)
        job.set_flag(f"stale-{rank}-{generation}")
        return node.pid, generation + 1

    def list_attempts(rank):
        return [
            (name, result) for other, name, result in job.read_lines("attempts") if other == rank
        ]

    def wake_worker(rank, worker_pid):
        wait_until(lambda: all(s.promised_generation >= generation for s in read_votes(job)))
        os.kill(worker_pid, signal.SIGCONT)
        wait_until(lambda: ("exchange", "failed") in list_attempts(rank), job.cluster.read_log)

    options = {"target": "paused_job.py:train", "checkpoint_steps": 4, "failure_timeout": 2}
    pids = job.run_until("step-5", 4, spares=1, **options)
    replaced_agent, generation = pause_rank(1, pids[1])
    replacement = job.wait_at_gate(4, generation=generation)[1]
    assert replacement != pids[1]
    job.hold_at("step-9")
    new_pids = job.wait_at_gate(8)
    wake_worker(1, pids[1])

    # With the spare used up, the job waits for this rank's agent.
    waiting_agent, generation = pause_rank(2, new_pids[2])
    status = job.cluster.wait_for_status(lambda status: status.state == "waiting")
    assert "no spare" in status.message
    job.hold_at("step-11")
    wake_worker(2, new_pids[2])
    stale_workers = [psutil.Process(pid) for pid in (pids[1], new_pids[2])]
    os.kill(waiting_agent, signal.SIGCONT)
    os.kill(replaced_agent, signal.SIGCONT)
    job.cluster.wait_for_status(lambda s: any(n.pid == replaced_agent for n in s.nodes))
    wait_for_exits(stale_workers)
    job.hold_at(None)

    expected = b"".join(b"%d\n" % total for total in itertools.accumulate(range(0, 36, 3)))
    assert job.cluster.wait().read_output() == 3 * expected
    rejected = [*3 * [("write", "fenced"), ("read", "fenced")], ("early emit", "buffered")]
    assert list_attempts(1) == list_attempts(2) == [*rejected, ("exchange", "failed")]


def read_votes(job):
    return map(read_state, job.cluster.run_dir.glob("storage-*"))
