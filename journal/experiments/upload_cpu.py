"""Prints the sender's CPU milliseconds for one 400 MB part, in an 8 + 2 and a 3 + 2 code.

python -m journal.experiments.upload_cpu [no-copy | one-copy] [ROUND_KIB]

no-copy hashes the buffer itself after each round. one-copy encodes a round as one stripe, and sends
that stripe. Run the variants and ROUND_KIB at commit 6baf2db. See journal/changed-buffers.md.
"""

import statistics
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from stepmark.parts import coding, upload
from stepmark.parts.blocks import BlockView
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.protocol.agent import Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ObjectKey
from stepmark.system_calls import create_memory_file
from tests.unit.storage import fragment_cluster

PART_BYTES = 400_000_000
REPEAT_COUNT = 3


def remove_copy():
    copy = upload.StripeCopy
    copy.load_ranges = lambda self, start: setattr(self, "_start", start)
    copy.list_ranges = lambda self, start, end: self._source.view.list_ranges(start, end)


def encode_round_as_one_stripe():
    def load_ranges(self, start):
        source, end = self._source, start + upload.ROUND_BYTES
        self._start, self._range_bytes = start, min(end, source.share_size) - start
        numbers = range(source.data_count)
        stripe = b"".join(data for n in numbers for data in source.list_data_ranges(n, start, end))
        self._buffer = memoryview(stripe.ljust(len(numbers) * self._range_bytes, b"\0"))

    def encode_parity(self, _start, _end):
        driver, headers = coding._create_driver(self.data_count, self.parity_count)
        chunks = driver.encode(self.view._buffer.obj)[self.data_count :]
        return [memoryview(chunk)[len(headers[0]) :] for chunk in chunks]

    upload.StripeCopy.load_ranges, coding.ErasureCode.encode_parity = load_ranges, encode_parity


def measure_upload(storage, view, node_count):
    """Return the milliseconds of the seal and of the upload. Receivers run in other threads."""
    uploader = upload.Uploader(fragment_cluster.CREDENTIALS, JobConfig(failure_timeout=60.0))
    key = ObjectKey(fragment_cluster.GENERATION, 1, 0, "part")
    placement = Placement(tuple(storage.holders[:node_count]), 2)
    start_time = time.thread_time()
    digest = fragment_cluster.compute_digest(view)
    seal_time = time.thread_time()
    uploader.upload_object(view, key, digest, placement, upload.Transfer(fragment_cluster.JOB_ID))
    end_time = time.thread_time()
    for server in storage.servers.values():
        server.store.delete(server.store.list_fragments())
    return 1000 * (seal_time - start_time), 1000 * (end_time - seal_time)


def main():
    if "no-copy" in sys.argv:
        remove_copy()
    if "one-copy" in sys.argv:
        encode_round_as_one_stripe()
    if sys.argv[-1].isdigit():
        upload.ROUND_BYTES = int(sys.argv[-1]) << 10
    buffer = SharedBuffer(create_memory_file("part")).get_view(PART_BYTES)
    buffer[:] = np.random.default_rng().bytes(PART_BYTES)
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(fragment_cluster.FragmentCluster(Path(directory), 10)) as storage,
    ):
        for count in (10, 5):
            runs = [measure_upload(storage, BlockView(buffer), count) for _ in range(REPEAT_COUNT)]
            seal, sending = map(statistics.median, zip(*runs, strict=True))
            print(f"{count - 2} + 2: seal {seal:.0f} ms, upload {sending:.0f} ms")


if __name__ == "__main__":
    main()
