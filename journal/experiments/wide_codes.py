"""Measures the upload, restore and repair of one object under each code, on this machine.

The real fragment servers run in other processes, on loopback ports and one disk. The codes
alternate, and each cell has the median and the worst of RUN_COUNT runs. See journal/wide-codes.md.

Usage: python -m journal.experiments.wide_codes DIRECTORY
"""

import multiprocessing
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import psutil

from stepmark.parts.blocks import BlockView
from stepmark.parts.download import download_object
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ObjectKey
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    Server,
    compute_digest,
)

CODES = [(8, 2), (8, 4), (16, 4), (24, 8), (32, 8)]
SIZES = [400_000_000, 8_000_000, 10_000]
PROCESS_COUNT, NODES_PER_PROCESS, RUN_COUNT = 10, 4, 3


def serve_fragments(directory, process_index, queue):
    node_ids = range(process_index + 1, PROCESS_COUNT * NODES_PER_PROCESS + 1, PROCESS_COUNT)
    for server in (servers := [Server(directory, node_id) for node_id in node_ids]):
        queue.put(server.holder)
    while servers:
        time.sleep(60)


@contextmanager
def measure_phase(samples, name, processes):
    def read_times():
        holder_seconds = sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in processes)
        return time.monotonic(), time.process_time(), holder_seconds

    start_times = read_times()
    yield
    for kind, start, end in zip(
        ("", " CPU", " holder CPU"), start_times, read_times(), strict=True
    ):
        samples[name + kind].append(1000 * (end - start))


def measure_object(view, placement, attempt, uploader, samples, processes):
    holders, digest = placement.candidates, compute_digest(view)
    target = BlockView(memoryview(bytearray(b"\1") * view.size))

    def upload_object(source, number):
        key = ObjectKey(GENERATION, attempt, number, "part")
        return uploader.upload_object(source, key, digest, placement, Transfer(JOB_ID))

    def restore_object(lost_count):
        """download_object compares the result with the digest."""
        with closing(RemoteFragmentSource(CREDENTIALS, 60.0)) as source:
            source.job_id, lost = JOB_ID, stored.holders[:lost_count]
            source.update_holders(
                Holder(h.node_id, h.name, None if h.node_id in lost else h.address) for h in holders
            )
            download_object(source, stored, target, Transfer(JOB_ID))

    with measure_phase(samples, "upload", processes):
        stored = upload_object(view, 0)
    for name, lost_count in [("intact", 0), ("one lost", 1), ("all lost", placement.parity_count)]:
        with measure_phase(samples, f"restore, {name}", processes):
            restore_object(lost_count)
    with measure_phase(samples, "repair", processes):
        restore_object(1)
        upload_object(target, 1)
    samples["files"].append(len(stored.holders))


def compare_codes(directory, holders, processes):
    uploader, attempt = Uploader(CREDENTIALS, JobConfig(failure_timeout=60.0)), 0
    for size in SIZES:
        samples = {code: defaultdict(list) for code in CODES}
        for data_count, parity_count in CODES * RUN_COUNT:
            attempt += 1
            view = BlockView(memoryview(np.random.default_rng(attempt).bytes(size)))
            placement = Placement(holders, parity_count, max_data_count=data_count)
            results = samples[data_count, parity_count]
            measure_object(view, placement, attempt, uploader, results, processes)
            paths = list(directory.glob("*/fragments/*"))
            results["kB"].append(sum(path.stat().st_size for path in paths) / 2000)
            for path in paths:
                path.unlink()
        print(f"\n{size} bytes, ms", *(f"{k}+{m}" for k, m in CODES), sep=" | ")
        for name in samples[CODES[0]]:
            columns = (samples[code][name] for code in CODES)
            print(name, *(f"{statistics.median(c):.0f} ({max(c):.0f})" for c in columns), sep=" | ")


def main():
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        queue = multiprocessing.Queue()
        processes = [
            multiprocessing.Process(target=serve_fragments, args=(Path(name), index, queue))
            for index in range(PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
        try:
            holders = [queue.get(timeout=60) for _ in range(PROCESS_COUNT * NODES_PER_PROCESS)]
            compare_codes(Path(name), tuple(sorted(holders, key=lambda h: h.node_id)), processes)
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
