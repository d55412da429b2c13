"""The base class of datasets that are stored in shard files."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from stepmark.data.files.compression import estimate_expansion
from stepmark.data.files.file_reader import FileReader, LoadedBlock
from stepmark.data.files.file_systems import create_shard_files
from stepmark.data.files.shard_files import DirectoryMatcher, Paths, Ranges
from stepmark.data.formats.block_readers import RandomAccessReader, WindowReader
from stepmark.data.index.contexts import (
    has_launch_list,
    is_importing_job,
    open_outside_steps,
    wrapper_scope,
)
from stepmark.data.index.file_lists import compare_file_lists
from stepmark.data.index.indexing import Indexer
from stepmark.data.index.shard_index import BLOCK_DTYPE, BlockRule, Shard, ShardIndex
from stepmark.data.layout import DatasetLayout, IntArray
from stepmark.data.order.sampler_version import get_sampler_version
from stepmark.data.rules import get_rules_version
from stepmark.data.source import InputContext
from stepmark.errors import DataError

WindowT = TypeVar("WindowT")

omitted_details: set[str] = set()
"""The results of describe_details that get_fingerprint has withheld from module-level code."""
_READ_AHEAD_BYTES = 2**20


class FileDataset(ABC, Generic[WindowT]):
    """Indexes and verifies shard files. A subclass defines the file format.

    `format_name` includes every option that affects the records; it enters the fingerprint.
    """

    supports_compression = False
    # See Layout.
    has_rank_windows = False
    max_read_ahead_records = 1024

    def __init__(
        self,
        paths: Paths,
        storage_options: Mapping[str, Any] | None,
        format_name: str,
        match_directory: DirectoryMatcher | None = None,
    ) -> None:
        self._files = create_shard_files(paths, storage_options, match_directory)
        self._format_name = format_name
        self._opened: tuple[DatasetLayout, RandomAccessReader] | None = None

    def get_shard_sizes(self) -> list[int]:
        """Return the record count of each file. The first of these three calls indexes them."""
        index = self._open_once()[1].index
        sizes: list[int] = np.diff(index.block_starts[index.first_blocks]).tolist()
        return sizes

    def get_fingerprint(self) -> str:
        layout, reader = self._open_once()
        if not is_importing_job():
            return layout.fingerprint
        # A wrapper may keep or hash it before the rules version of a resumed job is known.
        omitted_details.add(details := self.describe_details(reader.index.data.shards))
        digests = self._compute_records_digest(reader.index), reader.index.content_digest
        return layout.fingerprint.removesuffix(details).replace(*digests)

    def read_records(self, ids: ArrayLike) -> Any:
        """Return the verified records with these ids, in the form of Batch.records."""
        return (self._opened or self._open_once())[1].read_records(ids)

    def get_opened_layout(self) -> DatasetLayout | None:
        if self._opened is None:
            return None
        is_stale = self._opened[0].rules_version != get_rules_version()
        return (self._open_once() if is_stale else self._opened)[0]

    def compare_files(self, context: InputContext) -> None:
        """Raise DataError if the ranks have indexed different files. This is a collective."""
        files = [shard.file for shard in self._open_once()[1].index.data.shards]
        compare_file_lists(context, lambda: files, self._files.get_path, None)

    def has_fixed_files(self) -> bool:
        return self._opened is not None or has_launch_list(self._format_name, self._files)

    def compare_listings(self, context: InputContext) -> None:
        """Like compare_files, for a dataset whose files are not fixed yet."""
        compare_file_lists(context, self._files.list_files, self._files.get_path, None)

    def start_window(self, block_count: int) -> None:
        """See RandomAccessReader.start_window."""
        if self._opened:
            self._opened[1].start_window(block_count)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_opened": None}

    def _open_once(self) -> tuple[DatasetLayout, RandomAccessReader]:
        scope = wrapper_scope.get()
        if scope and self not in scope.layouts and scope.agree_on_call(self._format_name):
            scope.layouts[self] = self.open(scope.context)
        return self._open_locally()

    def _open_locally(self) -> tuple[DatasetLayout, RandomAccessReader]:
        # Module-level code runs before the versions of a resumed job are known.
        if (
            self._opened is None
            or self._opened[0].min_sampler_version > get_sampler_version()
            or self._opened[0].rules_version != get_rules_version()
        ):
            open_outside_steps(self._format_name, self._files, self.open)
        assert self._opened is not None
        return self._opened

    def open(self, context: InputContext) -> DatasetLayout:
        """Obtain the shard index. This is a collective."""
        if context.is_local:
            return self._open_locally()[0]
        methods = self.scan_shard, self.estimate_ratios, self.merge_schemas
        index = Indexer(context, self._files, self._format_name, *methods).obtain_index()
        payload_bytes = sum(shard.payload_bytes for shard in index.data.shards)
        read_ahead_records = (
            _READ_AHEAD_BYTES * int(index.block_starts[-1]) // max(payload_bytes, 1)
        )
        create_reader = partial(WindowReader, self, self._files, index)
        layout = DatasetLayout(
            fingerprint=(
                f"{self._format_name}: {index.block_starts[-1]} records in "
                f"{len(index.data.shards)} shards, digest {self._compute_records_digest(index)}"
                f"{self.describe_details(index.data.shards)}"
            ),
            block_starts=index.block_starts,
            block_bytes=index.payload_bytes_per_block,
            create_reader=create_reader,
            shard_starts=index.block_starts[index.first_blocks],
            list_paths=lambda: [self._files.get_path(s.file.name) for s in index.data.shards],
            create_loader=create_reader,
            read_ahead_records=min(read_ahead_records, self.max_read_ahead_records),
            sequential_runs=index.first_blocks if index.is_compressed else None,
            has_rank_windows=index.is_compressed or self.has_rank_windows,
            min_sampler_version=2 if index.data.is_compact else 1,
        )
        self._opened = layout, RandomAccessReader(self, self._files, index, layout)
        return layout

    @abstractmethod
    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        """Divide a file into blocks."""

    def estimate_ratios(self, reader: FileReader, block_bytes: int) -> tuple[float, float]:
        """Return the sizes of a non-empty file's blocks and of its index, relative to its own."""
        expansion = estimate_expansion(reader) if self.supports_compression else 1
        return expansion, expansion * BLOCK_DTYPE.itemsize / block_bytes

    def merge_schemas(self, shards: list[Shard]) -> bytes:
        """Check that the non-empty `shards` are compatible, and return LoadedBlock.schema."""
        for shard in shards:
            if shard.record_type != shards[0].record_type:
                raise DataError(
                    f"{self._files.get_path(shard.file.name)!r} has record type "
                    f"{shard.record_type}, but {self._files.get_path(shards[0].file.name)!r} "
                    f"has {shards[0].record_type}"
                )
        return b""

    def _compute_records_digest(self, index: ShardIndex) -> str:
        return index.content_digest

    def describe_details(self, shards: list[Shard]) -> str:
        """Return the fingerprint's suffix for bytes that no block's or footer's digest covers."""
        return ""

    def locate_block(
        self, reader: FileReader, shard: Shard, index: int
    ) -> tuple[Ranges | None, Any]:
        """Return the byte ranges of a block that is not contiguous, and LoadedBlock.details."""
        return None, None

    @abstractmethod
    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> WindowT:
        """Prepare `blocks`, which hold `record_count` records, for random access."""

    @abstractmethod
    def take_records(self, window: WindowT, offsets: IntArray) -> Any:
        """Return the window's records at `offsets`, sharing no memory with the window."""

    def join_records(self, parts: list[Any], record_type: str) -> Any:
        """Concatenate any number of take_records results."""
        return [record for part in parts for record in part]
