"""The wrapper of every stored structure: magic, format version, length, checksum, MessagePack."""

import struct
from typing import TypeVar, cast

import msgspec
import xxhash

from stepmark.errors import CorruptionError, StepmarkError
from stepmark.quorum.compat.records import FIRST_VERSION_WITH_SECTIONS, decode_flat_record
from stepmark.quorum.record import ControlRecord

MAGIC = b"STEPMARK"
FORMAT_VERSION = 7
"""Apart from the record's sections in version 6, each version only adds fields with defaults."""
_PREFIX = struct.Struct("<8sII")
_CHECKSUM_BYTES = 8
ValueT = TypeVar("ValueT")


def encode_envelope(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    content = _PREFIX.pack(MAGIC, FORMAT_VERSION, len(body)) + body
    return content + xxhash.xxh3_64_digest(content)


def has_earlier_format(data: bytes) -> bool:
    is_envelope = len(data) >= _PREFIX.size and data.startswith(MAGIC)
    return is_envelope and _PREFIX.unpack_from(data)[1] < FORMAT_VERSION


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
    body = data[_PREFIX.size : end]
    try:
        if value_type is ControlRecord and version < FIRST_VERSION_WITH_SECTIONS:
            return cast(ValueT, decode_flat_record(body))
        return msgspec.msgpack.decode(body, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise CorruptionError(f"{value_type.__name__} is malformed: {error}") from error
