"""A job whose newest manifest is lost on every node continues from the checkpoint before it."""

import shutil

import pytest

from stepmark.errors import UsageError
from stepmark.parts.archive import read_import_record
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.manifests.files import CatalogFile
from stepmark.reader.disk import find_highest_record
from tests.cluster.harness import wait_until

OPTIONS = {"milestone_steps": 4, "failure_timeout": 2, "coordinators": 2}


def start_without_newest_manifest(job, **options):
    directories = list(job.cluster.run_dir.glob("storage-*"))
    catalog_name = find_highest_record(directories).catalog.digest.hex()
    content = next(job.cluster.run_dir.glob(f"storage-*/manifests/{catalog_name}")).read_bytes()
    digest = decode_envelope(content, CatalogFile).checkpoints[-1].chain[0]
    for path in job.cluster.run_dir.glob(f"storage-*/manifests/{digest.hex()}"):
        path.unlink()
    job.start(**OPTIONS, **options)
    wait_until(lambda: "rollback --step 4`" in job.cluster.read_log(), job.cluster.read_log)


def test_advised_rollback_resumes_to_the_same_output(job, expected_output):
    job.run(stop_at_step=8, exit_code=75, **OPTIONS)
    start_without_newest_manifest(job)
    assert b"first roll back to step 4" in job.call("rollback", "--step", 8, check=False).stderr
    job.call("rollback", "--step", 4)
    assert job.cluster.wait().read_output() == expected_output


@pytest.mark.parametrize("is_copy", [False, True])
def test_advised_rollback_is_noted_only_in_the_archive_of_the_original(job, tmp_path, is_copy):
    archive = str(tmp_path / "archive")
    job.run(stop_at_step=8, exit_code=75, archive=archive, **OPTIONS)
    if is_copy:
        shutil.copytree(job.cluster.run_dir.rename(tmp_path / "original"), job.cluster.run_dir)
    start_without_newest_manifest(job, stop_at_step=4)
    job.call("rollback", "--step", 4)
    job.cluster.wait(75)
    if is_copy:
        assert read_import_record(archive, None).get_committed_step() == 8
    else:
        with pytest.raises(UsageError, match="rolled back to step 4 "):
            read_import_record(archive, None)
