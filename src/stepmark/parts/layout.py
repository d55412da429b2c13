"""The bytes of a part: the serialized state, the unsealed end of the output, and a footer."""

import struct
from typing import NamedTuple

from stepmark.errors import CorruptionError

FORMAT_VERSION = 1
_FOOTER = struct.Struct("<7Q")
FOOTER_BYTES = _FOOTER.size


class PartFooter(NamedTuple):
    rank: int
    step: int
    state_size: int
    output_tail_size: int
    output_size: int
    finish_called: int


def encode_footer(footer: PartFooter) -> bytes:
    return _FOOTER.pack(*footer, FORMAT_VERSION)


def decode_footer(data: memoryview, part_size: int) -> PartFooter:
    """data ends with the last bytes of a part that matches its digest."""
    if len(data) < FOOTER_BYTES:
        raise CorruptionError(f"a part of {part_size} bytes has no footer")
    *fields, version = _FOOTER.unpack(data[-FOOTER_BYTES:])
    footer = PartFooter(*fields)
    size = footer.state_size + footer.output_tail_size + FOOTER_BYTES
    if version != FORMAT_VERSION or size != part_size:
        raise CorruptionError(f"a part of {part_size} bytes has version={version} and {footer}")
    return footer


def split_part(part: memoryview) -> tuple[memoryview, memoryview, PartFooter]:
    """Return the state, the output tail and the footer of a part that matches its digest."""
    footer = decode_footer(part, len(part))
    return part[: footer.state_size], part[footer.state_size : -FOOTER_BYTES], footer
