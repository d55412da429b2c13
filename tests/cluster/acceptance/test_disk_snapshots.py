"""A machine that is short of memory keeps one snapshot buffer, and recovers from its disk."""

import os
import signal
import tempfile

import psutil
import pytest

from stepmark.agent.buffer_files import is_in_memory
from tests.cluster.faults.scenario import list_snapshot_buffers
from tests.cluster.harness import wait_until

MEMINFO_PATCH = """
import os, pathlib

def read_text(path, *arguments, read_file=pathlib.Path.read_text, **options):
    if str(path) == "/proc/meminfo":
        path = pathlib.Path(os.environ["CONTROL_DIRECTORY"], "meminfo")
    return read_file(path, *arguments, **options)

pathlib.Path.read_text = read_text
"""
LARGE_BYTES = 16 << 20


def set_available_memory(job, megabytes):
    """No cgroup's limit is below this MemTotal, so the agents ignore the real ones."""
    path = job.directory / "meminfo.new"
    path.write_text(f"MemTotal: 1 kB\nMemAvailable: {1000 * megabytes} kB\n")
    path.rename(job.directory / "meminfo")


def list_large_buffers(worker_pid):
    paths = list_snapshot_buffers(psutil.Process(worker_pid).parent())
    return [path for path in paths if 512 * path.stat().st_blocks > LARGE_BYTES / 2]


def run_steps(job, steps):
    """Each gate waits for the next permit. Return the pid of rank 1's worker."""
    for step in steps:
        job.hold_at(f"step-{step}")
        pids = job.wait_for_arrivals(describe=job.cluster.read_log)
    return pids[1]


def test_buffers_follow_the_available_memory_and_a_torn_one_is_loaded_from_the_disk(
    job, expected_output, tmp_path
):
    with tempfile.TemporaryFile(dir=tmp_path) as file:
        if is_in_memory(file.fileno()):
            pytest.skip("the temporary directory is on tmpfs")
    cluster = job.cluster
    (tmp_path / "patch").mkdir()
    (tmp_path / "patch/sitecustomize.py").write_text(MEMINFO_PATCH)
    job.environment["PYTHONPATH"] = str(tmp_path / "patch")
    job.configure(grow_at=[1, 0])
    set_available_memory(job, 100_000)
    job.run_until("step-1", checkpoint_steps=4000, snapshot_seconds=0.001, failure_timeout=60)
    pid = run_steps(job, range(2, 10))
    wait_until(lambda: len(list_large_buffers(pid)) == 3, cluster.read_log)

    set_available_memory(job, 100)
    wait_until(lambda: len(list_large_buffers(pid)) < 3, cluster.read_log)
    run_steps(job, range(10, 20))
    wait_until(lambda: len(list_large_buffers(pid)) == 1, cluster.read_log)
    assert cluster.find_node(snapshot_location="disk").rank == 1
    assert b"memory: one snapshot buffer on" in job.call("status").stdout
    generation = cluster.get_status().generation
    set_step = cluster.read_events("snapshot")[-1]["step"]
    with list_large_buffers(pid)[0].open("r+b") as buffer:
        buffer.write(bytes(LARGE_BYTES))
    os.kill(pid, signal.SIGKILL)
    pid = job.wait_for_arrivals(generation=generation + 1, describe=cluster.read_log)[1]
    assert cluster.get_status().committed_step >= set_step >= 10
    assert len(list_large_buffers(pid)) == 1

    set_available_memory(job, 100_000)
    logs = list(cluster.run_dir.glob("logs/*.log"))
    wait_until(lambda: any("no longer short" in path.read_text() for path in logs))
    job.hold_at(None)
    assert cluster.wait().read_output() == expected_output
