"""A frame is a 4-byte length, an 8-byte checksum and one MessagePack message."""

import struct
from typing import TypeVar

import msgspec
import xxhash

from stepmark.transport.handshake import ProtocolError

HEADER = struct.Struct("<IQ")
MAX_FRAME_BYTES = 64 << 20
MessageT = TypeVar("MessageT")


def encode_frame(message: object) -> bytes:
    body = msgspec.msgpack.encode(message)
    _check_size(len(body))
    return HEADER.pack(len(body), xxhash.xxh3_64_intdigest(body)) + body


def decode_header(header: bytes) -> tuple[int, int]:
    """Return the body's size and checksum."""
    size, checksum = HEADER.unpack(header)
    _check_size(size)
    return size, checksum


def decode_body(body: bytes, checksum: int, decoder: msgspec.msgpack.Decoder[MessageT]) -> MessageT:
    if xxhash.xxh3_64_intdigest(body) != checksum:
        raise ProtocolError(f"frame of {len(body)} bytes does not match its checksum")
    try:
        return decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error


def _check_size(size: int) -> None:
    if size > MAX_FRAME_BYTES:
        raise ProtocolError(f"frame of {size} bytes exceeds the limit of {MAX_FRAME_BYTES}")
