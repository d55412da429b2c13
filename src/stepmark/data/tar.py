"""WebDataset shards: tar files in which adjacent members with one key form a record."""

import io
import tarfile
from collections.abc import Iterator, Mapping
from itertools import groupby
from operator import itemgetter
from typing import IO, Any

from stepmark.data.compression import is_compressed, open_stream
from stepmark.data.file_dataset import FileDataset
from stepmark.data.file_reader import SCAN_CHUNK_BYTES, FileReader, LoadedBlock
from stepmark.data.index import Shard, describe_block, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.shard_files import Paths
from stepmark.errors import DataError

TarRecord = dict[str, str | bytes]

MAX_RECORD_BYTES = 2**31


class TarDataset(FileDataset[list[TarRecord]]):
    """WebDataset shards. `Batch.records` is a list of dicts.

    The members 17.jpg and 17.cls give the record {"__key__": "17", "jpg": b"...", "cls": b"..."}.
    """

    has_rank_windows = True

    def __init__(self, paths: Paths, *, storage_options: Mapping[str, Any] | None = None) -> None:
        super().__init__(paths, storage_options, "tar")

    def scan_shard(self, reader: FileReader, block_bytes: int) -> Shard:
        spans: list[tuple[int, int, int]] = []  # Each block's start, end and record count.
        try:
            with (
                open_stream(reader, has_small_reads=True) as stream,
                _open_archive(stream) as archive,
            ):
                for start, end in _find_records(archive, reader.path):
                    record_count = 0
                    if spans and start - spans[-1][0] < block_bytes:
                        start, _, record_count = spans.pop()
                    spans.append((start, end, record_count + 1))
        except tarfile.TarError as error:
            raise DataError(f"{reader.path!r} is not a complete tar file: {error}") from error
        blocks = []
        with open_stream(reader) as stream:
            for start, end, record_count in spans:
                stream.seek(start)
                blocks.append(describe_block(start, stream.read(end - start), record_count))
            _check_end(stream, archive.offset, reader.path)
        payload_bytes = sum(end - start for start, end, _ in spans)
        return Shard(
            reader.file, pack_blocks(blocks), payload_bytes, is_compressed=is_compressed(reader)
        )

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> list[TarRecord]:
        records = []
        for block in blocks:
            with _open_archive(io.BytesIO(block.data)) as archive:
                for key, members in groupby(
                    _list_members(archive, block.reader.path), itemgetter(0)
                ):
                    record: TarRecord = {"__key__": key}
                    for _, extension, member in members:
                        start = member.offset_data
                        record[extension] = block.data[start : start + member.size]
                    records.append(record)
        return records

    def take_records(self, window: list[TarRecord], offsets: IntArray) -> list[TarRecord]:
        return [window[offset].copy() for offset in offsets.tolist()]


def _open_archive(stream: IO[bytes]) -> tarfile.TarFile:
    return tarfile.TarFile(fileobj=stream, encoding="utf-8")


def _list_members(
    archive: tarfile.TarFile, path: str
) -> Iterator[tuple[str, str, tarfile.TarInfo]]:
    """Yield (key, extension, member), without the members that WebDataset treats as metadata."""
    for member in archive:
        directory, separator, name = member.name.rpartition("/")
        stem, _, extension = name.partition(".")
        top_name = member.name.partition("/")[0]
        if member.isdir() or not (stem and extension) or top_name[:2] == top_name[-2:] == "__":
            continue
        if not member.isreg() or member.issparse():
            raise DataError(
                f"member {member.name!r} of {path!r} is not a regular file; create the archive "
                "with tar --dereference --hard-dereference, and without --sparse"
            )
        yield directory + separator + stem, extension.lower(), member


def _find_records(archive: tarfile.TarFile, path: str) -> Iterator[tuple[int, int]]:
    """Yield the start and end offset of each record."""
    extensions_by_key: dict[str, tuple[str, ...]] = {}
    for key, group in groupby(_list_members(archive, path), itemgetter(0)):
        _, extensions, members = zip(*group, strict=True)
        if len(set(extensions)) < len(extensions):
            raise DataError(f"record {key!r} of {path!r} repeats an extension: {extensions}")
        if set(extensions_by_key.setdefault(key, extensions)).isdisjoint(extensions):
            raise DataError(
                f"the members of record {key!r} are not adjacent in {path!r}; "
                "create the archive with tar --sort=name"
            )
        start, end = members[0].offset, members[-1].offset_data + members[-1].size
        if end - start > MAX_RECORD_BYTES:
            raise DataError(f"record {key!r} of {path!r} is longer than {MAX_RECORD_BYTES} bytes")
        yield start, end + -end % tarfile.BLOCKSIZE


def _check_end(stream: IO[bytes], offset: int, path: str) -> None:
    """tarfile also stops without an error at a damaged header or a truncation between members."""
    stream.seek(offset)
    is_valid = stream.read(tarfile.BLOCKSIZE) == bytes(tarfile.BLOCKSIZE)
    while is_valid and (data := stream.read(SCAN_CHUNK_BYTES)):
        is_valid = not data.strip(b"\0")
    if not is_valid:
        raise DataError(
            f"{path!r} is truncated, damaged or followed by another archive at byte {offset}: "
            "expected a member, or only the zeros that end a tar file"
        )
