"""A resume as soon as `stop --join` has returned."""

import pytest

from tests.cluster.acceptance.machines import Machines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop_returns_before_nodes_exit")
def test_node_commands_have_released_their_directories_when_stop_returns(tmp_path):
    machines = Machines(tmp_path)
    machines.configure(epochs=100_000)
    try:
        machines.start(range(3), "--create", workers=1)
        machines.wait_for_status(lambda status: status["state"] == "running")
        machines.call("stop")
        assert [process.poll() for process in machines.processes.values()] == [75] * 3
    finally:
        machines.kill()
