"""After a failure that leaves memory intact, the job resumes from its local snapshots."""

import os
import signal

import pytest

from tests.cluster.harness import wait_until


@pytest.mark.parametrize("buffer_count", [1, 2, 3])
def test_sets_outlive_the_worker_the_agent_and_the_leader(job, expected_output, buffer_count):
    cluster = job.cluster
    options = {"checkpoint_steps": 4000, "snapshot_seconds": 0.001, "coordinators": 2}
    job.run_until("step-1", snapshot_buffers=buffer_count, spares=1, **options)
    for fault_target, first_step in (("worker", 2), ("agent", 10), ("leader", 18)):
        for step in range(first_step, first_step + 8):  # Each gate waits for the next permit.
            job.hold_at(f"step-{step}")
            pids = job.wait_for_arrivals(describe=cluster.read_log)
        status = cluster.get_status()
        set_step = wait_until(lambda: cluster.read_events("snapshot"))[-1]["step"]
        assert set_step > status.committed_step
        assert cluster.read_output(0).count(b"\n") == status.committed_step
        if fault_target == "worker":
            os.kill(pids[1], signal.SIGKILL)
        else:
            cluster.kill_node(**({"rank": 1} if fault_target == "agent" else {"leader": True}))
        job.wait_for_arrivals(generation=status.generation + 1, describe=cluster.read_log)
        committed_step = cluster.get_status().committed_step
        assert set_step <= committed_step < step
        executed = job.read_lines("executed")
        assert (
            min(s for generation, _, s in executed if generation > status.generation)
            == committed_step
        )
    job.hold_at(None)
    assert cluster.wait().read_output() == expected_output
    assert [e.get("on_demand") for e in cluster.read_events("commit")] == [True] * 3 + [None]


def test_recovery_commits_a_set_that_was_taken_during_an_upload(job, expected_output):
    """The upload of the first checkpoint would take half an hour."""
    cluster = job.cluster
    options = {"checkpoint_seconds": 0.001, "snapshot_seconds": 0.001}
    job.configure(grow_at=[1, 0])
    job.run_until("step-1", upload_mb_per_second=0.01, **options)
    for step in range(2, 20):  # Each gate waits for the next permit.
        job.hold_at(f"step-{step}")
        pids = job.wait_for_arrivals(describe=cluster.read_log)
    events = wait_until(lambda: cluster.read_events("snapshot")[2:])
    assert all(event["during_upload"] for event in events)
    os.kill(pids[1], signal.SIGKILL)
    (commit,) = wait_until(lambda: cluster.read_events("commit"), cluster.read_log)
    assert commit["on_demand"]
    assert events[-1]["step"] <= commit["step"] < step
    job.hold_at(None)
    assert cluster.wait().read_output() == expected_output
