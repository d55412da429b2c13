"""A shard file as a stream, which is decompressed if its first bytes or its suffix say so."""

import io
import re
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import IO, Any, cast

from isal import igzip, isal_zlib

from stepmark.compatibility import zstd
from stepmark.data.files.file_reader import FileReader
from stepmark.errors import DataError

_SIGNATURE = re.compile(
    rb"(?P<gzip>\x1f\x8b\x08)"
    rb"|(?P<zstd>\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18)"  # pzstd starts with a skippable frame.
    rb"|(?P<bzip2>BZh[1-9](?:1AY&SY|\x17rE8P\x90))|(?P<xz>\xfd7zXZ\x00)"
    rb"|(?P<lz4>\x04\x22\x4d\x18)|(?P<zip>PK\x03\x04)"
)
SIGNATURE_BYTES = 10
_COMPRESSED_SUFFIXES = ".gz", ".gzip", ".bgz", ".tgz", ".zst", ".zstd", ".tzst"
_DECOMPRESSORS: dict[str | None, Callable[[IO[bytes]], Any]] = {
    "gzip": igzip.open,
    # Large corpora are often written with `zstd --long=31`.
    "zstd": lambda file: zstd.open(file, options={zstd.DecompressionParameter.window_log_max: 31}),
}
_SAMPLE_BYTES = 2**20


class _SignatureError(Exception):
    """The first bytes are not those of a supported compression format."""


_STREAM_ERRORS: Any = _SignatureError, EOFError, igzip.BadGzipFile, isal_zlib.error, zstd.ZstdError


def is_compressed(reader: FileReader, read_range: Callable[[int, int], bytes]) -> bool:
    """The suffix counts too, so that a file with a damaged header is not read as plain data."""
    has_suffix = reader.file.name.lower().endswith(_COMPRESSED_SUFFIXES)
    return has_suffix or _SIGNATURE.match(read_range(0, SIGNATURE_BYTES)) is not None


def detect_compression(reader: FileReader, start: bytes) -> str | None:
    """Return the compression format of a file that begins with `start` and may hold any bytes."""
    if not (match := _SIGNATURE.match(start)):
        return None
    if match.lastgroup != "gzip" or reader.file.name.lower().endswith(_COMPRESSED_SUFFIXES):
        return match.lastgroup
    # Raw records may start with the three bytes of gzip's signature by chance.
    decompressor, sample = zlib.decompressobj(wbits=31), reader.read_range(0, _SAMPLE_BYTES)
    with suppress(zlib.error):
        if decompressor.decompress(sample, _SAMPLE_BYTES) or decompressor.eof:
            return "gzip"
    return None


def estimate_expansion(reader: FileReader) -> float:
    """Return the decompressed bytes for each byte at the start of the file."""
    if not is_compressed(reader, reader.read_range):
        return 1
    sample, size = reader.read_range(0, _SAMPLE_BYTES), 0
    with (
        suppress(*_STREAM_ERRORS),  # The sample is truncated. The scan reports other errors.
        _choose_decompressor(sample)(io.BytesIO(sample)) as stream,
    ):
        while data := stream.read1():
            size += len(data)
    return max(size / len(sample), 1)


def create_stream(reader: FileReader) -> IO[bytes]:
    """Return a decompressing stream without a descriptor. Read it within report_stream_errors."""
    stream = io.BufferedReader(_RawStream(reader), reader.files.stream_buffer_bytes)
    return cast(IO[bytes], _choose_decompressor(stream.peek())(stream))


def _choose_decompressor(start: bytes) -> Callable[[IO[bytes]], Any]:
    if not (match := _SIGNATURE.match(start)):
        reason = f"starts with {start[:SIGNATURE_BYTES]!r}" if start else "has 0 bytes"
    elif match.lastgroup not in _DECOMPRESSORS:
        reason = f"is compressed with {match.lastgroup}"
    else:
        return _DECOMPRESSORS[match.lastgroup]
    raise _SignatureError(f"the file {reason}; expected gzip or zstd")


@contextmanager
def report_stream_errors(message: str) -> Iterator[None]:
    try:
        yield
    except _STREAM_ERRORS as error:
        raise DataError(f"{message}: {error}") from error


@contextmanager
def open_stream(reader: FileReader) -> Iterator[IO[bytes]]:
    create = create_stream if is_compressed(reader, reader.read_range) else _RawStream
    with report_stream_errors(f"cannot decompress {reader.path!r}"), create(reader) as stream:
        yield cast(IO[bytes], stream)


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
