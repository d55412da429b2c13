"""A job whose newest manifest is lost on every node continues from the checkpoint before it."""

from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.manifests.files import CatalogFile
from stepmark.reader.disk import find_highest_record
from tests.cluster.harness import wait_until


def test_advised_rollback_resumes_to_the_same_output(job, expected_output):
    options = {"milestone_steps": 4, "failure_timeout": 2, "coordinators": 2}
    job.run(stop_at_step=8, exit_code=75, **options)
    directories = list(job.cluster.run_dir.glob("storage-*"))
    catalog_name = find_highest_record(directories).catalog.digest.hex()
    content = next(job.cluster.run_dir.glob(f"storage-*/manifests/{catalog_name}")).read_bytes()
    digest = decode_envelope(content, CatalogFile).checkpoints[-1].chain[0]
    for path in job.cluster.run_dir.glob(f"storage-*/manifests/{digest.hex()}"):
        path.unlink()
    job.start(**options)
    wait_until(lambda: "rollback --step 4`" in job.cluster.read_log(), job.cluster.read_log)
    assert b"first roll back to step 4" in job.call("rollback", "--step", 8, check=False).stderr
    job.call("rollback", "--step", 4)
    assert job.cluster.wait().read_output() == expected_output
