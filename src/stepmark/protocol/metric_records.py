"""The values of Worker.log, which travel in a rank's output stream between the emitted bytes.

A record is MARKER, the payload's length and checksum, and the payload. The checksum is seeded with
the record's offset, so that emitted bytes need no escaping: a copy of a record is not a record.
No segment ends inside a record, because segments end at checkpoints.
"""

import re
import struct
from collections.abc import Iterator

import msgspec
import xxhash

MARKER = b"\xf7\x9c\x1eSM\x8b\xd3\x01"
_HEADER = struct.Struct("<8sIQ")
_MARKER_PATTERN = re.compile(re.escape(MARKER))


class MetricRecord(msgspec.Struct, array_like=True, gc=False):
    step: int
    unix_time: float
    values: dict[str, int | float]


_decode_payload = msgspec.msgpack.Decoder(MetricRecord).decode


def encode_record(record: MetricRecord, offset: int) -> bytes:
    payload = msgspec.msgpack.encode(record)
    return _HEADER.pack(MARKER, len(payload), xxhash.xxh3_64_intdigest(payload, offset)) + payload


def iterate_records(data: memoryview, offset: int) -> Iterator[MetricRecord]:
    """`data` is a rank's stream from `offset` on."""
    for start, end in _find_records(data, offset):
        yield _decode_payload(data[start + _HEADER.size : end])


def iterate_emitted(data: memoryview, offset: int) -> Iterator[memoryview]:
    """Yield the non-empty ranges of `data` that Worker.emit has written."""
    position = 0
    for start, end in _find_records(data, offset):
        if position < start:
            yield data[position:start]
        position = end
    if position < len(data):
        yield data[position:]


def _find_records(data: memoryview, offset: int) -> Iterator[tuple[int, int]]:
    position, last_start = 0, len(data) - _HEADER.size
    while (match := _MARKER_PATTERN.search(data, position)) and match.start() <= last_start:
        start = match.start()
        _, length, checksum = _HEADER.unpack_from(data, start)
        payload = data[start + _HEADER.size : start + _HEADER.size + length]
        if len(payload) == length and xxhash.xxh3_64_intdigest(payload, offset + start) == checksum:
            position = start + _HEADER.size + length
            yield start, position
        else:
            position = start + 1
