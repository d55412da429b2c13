"""The wrapper of every stored structure: magic, format version, length, checksum, MessagePack."""

import struct
from typing import TypeVar, cast

import msgspec
import xxhash

from stepmark.errors import CorruptionError, StepmarkError
from stepmark.quorum.compat.records import FIRST_VERSION_WITH_SECTIONS, decode_flat_record
from stepmark.quorum.record import ControlRecord

MAGIC = b"STEPMARK"
FORMAT_VERSION = 8
"""Apart from the record's sections in version 6, each version only adds fields with defaults."""
RETAINED_VERSION = 6
"""Its release ignores the fields that FORMAT_VERSION adds, and no edit of the record needs them."""
_PREFIX = struct.Struct("<8sII")
_CHECKSUM_BYTES = 8
ValueT = TypeVar("ValueT")
_is_format_retained = False


def retain_earlier_format() -> None:
    """Write RETAINED_VERSION from now on. Only for a process that applies a pin or a rollback."""
    global _is_format_retained
    _is_format_retained = True


def encode_envelope(value: object, retains_format: bool = False) -> bytes:
    body = msgspec.msgpack.encode(value)
    version = RETAINED_VERSION if retains_format or _is_format_retained else FORMAT_VERSION
    content = _PREFIX.pack(MAGIC, version, len(body)) + body
    return content + xxhash.xxh3_64_digest(content)


def get_format_version(data: bytes) -> int | None:
    is_envelope = len(data) >= _PREFIX.size and data.startswith(MAGIC)
    return _PREFIX.unpack_from(data)[1] if is_envelope else None


def has_retained_format(data: bytes) -> bool:
    return get_format_version(data) == RETAINED_VERSION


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
