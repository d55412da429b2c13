"""Parquet shards. pyarrow decodes only verified bytes.

A block is a row group, whose chunks are in the index. In a compact index, a block is a run of row
groups, whose chunks are read from their slice of the file's footer.
"""

import copy
import math
import threading
from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import groupby, starmap
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.data.files.directories import match_parquet_directory
from stepmark.data.files.file_reader import FileReader, LoadedBlock
from stepmark.data.files.shard_files import Paths, Ranges
from stepmark.data.formats import tables
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.formats.parquet_footer import (
    CHUNK_FORMAT,
    Chunk,
    FooterTemplate,
    RowGroup,
    create_template,
    describe_row_groups,
    find_row_group_offsets,
    get_schema,
    parse_footer,
    read_footer,
)
from stepmark.data.formats.partitions import choose_partition_types, parse_partition
from stepmark.data.index.shard_index import (
    BLOCK_DTYPE,
    BlockRule,
    Shard,
    describe_block,
    pack_blocks,
)
from stepmark.data.layout import DatasetLayout, IntArray
from stepmark.data.source import InputContext
from stepmark.errors import DataError

# Shard.details is the digest of the file's FooterTemplate, followed by its selected chunks unless
# the shard has footer slices.
_TEMPLATE_DIGEST_BYTES = 16
_MAX_CACHED_TEMPLATES = 1024
_MAX_GAP_BYTES = 4096  # Some writers put metadata between chunks. A shorter gap is read too.

_RowGroups = list[tuple[int, list[Chunk]]]  # The row count and the chunks of each row group.


class ParquetDataset(FileDataset[tables.TableWindow]):
    """Parquet files, or directories of them. `Batch.records` is a list with one dict per row.

    Args:
        columns: The top-level and partition columns to read. The default is all of them.
        partition_types: Arrow types, such as {"zip": "string"}, for columns whose values are in
            directory names. The default is inferred from the values.
    """

    def __init__(
        self,
        paths: Paths,
        columns: Sequence[str] | None = None,
        *,
        partition_types: Mapping[str, Any] | None = None,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        self._columns = tables.check_columns("ParquetDataset", columns)
        self._partition_types = dict(sorted((partition_types or {}).items()))
        self._templates: dict[bytes, FooterTemplate] = {}
        self._max_gap_bytes = _MAX_GAP_BYTES if self._columns else math.inf
        self._has_partition_columns = True
        options = "".join(f", {name!r}: {value}" for name, value in self._partition_types.items())
        format_name = f"parquet(columns={self._columns}{options})"
        super().__init__(paths, storage_options, format_name, match_parquet_directory)

    def open(self, context: InputContext) -> DatasetLayout:
        layout = super().open(context)
        saved, (description, _, _) = context.saved_dataset, layout.fingerprint.rpartition(" ")
        if saved != layout.fingerprint and saved.startswith(description):
            # Version 0.1.0 digested the columns between the selected ones too, and its
            # records had no partition columns. A job that it has started keeps both.
            variant = copy.copy(self)
            variant._has_partition_columns = bool(self._columns)
            variant._max_gap_bytes, variant._format_name = (
                math.inf,
                f"{self._format_name} with gaps",
            )
            stored = FileDataset.open(variant, context)
            if stored.fingerprint.endswith(saved.removeprefix(description)):
                return replace(stored, fingerprint=saved)
        return layout

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        footer = read_footer(reader)
        footer_offset = reader.file.size - len(footer)
        with tables.report_arrow_errors(reader.path, "Parquet", footer_offset):
            metadata = parse_footer(footer)
            schema = get_schema(metadata).to_arrow_schema()
            template = create_template(
                footer, metadata, self._select_leaf_columns(get_schema(metadata))
            )
        partition = {
            name: value
            for name, value in parse_partition(reader.files.root, reader.file.name).items()
            if self._has_partition_columns
            and name not in schema.names
            and name in (self._columns or [name])
        }
        fields = self._select_fields(reader.path, schema, partition)
        footer_offsets = find_row_group_offsets(footer) if rule.is_compact else []
        blocks, footer_slices, payload_bytes = [], [], 0
        details = [xxhash.xxh3_128_digest(msgspec.msgpack.encode(template))]
        for groups in _join_row_groups(describe_row_groups(metadata, template), rule):
            chunks = [chunk for group in groups for chunk in group.chunks]
            ranges = self._merge_ranges(chunks)
            start, end = (ranges[0][0], sum(ranges[-1])) if ranges else (footer_offset,) * 2
            size = sum(length for _, length in ranges)
            if (
                not 0 < start <= end <= footer_offset
                or size > tables.MAX_BLOCK_BYTES
                or min(map(min, chunks), default=0) < 0
            ):
                raise DataError(
                    f"{reader.path!r} has a row group at bytes {start} to {end}; expected at most "
                    f"{tables.MAX_BLOCK_BYTES} bytes that end before the footer at {footer_offset}"
                )
            row_count = sum(group.row_count for group in groups)
            blocks.append((start, size, row_count, reader.compute_digest(ranges)))
            payload_bytes += sum(group.payload_bytes for group in groups)
            if rule.is_compact:
                first, stop = groups[0].number, groups[-1].number + 1
                offset = footer_offsets[first]
                data = footer[offset : footer_offsets[stop]]
                footer_slices.append(describe_block(footer_offset + offset, data, stop - first))
            else:
                details += starmap(CHUNK_FORMAT.pack, chunks)
        return Shard(
            reader.file,
            pack_blocks(blocks),
            payload_bytes,
            tables.describe_fields(fields),
            describe_block(footer_offset, footer, 0),
            b"".join(details),
            partition,
            footer_slices=pack_blocks(footer_slices),
        )

    def estimate_ratios(self, reader: FileReader, block_bytes: int) -> tuple[float, float]:
        footer = read_footer(reader)
        with tables.report_arrow_errors(reader.path, "Parquet", reader.file.size - len(footer)):
            metadata = parse_footer(footer)
        chunk_bytes = CHUNK_FORMAT.size * len(self._select_leaf_columns(get_schema(metadata)))
        return 1, metadata.num_row_groups * (BLOCK_DTYPE.itemsize + chunk_bytes) / reader.file.size

    def merge_schemas(self, shards: list[Shard]) -> bytes:
        import pyarrow.parquet

        distinct: dict[object, Shard] = {}
        for shard in shards:
            distinct.setdefault((shard.record_type, *shard.partition), shard)
        files, types = [], None
        for shard in distinct.values():
            reader = FileReader(self._files, shard.file, threading.Event())
            # Unlike to_arrow_schema, this has the extension types of a read, such as UUID.
            metadata = parse_footer(read_footer(reader))
            schema = pyarrow.parquet.ParquetFile(
                pyarrow.BufferReader(b""), metadata=metadata
            ).schema_arrow
            if types is None:
                partitions = [shard.partition for shard in shards]
                types = choose_partition_types(partitions, schema, self._partition_types)
            fields = self._select_fields(reader.path, schema, shard.partition)
            fields += [pyarrow.field(name, types[name]) for name in shard.partition]
            if columns := self._columns:
                fields.sort(key=lambda field: columns.index(field.name))
            files.append((reader.path, fields))
        return tables.merge_fields(files)

    def locate_block(
        self, reader: FileReader, shard: Shard, index: int
    ) -> tuple[Ranges | None, _RowGroups]:
        _, _, row_count, _ = shard.get_block(index)
        if shard.footer_slices:
            template, entry = self._load_template(reader, shard), shard.get_footer_slice(index)
            metadata = template.parse_row_groups(reader.read_block(entry), entry[2], row_count)
            groups = [
                (group.row_count, group.chunks) for group in describe_row_groups(metadata, template)
            ]
        else:
            groups = [(row_count, _get_chunks(shard, index))]
        return self._merge_ranges(_list_chunks(groups)) if self._columns else None, groups

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> tables.TableWindow:
        tables.release_memory(self._files)
        return tables.TableWindow(self._decode_blocks(blocks))

    def take_records(self, window: tables.TableWindow, offsets: IntArray) -> Any:
        return window.take_rows(offsets)

    def _decode_blocks(self, blocks: Iterator[LoadedBlock]) -> Iterator[Any]:
        import pyarrow

        for is_large, group in groupby(
            blocks, lambda block: len(block.data) >= tables.LARGE_BLOCK_BYTES
        ):
            if is_large:
                for block in group:
                    yield self._decode_row_groups([block])
                    block.data = b""  # Release it before the next block is read.
                    # The pool would keep the buffers that the growing columns have left.
                    pyarrow.default_memory_pool().release_unused()
            else:
                runs = groupby(group, lambda block: block.shard.details[:_TEMPLATE_DIGEST_BYTES])
                yield from (self._decode_row_groups(list(run)) for _, run in runs)

    def _decode_row_groups(self, blocks: list[LoadedBlock]) -> Any:
        """Decode blocks that have the same footer template."""
        import pyarrow.parquet

        row_groups, first_groups, offset = [], [0], 0
        for block in blocks:
            row_groups += self._relocate_chunks(block.details, offset)
            first_groups.append(len(row_groups))
            offset += len(block.data)
        template = self._load_template(blocks[0].reader, blocks[0].shard)
        file = pyarrow.parquet.ParquetFile(
            pyarrow.BufferReader(_join_blocks(blocks)),
            metadata=template.build_metadata(row_groups),
            pre_buffer=False,
            page_checksum_verification=True,
        )
        schema, partition = tables.load_schema(blocks[0].schema), blocks[0].shard.partition
        names = self._columns and [name for name in self._columns if name not in partition]

        def read_row_groups(start: int, stop: int) -> Any:
            with tables.report_arrow_errors(
                blocks[start].reader.path, "Parquet", blocks[start].offset
            ):
                numbers = range(first_groups[start], first_groups[stop])
                table = file.read_row_groups(numbers, names, use_threads=False)
                if len(table) != (count := sum(block.record_count for block in blocks[start:stop])):
                    raise ValueError(f"expected {count} rows, got {len(table)}")
                tables.validate_table(table)
            return table

        try:
            table = read_row_groups(0, len(blocks))
        except DataError:
            # This locates the error. pyarrow also cannot join nested columns with dictionaries.
            table = pyarrow.concat_tables(
                read_row_groups(index, index + 1) for index in range(len(blocks))
            )
        columns = dict(zip(table.column_names, table.columns, strict=True))
        for name in partition:
            values = pyarrow.array([block.shard.partition[name] for block in blocks], "string")
            indexes = np.arange(len(blocks)).repeat([block.record_count for block in blocks])
            columns[name] = values.cast(schema.field(name).type).take(indexes)
        return tables.cast_table(columns, schema)

    def _load_template(self, reader: FileReader, shard: Shard) -> FooterTemplate:
        key = shard.details[:_TEMPLATE_DIGEST_BYTES]
        if (template := self._templates.get(key)) is None:
            assert shard.footer is not None
            footer = reader.read_block(shard.footer)
            metadata = parse_footer(footer)
            template = create_template(
                footer, metadata, self._select_leaf_columns(get_schema(metadata))
            )
            if len(self._templates) < _MAX_CACHED_TEMPLATES:
                self._templates[key] = template
        return template

    def _select_leaf_columns(self, schema: Any) -> list[int]:
        prefixes = tuple(f"{name}." for name in self._columns) if self._columns else ""
        indexes = range(len(schema))
        return [index for index in indexes if f"{schema.column(index).path}.".startswith(prefixes)]

    def _select_fields(self, path: str, schema: Any, partition: Mapping[str, Any]) -> list[Any]:
        names = [name for name in self._columns or schema.names if name not in partition]
        return tables.select_fields(path, schema, names)

    def _merge_ranges(self, chunks: list[Chunk]) -> Ranges:
        """Return the byte ranges of `chunks` in file order, with adjacent ones merged."""
        ranges: Ranges = []
        start = end = -1
        for offset, length, _, _ in sorted(chunks):
            if ranges and offset - end <= self._max_gap_bytes:
                ranges.pop()
            else:
                start = offset
            end = max(end, offset + length)
            ranges.append((start, end - start))
        return ranges

    def _relocate_chunks(self, groups: _RowGroups, position: int) -> _RowGroups:
        """Return `groups` with their offsets in a buffer that has their ranges at `position`."""
        starts, shifts = [], []
        for start, length in self._merge_ranges(_list_chunks(groups)):
            starts.append(start)
            shifts.append(position - start)
            position += length

        def shift_chunks(chunks: list[Chunk]) -> list[Chunk]:
            return [
                (offset + shifts[bisect_right(starts, offset) - 1], length, value_count, codec)
                for offset, length, value_count, codec in chunks
            ]

        return [(row_count, shift_chunks(chunks)) for row_count, chunks in groups]


def _join_blocks(blocks: list[LoadedBlock]) -> Any:
    """Unlike a `bytes` object, a large array gets huge pages, and so few page faults."""
    arrays = [np.frombuffer(block.data, np.uint8) for block in blocks]
    return arrays[0] if len(arrays) == 1 else np.concatenate(arrays)


def _list_chunks(groups: _RowGroups) -> list[Chunk]:
    return [chunk for _, chunks in groups for chunk in chunks]


def _join_row_groups(groups: Iterator[RowGroup], rule: BlockRule) -> Iterator[list[RowGroup]]:
    """Yield the row groups of each block. Its size includes the columns that are not selected."""
    block: list[RowGroup] = []
    for group in groups:
        if block and (
            not rule.is_compact or abs(group.offset - block[0].offset) >= rule.block_bytes
        ):
            yield block
            block = []
        block.append(group)
    if block:
        yield block


def _get_chunks(shard: Shard, index: int) -> list[Chunk]:
    size = (len(shard.details) - _TEMPLATE_DIGEST_BYTES) // shard.block_count
    start = _TEMPLATE_DIGEST_BYTES + index * size
    return list(CHUNK_FORMAT.iter_unpack(shard.details[start : start + size]))
