import os
import subprocess
import sys

import pytest

from stepmark.agent.memory_usage import MemoryUsage, read_available_bytes

WORKER = "data = b'x' * 200_000_000; del data; print(flush=True); input()"
VERSION_2_FILES = {
    "job/step/memory.max": "max",
    "job/step/memory.current": "100",
    "job/memory.max": "9000",
    "job/memory.current": "8000",
    "job/memory.stat": "shmem 5000\nactive_file 200\ninactive_file 30\n",
}
VERSION_1_FILES = {
    "memory/memory.limit_in_bytes": "9000",
    "memory/memory.usage_in_bytes": "8000",
    "memory/memory.stat": "inactive_file 1\ntotal_inactive_file 500\n",
}


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {}, [102_400]),
        ("0::/job/step", VERSION_2_FILES, [102_400, 1230]),
        ("5:cpu:/\n4:memory:/docker/1f", VERSION_1_FILES, [102_400, 1500]),
        ("4:memory:/", VERSION_1_FILES | {"memory/memory.limit_in_bytes": str(2**63)}, [102_400]),
    ],
)
def test_available_memory_of_host_and_limited_cgroups(tmp_path, membership, files, expected):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    files |= {
        "proc/self/cgroup": membership,
        "proc/meminfo": "MemTotal:  200 kB\nMemAvailable:   100 kB\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert list(read_available_bytes(tmp_path).values()) == expected


def test_peak_includes_freed_memory_and_buffers_that_are_still_empty():
    with (
        open(os.devnull) as buffer,
        subprocess.Popen(
            [sys.executable, "-c", WORKER], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as worker,
    ):
        worker.stdout.readline()
        usage = MemoryUsage((buffer.fileno(),) * 3, may_pack=True)
        assert usage.measure_memory(0.0, worker.pid, 0, None).rank is None
        estimate = usage.measure_memory(0.0, worker.pid, 0, 5)
        report = usage.measure_memory(0.0, worker.pid, 10**9, 5)
        worker.communicate(b"\n")
    assert report.peak_bytes - report.used_bytes == pytest.approx(3.2e9, abs=2e7)
    assert estimate.peak_bytes - estimate.used_bytes == pytest.approx(0.8e9, abs=4e7)
    assert (estimate.has_part_size, report.has_part_size, report.rank) == (False, True, 5)
    assert min(report.available_bytes.values()) > 0
