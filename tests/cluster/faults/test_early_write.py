"""A job whose snapshots are copied after the pause, through a crash and an invalid snapshot."""

import os

import pytest

from stepmark.worker.background_copy import WRITE_ERROR
from tests.cluster.faults import early_write_job as job
from tests.cluster.harness import run_command
from tests.write_tracking import needs_write_tracking


@needs_write_tracking
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the copy needs a spare core")
def test_write_during_the_copy_aborts_the_attempt_and_changes_no_result(cluster, tmp_path):
    cluster.run(f"{job.__name__}:train", tmp_path, workers=1, storage_nodes=3, checkpoint_steps=2)

    weights = job.create_weights()
    expected = b"".join(job.apply_step(weights, step) for step in range(job.STEP_COUNT))
    assert cluster.read_output() == expected
    assert [event["step"] for event in cluster.read_events("assignment")] == [0, 4]
    assert [event["message"] for event in cluster.read_events("abort")] == [
        f"rank 0: {WRITE_ERROR}"
    ]
    steps = [event["step"] for event in cluster.read_events("commit")]
    assert steps[:3] == [2, 4, 6] and steps[-3:] == [10, 12, 14] and 8 not in steps


def test_worker_maps_its_second_buffer_after_its_first_commit(cluster):
    target = f"{job.__name__}:run_until_buffers_are_mapped"
    cluster.start(target, workers=1, storage_nodes=3, checkpoint_steps=10**6)
    cluster.wait_for_status(lambda status: status.state == "running")
    run_command("checkpoint", "--dir", cluster.run_dir, check=False)  # The job may end first.
    cluster.wait()
    assert len(cluster.read_events("commit")) == 2  # The second is the final one.
