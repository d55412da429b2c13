import itertools
import os
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

from stepmark.agent.memory_usage import MemoryUsage, read_available_bytes

SIZE = 200_000_000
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
INVISIBLE_ANCESTOR_FILES = {
    "memory/memory.limit_in_bytes": str(2**63),
    "memory/memory.stat": "hierarchical_memory_limit 8400\n",
}


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {}, [102_400]),
        ("0::/job/step", VERSION_2_FILES, [102_400, 1230]),
        ("5:cpu:/\n4:memory:/docker/1f", VERSION_1_FILES, [102_400, 1500]),
        ("4:memory:/", VERSION_1_FILES | {"memory/memory.limit_in_bytes": str(2**63)}, [102_400]),
        ("0::/job/step", VERSION_2_FILES | {"job/step/memory.high": "700"}, [102_400, 600, 1230]),
        ("0::/job/step", VERSION_2_FILES | {"job/memory.high": "8500"}, [102_400, 730]),
        ("4:memory:/", VERSION_1_FILES | INVISIBLE_ANCESTOR_FILES, [102_400, 400]),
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


@contextmanager
def start_worker(*statements):
    """Yield the pid, and a function that runs the next statement."""
    code = "".join(f"input()\n{statement}\nprint(flush=True)\n" for statement in statements)
    command = [sys.executable, "-c", f"import mmap, os\n{code}input()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:

        def run_statement():
            worker.stdin.write(b"\n")
            worker.stdin.flush()
            assert worker.stdout.readline()

        yield worker.pid, run_statement
        worker.communicate(b"\n")


def test_peak_and_use_count_the_pages_that_forked_children_share_once():
    fork_children = f"""
ready, exit_pipe = os.pipe(), os.pipe()
for index in range(4):
    if not os.fork():
        os.close(exit_pipe[1])
        private = b"y" * {SIZE // 4}
        os.write(ready[1], b".")
        os.read(exit_pipe[0], 1)
        os._exit(0)
    os.read(ready[0], 1)
"""
    end_children = "os.close(exit_pipe[1]); [os.wait() for _ in range(4)]"
    with start_worker(f"table = b'x' * {SIZE}", fork_children, end_children) as (
        pid,
        run_statement,
    ):
        run_statement()
        initial = MemoryUsage((), may_pack=True).measure_memory(0, pid, 1, 0)
        run_statement()
        usage, deadline = MemoryUsage((), may_pack=True), time.monotonic() + 60
        for now in itertools.count():
            report = usage.measure_memory(now, pid, 1, 0)
            if report.peak_bytes - initial.peak_bytes > SIZE / 2:
                break
            assert time.monotonic() < deadline
            time.sleep(0.01)
        run_statement()
        final = usage.measure_memory(now + 1, pid, 1, 0)
    assert report.peak_bytes - initial.peak_bytes == pytest.approx(SIZE, rel=0.2)
    assert report.used_bytes - initial.used_bytes == pytest.approx(SIZE, rel=0.2)
    assert final.peak_bytes - final.used_bytes == pytest.approx(SIZE, rel=0.2)


def test_peak_keeps_freed_memory_of_the_setup_but_no_unmapped_file(tmp_path):
    with open(path := tmp_path / "table", "wb") as file:
        file.truncate(SIZE)
    map_file = (
        f"files.append(mmap.mmap(os.open({str(path)!r}, os.O_RDONLY), 0, prot=mmap.PROT_READ))\n"
        "files[-1][::4096]\n"
    )
    statements = [
        f"files = []; len(bytearray(b'x') * {SIZE})",
        map_file,
        map_file * 3 + "files.clear()",
    ]
    with start_worker(*statements) as (pid, run_statement):
        usage = MemoryUsage((), may_pack=True)
        for now in range(len(statements)):
            run_statement()
            usage.measure_memory(now, pid, 0, None)
        report = usage.measure_memory(len(statements), pid, 1, 0)
    assert report.peak_bytes - report.used_bytes == pytest.approx(SIZE, rel=0.2)
