"""No digest covers a snapshot before its seal, so only the replay check can find a change there."""

from pathlib import Path

TARGET = f"{Path(__file__).with_name('corrupt_copy_job.py')}:train"


def test_resume_from_a_snapshot_that_changed_before_its_seal_names_the_key(cluster):
    cluster.start(TARGET, workers=1, checkpoint_steps=5)
    cluster.wait_for_status(lambda status: status.committed_step)
    cluster.kill()
    log = cluster.run(TARGET, workers=1, checkpoint_steps=5, exit_code=1).read_log()
    assert "there is a difference in state key 'weights'" in log
