"""What ends the job's child processes."""

import secrets
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.cluster.harness import has_ended, wait_until

JOB_PATH = Path(__file__).with_name("child_process_job.py")
OPTIONS = {"workers": 1, "storage_nodes": 3, "checkpoint_seconds": 600}


def terminate_all(cluster):
    launcher = psutil.Process(cluster.process.pid)
    for process in [launcher, *launcher.children(recursive=True)]:
        with suppress(psutil.NoSuchProcess):
            process.terminate()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_child_of_a_step_survives_sigterm_to_all_processes(cluster, tmp_path):
    (tmp_path / "exit-codes").touch()
    cluster.start(f"{JOB_PATH}:train_with_child", tmp_path, **OPTIONS)
    wait_until((tmp_path / "ready").exists, cluster.read_log)
    terminate_all(cluster)
    (tmp_path / "go").touch()
    assert wait_until((tmp_path / "exit-codes").read_text).split()[0] == "0"


def test_nested_forks_have_no_blocked_sigterm_and_no_error_in_a_fork_handler(cluster):
    cluster.run(f"{JOB_PATH}:train_with_descendants", **OPTIONS)


@pytest.fixture
def wait_for_helpers(cluster, tmp_path):
    """Return a function that returns the helpers of the next worker that starts some."""
    path, helpers = tmp_path / "pids", []
    path.touch()

    def wait_for_next_helpers():
        pids = wait_until(lambda: path.read_text().split()[len(helpers) :], cluster.read_log)
        helpers.extend(psutil.Process(int(pid)) for pid in pids)
        return helpers[-2:]

    cluster.start(f"{JOB_PATH}:train_with_helpers", tmp_path, **OPTIONS)
    yield wait_for_next_helpers
    for helper in helpers:
        with suppress(psutil.NoSuchProcess):
            helper.kill()


def wait_for_worker(cluster, directory):
    path = directory / "ready"
    pid = wait_until(lambda: path.exists() and path.read_text(), cluster.read_log)
    return psutil.Process(int(pid))


def wait_for_exit(helpers):
    wait_until(lambda: all(map(has_ended, helpers)), lambda: helpers, timeout=30)


def test_helpers_end_with_their_agent_and_with_the_job(cluster, wait_for_helpers):
    helpers = wait_for_helpers()
    psutil.Process(cluster.find_node(role="agent").pid).kill()
    wait_for_exit(helpers)
    helpers = wait_for_helpers()
    cluster.process.terminate()
    cluster.wait(75)
    wait_for_exit(helpers)


def test_helpers_end_with_the_launcher_even_if_their_agent_is_stopped(cluster, wait_for_helpers):
    helpers = wait_for_helpers()
    node = cluster.find_node(role="agent")
    wait_until(
        lambda: all(
            connection.status != psutil.CONN_LISTEN for connection in helpers[1].net_connections()
        ),
        timeout=30,
    )
    agent = psutil.Process(node.pid)
    agent.send_signal(signal.SIGSTOP)
    wait_until(lambda: agent.status() == psutil.STATUS_STOPPED)
    cluster.kill()
    wait_for_exit([agent, *helpers])


def test_helpers_end_if_their_launcher_and_agent_are_killed_together(cluster, wait_for_helpers):
    helpers = wait_for_helpers()
    agent = psutil.Process(cluster.find_node(role="agent").pid)
    launcher = psutil.Process(cluster.process.pid)
    launcher.suspend()
    wait_until(lambda: launcher.status() == psutil.STATUS_STOPPED)
    agent.kill()
    wait_until(lambda: has_ended(agent))
    cluster.kill()
    wait_for_exit(helpers)


def test_stop_does_not_wait_for_a_pool_whose_process_got_sigterm(cluster, tmp_path):
    cluster.start(f"{JOB_PATH}:train_with_pool", tmp_path, failure_timeout=2, **OPTIONS)
    wait_until((tmp_path / "ready").exists, cluster.read_log)
    cluster.wait_for_status(lambda status: status.state == "running")
    terminate_all(cluster)
    cluster.wait(75)


@pytest.mark.parametrize("role", ["worker", "agent", "launcher"])
def test_kill_frees_the_shared_memory_of_the_job(cluster, tmp_path, role):
    segment = Path("/dev/shm", f"stepmark-test-{secrets.token_hex(8)}")
    try:
        cluster.start(f"{JOB_PATH}:train_with_shared_memory", tmp_path, segment.name, **OPTIONS)
        worker = wait_for_worker(cluster, tmp_path)
        {"worker": worker, "agent": worker.parent(), "launcher": cluster.process}[role].kill()
        wait_for_exit([worker])
        (tmp_path / "go").touch()
        if role != "launcher":
            assert "FileExistsError" not in cluster.wait().read_log()
        wait_until(lambda: not segment.exists(), timeout=30)
    finally:
        segment.unlink(missing_ok=True)


@pytest.mark.parametrize(
    ("location", "reaction", "signals_launcher"),
    [("loop", "exit", False), ("end", "exit", True), ("end", "return", False)],
)
def test_sigterm_handler_of_the_job_neither_finishes_nor_fails_it(
    cluster, tmp_path, location, reaction, signals_launcher
):
    arguments = (f"{JOB_PATH}:train_with_exit_handler", tmp_path, location, reaction)
    cluster.start(*arguments, **OPTIONS)
    worker = wait_for_worker(cluster, tmp_path)
    if signals_launcher:
        terminate_all(cluster)
        cluster.wait(75)
        cluster.start(*arguments, **OPTIONS)
    else:
        worker.terminate()
    (tmp_path / "go").touch()
    cluster.wait()
    assert (tmp_path / "result").read_text() == str(sum(range(5)))
