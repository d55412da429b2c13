import threading
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from stepmark import UsageError
from stepmark.launch.launcher import SilentObserver, _wait_for_end
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import AuthenticationError, Credentials


def test_refusal_by_another_coordinator_is_shown_until_the_job_exists(tmp_path):
    client = ControlClient((), Credentials(""))
    client.authentication_error = "coordinator host1:7450: refused"
    poller, messages = SimpleNamespace(client=client), []
    statuses = [
        JobStatus(state="starting", message="waiting for storage nodes"),
        JobStatus(state="running", generation=1, job_id=1, has_quorum=True),
        JobStatus(state="finished", generation=1, job_id=1),
    ]
    supervisor = SimpleNamespace(
        poll_nodes=lambda *_: setattr(poller, "status", statuses.pop(0)),
        bind_nodes=lambda _: None,
    )
    plan = SimpleNamespace(
        nodes=[], job=JobConfig(), run_dir=tmp_path, machine="host0:7450", job_id=0, launch_id=1
    )
    observer = SimpleNamespace(show_status=lambda status: messages.append(status.message))
    _wait_for_end(plan, supervisor, poller, observer, threading.Event())
    assert messages == ["waiting for storage nodes; coordinator host1:7450: refused", ""]


@pytest.mark.parametrize("rejecting_count", [1, 2, 3])
def test_launch_ends_only_if_every_coordinator_rejects_the_token(monkeypatch, rejecting_count):
    """The other coordinators have not started yet."""
    seeds = [("127.0.0.1", port) for port in (1, 2, 3)]

    def connect(address, *_):
        is_rejecting = address in seeds[:rejecting_count]
        raise AuthenticationError("another token") if is_rejecting else ConnectionRefusedError

    monkeypatch.setattr("stepmark.transport.pool.connect", connect)
    client = ControlClient(seeds, Credentials(""))
    poller = SimpleNamespace(client=client, status=client.get_status())
    statuses = [None, JobStatus(state="finished")]
    supervisor = SimpleNamespace(poll_nodes=lambda *_: setattr(poller, "status", statuses.pop(0)))
    plan = SimpleNamespace(
        nodes=[], job=JobConfig(), run_dir=None, machine="host0:7450", job_id=0, launch_id=1
    )
    with pytest.raises(UsageError) if rejecting_count == 3 else nullcontext():
        _wait_for_end(plan, supervisor, poller, SilentObserver(), threading.Event())
