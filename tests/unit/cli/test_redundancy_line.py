"""The redundancy line of `status` while too few storage nodes run."""

from types import SimpleNamespace

import pytest

from stepmark.cli.inspect import show_status
from stepmark.protocol.control import JobStatus


@pytest.mark.parametrize("state", ["running", "failed", "stopped", "finished"])
def test_data_of_a_job_whose_nodes_may_have_exited_is_not_called_unreadable(state, capsys):
    status = JobStatus(state=state, redundancy=-1)
    show_status.__wrapped__(SimpleNamespace(get_leader_status=lambda: status))
    output = capsys.readouterr().out
    assert ("some data is unreadable" in output) == (state in ("running", "failed"))
    assert "stepmark verify" in output


def test_data_on_signalled_machines_is_not_called_unreadable(capsys):
    status = JobStatus(state="running", redundancy=-1, newest_redundancy=2, signalled_count=3)
    show_status.__wrapped__(SimpleNamespace(get_leader_status=lambda: status))
    assert capsys.readouterr().out.splitlines()[1:3] == [
        "redundancy: none; the job still needs the 3 machines that got SIGTERM",
        "redundancy of the newest checkpoint and the output: 2",
    ]
