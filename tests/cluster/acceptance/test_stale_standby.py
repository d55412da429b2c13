"""A standby that imported a temporary edit does not replace its worker."""

JOB = """
import os, signal, time
from pathlib import Path

PATH = Path(__file__)
RATE = 1


def train(worker):
    original, marker = PATH.read_text(), PATH.with_name("killed")
    if not marker.exists():  # No standby starts before the loop.
        # The standby restores the file, so its fingerprint has the helper that it imports.
        PATH.with_name("helper.py").touch()
        edit = f"import helper; RATE = 20; PATH.write_text({original!r})"
        PATH.write_text(original + edit)
    for step in worker.steps({}, range(4)):
        worker.emit(b"%d " % RATE)
        if step == 2 and not marker.exists():
            deadline = time.monotonic() + 60
            while PATH.read_text() != original:
                assert time.monotonic() < deadline
                time.sleep(0.05)
            time.sleep(1)
            marker.touch()
            os.kill(os.getpid(), signal.SIGKILL)
"""


def test_recovery_succeeds_after_an_edit_was_reverted(cluster, tmp_path):
    (tmp_path / "job.py").write_text(JOB)
    cluster.run(f"{tmp_path}/job.py:train", workers=1, storage_nodes=3, checkpoint_steps=1)
    assert (tmp_path / "killed").exists()
    assert cluster.read_output() == b"1 1 1 1 "
