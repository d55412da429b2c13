"""`stepmark demo`: a small job without failures, then with two, and their comparison."""

import os
import re
import signal
import time
from collections import Counter
from pathlib import Path

from stepmark.bench.local_run import LocalRun
from stepmark.bench.model import compute_expected_output
from stepmark.bench.spec import JobSpec
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus, NodeStatus
from stepmark.reader.state import load_state
from stepmark.state import compute_state_digests

SPEC = JobSpec(
    steps=30,
    state_mb=2,
    hash_rounds=10,
    exchange_mb=0.01,
    records=8950,
    shards=40,
    batch_size=100,
    emit_ids=True,
)
"""One epoch, whose last batches are short."""
JOB = JobConfig(workers=3, storage_nodes=3, checkpoint_steps=5, failure_timeout=1.5)
KILL_STEP, PAUSE_STEP, WAKE_STEP = 8, 18, 27
KILL_RANK, PAUSE_RANK = 1, 2
COMMIT_WAIT_SECONDS = 3.0


def run_demo(directory: Path) -> bool:
    """Return whether every check passed."""
    _print_progress(
        f"Job: {JOB.workers} workers, {SPEC.records} records in {SPEC.shards} shards, "
        f"{SPEC.steps} steps, a checkpoint every {JOB.checkpoint_steps} steps.\n"
        "Run 1, without failures"
    )
    reference = LocalRun(directory / "reference", SPEC, JOB)
    reference.run_job(lambda: None, spare_count=0)
    _print_progress(f"  finished {SPEC.steps} steps\nRun 2, with failures")
    run = LocalRun(directory / "faults", SPEC, JOB)
    for step in (KILL_STEP, PAUSE_STEP, WAKE_STEP):
        run.close_gate(step)
    run.run_job(lambda: _inject_faults(run), spare_count=1)
    _print_progress(f"  finished {SPEC.steps} steps\nChecks")
    results = compare_runs(reference, run)
    for claim, holds in results.items():
        _print_progress(f"  {'ok' if holds else 'FAILED'}: {claim}")
    return all(results.values())


def compare_runs(reference: LocalRun, run: LocalRun) -> dict[str, bool]:
    output, record_count = run.read_output(), run.spec.records
    states = [
        [compute_state_digests(load_state(each.run_dir, rank)) for rank in range(run.job.workers)]
        for each in (reference, run)
    ]
    return {
        "the final state equals the failure-free run's": states[0] == states[1],
        "the output equals the failure-free run's": output == reference.read_output(),
        "the output equals a one-process model's": (
            output == compute_expected_output(run.spec, run.job.workers)
        ),
        f"each of the {record_count} records was applied exactly once": (
            count_applied_ids(output) == Counter(range(record_count))
        ),
    }


def count_applied_ids(output: bytes) -> Counter[int]:
    return Counter(map(int, re.findall(rb"\d+", b",".join(re.findall(rb" ids=(.*)", output)))))


def _inject_faults(run: LocalRun) -> None:
    """Each gate opens only after the fault before it has had its effect."""
    killed, generation = _signal_rank(run, KILL_RANK, KILL_STEP, signal.SIGKILL, "killed")
    _wait_for_replacement(run, killed, generation)
    run.open_gate(KILL_STEP)
    run.find_node(lambda node: node.role == "agent" and node.rank is None)
    paused, generation = _signal_rank(run, PAUSE_RANK, PAUSE_STEP, signal.SIGSTOP, "paused")
    _wait_for_replacement(run, paused, generation)
    run.open_gate(PAUSE_STEP)
    status = _wait_at_gate(run, WAKE_STEP)
    os.killpg(paused.pid, signal.SIGCONT)
    _print_progress(
        f"  step {status.step}: woke {paused.name}, which is still in generation {generation}"
    )
    run.find_node(lambda node: node.pid == paused.pid and node.rank is None)
    _print_progress(f"    its generation is fenced, and {paused.name} rejoins as a spare")
    run.open_gate(WAKE_STEP)


def _wait_at_gate(run: LocalRun, step: int) -> JobStatus:
    """The last multiple may have been skipped or aborted, and none follows at a closed gate."""
    assert JOB.checkpoint_steps
    checkpoint_step = step - step % JOB.checkpoint_steps
    run.wait_for_step(step)
    deadline = time.monotonic() + COMMIT_WAIT_SECONDS
    run.wait_until(
        lambda: run.status.committed_step >= checkpoint_step or time.monotonic() > deadline
    )
    return run.wait_for_step(step)


def _signal_rank(
    run: LocalRun, rank: int, step: int, number: signal.Signals, verb: str
) -> tuple[NodeStatus, int]:
    """Return the rank's agent, and the generation in which it got the signal."""
    status = _wait_at_gate(run, step)
    node = run.find_node(lambda node: node.rank == rank)
    os.killpg(node.pid, number)
    _print_progress(f"  step {status.step}: {verb} rank {rank} on {node.name} with {number.name}")
    return node, status.generation


def _wait_for_replacement(run: LocalRun, failed: NodeStatus, generation: int) -> None:
    node = run.find_node(lambda node: node.rank == failed.rank and node.pid != failed.pid)
    status = run.wait_for_step(0, generation + 1)
    _print_progress(
        f"    generation {status.generation}: {node.name} takes rank {node.rank}, and all ranks "
        f"resume from the checkpoint of step {status.committed_step}"
    )


def _print_progress(text: str) -> None:
    print(text, flush=True)
