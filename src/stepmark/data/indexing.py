"""The collective that gives every rank the same shard index, with each file scanned once.

Each branch that contains an all_gather depends only on gathered values, so all ranks take it.
"""

import heapq
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from stepmark.data.index import IndexData, Shard, ShardIndex, load_index, save_changes, save_index
from stepmark.data.layout import MAX_BLOCK_COUNT, divide_up
from stepmark.data.shard_files import ShardFile, ShardFiles
from stepmark.data.source import InputContext
from stepmark.errors import DataError, MismatchError

ValueT = TypeVar("ValueT")

MIN_BLOCK_BYTES = 256 * 1024
_FILE_COST_BYTES = 64 * 1024  # Opening a file costs about as much as reading this many bytes.
_PROGRESS_INTERVAL_SECONDS = 0.1
_MAX_LISTED_CHANGES = 10

# The indexes in use by this process, by cache path.
active_indexes: dict[Path, ShardIndex] = {}


class _Status(msgspec.Struct, array_like=True):
    definition: str
    checksum: bytes | None
    is_active: bool


class _Plan(msgspec.Struct, array_like=True):
    block_bytes: int
    unchanged: list[Shard]
    pending: list[ShardFile]


@dataclass(frozen=True)
class Indexer:
    """Obtains the index of `files`, with the FileDataset methods of the same names."""

    context: InputContext
    files: ShardFiles
    format_name: str
    scan_shard: Callable[[ShardFile, int], Shard]
    merge_schemas: Callable[[list[Shard]], bytes]

    def obtain_index(self) -> ShardIndex:
        """Return the index from memory, the cache or a peer, scanning only the changed files."""
        patterns = self.files.patterns
        definition = f"{self.format_name} {patterns[0]!r}, patterns {_hash_value(patterns)}"
        cache_name = f"shards-{_hash_value([definition, self.files.get_path('')])}.index"
        cache_path = self.context.cache_directory / cache_name
        known = active_indexes.get(cache_path) or load_index(cache_path)
        checksum = known.checksum if known else None
        # A recovery keeps the file list that the job started with. Block digests detect changes.
        is_saved = known is not None and known.content_digest in self.context.saved_dataset
        is_active = cache_path in active_indexes or (self.context.is_recovery and is_saved)
        status = _Status(definition, checksum, is_active)
        statuses = self._gather_results(lambda: status, _Status)
        for rank, other in enumerate(statuses):
            if other.definition != statuses[0].definition:
                raise MismatchError(
                    f"dataset differs between ranks: rank 0 has {statuses[0].definition} and rank "
                    f"{rank} has {other.definition}. Give every rank the whole dataset; the loader "
                    "divides it."
                )
        index = self._agree_on_index(known, statuses)
        if index is not known:
            save_index(cache_path, index)
        active_indexes[cache_path] = index
        return index

    def _agree_on_index(self, known: ShardIndex | None, statuses: list[_Status]) -> ShardIndex:
        preferences = [(status.is_active, status.checksum is not None) for status in statuses]
        source_rank = preferences.index(max(preferences))
        source = statuses[source_rank]
        is_source = self.context.rank == source_rank
        if not source.is_active:
            plans = self._gather_results(
                lambda: [self._plan_scan(known)] if is_source else [], list[_Plan | None]
            )
            if (plan := plans[source_rank][0]) is not None:
                index = self._execute_plan(plan)
                if source.checksum is not None:
                    changes = self._gather_results(
                        lambda: self._describe_changes(known, index) if known and is_source else "",
                        str,
                    )[source_rank]
                    if changes:
                        save_changes(self.context.cache_directory, changes)
                return index
        encoded = b""
        if any(status.checksum != source.checksum for status in statuses):
            encoded = self.context.all_gather(known.encode() if known and is_source else b"")[
                source_rank
            ]
        return known if known and known.checksum == source.checksum else ShardIndex(encoded)

    def _plan_scan(self, cached: ShardIndex | None) -> _Plan | None:
        """List the files, and return None if `cached` describes exactly those."""
        files = self.files.list_files()
        # A power of two, so that adding files rarely invalidates the entries of the others.
        minimum_bytes = divide_up(sum(file.size for file in files), MAX_BLOCK_COUNT)
        block_bytes = max(MIN_BLOCK_BYTES, 1 << (minimum_bytes - 1).bit_length())
        reusable = {}
        if cached is not None and cached.data.block_bytes == block_bytes:
            reusable = {shard.file: shard for shard in cached.data.shards}
        if list(reusable) == files:
            return None
        return _Plan(
            block_bytes,
            [reusable[file] for file in files if file in reusable],
            [file for file in files if file not in reusable],
        )

    def _execute_plan(self, plan: _Plan) -> ShardIndex:
        shares = self._gather_results(lambda: self._scan_share(plan), list[Shard])
        shards = plan.unchanged + [shard for share in shares for shard in share]
        shards.sort(key=lambda shard: shard.file.name)
        nonempty = [shard for shard in shards if shard.packed_blocks]
        schema = self._gather_results(
            lambda: self.merge_schemas(nonempty) if nonempty and self.context.rank == 0 else b"",
            bytes,
        )[0]
        return ShardIndex(msgspec.msgpack.encode(IndexData(plan.block_bytes, shards, schema)))

    def _scan_share(self, plan: _Plan) -> list[Shard]:
        share = _assign_files(plan.pending, self.context.world_size)[self.context.rank]
        shards: list[Shard] = []
        next_report_time = 0.0
        for shard in self.files.map_calls(
            lambda file: self.scan_shard(file, plan.block_bytes), share
        ):
            shards.append(shard)
            if len(shards) == len(share) or time.monotonic() >= next_report_time:
                # The shares have equal costs, so this rank's fraction stands for all ranks.
                total = len(plan.pending)
                done = total * len(shards) // len(share)
                self.context.report_progress("Indexing shards", done, total)
                next_report_time = time.monotonic() + _PROGRESS_INTERVAL_SECONDS
        return shards

    def _gather_results(
        self, compute_value: Callable[[], ValueT], value_type: type[ValueT]
    ) -> list[ValueT]:
        """Gather each rank's value. A DataError on any rank is raised on all ranks."""
        try:
            message = b"V" + msgspec.msgpack.encode(compute_value())
        except DataError as error:
            message = b"E" + str(error).encode(errors="backslashreplace")
        messages = self.context.all_gather(message)
        for message in messages:
            if message.startswith(b"E"):
                raise DataError(message[1:].decode())
        decoder = msgspec.msgpack.Decoder(value_type)
        return [decoder.decode(memoryview(message)[1:]) for message in messages]

    def _describe_changes(self, old: ShardIndex, new: ShardIndex) -> str:
        """Name the files behind a changed fingerprint, which is too small to name them itself."""
        old_shards = {shard.file.name: shard for shard in old.data.shards}
        changes = []
        for shard in new.data.shards:
            previous = old_shards.pop(shard.file.name, None)
            if previous is None:
                changes.append((shard.file.name, "was added"))
            elif previous.packed_blocks != shard.packed_blocks:
                pairs = zip_longest(previous.blocks.tolist(), shard.blocks.tolist())
                offset, length, _, _ = next(
                    pair[0] or pair[1] for pair in pairs if len(set(pair)) > 1
                )
                changes.append((shard.file.name, f"changed in bytes {offset} to {offset + length}"))
        changes += [(name, "was removed") for name in old_shards]
        return ", ".join(
            f"{self.files.get_path(name)!r} {change}"
            for name, change in changes[:_MAX_LISTED_CHANGES]
        )


def _assign_files(files: list[ShardFile], world_size: int) -> list[list[ShardFile]]:
    """Give each file, largest first, to the rank with the fewest bytes so far."""
    shares: list[list[ShardFile]] = [[] for _ in range(world_size)]
    loads = [(0, rank) for rank in range(world_size)]
    for file in sorted(files, key=lambda file: -file.size):
        load, rank = loads[0]
        shares[rank].append(file)
        heapq.heapreplace(loads, (load + file.size + _FILE_COST_BYTES, rank))
    return shares


def _hash_value(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(value).encode())
