"""A leader that was cut off still has its last record, but no quorum confirms it."""

import pytest

from stepmark.protocol.control import JobStatus, RecordReply
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Version
from stepmark.reader.job import Job, UnreachableError
from stepmark.transport.handshake import Credentials
from tests.records import build_record


def create_reply(generation, has_quorum):
    record = build_record(7, Version(generation, generation), 1, ())
    return RecordReply(encode_envelope(record), (), has_quorum)


def create_job(get_reply):
    job = Job((), Credentials(""), None)
    job._client.get_records = lambda: [get_reply()]
    job.wait_for_status = lambda: JobStatus(state="waiting", message="waiting for a quorum")
    return job


def test_first_read_fails_without_a_quorum(monkeypatch):
    monkeypatch.setattr("stepmark.reader.job.READ_TIMEOUT_SECONDS", 0.0)
    with pytest.raises(UnreachableError, match="no leader with a quorum: waiting for a quorum"):
        create_job(lambda: create_reply(1, False)).get_view()


def test_first_read_waits_for_the_successor_and_a_refresh_needs_no_quorum():
    replies = [create_reply(1, False), create_reply(2, True), create_reply(3, False)]
    job = create_job(lambda: replies.pop(0))
    assert job.get_view().record.version.generation == 2
    assert job.get_view(refresh=True).record.version.generation == 3
