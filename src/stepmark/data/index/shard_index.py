"""The shard index and its cache file."""

import logging
import struct
import uuid
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from stepmark.data.files.shard_files import ShardFile
from stepmark.data.index.cache_writes import write_cache
from stepmark.data.layout import IntArray, compute_starts, divide_up

BLOCK_DTYPE = np.dtype(
    [("offset", "<u8"), ("length", "<u4"), ("record_count", "<u4"), ("digest", "<u8")]
)
# The fields of BLOCK_DTYPE.
Block = tuple[int, int, int, int]
_BLOCK_FORMAT = struct.Struct("<QIIQ")

TYPE_DETAILS_SEPARATOR = "\0details "
"""What follows it in Shard.record_type is covered by the footer or by Shard.details."""
_CACHE_HEADER = b"stepmark shard index 2\n"
_CHANGES_SUFFIX = ".changes"
_CHECKSUM_SIZE = 16

logger = logging.getLogger(__name__)


def describe_block(offset: int, data: bytes | memoryview, record_count: int) -> Block:
    """Return the index entry for the bytes `data` at `offset`."""
    return offset, len(data), record_count, xxhash.xxh3_64_intdigest(data)


def pack_blocks(blocks: list[Block]) -> bytes:
    return np.array(blocks, BLOCK_DTYPE).tobytes()


class BlockRule(msgspec.Struct, array_like=True, frozen=True):
    """How a scan divides a file into blocks.

    Attributes:
        block_bytes: The block size to aim for.
        is_compact: The usual blocks would make the index too large. `block_bytes` then follows from
            the decompressed size, and Parquet row groups are joined until they reach it.
    """

    block_bytes: int
    is_compact: bool = False


class Shard(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The result of scanning one file.

    Attributes:
        packed_blocks: A BLOCK_DTYPE array. No block is empty.
        payload_bytes: The size of all records, without separators or compression.
        record_type: A description of the records. That of the first shard enters the fingerprint.
        footer: The byte range of metadata that decoding requires.
        details: What else the file format needs to decode a block.
        partition: The column values that the file's directory names hold.
        is_compressed: The blocks describe the decompressed bytes.
        footer_slices: A BLOCK_DTYPE array: for each block, the part of the footer that replaces
            its `details`, with the number of row groups as the record count.
    """

    file: ShardFile
    packed_blocks: bytes
    payload_bytes: int
    record_type: str = ""
    footer: Block | None = None
    details: bytes = b""
    partition: dict[str, str | None] = {}
    is_compressed: bool = False
    footer_slices: bytes = b""

    @property
    def blocks(self) -> NDArray[np.void]:
        return np.frombuffer(self.packed_blocks, BLOCK_DTYPE)

    def get_block(self, index: int) -> Block:
        return _BLOCK_FORMAT.unpack_from(self.packed_blocks, index * _BLOCK_FORMAT.size)

    def get_footer_slice(self, index: int) -> Block:
        return _BLOCK_FORMAT.unpack_from(self.footer_slices, index * _BLOCK_FORMAT.size)

    @property
    def block_count(self) -> int:
        return len(self.packed_blocks) // BLOCK_DTYPE.itemsize


class IndexData(msgspec.Struct, array_like=True, frozen=True):
    """The stored form of an index.

    Attributes:
        block_bytes, is_compact: The BlockRule of the scan.
        schema: The result of FileDataset.merge_schemas.
    """

    block_bytes: int
    shards: list[Shard]
    schema: bytes
    is_compact: bool = False

    @property
    def rule(self) -> BlockRule:
        return BlockRule(self.block_bytes, self.is_compact)


class ShardIndex:
    """All shards of a dataset in sorted path order, with blocks numbered across them."""

    def __init__(self, encoded: bytes | memoryview) -> None:
        self.checksum = xxhash.xxh3_128_digest(encoded)
        self.data = msgspec.msgpack.decode(encoded, type=IndexData)
        shards = self.data.shards
        block_counts = [shard.block_count for shard in shards]
        self.first_blocks = compute_starts(block_counts)
        table = b"".join([shard.packed_blocks for shard in shards])
        self.block_starts = compute_starts(np.frombuffer(table, BLOCK_DTYPE)["record_count"])
        self.record_type = next((shard.record_type for shard in shards if shard.packed_blocks), "")
        self.payload_bytes_per_block = max(
            divide_up(shard.payload_bytes, count or 1)
            for shard, count in zip(shards, block_counts, strict=True)
        )
        # Names and versions are excluded, so a copy of the dataset has the same digest.
        digest = xxhash.xxh3_64(table)
        footers = [shard.footer for shard in shards]
        record_type = self.record_type.partition(TYPE_DETAILS_SEPARATOR)[0]
        digest.update(msgspec.msgpack.encode([block_counts, record_type, footers]))
        if any(partitions := [shard.partition for shard in shards]):
            digest.update(msgspec.msgpack.encode(partitions))
        self.is_compressed = any(shard.is_compressed for shard in shards)
        if self.is_compressed:  # This changes the record order.
            digest.update(b"compressed")
        self.content_digest = digest.hexdigest()

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self.data)

    def locate_blocks(self, blocks: IntArray) -> list[tuple[Shard, int]]:
        """Return the shard of each block, and the block's index in that shard."""
        shard_indexes = self.first_blocks.searchsorted(blocks, side="right") - 1
        shards = [self.data.shards[index] for index in shard_indexes.tolist()]
        return list(zip(shards, (blocks - self.first_blocks[shard_indexes]).tolist(), strict=True))


def load_index(path: Path) -> ShardIndex | None:
    encoded = _read_cache_file(path)
    return None if encoded is None else ShardIndex(encoded)


def save_index(path: Path, index: ShardIndex) -> None:
    _write_cache_file(path, index.encode())


def load_shard(path: Path) -> Shard | None:
    encoded = _read_cache_file(path)
    return None if encoded is None else msgspec.msgpack.decode(encoded, type=Shard)


def save_shard(path: Path, shard: Shard) -> None:
    _write_cache_file(path, msgspec.msgpack.encode(shard), logging.DEBUG)


def _read_cache_file(path: Path) -> memoryview | None:
    """Return None if the file is absent, damaged or of another format version."""
    try:
        content = memoryview(path.read_bytes())
    except OSError:
        return None
    prefix_size = len(_CACHE_HEADER) + _CHECKSUM_SIZE
    encoded = content[prefix_size:]
    if content[:prefix_size] != _CACHE_HEADER + xxhash.xxh3_128_digest(encoded):
        return None
    return encoded


def _write_cache_file(path: Path, encoded: bytes, log_level: int = logging.WARNING) -> None:
    _replace_cache_file(path, [_CACHE_HEADER, xxhash.xxh3_128_digest(encoded), encoded], log_level)


def save_changes(index_path: Path, content_digest: str, changes: str) -> None:
    """Keep the description of the files that differed from the index that is being replaced."""
    content = f"{content_digest} {changes}".encode()
    _replace_cache_file(index_path.with_suffix(_CHANGES_SUFFIX), [content])


def load_changes(cache_directory: Path, fingerprint: str = "") -> str:
    """Describe the last change of each dataset whose content digest is in `fingerprint`.

    A wrapper may hash those digests, so without a match the result covers all datasets.
    """
    entries = []
    with suppress(OSError):
        for path in sorted(cache_directory.glob(f"*{_CHANGES_SUFFIX}")):
            entries.append(path.read_bytes().decode(errors="replace").partition(" "))
    matches = [entry for entry in entries if entry[0] in fingerprint]
    return ", ".join(changes for _, _, changes in matches or entries)


def _replace_cache_file(path: Path, chunks: list[bytes], log_level: int = logging.WARNING) -> None:
    write_cache(partial(_replace_file, path, chunks, log_level))


def _replace_file(path: Path, chunks: list[bytes], log_level: int) -> None:
    """Replace path atomically. The cache is disposable, so a failure is only logged."""
    temporary_path = path.with_suffix(f".{uuid.uuid4().hex}.tmp")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with temporary_path.open("wb") as stream:
            stream.writelines(chunks)
        temporary_path.replace(path)
    except OSError as error:
        logger.log(log_level, "cannot cache the shard index in %r: %s", str(path), error)
        with suppress(OSError):
            temporary_path.unlink()
