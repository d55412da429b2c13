import threading
from types import SimpleNamespace

from stepmark.launch.launcher import _wait_for_end
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials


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
        nodes=[], job=JobConfig(), run_dir=tmp_path, machine="host0:7450", job_id=0
    )
    observer = SimpleNamespace(show_status=lambda status: messages.append(status.message))
    _wait_for_end(plan, supervisor, poller, observer, threading.Event())
    assert messages == ["waiting for storage nodes; coordinator host1:7450: refused", ""]
