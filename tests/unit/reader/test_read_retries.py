import pytest

from stepmark.errors import StepmarkError
from stepmark.parts.archive import get_object_name, open_archive
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.transfer import TransferError
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import NO_VERSION, ObjectKey, OutputSegment, StoredObject
from stepmark.reader import job as job_module
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.job import MAX_LATE_READ_FAILURES, Job
from tests.records import build_record


@pytest.fixture
def job(monkeypatch):
    """Its timeout has passed, and it commits after every attempt."""
    monkeypatch.setattr(job_module, "READ_TIMEOUT_SECONDS", -1.0)
    monkeypatch.setattr(Job, "get_view", lambda _self: None)
    monkeypatch.setattr(Job, "_has_newer_record", lambda _self, _view: True)
    return object.__new__(Job)


def create_reader(failure_count):
    errors = [TransferError("storage-0: timed out")] * failure_count

    def read_view(_view):
        if errors:
            raise errors.pop()
        return b"data"

    return read_view


def test_read_outlasts_a_few_retirements(job):
    assert job.read(create_reader(MAX_LATE_READ_FAILURES - 1)) == b"data"


def test_read_gives_up_although_the_job_keeps_committing(job):
    with pytest.raises(StepmarkError, match="storage-0: timed out"):
        job.read(create_reader(MAX_LATE_READ_FAILURES))


def test_read_follows_a_repeated_archive_copy_of_the_same_version(tmp_path):
    store, output = open_archive(str(tmp_path)).directory, b"output"
    digest = combine_digests(BlockView(memoryview(output)).compute_block_digests())

    def write_copy(suffix):
        stored = StoredObject(ObjectKey(0, 0, 0, "output"), len(output), digest, 1, (), suffix)
        outputs = {0: (OutputSegment(0, len(output), stored),)}
        store.write(get_object_name(stored), output)
        record = build_record(1, NO_VERSION, world_size=1, voters=(), outputs=outputs)
        store.write(f"record{suffix}", encode_envelope(record))
        return get_object_name(stored)

    first_name, archive_job = write_copy(".1-1-1-1"), ArchiveJob(str(tmp_path))
    archive_job.get_view()
    write_copy(".1-1-1-2")
    store.delete(first_name)
    assert b"".join(archive_job.iterate_output(0, len(output))) == output
