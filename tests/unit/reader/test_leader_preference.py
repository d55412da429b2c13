"""Which reply a client shows when a standby or a deposed leader answers first."""

import socket
import socketserver
import threading
import time
from contextlib import ExitStack, closing, suppress

import msgspec
import pytest
from msgspec.structs import replace

from stepmark.cli.operate import stop_job
from stepmark.errors import StepmarkError
from stepmark.protocol.config import digest_join_list
from stepmark.protocol.control import JobStatus, RecordReply, RecordRequest, StatusRequest
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Version
from stepmark.reader import client
from stepmark.reader import job as job_module
from stepmark.reader.job import Job
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import authenticate_client, receive_message, send_message
from tests.cluster.harness import wait_until
from tests.records import build_record

CREDENTIALS = Credentials("a token of the unit tests")
STANDBY = JobStatus(state="starting", message="standing by")
SUPERSEDED = JobStatus(state="waiting", generation=1, committed_step=20, is_leader=True)
LEADER = replace(SUPERSEDED, state="running", generation=2, committed_step=40, has_quorum=True)


class Coordinator(socketserver.ThreadingTCPServer):
    """Answers with `status`, or with a record of its generation."""

    daemon_threads = True

    def __init__(self, status, delay_seconds):
        super().__init__(("127.0.0.1", 0), None)
        self.status, self._delay_seconds = status, delay_seconds
        self.request_count = 0

    def finish_request(self, request, client_address):
        decoder = msgspec.msgpack.Decoder(StatusRequest | RecordRequest)
        with suppress(OSError):
            connection = authenticate_client(request, CREDENTIALS)
            while True:
                is_status = isinstance(receive_message(connection, decoder), StatusRequest)
                self.request_count += 1
                time.sleep(self._delay_seconds)
                send_message(connection, self.status if is_status else self._create_record_reply())

    def _create_record_reply(self):
        status = self.status
        record = build_record(7, Version(status.generation, status.committed_step), 1, ())
        encoded = encode_envelope(record) if status.is_leader else b""
        return RecordReply(
            encoded,
            (),
            status.has_quorum,
            status.coordinators,
            job_id=status.job_id,
            join_digest=status.join_digest,
        )


@pytest.fixture
def start_coordinator(monkeypatch):
    monkeypatch.setattr(job_module, "LEADER_WAIT_SECONDS", client.GRACE_SECONDS)
    with ExitStack() as stack:

        def start(status, delay_seconds=0.0):
            server = stack.enter_context(Coordinator(status, delay_seconds))
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            stack.callback(server.shutdown)
            return server

        yield start


def open_job(*coordinators):
    return closing(Job([server.server_address for server in coordinators], CREDENTIALS, None))


def read_committed_steps(job):
    """Return the step in the status and the step in the record."""
    return job.get_status().committed_step, job.get_view(refresh=True).record.version.sequence


@pytest.mark.parametrize("stale", [STANDBY, SUPERSEDED])
def test_client_waits_for_a_slower_leader(start_coordinator, stale):
    leader = start_coordinator(LEADER, delay_seconds=4 * client.GRACE_SECONDS)
    with open_job(start_coordinator(stale), leader) as job:
        assert read_committed_steps(job) == (40, 40)


@pytest.mark.parametrize("stale", [STANDBY, SUPERSEDED])
def test_first_request_reaches_a_leader_that_is_no_seed(start_coordinator, stale):
    seed = start_coordinator(
        replace(stale, coordinators=(start_coordinator(LEADER).server_address,))
    )
    with open_job(seed) as job:
        assert job.get_status().committed_step == 40
    with open_job(seed) as job:
        assert job.get_view().record.version.sequence == 40


def test_commit_does_not_go_backwards_once_only_stale_coordinators_answer(start_coordinator):
    coordinator = start_coordinator(LEADER)
    with open_job(coordinator) as job:
        assert read_committed_steps(job) == (40, 40)
        for coordinator.status in (STANDBY, SUPERSEDED):
            status = job.get_status()
            assert (status.committed_step, status.is_leader) == (40, False)
        assert read_committed_steps(job) == (40, 40)


def test_rollback_by_the_leader_is_shown(start_coordinator):
    coordinator = start_coordinator(LEADER)
    with open_job(coordinator) as job:
        assert job.get_status().committed_step == 40
        coordinator.status = replace(LEADER, record_sequence=1, committed_step=30)
        assert job.get_status().committed_step == 30


def test_poll_asks_a_standby_only_once_the_leader_has_no_quorum(start_coordinator, monkeypatch):
    monkeypatch.setattr(client, "GRACE_SECONDS", 60)
    leader, standby = start_coordinator(LEADER), start_coordinator(STANDBY)
    addresses = [leader.server_address, standby.server_address]
    with closing(client.ControlClient(addresses, CREDENTIALS, 60, 60)) as poller:
        assert [poller.poll_status() for _ in range(3)] == [LEADER] * 3
        assert standby.request_count == 1
        leader.status, standby.status = SUPERSEDED, replace(LEADER, generation=3)
        assert poller.poll_status().generation == 3


def test_job_with_a_quorum_outranks_the_leader_of_an_abandoned_one(start_coordinator):
    abandoned = start_coordinator(replace(SUPERSEDED, generation=9, job_id=1))
    with open_job(abandoned, start_coordinator(replace(LEADER, job_id=2))) as job:
        assert read_committed_steps(job) == (40, 40)


def test_job_with_this_join_list_outranks_one_on_a_drained_host(start_coordinator, monkeypatch):
    monkeypatch.setattr(client, "GRACE_SECONDS", 60)
    other = start_coordinator(replace(LEADER, generation=9, committed_step=7, job_id=1))
    own = start_coordinator(LEADER)
    digest = digest_join_list([other.server_address, own.server_address])
    own.status = replace(SUPERSEDED, job_id=2, join_digest=digest)
    with open_job(own, other) as job:
        assert job.get_status().committed_step == 20


def test_two_equal_jobs_are_refused(start_coordinator, monkeypatch):
    monkeypatch.setattr(client, "GRACE_SECONDS", 60)
    coordinators = [start_coordinator(replace(LEADER, job_id=job_id)) for job_id in (1, 2)]
    with (
        open_job(*coordinators) as job,
        pytest.raises(job_module.UnreachableError, match="two jobs"),
    ):
        job.get_status()


@pytest.mark.parametrize("has_standby", [True, False])
def test_client_waits_for_a_leader_within_the_failure_timeout(start_coordinator, has_standby):
    timeout = 2.0 if has_standby else 0.25  # The standby must reply within it.
    coordinators = [start_coordinator(LEADER, delay_seconds=timeout + 0.25)]
    if has_standby:  # Only its reply states the failure timeout.
        standby = replace(STANDBY, hears_leader=True, failure_timeout=60.0)
        coordinators.append(start_coordinator(standby))
    addresses = [server.server_address for server in coordinators]
    options = {"failure_timeout": 0.0 if has_standby else 60.0}
    with closing(client.ControlClient(addresses, CREDENTIALS, timeout, 0.01, **options)) as reader:
        assert reader.get_status() == LEADER


def test_wait_for_a_silent_leader_ends_once_no_standby_hears_it(start_coordinator):
    standby = start_coordinator(replace(STANDBY, hears_leader=True, failure_timeout=3600.0))

    def silence_leader():
        standby.status = replace(standby.status, hears_leader=False)
        return True

    with socket.create_server(("127.0.0.1", 0)) as silent:
        addresses = [standby.server_address, silent.getsockname()]
        reader = client.ControlClient(addresses, CREDENTIALS, 60, 0.01, may_wait=silence_leader)
        with closing(reader):
            assert not reader.get_status().hears_leader


def test_lease_renewals_do_not_wait_for_the_reply_to_the_previous_one(start_coordinator):
    leader, standby = start_coordinator(LEADER, delay_seconds=3600), start_coordinator(STANDBY)
    with open_job(leader, standby) as job:
        wait_until(lambda: job.renew_leases([]) and leader.request_count > 2, lambda: "no renewal")


def test_command_obeys_its_timeout_while_the_leader_is_silent(start_coordinator, monkeypatch):
    monkeypatch.setattr(job_module, "TIMEOUT_SECONDS", client.GRACE_SECONDS)
    standby = start_coordinator(replace(STANDBY, hears_leader=True, failure_timeout=3600.0))
    with (
        open_job(start_coordinator(LEADER, delay_seconds=3600), standby) as job,
        pytest.raises(StepmarkError, match="stop is pending"),
    ):
        monkeypatch.setattr(job, "get_status", lambda _commands: Job.get_status(job))
        stop_job.__wrapped__(job, timeout=0.1)


@pytest.mark.xfail(strict=True, raises=job_module.UnreachableError, reason="a known issue")
def test_first_request_waits_for_a_lone_leader_within_its_failure_timeout(
    start_coordinator, monkeypatch
):
    def create_client(*arguments, **options):
        """All timeouts are a hundredth of the real ones."""
        options["failure_timeout"] /= 100
        return client.ControlClient(*arguments, client.TIMEOUT_SECONDS / 100, **options)

    monkeypatch.setattr(job_module, "ControlClient", create_client)
    with open_job(start_coordinator(replace(LEADER, failure_timeout=6.0), 3.0)) as job:
        assert job.get_status().is_leader
