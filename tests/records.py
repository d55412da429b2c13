"""Builds control records from the fields of all sections."""

from unittest.mock import patch

from stepmark.quorum import envelope
from stepmark.quorum.record import ControlRecord

SECTION_NAMES = ("index", "membership", "launch", "diagnostics")


def build_record(job_id, version, world_size, voters, next_voters=(), **fields):
    """A field goes to the first of SECTION_NAMES that has it."""
    own = {name: fields.pop(name) for name in ControlRecord.__struct_fields__ if name in fields}
    record = ControlRecord(job_id, version, **own).replace_launch(world_size=world_size)
    record = record.replace_membership(voters=voters, next_voters=next_voters)
    for name, value in fields.items():
        section = next(s for s in SECTION_NAMES if hasattr(getattr(record, s), name))
        record = getattr(record, f"replace_{section}")(**{name: value})
    return record


def decode_earlier_record(format_version, **fields):
    """Store and read a record of a format without sections."""
    fields = {"job_id": 7, "version": (2, 9), "world_size": 1, "voters": ()} | fields
    with patch.object(envelope, "FORMAT_VERSION", format_version):
        encoded = envelope.encode_envelope(fields)
    return envelope.decode_envelope(encoded, ControlRecord)
