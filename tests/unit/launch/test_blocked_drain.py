import itertools
import threading
import time
from types import SimpleNamespace

import pytest

from stepmark.launch.launcher import SilentObserver, _wait_for_end
from stepmark.launch.notice import Launcher, Notice
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials


def create_poller(status):
    client = ControlClient((), Credentials(""))
    return SimpleNamespace(client=client, status=status, repeat_command=lambda _command: None)


@pytest.mark.parametrize(
    ("state", "drain_error", "expected"),
    [
        ("running", "the disks are full", "the disks are full"),
        ("waiting", "", "no checkpoint could be committed after SIGTERM"),
    ],
)
def test_sigterm_ends_a_machine_whose_drain_is_blocked(tmp_path, state, drain_error, expected):
    status = JobStatus(state=state, is_leader=True, drain_error=drain_error)
    poller = create_poller(status)
    deadline = time.monotonic() + 30

    def poll_nodes(*_):
        assert time.monotonic() < deadline

    job, is_terminating = JobConfig(failure_timeout=0.01), threading.Event()
    plan = SimpleNamespace(
        nodes=[], job=job, run_dir=tmp_path, machine="host0:7450", job_id=0, launch_id=1
    )
    is_terminating.set()
    supervisor = SimpleNamespace(poll_nodes=poll_nodes)
    final = _wait_for_end(plan, supervisor, poller, SilentObserver(), is_terminating)
    assert final.state == "stopped" and f"{expected}; keep {tmp_path}" in final.message


def test_sigterm_ends_a_machine_whose_last_copy_fails_late_in_each_upload(tmp_path):
    statuses = itertools.cycle(
        JobStatus(state=state, is_leader=True, ended_launch_ids=(1,))
        for state in ("waiting", "running")
    )
    poller = create_poller(None)
    poll_indexes = itertools.count()

    def poll_nodes(*_):
        assert next(poll_indexes) < 100
        poller.status = next(statuses)
        time.sleep(0.02)

    job, is_terminating = JobConfig(failure_timeout=0.1), threading.Event()
    plan = SimpleNamespace(
        nodes=[], job=job, run_dir=tmp_path, machine="host0:7450", job_id=0, launch_id=1
    )
    is_terminating.set()
    supervisor = SimpleNamespace(poll_nodes=poll_nodes)
    final = _wait_for_end(plan, supervisor, poller, SilentObserver(), is_terminating)
    assert final.state == "stopped" and "left the archive out of date" in final.message


@pytest.mark.parametrize("status", [None, JobStatus(state="recovering")])
def test_launcher_that_reaches_no_leader_denies_no_checkpoint(tmp_path, status):
    notice = Notice(0.0, Launcher("host0:7450", 1, tmp_path), failure_timeout=1.0)
    message = notice.check_running_job(10.0, status).message
    assert message.startswith("no leader answers after SIGTERM, so the last checkpoint is unknown")
    assert f"keep {tmp_path}" in message
