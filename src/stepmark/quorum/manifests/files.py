"""The formats of the manifest files. Each is an envelope, and is named by its digest.

A *chain* is a base file followed by overlays. One chain holds a checkpoint, and one the output
indexes of up to RANKS_PER_OUTPUT_INDEX ranks. A *catalog* lists the chains of a record.
"""

from collections.abc import Callable, Iterable, Sequence

import xxhash
from msgspec import Struct
from msgspec.structs import replace

from stepmark.errors import CorruptionError
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import Checkpoint, ObjectKey, OutputSegment, StoredObject, Version

MAX_FILE_BYTES = 56 << 20
"""One frame of 64 MiB carries such a file after BATCH_BYTES of others."""
BATCH_BYTES = 4 << 20
RANKS_PER_OUTPUT_INDEX = 1024

Chain = tuple[bytes, ...]
Outputs = dict[int, tuple[OutputSegment, ...]]


class HolderTable(Struct, frozen=True, array_like=True):
    """In a file, an object's `holders` are an index into `sets` and a left rotation of that set."""

    node_ids: tuple[int, ...]
    sets: tuple[tuple[int, ...], ...]
    """Of indexes into node_ids."""


class CatalogEntry(Struct, frozen=True, array_like=True):
    chain: Chain
    pinned: bool
    is_milestone: bool


class CatalogFile(Struct, frozen=True):
    version: Version
    """Of the first record that names it. So no later proposal repeats a catalog's digest."""
    checkpoints: tuple[CatalogEntry, ...]
    outputs: tuple[Chain, ...]

    def list_digests(self) -> list[bytes]:
        """Return the files that it names, those of the output and the newest checkpoint first."""
        chains = (*self.outputs, *(entry.chain for entry in reversed(self.checkpoints)))
        return list(dict.fromkeys(digest for chain in chains for digest in chain))


class ManifestFile(Struct, frozen=True):
    holders: HolderTable
    checkpoint: Checkpoint


class RepairOverlayFile(Struct, frozen=True):
    holders: HolderTable
    replacements: tuple[tuple[ObjectKey, StoredObject], ...]


class OutputIndexFile(Struct, frozen=True):
    holders: HolderTable
    ranks: dict[int, tuple[int, tuple[OutputSegment, ...]]]
    """How many of the rank's segments in the preceding files remain, and which follow them."""


class _HolderTableBuilder:
    """Objects whose holders differ only by a rotation share one entry."""

    def __init__(self) -> None:
        self._indexes: dict[tuple[int, ...], int] = {}
        self._references: dict[tuple[int, ...], tuple[int, int]] = {}

    def pack_object(self, stored: StoredObject) -> StoredObject:
        if (reference := self._references.get(holders := stored.holders)) is None:
            start = holders.index(min(holders)) if holders else 0
            index = self._indexes.setdefault(_rotate_left(holders, start), len(self._indexes))
            reference = self._references[holders] = (index, start and len(holders) - start)
        return replace(stored, holders=reference)

    def build_table(self) -> HolderTable:
        nodes: dict[int, int] = {}
        sets = tuple(tuple(nodes.setdefault(n, len(nodes)) for n in ids) for ids in self._indexes)
        return HolderTable(tuple(nodes), sets)


def _create_unpacker(table: HolderTable) -> Callable[[StoredObject], StoredObject]:
    holders: dict[tuple[int, ...], tuple[int, ...]] = {}

    def unpack_object(stored: StoredObject) -> StoredObject:
        if (reference := stored.holders) not in holders:
            try:
                set_index, rotation = reference
                node_ids = tuple(table.node_ids[index] for index in table.sets[set_index])
            except (IndexError, ValueError) as error:
                raise CorruptionError(f"{stored.key} has invalid holders={reference}") from error
            holders[reference] = _rotate_left(node_ids, rotation)
        return replace(stored, holders=holders[reference])

    return unpack_object


def _rotate_left(holders: tuple[int, ...], count: int) -> tuple[int, ...]:
    return holders[count:] + holders[:count]


def compute_file_digest(content: bytes) -> bytes:
    return xxhash.xxh3_128_digest(content)


def take_batch(contents: Iterable[bytes | None]) -> tuple[bytes, ...]:
    """Return the first of contents, up to the one that reaches BATCH_BYTES. Skip each None."""
    batch, size = [], 0
    for content in filter(None, contents):
        batch.append(content)
        if (size := size + len(content)) >= BATCH_BYTES:
            break
    return tuple(batch)


def encode_manifest(checkpoint: Checkpoint) -> bytes:
    table = _HolderTableBuilder()
    packed = checkpoint.map_objects(table.pack_object)
    return encode_envelope(ManifestFile(table.build_table(), packed))


def encode_repair_overlay(base: Checkpoint, checkpoint: Checkpoint) -> bytes | None:
    """Return None unless checkpoint is base with replaced objects."""
    pairs = zip(base.list_objects(), checkpoint.list_objects(), strict=False)
    replacements = {old.key: new for old, new in pairs if old != new}
    if base.replace_objects(replacements) != checkpoint:
        return None
    table = _HolderTableBuilder()
    packed = tuple((key, table.pack_object(stored)) for key, stored in replacements.items())
    return encode_envelope(RepairOverlayFile(table.build_table(), packed))


def decode_checkpoint_chain(contents: Sequence[bytes]) -> list[Checkpoint]:
    """Return the checkpoint after each file."""
    manifest = decode_envelope(contents[0], ManifestFile)
    states = [manifest.checkpoint.map_objects(_create_unpacker(manifest.holders))]
    for content in contents[1:]:
        overlay = decode_envelope(content, RepairOverlayFile)
        unpack_object = _create_unpacker(overlay.holders)
        replacements = {key: unpack_object(stored) for key, stored in overlay.replacements}
        states.append(states[-1].replace_objects(replacements))
    return states


def encode_output_index(outputs: Outputs, base: Outputs | None = None) -> bytes:
    table, ranks, base = _HolderTableBuilder(), {}, base or {}
    for rank, segments in outputs.items():
        if segments != base.get(rank):
            kept_count = _count_common_segments(base.get(rank, ()), segments)
            ranks[rank] = (kept_count, _map_segments(segments[kept_count:], table.pack_object))
    return encode_envelope(OutputIndexFile(table.build_table(), ranks))


def encode_output_overlay(base: Outputs, outputs: Outputs) -> bytes | None:
    """Return None if outputs lacks a rank of base."""
    return encode_output_index(outputs, base) if base.keys() <= outputs.keys() else None


def decode_output_chain(contents: Sequence[bytes]) -> list[Outputs]:
    """Return the outputs after each file."""
    states: list[Outputs] = []
    for content in contents:
        index = decode_envelope(content, OutputIndexFile)
        unpack_object = _create_unpacker(index.holders)
        outputs = dict(states[-1]) if states else {}
        for rank, (count, added) in index.ranks.items():
            outputs[rank] = outputs.get(rank, ())[:count] + _map_segments(added, unpack_object)
        states.append(outputs)
    return states


def _count_common_segments(first: Sequence[OutputSegment], second: Sequence[OutputSegment]) -> int:
    count = min(len(first), len(second))
    if first[:count] == second[:count]:
        return count
    return next(index for index in range(count) if first[index] != second[index])


def _map_segments(
    segments: Iterable[OutputSegment], convert: Callable[[StoredObject], StoredObject]
) -> tuple[OutputSegment, ...]:
    return tuple([OutputSegment(s.offset, s.size, convert(s.stored)) for s in segments])
