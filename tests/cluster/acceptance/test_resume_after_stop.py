"""A resume as soon as `stop --join` has returned."""

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import TIMEOUT_SECONDS, kill_launchers


def test_resume_waits_for_the_stopped_commands_to_release_their_directories(tmp_path):
    machines, previous = Machines(tmp_path), []
    machines.configure(epochs=100_000)

    def is_running(status):
        assert all(p.poll() is None for p in machines.processes.values()), machines.read_logs()
        return status["state"] == "running"

    try:
        machines.start(range(3), "--create", workers=1)
        machines.wait_for_status(is_running)
        previous += machines.processes.values()
        machines.start([0], workers=1)
        machines.wait(2, [0])
        assert "is in use" in machines.read_logs()
        machines.call("stop")
        machines.start(range(3), workers=1)
        machines.wait_for_status(is_running)
        assert [process.wait(TIMEOUT_SECONDS) for process in previous] == [75] * 3
    finally:
        machines.kill()
        kill_launchers(previous)
