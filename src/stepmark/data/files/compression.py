"""A shard file as a stream, which is decompressed if the file's suffix says so."""

import io
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from os.path import splitext
from typing import IO, Any, cast

from isal import igzip, isal_zlib

from stepmark.data.files.file_reader import FileReader
from stepmark.errors import DataError

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_DECOMPRESSORS: dict[str, Callable[[IO[bytes]], Any]] = {
    ".gz": igzip.open,
    ".gzip": igzip.open,
    ".tgz": igzip.open,
    # Large corpora are often written with `zstd --long=31`.
    **dict.fromkeys(
        [".zst", ".zstd"],
        lambda file: zstd.open(file, options={zstd.DecompressionParameter.window_log_max: 31}),
    ),
}
_SAMPLE_BYTES = 2**20
_STREAM_ERRORS: tuple[Any, ...] = EOFError, igzip.BadGzipFile, isal_zlib.error, zstd.ZstdError


def is_compressed(reader: FileReader) -> bool:
    return _get_suffix(reader) in _DECOMPRESSORS


def _get_suffix(reader: FileReader) -> str:
    return splitext(reader.file.name)[1].lower()


def estimate_expansion(reader: FileReader) -> float:
    """Return the decompressed bytes for each byte at the start of the file."""
    if not is_compressed(reader):
        return 1
    sample, size = reader.read_range(0, _SAMPLE_BYTES), 0
    with (
        suppress(*_STREAM_ERRORS),  # The sample is truncated. The scan reports other errors.
        _DECOMPRESSORS[_get_suffix(reader)](io.BytesIO(sample)) as stream,
    ):
        while data := stream.read1():
            size += len(data)
    return max(size / len(sample), 1)


def create_stream(reader: FileReader) -> IO[bytes]:
    """Return a stream that holds no descriptor. Read it within report_stream_errors."""
    stream: Any = _RawStream(reader)
    if is_compressed(reader):
        if not reader.file.size:
            raise DataError(f"cannot decompress {reader.path!r}: the file has 0 bytes")
        stream = io.BufferedReader(stream, reader.files.stream_buffer_bytes)
        stream = _DECOMPRESSORS[_get_suffix(reader)](stream)
    return cast(IO[bytes], stream)


@contextmanager
def report_stream_errors(message: str) -> Iterator[None]:
    try:
        yield
    except _STREAM_ERRORS as error:
        raise DataError(f"{message}: {error}") from error


@contextmanager
def open_stream(reader: FileReader) -> Iterator[IO[bytes]]:
    with (
        report_stream_errors(f"cannot decompress {reader.path!r}"),
        create_stream(reader) as stream,
    ):
        yield stream


class SeekableStream(io.RawIOBase):
    """The position in a file of `size` bytes. A subclass reads."""

    def __init__(self, size: int) -> None:
        self.position = 0
        self._size = size

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self.position = min(offset + (0, self.position, self._size)[whence], self._size)
        return self.position


class _RawStream(SeekableStream):
    def __init__(self, reader: FileReader) -> None:
        super().__init__(reader.file.size)
        self._reader = reader

    def read(self, size: int = -1) -> bytes:
        data = self._reader.read_range(self.position, self._size if size < 0 else size)
        self.position += len(data)
        return data

    def readinto(self, buffer: Any) -> int:
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)
