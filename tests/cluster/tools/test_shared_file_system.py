"""Two FUSE mounts of one directory share no locks, like two NFS clients with `nolock`."""

import shutil
import subprocess

import psutil
import pytest

from tests.cluster.harness import Cluster, run_command
from tests.cluster.tools import counting_job
from tests.cluster.tools.support import OPTIONS, TARGET

ENDLESS = (1_000_000, 0)
NO_CACHE = "attr_timeout=0,entry_timeout=0"


@pytest.fixture
def hosts(tmp_path):
    if not shutil.which("bindfs"):
        pytest.skip("bindfs is not installed")
    clusters = []
    (tmp_path / "server").mkdir()
    for mount in (tmp_path / "first", tmp_path / "second"):
        mount.mkdir()
        command = ["bindfs", "--no-allow-other", "-o", NO_CACHE, tmp_path / "server", mount]
        if subprocess.run(command).returncode:
            pytest.skip("FUSE mounts are not permitted")
        clusters.append(Cluster(mount / "run"))
        clusters[-1].log_path = mount.with_suffix(".log")
    yield clusters
    for cluster in clusters:
        cluster.kill()
        subprocess.run(["fusermount", "-uz", cluster.run_dir.parent], check=True)


def test_second_host_is_refused_until_the_first_is_silent(hosts):
    first, second = hosts
    first.start(TARGET, *ENDLESS, **OPTIONS).wait_for_status(lambda s: s.committed_step)
    assert "is in use by process" in second.run(TARGET, *ENDLESS, **OPTIONS, exit_code=2).read_log()
    assert second.get_status().state == "running"
    refusal = run_command("stop", "--dir", second.run_dir, check=False)
    assert b"run this command there" in refusal.stderr

    launcher = psutil.Process(first.process.pid)
    processes = [launcher, *launcher.children()]
    for process in processes:
        process.suspend()
    step = second.get_status().committed_step
    second.start(TARGET, *ENDLESS, **OPTIONS)
    step = second.wait_for_status(lambda s: s.is_leader and s.committed_step > step).committed_step
    for process in reversed(processes):
        process.resume()
    assert "has taken over" in first.wait(1).read_log()

    second.wait_for_status(lambda s: s.committed_step > step)
    run_command("stop", "--dir", second.run_dir)
    step = second.wait(75).get_status().committed_step
    assert second.read_output(0) == counting_job.compute_output(0, step)
    assert b"all are readable; redundancy 1" in run_command("verify", "--dir", first.run_dir).stdout
