"""Removes the text of the job's arguments from a part that a release before 0.3.0 has written."""

import msgspec

from stepmark.arguments import digest_arguments
from stepmark.parts.layout import encode_footer, split_part
from stepmark.state.snapshot.format import (
    HEADER,
    decode_structure,
    encode_header,
    get_version,
    locate_structure,
)

LAST_VERSION_WITH_TEXT = 2


def replace_argument_text(part: memoryview) -> memoryview:
    """Return part itself, or a copy with the fingerprint that a restore would derive."""
    if not 0 < get_version(part) <= LAST_VERSION_WITH_TEXT:
        return part
    state, output_tail, footer = split_part(part)
    version, offset, size = locate_structure(state, len(state))
    program = decode_structure(state).program
    arguments, separator, code = program.rpartition(" ")
    # No length encloses a MessagePack string, so the other bytes of the structure stay valid.
    structure = bytes(state[offset : offset + size]).replace(
        msgspec.msgpack.encode(program),
        msgspec.msgpack.encode(digest_arguments(arguments) + separator + code),
    )
    pieces = (
        encode_header(offset, structure, version),
        state[HEADER.size : offset],
        structure,
        output_tail,
        encode_footer(footer._replace(state_size=offset + len(structure))),
    )
    return memoryview(b"".join(pieces))
