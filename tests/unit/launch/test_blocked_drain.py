import threading
import time
from types import SimpleNamespace

from stepmark.launch.launcher import SilentObserver, _wait_for_end
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials


def test_sigterm_ends_a_machine_whose_data_cannot_be_moved(tmp_path):
    status = JobStatus(state="running", is_leader=True, drain_error="the disks are full")
    poller = SimpleNamespace(client=ControlClient((), Credentials("")), status=status)
    deadline = time.monotonic() + 30

    def poll_nodes(*_):
        assert time.monotonic() < deadline

    job, is_terminating = JobConfig(failure_timeout=0.01), threading.Event()
    plan = SimpleNamespace(nodes=[], job=job, run_dir=tmp_path, machine="host0:7450", job_id=0)
    is_terminating.set()
    supervisor = SimpleNamespace(poll_nodes=poll_nodes)
    final = _wait_for_end(plan, supervisor, poller, SilentObserver(), is_terminating)
    assert final.state == "stopped" and f"the disks are full; keep {tmp_path}" in final.message
