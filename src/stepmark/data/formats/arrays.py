"""Shards of fixed-size records: raw binary files and .npy files."""

import ast
import io
import math
from collections.abc import Iterator, Mapping
from functools import cache
from typing import Any

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import DTypeLike, NDArray

from stepmark.buffer_pool import BufferPool
from stepmark.data.arguments import check_integer
from stepmark.data.files.compression import SIGNATURE_BYTES, detect_compression
from stepmark.data.files.file_reader import FileReader, LoadedBlock
from stepmark.data.files.scan_stream import ScanStream
from stepmark.data.files.shard_files import Paths
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.index.shard_index import BlockRule, Shard, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.rules import apply_rule
from stepmark.errors import DataError, UsageError

MAX_RECORD_BYTES = 2**30
_MAX_NPY_HEADER_BYTES = 16384
_WINDOW_POOL = BufferPool()


class _ArrayDataset(FileDataset[NDArray[Any]]):
    """Consecutive records of one dtype and shape. A batch is an array with one row per record."""

    max_read_ahead_records = 0

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> NDArray[Any]:
        block = next(blocks)
        descriptor, shape = _parse_record_type(block.shard.record_type)
        dtype = npy_format.descr_to_dtype(descriptor)
        memory = _WINDOW_POOL.allocate_bytes(record_count * math.prod(shape) * dtype.itemsize)
        destination = memory.data
        while True:
            destination[: len(block.data)] = block.data
            destination = destination[len(block.data) :]
            if not destination:
                return np.ndarray((record_count, *shape), dtype, memory)
            block = next(blocks)

    def take_records(self, window: NDArray[Any], offsets: IntArray) -> NDArray[Any]:
        return window.take(offsets, axis=0)

    def join_records(self, parts: list[Any], record_type: str) -> NDArray[Any]:
        records = _allocate_records(record_type, sum(map(len, parts)))
        return np.concatenate(parts, out=records) if parts else records


def _allocate_records(record_type: str, record_count: int) -> NDArray[Any]:
    descriptor, shape = _parse_record_type(record_type)
    return np.empty((record_count, *shape), npy_format.descr_to_dtype(descriptor))


@cache
def _parse_record_type(record_type: str) -> Any:
    """Parsing is slow, and in Python 3.11 it may raise SystemError if two threads do it at once."""
    return ast.literal_eval(record_type)


def _describe_record_type(dtype: np.dtype[Any], shape: tuple[int, ...]) -> str:
    return repr((npy_format.dtype_to_descr(dtype), shape))


def _scan_records(reader: FileReader, offsets: range, record_type: str, block_bytes: int) -> Shard:
    """Index the records that start at `offsets`, whose step is the record size."""
    record_size = offsets.step
    block_bytes = max(1, block_bytes // record_size) * record_size
    with ScanStream(reader) as stream:
        for start in range(offsets.start, offsets.stop, block_bytes):
            end = min(start + block_bytes, offsets.stop)
            for position in range(start, end, reader.scan_chunk_bytes):  # Each call releases pages.
                stream.add_records(start, position, 0)
            stream.add_records(start, end, (end - start) // record_size)
            stream.end_block()
    return Shard(reader.file, pack_blocks(stream.blocks), len(offsets) * record_size, record_type)


class BinaryDataset(_ArrayDataset):
    """Headerless files of `record_size`-byte records.

    `Batch.records` is an array of `dtype` with shape (records, record_size // itemsize). Bytes
    after a file's last full record are an error unless `drop_remainder` is set.
    """

    def __init__(
        self,
        paths: Paths,
        record_size: int,
        *,
        dtype: DTypeLike = np.uint8,
        drop_remainder: bool = False,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        self._record_size = check_integer("record_size", record_size, 1, MAX_RECORD_BYTES)
        element = np.dtype(dtype).base
        if element.hasobject or not element.itemsize or self._record_size % element.itemsize:
            raise UsageError(
                f"dtype must be a plain type whose size divides record_size={record_size}, "
                f"got {element} of {element.itemsize} bytes"
            )
        self._record_type = _describe_record_type(element, (self._record_size // element.itemsize,))
        self._drop_remainder = bool(drop_remainder)
        options = " with drop_remainder" if drop_remainder else ""
        super().__init__(paths, storage_options, f"binary{self._record_type}{options}")

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        _check_headerless(reader)
        size = reader.file.size
        if (remainder := size % self._record_size) and not self._drop_remainder:
            raise DataError(
                f"{reader.path!r} ends with a partial record at byte {size - remainder}: its size "
                f"{size} is not a multiple of record_size={self._record_size}. Pass "
                f"drop_remainder=True to omit the last {remainder} bytes."
            )
        offsets = range(0, size - remainder, self._record_size)
        return _scan_records(reader, offsets, self._record_type, rule.block_bytes)


def _check_headerless(reader: FileReader) -> None:
    start = reader.read_range(0, SIGNATURE_BYTES)
    if start.startswith(npy_format.MAGIC_PREFIX):
        kind, advice = ".npy", "Read it with NpyDataset."
    elif compression := detect_compression(reader, start):
        kind, advice = compression, "Decompress it first."
    else:
        return
    if apply_rule(2, f"the bytes of the {kind} file {reader.path!r} are taken for records"):
        raise DataError(
            f"{reader.path!r} is a {kind} file, but BinaryDataset reads raw records. {advice}"
        )


class NpyDataset(_ArrayDataset):
    """.npy files whose rows are records, or whose tokens are cut into sequences.

    With `sequence_length`, each file is flattened and `Batch.records` has shape (records,
    sequence_length). Tokens after a file's last full sequence are an error unless
    `drop_remainder` is set.
    """

    def __init__(
        self,
        paths: Paths,
        sequence_length: int | None = None,
        *,
        drop_remainder: bool = False,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        if sequence_length is not None:
            sequence_length = check_integer("sequence_length", sequence_length, 1)
        self._sequence_length = sequence_length
        self._drop_remainder = bool(drop_remainder)
        format_name = (
            f"npy(sequence_length={sequence_length}, drop_remainder={self._drop_remainder})"
        )
        super().__init__(paths, storage_options, format_name)

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        shape, dtype, data_offset = _read_npy_header(reader)
        record_count, record_shape = shape[0], shape[1:]
        if self._sequence_length is not None:
            record_shape = (self._sequence_length,)
            record_count, remainder = divmod(math.prod(shape), self._sequence_length)
            if remainder and not self._drop_remainder:
                raise DataError(
                    f"{reader.path!r} has {math.prod(shape)} tokens, which is not a multiple of "
                    f"sequence_length={self._sequence_length}. Pass drop_remainder=True to omit "
                    f"the last {remainder}."
                )
        record_size = math.prod(record_shape) * dtype.itemsize
        if not 0 < record_size <= MAX_RECORD_BYTES:
            raise DataError(
                f"{reader.path!r} has records of {record_size} bytes; "
                f"expected 1 to {MAX_RECORD_BYTES}"
            )
        offsets = range(data_offset, data_offset + record_count * record_size, record_size)
        record_type = _describe_record_type(dtype, record_shape)
        return _scan_records(reader, offsets, record_type, rule.block_bytes)


def _read_npy_header(reader: FileReader) -> tuple[tuple[int, ...], np.dtype[Any], int]:
    """Return the array's shape, dtype and data offset."""
    stream = io.BytesIO(reader.read_range(0, _MAX_NPY_HEADER_BYTES))
    header_readers = {1: npy_format.read_array_header_1_0, 2: npy_format.read_array_header_2_0}
    try:
        major_version, _ = npy_format.read_magic(stream)
        if major_version not in header_readers:
            raise ValueError(f"format version {major_version} is not supported")
        shape, is_fortran_order, dtype = header_readers[major_version](stream)
    except Exception as error:  # NumPy also lets the errors of Python's tokenizer through.
        raise DataError(f"{reader.path!r} has no valid .npy header at byte 0: {error}") from error
    if not shape or dtype.hasobject or (is_fortran_order and len(shape) > 1):
        raise DataError(
            f"{reader.path!r} has shape={shape}, dtype={dtype} and fortran_order="
            f"{is_fortran_order}; expected a C-order array with at least one axis and no objects"
        )
    expected_size = stream.tell() + math.prod(shape) * dtype.itemsize
    if reader.file.size != expected_size:
        raise DataError(
            f"{reader.path!r} ends at byte {reader.file.size}, but its header (shape={shape}, "
            f"dtype={dtype}) implies {expected_size} bytes"
        )
    return shape, dtype, stream.tell()
