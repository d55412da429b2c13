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
