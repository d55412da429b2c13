"""What one machine's share of a checkpoint of small parts costs, with real fragment servers.

One process on one core uploads the parts of 8 ranks, and also stores, reads back and checks as many
fragments as it sends, as each machine of a fleet does. Connections are encrypted. The first
checkpoint opens them. See journal/leader-scaling.md.

Usage: python -m journal.experiments.fragment_cost DIRECTORY
"""

import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from stepmark.parts.blocks import BlockView
from stepmark.parts.object_health import verify_object
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ObjectKey
from stepmark.transport.handshake import Credentials
from tests.unit.storage.fragment_cluster import GENERATION, JOB_ID, FragmentCluster, compute_digest

CREDENTIALS = Credentials("a token of this experiment")
RANK_COUNT, PARITY_COUNT, CHECKPOINT_COUNT = 8, 8, 6
PART_BYTES = (1 << 20) + 4096
CASES = {
    "8 parts": [[PART_BYTES]] * RANK_COUNT,
    "8 parts and 8 outputs": [[PART_BYTES, 1000]] * RANK_COUNT,
    "each output packed with its part": [[PART_BYTES + 1000]] * RANK_COUNT,
    "all packed into one object": [[RANK_COUNT * (PART_BYTES + 1000)]],
}


def store_checkpoint(cluster, uploaders, sizes_by_rank, attempt):
    """Return the count of files, the seconds of the uploads and of the checks, and the CPU's.

    The last value is the CPU time of what a node does for `verify`, with new connections.
    """
    placement = Placement(tuple(cluster.holders), PARITY_COUNT, max_data_count=32)

    def upload_objects(rank):
        for size, kind in zip(sizes_by_rank[rank], ("part", "output"), strict=False):
            view, key = BlockView(memoryview(os.urandom(size))), (GENERATION, attempt, rank, kind)
            arguments = (view, ObjectKey(*key), compute_digest(view), placement, Transfer(JOB_ID))
            yield uploaders[rank].upload_object(*arguments)

    start_time, start_cpu_time = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(RANK_COUNT) as executor:
        results = executor.map(lambda rank: list(upload_objects(rank)), range(len(sizes_by_rank)))
        objects = [stored for result in results for stored in result]
    fragments = [fragment for stored in objects for fragment in stored.list_fragments()]
    upload_time = time.monotonic()
    for check_data in (True, False):
        assert all(cluster.servers[n].store.is_intact(f, check_data) for f, n in fragments)
    seconds = (upload_time - start_time, time.monotonic() - upload_time)
    cpu_time, source = time.process_time(), cluster.create_source()
    assert not any(verify_object(source, JOB_ID, stored).problems for stored in objects)
    return len(fragments), *seconds, cpu_time - start_cpu_time, time.process_time() - cpu_time


def main():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    print("case | files | first: upload, s | later: upload | checks | CPU | verify")
    for name, sizes_by_rank in CASES.items():
        with (
            tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory,
            closing(FragmentCluster(Path(directory), 16, CREDENTIALS)) as cluster,
        ):
            uploaders = [Uploader(CREDENTIALS, JobConfig(failure_timeout=60)) for _ in range(8)]
            first, *later = (
                store_checkpoint(cluster, uploaders, sizes_by_rank, attempt)
                for attempt in range(CHECKPOINT_COUNT)
            )
        columns = list(zip(*later, strict=True))[1:]
        cells = (f"{statistics.median(column):.2f} ({max(column):.2f})" for column in columns)
        print(name, first[0], f"{first[1]:.2f}", *cells, sep=" | ")


if __name__ == "__main__":
    main()
