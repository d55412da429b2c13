"""The wrapper of every stored structure: magic, format version, length, checksum, MessagePack."""

import struct
from typing import TypeVar

import msgspec
import xxhash

from stepmark.errors import CorruptionError, StepmarkError

MAGIC = b"STEPMARK"
FORMAT_VERSION = 5
"""Each version only adds fields with defaults, so one decoder reads them all."""
_PREFIX = struct.Struct("<8sII")
_CHECKSUM_BYTES = 8
ValueT = TypeVar("ValueT")


def encode_envelope(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    content = _PREFIX.pack(MAGIC, FORMAT_VERSION, len(body)) + body
    return content + xxhash.xxh3_64_digest(content)


def decode_envelope(data: bytes, value_type: type[ValueT]) -> ValueT:
    """Decode data, which may have trailing padding."""
    if len(data) < _PREFIX.size or not data.startswith(MAGIC):
        raise CorruptionError(f"{value_type.__name__} does not start with {MAGIC!r}")
    _, version, size = _PREFIX.unpack_from(data)
    end = _PREFIX.size + size
    if data[end : end + _CHECKSUM_BYTES] != xxhash.xxh3_64_digest(data[:end]):
        raise CorruptionError(f"{value_type.__name__} does not match its checksum")
    if not 1 <= version <= FORMAT_VERSION:
        # Not a CorruptionError: intact data of a newer release must never be discarded.
        raise StepmarkError(
            f"{value_type.__name__} has format version {version}; "
            f"this release reads versions 1 to {FORMAT_VERSION}"
        )
    try:
        return msgspec.msgpack.decode(data[_PREFIX.size : end], type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise CorruptionError(f"{value_type.__name__} is malformed: {error}") from error
