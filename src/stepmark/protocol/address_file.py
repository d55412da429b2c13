"""A memory file in which a launcher gives the coordinators' addresses to its nodes."""

import os
from collections.abc import Iterable
from contextlib import suppress

from stepmark.errors import CorruptionError
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.transport.sockets import Address

MAX_READ_ATTEMPTS = 100


def write_addresses(descriptor: int, addresses: Iterable[Address]) -> None:
    os.pwrite(descriptor, encode_envelope(list(addresses)), 0)


def read_addresses(descriptor: int) -> tuple[Address, ...]:
    """A read may overlap a write, which the checksum shows. Return () if every attempt does."""
    for _ in range(MAX_READ_ATTEMPTS):
        with suppress(CorruptionError):
            content = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
            return tuple(decode_envelope(content, list[Address]))
    return ()
