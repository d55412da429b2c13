"""The collective that gives every rank the same shard index, and divides the scan between them.

Each branch that contains an all_gather depends only on gathered values, so all ranks take it.
"""

import functools
import shutil
import threading
from collections.abc import Callable
from itertools import chain, compress, zip_longest
from pathlib import Path
from types import NoneType

import msgspec
import numpy as np
import xxhash

from stepmark.data.files.file_reader import FileReader
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.files.table_logs import check_table_logs
from stepmark.data.index.cache_writes import write_cache
from stepmark.data.index.copies import verify_scans
from stepmark.data.index.file_lists import compare_file_lists
from stepmark.data.index.gathering import gather_results
from stepmark.data.index.launch_lists import (
    create_change_error,
    find_launch_list,
    is_launch_index,
    list_launch_files,
    record_index,
)
from stepmark.data.index.scanning import Scanner, assign_files
from stepmark.data.index.shard_index import (
    BlockRule,
    IndexData,
    Shard,
    ShardIndex,
    load_index,
    save_changes,
    save_index,
)
from stepmark.data.index.spare_copies import INITIAL_DIRECTORY, check_spare_copies
from stepmark.data.index.written_files import (
    check_step_output,
    has_added_files,
    has_rewritten_files,
    track_written_files,
    watch_directories,
)
from stepmark.data.layout import MAX_BLOCK_COUNT, compute_starts, divide_up
from stepmark.data.order.sampler_version import get_sampler_version
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.source import InputContext
from stepmark.errors import MismatchError, UsageError

# These three limits determine the record order.
MIN_BLOCK_BYTES = 256 * 1024
MAX_INDEX_BYTES = 32 * 2**20
_SAMPLE_FILE_COUNT = 16

_ROUND_COUNT = 8  # A collective holds several copies of its payload, so the shards go in rounds.
_MAX_LISTED_CHANGES = 10

# The indexes in use by this process, by cache path.
active_indexes: dict[Path, ShardIndex] = {}
used_credentials: dict[str, object] = {}  # By the name of the cache file.
_first_stores: dict[str, object] = {}


class _Status(msgspec.Struct, array_like=True):
    definition: str
    checksum: bytes | None
    is_active: bool
    is_saved: bool
    """The rank has the index of the launch's file list."""
    has_list: bool
    list_key: str
    is_unverified: bool
    """One rank has scanned its own copy of the files, and no other copy has been compared."""


class _Plan(msgspec.Struct, array_like=True):
    rule: BlockRule
    unchanged: list[Shard]
    pending: list[ShardFile]


class Indexer(msgspec.Struct, frozen=True):
    """Obtains the index of `files`, with the FileDataset methods of the same names."""

    context: InputContext
    files: ShardFiles
    format_name: str
    scan_shard: Callable[[FileReader, BlockRule], Shard]
    estimate_ratios: Callable[[FileReader, int], tuple[float, float]]
    merge_schemas: Callable[[list[Shard]], bytes]

    def obtain_index(self) -> ShardIndex:
        """Return the index from memory, the cache or a peer, scanning only the changed files."""
        cache_path = self._get_cache_path()
        credentials = self.files.describe_credentials()
        if used_credentials.get(cache_path.name, credentials) != credentials:
            _refuse_other_credentials(self.files)
        check_step_output(self.context, get_list_key(self.format_name, self.files), self.files)
        known = active_indexes.get(cache_path) or load_index(cache_path)
        is_active = cache_path in active_indexes and not self._should_rescan(cache_path)
        index = self._obtain_launch_index(known, is_active)
        if index is not known:
            save_index(cache_path, index)
            write_cache(functools.partial(shutil.rmtree, self._get_results_directory(), True))
        if index is not known or not is_active:
            track_written_files(cache_path, self.files, index)
            if self.context.file_lists is not None:
                watch_directories(self.files, index)
        active_indexes[cache_path], used_credentials[cache_path.name] = index, credentials
        return index

    def _should_rescan(self, cache_path: Path) -> bool:
        """The launch's list would omit added files, while the stale index raises DataError."""
        return has_rewritten_files(cache_path) and (
            self.context.file_lists is None or not has_added_files(cache_path, self.files)
        )

    def _obtain_launch_index(self, known: ShardIndex | None, is_active: bool) -> ShardIndex:
        key = get_list_key(self.format_name, self.files)
        file_list = find_launch_list(self.context, key)
        is_saved = is_launch_index(known, file_list)
        if file_list and not file_list.content_digest:  # The job may have written the files again.
            is_saved &= is_active
        status = _Status(
            _get_definition(self.format_name, self.files),
            known.checksum if known else None,
            is_saved if file_list else is_active,
            is_saved,
            file_list is not None,
            key,
            self._get_marker_path().exists(),
        )
        statuses = gather_results(self.context, lambda: status, _Status)
        for rank, other in enumerate(statuses):
            if other.definition != statuses[0].definition:
                raise MismatchError(
                    f"dataset differs between ranks: rank 0 has {statuses[0].definition} and rank "
                    f"{rank} has {other.definition}. Give every rank the whole dataset; the loader "
                    "divides it."
                )
        index = self._agree_on_index(known, statuses)
        self._verify_index(index, statuses)
        is_recorded = all(s.is_saved and s.checksum == statuses[0].checksum for s in statuses)
        if is_recorded or self.context.file_lists is None:
            return index
        is_proposer = [other.list_key for other in statuses].index(key) == self.context.rank
        if record_index(self.context, key, self.files, index, is_proposer):
            return index
        if any(other.has_list for other in statuses):
            raise create_change_error(self.files)
        # Other ranks have fixed the list meanwhile.
        return self._obtain_launch_index(known, is_active)

    def _get_cache_path(self) -> Path:
        return self.context.cache_directory / get_cache_name(self.format_name, self.files)

    def _get_marker_path(self) -> Path:
        return self._get_cache_path().with_suffix(".unverified")

    def _verify_index(self, index: ShardIndex, statuses: list[_Status]) -> None:
        """Scan another copy of the files before ranks adopt an index that one has built alone."""
        context = self.context
        if context.world_size == 1:
            if index.checksum != statuses[0].checksum:
                write_cache(lambda: context.cache_directory.mkdir(parents=True, exist_ok=True))
                write_cache(self._get_marker_path().touch)
            return
        is_owner = [each.is_unverified and each.checksum == index.checksum for each in statuses]
        if any(is_owner):
            listed: list[ShardFile] = []
            key = statuses[context.rank].list_key
            gather_results(
                context,
                lambda: listed.extend(list_launch_files(context, key, self.files)),
                NoneType,
            )
            shards: list[list[Shard]] = [[] for _ in statuses]
            shards[is_owner.index(True)] = index.data.shards
            directory = self._get_results_directory()
            verify_scans(
                context,
                Scanner(self.files, self.scan_shard, index.data.rule, directory),
                listed,
                shards,
            )
        if statuses[context.rank].is_unverified:
            write_cache(self._get_marker_path().unlink)

    def _get_results_directory(self) -> Path:
        return self._get_cache_path().with_suffix(".partial")

    def _agree_on_index(self, known: ShardIndex | None, statuses: list[_Status]) -> ShardIndex:
        preferences = [
            (status.is_saved, status.has_list, status.is_active, bool(status.checksum))
            for status in statuses
        ]
        source_rank = preferences.index(max(preferences))
        source = statuses[source_rank]
        is_source = self.context.rank == source_rank
        files = self._agree_on_files(known, statuses, source_rank)
        if not source.is_active:
            plans = gather_results(
                self.context,
                lambda: [self._plan_scan(files, known)] if is_source else [],
                list[_Plan | None],
            )
            if (plan := plans[source_rank][0]) is not None:
                index = ShardIndex(msgspec.msgpack.encode(self._execute_plan(plan, files)))
                if source.checksum is not None:
                    changes = gather_results(
                        self.context,
                        lambda: self._describe_changes(known, index) if known and is_source else "",
                        str,
                    )[source_rank]
                    if changes:
                        save_changes(self._get_cache_path(), index.content_digest, changes)
                return index
        encoded = b""
        if any(status.checksum != source.checksum for status in statuses):
            encoded = self.context.all_gather(known.encode() if known and is_source else b"")[
                source_rank
            ]
        return known if known and known.checksum == source.checksum else ShardIndex(encoded)

    def _agree_on_files(
        self, known: ShardIndex | None, statuses: list[_Status], source_rank: int
    ) -> list[ShardFile]:
        """Compare all copies of the dataset. Return this rank's files, if it had to list them."""
        source, rank = statuses[source_rank], self.context.rank
        other_ranks = _select_compared_ranks(statuses, source)
        if source.is_active and not other_ranks:
            return []

        def list_files() -> list[ShardFile]:
            if rank != source_rank and rank not in other_ranks:
                return []
            if known and statuses[rank].is_active:
                return [shard.file for shard in known.data.shards]
            files = list_launch_files(self.context, statuses[rank].list_key, self.files)
            self.files.check_aliases(files, self._has_records)
            if rank == source_rank and not source.has_list:
                check_table_logs(self.files, files)
                check_spare_copies(self.context, source.list_key, self.files, files)
            return files

        reference_rank = source_rank if source.has_list else None
        return compare_file_lists(self.context, list_files, self.files.get_path, reference_rank)

    def _has_records(self, file: ShardFile) -> bool:
        reader = FileReader(self.files, file, threading.Event())
        return bool(self.scan_shard(reader, BlockRule(MIN_BLOCK_BYTES)).packed_blocks)

    def _plan_scan(self, files: list[ShardFile], cached: ShardIndex | None) -> _Plan | None:
        """Return None if `cached` describes exactly `files`."""
        rule = self._choose_rule(files)
        reusable = {}
        if cached is not None and cached.data.rule == rule:
            reusable = {shard.file: shard for shard in cached.data.shards}
        if list(reusable) == files:
            return None
        return _Plan(
            rule,
            [reusable[file] for file in files if file in reusable],
            [file for file in files if file not in reusable],
        )

    def _choose_rule(self, files: list[ShardFile]) -> BlockRule:
        """The result determines the record order, and depends only on the contents of `files`."""
        starts = compute_starts([file.size for file in files])
        total_bytes = int(starts[-1])
        block_bytes = _choose_block_bytes(total_bytes)
        if self.context.sampler_version == 1 or total_bytes <= MAX_INDEX_BYTES:
            return BlockRule(block_bytes)
        offsets = np.arange(1, 2 * _SAMPLE_FILE_COUNT, 2) * total_bytes // (2 * _SAMPLE_FILE_COUNT)
        indexes, weights = np.unique(starts.searchsorted(offsets, "right") - 1, return_counts=True)
        readers = [FileReader(self.files, files[index], threading.Event()) for index in indexes]
        expansion, index_ratio = np.average(
            [self.estimate_ratios(reader, block_bytes) for reader in readers], 0, weights
        )
        if index_ratio * total_bytes <= MAX_INDEX_BYTES:
            return BlockRule(block_bytes)
        return BlockRule(_choose_block_bytes(int(expansion * total_bytes)), is_compact=True)

    def _execute_plan(self, plan: _Plan, listed_files: list[ShardFile]) -> IndexData:
        scanner = Scanner(self.files, self.scan_shard, plan.rule, self._get_results_directory())
        share, total = self._choose_share(plan.pending, scanner), len(plan.pending)

        def report_fraction(fraction: float) -> None:
            # The shares have equal costs, so this rank's fraction stands for all ranks.
            label = f"Indexing shards ({int(100 * fraction)}%)"
            self.context.report_progress(label, int(total * fraction), total)

        scan_share = functools.cache(lambda: scanner.scan_files(share, report_fraction))
        shards_by_rank: list[list[Shard]] = [[] for _ in range(self.context.world_size)]

        def get_round_shards(number: int) -> list[Shard]:
            return scan_share()[(number + self.context.rank) % _ROUND_COUNT :: _ROUND_COUNT]

        for number in range(_ROUND_COUNT):
            results = gather_results(
                self.context, functools.partial(get_round_shards, number), list[Shard]
            )
            for rank_shards, result in zip(shards_by_rank, results, strict=True):
                rank_shards += result
        verify_scans(self.context, scanner, listed_files, shards_by_rank)
        shards = sorted(chain(plan.unchanged, *shards_by_rank), key=lambda shard: shard.file.name)
        nonempty = [shard for shard in shards if shard.packed_blocks]
        schema = gather_results(
            self.context,
            lambda: self.merge_schemas(nonempty) if nonempty and self.context.rank == 0 else b"",
            bytes,
        )[0]
        return IndexData(plan.rule.block_bytes, shards, schema, plan.rule.is_compact)

    def _choose_share(self, files: list[ShardFile], scanner: Scanner) -> list[ShardFile]:
        """A file goes to the first rank that has its result. The others are divided evenly."""
        has_result = np.array(scanner.find_finished(files), bool)
        bitmaps = self.context.all_gather(np.packbits(has_result).tobytes())
        is_unscanned, finished = np.ones(len(files), bool), []
        for rank, bitmap in enumerate(bitmaps):
            has_result = np.unpackbits(np.frombuffer(bitmap, np.uint8), count=len(files)) == 1
            if rank == self.context.rank:
                finished = list(compress(files, has_result & is_unscanned))
            is_unscanned &= ~has_result
        shares = assign_files(list(compress(files, is_unscanned)), self.context.world_size)
        return finished + shares[self.context.rank]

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
            elif (previous.details, previous.footer) != (shard.details, shard.footer):
                changes.append((shard.file.name, "changed in its schema or other metadata"))
        changes += [(name, "was removed") for name in old_shards]
        return ", ".join(
            f"{self.files.get_path(name)!r} {change}"
            for name, change in changes[:_MAX_LISTED_CHANGES]
        )


def _refuse_other_credentials(files: ShardFiles) -> None:
    """An index is named without them, so that it outlasts their rotation between processes."""
    path = files.get_path(files.patterns[0])
    if apply_rule(3, f"the datasets at {path!r} share one index despite their credentials"):
        raise UsageError(
            f"this process has already opened {path!r} with other credentials in storage_options, "
            "which may see other files. Reuse that dataset, or give each dataset its own URL or "
            "pattern."
        )


def get_cache_name(format_name: str, files: ShardFiles) -> str:
    """Datasets with one name share their index."""
    path, store = files.get_path(""), files.describe_store()
    key: list[object] = [_get_definition(format_name, files), path]
    if _first_stores.setdefault(_hash_value(key), store) != store:
        apply_rule(2, f"the datasets at {path!r} share one index despite their storage_options")
    return f"shards-{_hash_value(key + _list_versioned_keys(format_name, files))}.index"


def get_list_key(format_name: str, files: ShardFiles) -> str:
    """Return the name of the launch's file list. Machines may differ in their working directory."""
    path = files.get_path("").removeprefix(INITIAL_DIRECTORY)
    key = [_get_definition(format_name, files), path, get_sampler_version()]
    return _hash_value(key + _list_versioned_keys(format_name, files))


def _list_versioned_keys(format_name: str, files: ShardFiles) -> list[object]:
    """Start with the last version of the input rules that has changed the file list or index."""
    version = 6 if format_name == "tar" and get_rules_version() >= 6 else 2
    return [version, files.describe_store()] if get_rules_version() > 1 else []


def _get_definition(format_name: str, files: ShardFiles) -> str:
    """Return what must be equal on the ranks that share an index."""
    return f"{format_name} {files.patterns[0]!r}, patterns {_hash_value(files.patterns)}"


def _select_compared_ranks(statuses: list[_Status], source: _Status) -> set[int]:
    """Return the ranks whose files may differ from those of `source`.

    Even one URL may lead to other files on each machine, through its endpoint, DNS or credentials.
    """
    return {
        rank
        for rank, status in enumerate(statuses)
        if not (
            status.is_saved or status.checksum == source.checksum
            if status.is_active
            else source.has_list
        )
    }


def _choose_block_bytes(total_bytes: int) -> int:
    """Return a power of two, so that adding files rarely invalidates the entries of the others."""
    return max(MIN_BLOCK_BYTES, 1 << (divide_up(total_bytes, MAX_BLOCK_COUNT) - 1).bit_length())


def _hash_value(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(value).encode())
