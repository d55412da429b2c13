"""Splits and reassembles simulated parts that have common content."""

from stepmark.parts.blocks import BLOCK_BYTES, decode_bitmap
from stepmark.parts.units import encode_unit_id
from stepmark.quorum.record import SharedReference
from tests.simulation.job import UNIT_BYTES, split_units


def encode_unit_ids(part):
    return b"".join(encode_unit_id(unit, len(unit) * BLOCK_BYTES) for unit in split_units(part)[1])


def slice_content(part, plan):
    """Return the reference to the planned content, and the bytes of each of its shares."""
    offset = len(part) - UNIT_BYTES * len(split_units(part)[1])
    extents = tuple((offset + s * UNIT_BYTES, offset + e * UNIT_BYTES) for s, e in plan.unit_ranges)
    content, size = b"".join(part[s:e] for s, e in extents), plan.share_size // BLOCK_BYTES
    slices = [content[start : start + size] for start in range(0, len(content), size)]
    return SharedReference(plan.content_index, extents), slices


def extract_remainder(part, references):
    remainder = bytearray(part)
    for start, end in sorted((e for r in references for e in r.extents), reverse=True):
        del remainder[start:end]
    return bytes(remainder)


def assemble_part(remainder, part, contents, objects):
    """objects has the bytes of each stored object by its key."""
    insertions = {}
    for reference, shares in zip(part.shared, contents, strict=True):
        content = b"".join(_apply_delta(share, objects) for share in shares)
        for start, end in reference.extents:
            insertions[start], content = content[: end - start], content[end - start :]
    data = bytearray(remainder)
    for start in sorted(insertions):
        data[start:start] = insertions[start]
    return bytes(data)


def list_shared_objects(record):
    shares = (s for c in record.checkpoints for content in c.shared for s in content)
    return [stored for share in shares for stored in (share.base, share.delta) if stored]


def _apply_delta(share, objects):
    data = bytearray(objects[share.base.key][: share.size].ljust(share.size))
    if share.delta:
        indexes = decode_bitmap(share.changed_blocks)
        for index, value in zip(indexes, objects[share.delta.key], strict=True):
            data[index] = value
    return data
