import pytest

from stepmark.errors import StepmarkError
from stepmark.parts.transfer import TransferError
from stepmark.reader import job as job_module
from stepmark.reader.job import MAX_LATE_READ_FAILURES, Job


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
