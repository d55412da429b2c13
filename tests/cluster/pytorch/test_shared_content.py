"""A DDP job stores the content that its ranks have in common once."""

import shutil
from contextlib import closing

import pytest

from stepmark.reader.job import Job
from stepmark.reader.verify import verify_job
from tests.cluster.harness import Cluster, run_command

TARGET = "tests.cluster.pytorch.replicated_job:train"
OPTIONS = {"workers": 3, "storage_nodes": 5, "checkpoint_steps": 2}
"""With an interval of 1, every step is a reference step and cannot wait for its permit."""
STEP_COUNT = 16


@pytest.fixture
def clusters(tmp_path):
    created = [Cluster(tmp_path / name) for name in ("run", "imported")]
    yield created
    for cluster in created:
        cluster.kill()


def read_verified_record(cluster):
    with closing(Job.open_directory(cluster.run_dir)) as job:
        assert {health.redundancy for health in verify_job(job)} == {2}
        return job.get_view().record


def measure_files(directory, pattern):
    return sum(path.stat().st_size for path in directory.glob(pattern))


@pytest.mark.parametrize("kind", ["gpt2", "small_tensors"])
def test_checkpoint_and_archive_hold_one_state_and_resume(clusters, tmp_path, kind):
    cluster, imported = clusters
    cluster.run(TARGET, kind, STEP_COUNT, **OPTIONS)
    older, newest = read_verified_record(cluster).checkpoints
    state_size = newest.parts[0].size
    assert max(event["stored_bytes"] for event in cluster.read_events("commit")) < 1.7 * state_size
    assert measure_files(cluster.run_dir, "storage-*/fragments/*") < 2 * 1.8 * state_size
    archive = tmp_path / "archive"
    run_command("archive", archive, "--dir", cluster.run_dir, "--step", older.step)
    assert measure_files(archive, "objects/*") < 1.05 * state_size
    imported.run(TARGET, kind, STEP_COUNT, from_archive=archive, **OPTIONS)
    assert imported.read_events("running")[0]["step"] == older.step
    assert imported.read_output() == cluster.read_output()


def test_frozen_model_is_uploaded_twice_and_restored_without_two_disks(clusters, tmp_path):
    archive = tmp_path / "archive"
    options = {**OPTIONS, "archive": archive, "milestone_steps": STEP_COUNT - 2}
    cluster = clusters[0].run(TARGET, "frozen", STEP_COUNT, **options)
    older, newest = read_verified_record(cluster).checkpoints
    assert (older.step, newest.step) == (STEP_COUNT - 2, STEP_COUNT)
    assert set(older.list_objects()).isdisjoint(newest.list_objects())
    assert any(share.delta for share in older.shared[0])
    assert cluster.read_events("commit")[-1]["stored_bytes"] < 0.5 * newest.parts[0].size
    expected = cluster.read_output()
    run_command("rollback", "--dir", cluster.run_dir, "--step", older.step)
    for name in ("storage-0", "storage-1"):
        shutil.rmtree(cluster.run_dir / name / "fragments")
    run_command("export", tmp_path / "export", "--dir", cluster.run_dir)
    run_command("export", tmp_path / "copy", "--archive", archive, "--step", older.step)
    for path in (tmp_path / "export").iterdir():
        assert (tmp_path / "copy" / path.name).read_bytes() == path.read_bytes()
    cluster.run(TARGET, "frozen", STEP_COUNT, **OPTIONS)
    assert cluster.read_events("running")[-1]["step"] == older.step
    assert cluster.read_output() == expected
