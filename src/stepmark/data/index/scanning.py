"""Scans one rank's share of the files, with bounded memory, and keeps each finished shard."""

import heapq
import os
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import xxhash

from stepmark.data.files.file_reader import FileReader
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.index.cache_writes import write_cache
from stepmark.data.index.shard_index import BlockRule, Shard, load_shard, save_shard

_SCAN_MEMORY_BYTES = 288 * 2**20
_MAX_FILE_MEMORY_BYTES = 48 * 2**20  # The pages, requests and temporary arrays of one scan.
_MAX_THREAD_COUNT = 16
_FILE_COST_BYTES = 64 * 1024  # Opening a file costs about as much as reading this many bytes.
_PROGRESS_INTERVAL_SECONDS = 0.1


class Scanner(msgspec.Struct, frozen=True):
    """`directory` has one file for each finished shard, until the whole index is cached."""

    files: ShardFiles
    scan_shard: Callable[[FileReader, BlockRule], Shard]
    rule: BlockRule
    directory: Path

    def find_finished(self, files: list[ShardFile]) -> list[bool]:
        """Return for each of `files` whether this machine has its result."""
        try:
            names = set(os.listdir(self.directory))
        except OSError:
            return [False] * len(files)
        return [self._get_result_name(file) in names for file in files]

    def scan_files(
        self, files: list[ShardFile], report_fraction: Callable[[float], None]
    ) -> list[Shard]:
        """report_fraction runs in the calling thread, and only after a scan has advanced."""
        if not files:
            return []
        cancelled = threading.Event()
        readers = [FileReader(self.files, file, cancelled) for file in files]
        pending, shards = iter(readers), list[Shard]()

        def scan_pending() -> None:
            for reader in pending:
                shards.append(self._scan_file(reader))

        thread_count = self._choose_thread_count(files)
        executor = ThreadPoolExecutor(thread_count, "stepmark-scan")
        running = {executor.submit(scan_pending) for _ in range(thread_count)}
        total_bytes, reported_bytes = sum(file.size for file in files), None
        try:
            while running:
                finished, running = wait(running, _PROGRESS_INTERVAL_SECONDS, FIRST_EXCEPTION)
                for future in finished:
                    future.result()
                if (read_bytes := sum(reader.read_bytes for reader in readers)) != reported_bytes:
                    reported_bytes = read_bytes
                    report_fraction(min((read_bytes + 1) / (total_bytes + 1), 1))
        finally:
            cancelled.set()
            executor.shutdown(wait=False)
        return shards

    def discard_results(self, files: list[ShardFile]) -> None:
        for file in files:
            write_cache((self.directory / self._get_result_name(file)).unlink)

    def _choose_thread_count(self, files: list[ShardFile]) -> int:
        if not self.files.is_remote:
            return 1
        file_memory_bytes = min(3 * max(file.size for file in files) + 1, _MAX_FILE_MEMORY_BYTES)
        return min(_SCAN_MEMORY_BYTES // file_memory_bytes, _MAX_THREAD_COUNT)

    def _scan_file(self, reader: FileReader) -> Shard:
        path = self.directory / self._get_result_name(reader.file)
        if (shard := load_shard(path)) is None:
            shard = self.scan_shard(reader, self.rule)
            # The scan ends at the listed size, so it may have read a prefix of a newer file.
            self.files.verify_size(reader.file, reader.cancelled)
            save_shard(path, shard)
        reader.read_bytes = reader.file.size
        return shard

    def _get_result_name(self, file: ShardFile) -> str:
        return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode([file, self.rule]))


def assign_files(files: list[ShardFile], world_size: int) -> list[list[ShardFile]]:
    """Give each file, largest first, to the rank with the fewest bytes so far."""
    shares: list[list[ShardFile]] = [[] for _ in range(world_size)]
    loads = [(0, rank) for rank in range(world_size)]
    for file in sorted(files, key=lambda file: -file.size):
        load, rank = loads[0]
        shares[rank].append(file)
        heapq.heapreplace(loads, (load + file.size + _FILE_COST_BYTES, rank))
    return shares
