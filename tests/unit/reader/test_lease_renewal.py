"""The renewal of a reader's leases while the leading coordinator is silent."""

import queue
import signal
import subprocess
import sys
import threading
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from stepmark.cli import inspect, tools
from stepmark.protocol.control import Command, JobStatus
from stepmark.reader import client, retention
from stepmark.reader import job as job_module
from stepmark.reader.job import Job
from stepmark.reader.state import read_merged_state, read_rank_state
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool

LEADER, STANDBY = ("leader", 1), ("standby", 1)
TEST_TIMEOUT_SECONDS = 60.0


def test_renewals_wait_neither_for_a_silent_leader_nor_for_a_poll(monkeypatch):
    """Only the leader's reply names the standby. No connection is opened."""
    is_leader_silent, is_test_over = threading.Event(), threading.Event()
    earlier_threads = set(threading.enumerate())
    standby_commands = queue.SimpleQueue()

    @contextmanager
    def borrow_connection(_pool, address, _timeout_seconds):
        if address == LEADER and is_leader_silent.is_set():
            is_test_over.wait()
        yield Mock(address=address)

    def send_message(connection, message):
        if (
            connection.address == STANDBY
            and is_leader_silent.is_set()
            and isinstance(message, Command)
        ):
            standby_commands.put(message)

    monkeypatch.setattr(ConnectionPool, "borrow_connection", borrow_connection)
    monkeypatch.setattr(client, "send_message", send_message)
    status = JobStatus(state="running", job_id=7, coordinators=(LEADER, STANDBY))
    monkeypatch.setattr(client, "receive_message", lambda *_: status)
    monkeypatch.setattr(retention, "RENEWAL_SECONDS", 0.01)
    long_seconds = 2 * TEST_TIMEOUT_SECONDS
    monkeypatch.setattr(job_module, "TIMEOUT_SECONDS", long_seconds)
    job = Job([LEADER], Credentials("token"), None)
    job._client._timeout_seconds = job._renewal_client._timeout_seconds = long_seconds
    send_commands = job.send_commands

    def send_commands_and_silence_leader(commands):
        reply = send_commands(commands)
        if commands:  # The last request before the renewals start.
            is_leader_silent.set()
        return reply

    job.send_commands = send_commands_and_silence_leader
    with retention.keep_readable(job), job._lock:  # A poll holds the lock.
        try:
            commands = [standby_commands.get(timeout=TEST_TIMEOUT_SECONDS) for _ in range(5)]
        finally:
            is_test_over.set()
    for thread in set(threading.enumerate()) - earlier_threads:  # They use the stubs.
        if thread.is_alive():  # Another test's thread may be about to start one.
            thread.join(TEST_TIMEOUT_SECONDS)
    assert {(command.action, command.job_id) for command in commands} == {("read", 7)}


def test_reader_has_a_lease_if_the_job_ends_during_its_first_poll():
    """The job runs when the read starts, and has ended once the silent leader's reply times out."""
    job = Mock(local_dir=None, **{"send_commands.return_value": JobStatus(state="stopped")})
    with retention.keep_readable(job):
        calls = job.send_commands.call_args_list + job.renew_leases.call_args_list
        assert any(Command("read") in call.args[0] for call in calls)


@pytest.mark.parametrize(
    ("read_job", "arguments"),
    [
        (inspect.write_output.__wrapped__, ()),
        (inspect.verify_storage.__wrapped__, ()),
        (tools.export_checkpoint.__wrapped__, ("destination",)),
        (tools.archive_checkpoint.__wrapped__, ("destination",)),
        (read_rank_state, (0, None)),
        (read_merged_state, (0, None)),
    ],
)
def test_reader_has_a_lease_before_it_waits_for_the_record(read_job, arguments):
    job = Job([], Credentials("token"), None)
    job.renew_leases = Mock(return_value=JobStatus(state="recovering"))
    job.get_view = Mock(side_effect=InterruptedError)
    with pytest.raises(InterruptedError):
        read_job(job, *arguments)
    *_, acquisition, release = (call.args[0] for call in job.renew_leases.call_args_list)
    assert (acquisition, release) == ([Command("read")], [Command("read", is_last=True)])


def test_all_leases_of_a_reader_have_its_client_id():
    job = Job([], Credentials("token"), None)
    job._client.get_status = job._renewal_client.get_status = get_status = Mock(return_value=None)
    for send in (job.send_commands, job.renew_leases):
        send([Command("read")])
        expected = [Command("read", client_id=job._client_id)]
        assert get_status.call_args.kwargs["commands"] == expected


TERMINATED_READER = """
import signal, sys
from stepmark.cli import inspect, metrics
from stepmark.protocol.control import JobStatus
from stepmark.reader.job import Job
from stepmark.transport.handshake import Credentials

def renew_leases(commands):
    if any(command.is_last for command in commands):
        print("released", file=sys.stderr)
    return JobStatus(state="running")

job = Job([], Credentials("token"), None)
job.renew_leases = job.send_commands = renew_leases
job.get_view = job.get_status = lambda *_: signal.raise_signal(signal.SIGTERM)
{}.__wrapped__(job{})
"""


@pytest.mark.parametrize(
    ("command", "arguments"),
    [
        ("inspect.write_output", ""),
        ("inspect.verify_storage", ""),
        ("metrics.write_metrics", ", None, metrics.MetricFormat.CSV"),
    ],
)
def test_reader_releases_its_lease_at_sigterm(command, arguments):
    result = subprocess.run(
        [sys.executable, "-c", TERMINATED_READER.format(command, arguments)],
        capture_output=True,
        timeout=TEST_TIMEOUT_SECONDS,
        check=False,
    )
    assert (result.returncode, result.stderr) == (-signal.SIGTERM, b"released\n")
