"""`output --follow` during outages. The clock of reader/job.py is simulated."""

from types import SimpleNamespace

import pytest
import tenacity

from stepmark.cli import inspect
from stepmark.errors import StepmarkError, UsageError
from stepmark.parts.transfer import TransferError
from stepmark.protocol.control import JobStatus, RecordReply
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Version
from stepmark.reader import job as job_module
from stepmark.reader.job import Job
from stepmark.reader.output import SILENCE_TIMEOUT_SECONDS, follow_views
from stepmark.transport.handshake import AuthenticationError, Credentials
from tests.records import build_record

RUNNING = JobStatus(state="running", is_leader=True, has_quorum=True)
FINISHED = JobStatus(state="finished", is_leader=True, has_quorum=True)
RECORD_REPLY = RecordReply(encode_envelope(build_record(7, Version(1, 1), 1, ())), (), True)
ADDRESSES = [("a", 1), ("b", 1), ("c", 1)]


class SimulatedClock:
    seconds = 0.0

    def monotonic(self):
        return self.seconds

    def sleep(self, seconds):
        self.seconds += seconds


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(job_module, "time", clock := SimulatedClock())
    return clock


@pytest.fixture
def job():
    """Its client opens no connection."""
    job = Job(ADDRESSES, Credentials("token"), None)
    job._client.get_status = job._renewal_client.get_status = lambda **_: FINISHED
    job._client.get_records = lambda: [RECORD_REPLY]
    return job


def follow_output(job, monkeypatch, read_view):
    monkeypatch.setattr(inspect, "iterate_job_output", lambda *_: [job.read(read_view)])
    inspect.write_output.__wrapped__(job, follow=True)


def create_reader(clock, outage_seconds):
    def read_view(_view):
        if clock.seconds < outage_seconds:
            clock.sleep(1)
            raise TransferError("storage-0: connection refused")
        return b"output"

    return read_view


@pytest.mark.parametrize("has_leader", [True, False])
def test_follower_waits_for_storage_nodes(job, clock, monkeypatch, capfd, has_leader):
    job._client.get_records = lambda: [RECORD_REPLY] * (has_leader or not 0 < clock.seconds < 500)
    follow_output(job, monkeypatch, create_reader(clock, 500))
    assert capfd.readouterr().out == "output"


def test_follower_fails_at_its_timeout(job, clock, monkeypatch):
    with pytest.raises(StepmarkError, match="connection refused"):
        follow_output(job, monkeypatch, create_reader(clock, SILENCE_TIMEOUT_SECONDS + 10))


def test_pending_read_gets_the_default_timeout_once_the_follower_exits(job, clock):
    extension = job.extend_timeouts(600)
    extension.__enter__()

    def read_view(view):
        extension.__exit__(None, None, None)
        return create_reader(clock, 20)(view)

    with pytest.raises(StepmarkError, match="connection refused"):
        job.read(read_view)


def test_follower_ignores_an_outcome_from_before_its_first_quorum(job):
    partition, statuses = SimpleNamespace(is_active=True), [RUNNING, FINISHED]

    def get_records():
        partition.is_active = False
        return [RECORD_REPLY]

    job._client.get_records = get_records
    job._client.get_status = lambda **_: (
        JobStatus(state="stopped") if partition.is_active else statuses.pop(0)
    )
    list(follow_views(job))
    assert not statuses


@pytest.mark.parametrize("is_first_reply", [False, True])
@pytest.mark.parametrize(
    ("state", "generation"), [("failed", 0), ("failed", 1), ("stopped", 1), ("finished", 1)]
)
def test_follower_ignores_an_outcome_older_than_its_record(job, is_first_reply, state, generation):
    record = build_record(7, Version(2, 1), 1, ())
    job._client.get_records = lambda: [RecordReply(encode_envelope(record), (), True)]
    statuses = [JobStatus(state="running", generation=2, is_leader=True, has_quorum=True)]
    statuses *= not is_first_reply
    statuses += [JobStatus(state=state, generation=generation)]
    statuses += [JobStatus(state="failed", generation=2, record_sequence=2, is_leader=True)]
    job._client.get_status = lambda **_: statuses.pop(0)
    list(follow_views(job))
    assert not statuses


@pytest.mark.parametrize(("silence_seconds", "refusal_seconds"), [(40, 25), (40, 35), (0, 35)])
def test_timeout_for_refusals_starts_at_the_first_refusal(
    job, clock, monkeypatch, silence_seconds, refusal_seconds
):
    def get_status(**_):
        clock.sleep(5)
        error = TimeoutError if clock.seconds <= silence_seconds else ConnectionRefusedError
        job._client._errors = dict.fromkeys(ADDRESSES, error)
        return RUNNING if clock.seconds > silence_seconds + refusal_seconds else None

    monkeypatch.setattr(tenacity, "time", clock)
    job.get_view()
    job._client.get_status = get_status
    if refusal_seconds < job_module.FAILOVER_SECONDS:
        assert job.wait_for_status(SILENCE_TIMEOUT_SECONDS) == RUNNING
    else:
        with pytest.raises(StepmarkError, match="no coordinator answers"):
            job.wait_for_status(SILENCE_TIMEOUT_SECONDS)


@pytest.mark.parametrize(("has_answered", "rejection_count"), [(True, 1), (True, 3), (False, 1)])
def test_token_that_the_job_accepted_fails_only_if_all_seeds_reject_it(
    job, has_answered, rejection_count
):
    if has_answered:
        job.get_status()
    statuses = [None, RUNNING]
    job._client.get_status = lambda **_: statuses.pop(0)
    job._client.authentication_error = "the peer has a different job token"
    job._client._errors = dict.fromkeys(ADDRESSES[:rejection_count], AuthenticationError)
    if has_answered and rejection_count == 1:
        assert job.wait_for_status() == RUNNING
    else:
        with pytest.raises(UsageError, match="different job token"):
            job.wait_for_status()


def test_follower_waits_for_its_first_quorum(job, clock, monkeypatch, capfd):
    job._client.get_records = lambda: [RECORD_REPLY] * (clock.seconds > 60)
    follow_output(job, monkeypatch, create_reader(clock, 0))
    assert capfd.readouterr().out == "output"


@pytest.mark.parametrize("has_answered", [False, True])
def test_job_that_never_answered_may_run_another_release(job, has_answered):
    if has_answered:
        job.get_status()
    job._client.get_status = lambda **_: None
    with pytest.raises(StepmarkError, match="no coordinator answers") as raised:
        job.get_status()
    assert ("another Stepmark release" in str(raised.value)) != has_answered


@pytest.mark.parametrize(
    ("status", "has_leader"),
    [
        (JobStatus(state="starting", hears_leader=True), True),
        (JobStatus(state="running", is_leader=True), True),
        (JobStatus(state="waiting", is_leader=True), False),
        (JobStatus(state="starting"), False),
    ],
)
def test_read_waits_longer_while_the_job_has_a_leader(job, clock, status, has_leader):
    job._client.get_status = lambda **_: status
    job._client.get_records = lambda: [RECORD_REPLY] * (clock.seconds > 20)
    if has_leader:
        job.get_view()
    else:
        with pytest.raises(StepmarkError, match="no leader with a quorum"):
            job.get_view()
