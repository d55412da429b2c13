import errno
import threading
from types import SimpleNamespace

from stepmark.launch.launcher import SilentObserver, _wait_for_end
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.reader import run_directory
from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials


def test_full_disk_only_delays_the_write_of_the_job_id(tmp_path, monkeypatch):
    def replace_file(*arguments):
        if statuses:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(*arguments)

    write_file, bound_ids = run_directory.replace_file, []
    monkeypatch.setattr(run_directory, "replace_file", replace_file)
    poller = SimpleNamespace(client=ControlClient((), Credentials("")))
    statuses = [
        JobStatus(state=state, generation=1, job_id=7, has_quorum=True)
        for state in ("running", "finished")
    ]
    supervisor = SimpleNamespace(
        poll_nodes=lambda *_: setattr(poller, "status", statuses.pop(0)),
        bind_nodes=bound_ids.append,
    )
    plan = SimpleNamespace(
        nodes=[], job=JobConfig(), run_dir=tmp_path, machine="host0", job_id=0, launch_id=1
    )
    _wait_for_end(plan, supervisor, poller, SilentObserver(), threading.Event())
    assert bound_ids == [7] and run_directory.read_job_id(tmp_path) == 7
