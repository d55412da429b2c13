import subprocess
from types import SimpleNamespace

from stepmark.launch import supervisor


def test_node_that_sigkill_does_not_end_is_left_behind(monkeypatch):
    """A process whose disk hangs outlives SIGKILL. Here the signal is not sent."""
    start_process, processes = subprocess.Popen, []

    def start_sleeping_process(_command, **options):
        processes.append(start_process(["sleep", "60"], **options))
        return processes[-1]

    monkeypatch.setattr(subprocess, "Popen", start_sleeping_process)
    monkeypatch.setattr(supervisor, "send_message", lambda *_: None)
    monkeypatch.setattr(supervisor, "_kill_processes", lambda _: None)
    monkeypatch.setattr(supervisor, "KILL_TIMEOUT_SECONDS", 0.01)
    config = SimpleNamespace(
        role="storage", name="storage-0", memory=None, list_shared_descriptors=tuple
    )
    lease = SimpleNamespace(check_ownership=lambda: None)
    nodes = supervisor.Supervisor([config], subprocess.DEVNULL, lease)
    nodes.poll_nodes(0.0)
    [process] = processes
    try:
        nodes.stop_nodes(["storage"], 0.0)
        assert process.poll() is None
        nodes.poll_nodes(0.0)
        assert processes == [process]
    finally:
        process.kill()
        process.wait()
