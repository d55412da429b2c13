"""WebDataset shards: tar files in which adjacent members with one key form a record."""

import io
import tarfile
from array import array
from collections.abc import Iterator, Mapping
from itertools import groupby
from operator import itemgetter
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from stepmark.data.files.compression import open_stream
from stepmark.data.files.file_reader import SCAN_CHUNK_BYTES, FileReader, LoadedBlock
from stepmark.data.files.scan_stream import ScanStream, open_scan_stream
from stepmark.data.files.shard_files import Paths
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.index.shard_index import BlockRule, Shard, ShardIndex, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.rules import get_rules_version
from stepmark.errors import DataError

TarRecord = dict[str, str | bytes]

MAX_RECORD_BYTES = 2**31


class TarDataset(FileDataset[list[TarRecord]]):
    """WebDataset shards. `Batch.records` is a list of dicts.

    The members 17.jpg and 17.cls give the record {"__key__": "17", "jpg": b"...", "cls": b"..."}.
    """

    has_rank_windows = True
    supports_compression = True

    def __init__(self, paths: Paths, *, storage_options: Mapping[str, Any] | None = None) -> None:
        super().__init__(paths, storage_options, "tar")

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        hasher = xxhash.xxh3_64() if get_rules_version() >= 6 else None
        try:
            with open_scan_stream(reader) as stream, _open_archive(stream) as archive:
                for start, end, members in _find_records(archive, reader):
                    if hasher is not None:
                        _hash_members(hasher, stream, members)
                    block_start = stream.block_start
                    if block_start is not None and start - block_start >= rule.block_bytes:
                        stream.end_block()
                    stream.add_records(start, end, 1)
                stream.end_block()
                _check_end(stream, archive.offset, reader.path)
        except tarfile.TarError as error:
            raise DataError(f"{reader.path!r} is not a complete tar file: {error}") from error
        payload_bytes = sum(length for _, length, _, _ in stream.blocks)
        blocks = pack_blocks(stream.blocks)
        details = b"" if hasher is None else hasher.digest()
        return Shard(
            reader.file, blocks, payload_bytes, details=details, is_compressed=stream.is_compressed
        )

    def _compute_records_digest(self, index: ShardIndex) -> str:
        """Unlike the digests of the blocks, it omits the times and owners in the headers."""
        if get_rules_version() < 6:
            return index.content_digest
        hasher = xxhash.xxh3_64(b"compressed" if index.is_compressed else b"plain")
        for shard in index.data.shards:
            hasher.update(shard.details + shard.blocks["record_count"].tobytes())
        return hasher.hexdigest()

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


def _open_archive(stream: Any) -> tarfile.TarFile:
    return tarfile.TarFile(fileobj=stream, encoding="utf-8")


def _list_members(
    archive: tarfile.TarFile, path: str
) -> Iterator[tuple[str, str, tarfile.TarInfo]]:
    """Yield (key, extension, member), without the members that WebDataset treats as metadata."""
    while member := archive.next():
        archive.members.clear()  # type: ignore[attr-defined]  # tarfile keeps every header.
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


def _hash_members(hasher: Any, stream: ScanStream, members: list[tarfile.TarInfo]) -> None:
    for member in members:
        hasher.update(b"%a %d " % (member.name, member.size))
        for data in stream.slice_pages(member.offset_data, member.offset_data + member.size):
            hasher.update(data)


def _find_records(
    archive: tarfile.TarFile, reader: FileReader
) -> Iterator[tuple[int, int, list[tarfile.TarInfo]]]:
    """Yield the start offset, the end offset and the members of each record."""
    path, rows = reader.path, array("Q")
    extension_sets: dict[frozenset[str], int] = {}
    for key, group in groupby(_list_members(archive, path), itemgetter(0)):
        start, extensions, members = -1, tuple[str, ...](), []
        for _, extension, member in group:
            start, end = start if extensions else member.offset, member.offset_data + member.size
            extensions += (extension,)
            members.append(member)
            if end - start > MAX_RECORD_BYTES:
                raise DataError(
                    f"record {key!r} of {path!r} is longer than {MAX_RECORD_BYTES} bytes"
                )
        if len(extension_set := frozenset(extensions)) < len(extensions):
            raise DataError(f"record {key!r} of {path!r} repeats an extension: {extensions}")
        set_index = extension_sets.setdefault(extension_set, len(extension_sets))
        rows.extend((hash(key) % 2**64, set_index, start))
        yield start, end + -end % tarfile.BLOCKSIZE, members
    _check_adjacency(reader, np.frombuffer(rows, np.uint64).reshape(-1, 3), list(extension_sets))


def _check_adjacency(
    reader: FileReader, rows: NDArray[np.uint64], extension_sets: list[frozenset[str]]
) -> None:
    """Refuse a key that recurs with none of its first extensions.

    Each record has one row: the hash of its key, its index in `extension_sets` and its offset.
    """
    _, first_indexes, inverse = np.unique(rows[:, 0], return_index=True, return_inverse=True)
    first_indexes = first_indexes[inverse]
    for index in np.flatnonzero(rows[first_indexes, 1] != rows[:, 1]):
        _, (first_set, second_set), offsets = rows[[first_indexes[index], index]].T.tolist()
        if extension_sets[first_set].isdisjoint(extension_sets[second_set]):
            first_key, key = (_read_key(reader, offset) for offset in offsets)
            if key == first_key:
                raise DataError(
                    f"the members of record {key!r} are not adjacent in {reader.path!r}; "
                    "create the archive with tar --sort=name"
                )


def _read_key(reader: FileReader, offset: int) -> str:
    with open_stream(reader) as stream:
        stream.seek(offset)
        with _open_archive(stream) as archive:
            return next(_list_members(archive, reader.path))[0]


def _check_end(stream: ScanStream, offset: int, path: str) -> None:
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
