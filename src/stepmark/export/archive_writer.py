"""Writes a checkpoint and its output in the archive format of parts/archive.py."""

import re
import threading
from contextlib import suppress
from typing import Literal

from msgspec.structs import replace

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination
from stepmark.parts.archive import (
    COMMAND_COPY,
    OBJECT_DIRECTORY,
    RECORD_NAME,
    Archive,
    get_file_name,
    get_object_name,
    parse_copy_id,
)
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockView, combine_digests
from stepmark.parts.download import matches_digest
from stepmark.parts.extents import find_remainder, locate_shares
from stepmark.parts.external_directory import PARTIAL_SUFFIX, ExternalDirectory
from stepmark.protocol.archive import create_archive_record, drop_later_outcome
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    ControlRecord,
    ObjectKey,
    OutputSegment,
    Part,
    Share,
    StoredObject,
)

_DIGEST_PATTERN = re.compile(r"[0-9a-f]{32}")


def archive_checkpoint(reader: CheckpointReader, url: str, overwrite: bool) -> ControlRecord:
    """An earlier archive at url stays usable until the new record replaces its record."""
    with reader.hold_lease():
        directory = open_destination(url, overwrite)
        if overwrite and any(parse_copy_id(name).epoch for name in directory.list_sizes()):
            raise UsageError(f"a job has written {url} with --archive; choose another destination")
        initial_names = directory.list_sizes(OBJECT_DIRECTORY).keys()
        copies = reader.map_ranks(_RankArchiver(reader, directory).copy_rank, reader.list_ranks())
    source, parts = reader.record, tuple(part for part, _ in copies)
    shared = tuple(tuple(map(_flatten_share, content)) for content in reader.checkpoint.shared)
    record = create_archive_record(
        drop_later_outcome(source, reader.checkpoint.step),
        replace(reader.checkpoint, parts=parts, shared=shared),
        {rank: segments for rank, (_, segments) in enumerate(copies) if segments},
    )
    archive, sizes = Archive(directory), directory.list_sizes(OBJECT_DIRECTORY)
    archive.check_sizes(record.iterate_objects(), sizes)
    # A newer file that record does not name belongs to a concurrent command.
    initial_sizes = {name: size for name, size in sizes.items() if name in initial_names}
    obsolete = _list_obsolete_files(archive, record, initial_sizes) if overwrite else []
    directory.write(RECORD_NAME, encode_envelope(record))
    _check_published(archive, record)
    for name in obsolete:
        directory.delete(f"{OBJECT_DIRECTORY}/{name}")
    _check_published(archive, record)
    return record


def _check_published(archive: Archive, record: ControlRecord) -> None:
    """Raise if a concurrent command has replaced record, or has deleted one of its objects."""
    names = set(map(get_file_name, archive.read_newest_record().iterate_objects()))
    if names != set(map(get_file_name, record.iterate_objects())):
        raise StepmarkError(
            f"another command has overwritten {archive.directory.url}, which may now be "
            "incomplete; archive again once that command has exited"
        )
    archive.check_sizes(record.iterate_objects(), archive.directory.list_sizes(OBJECT_DIRECTORY))


def _list_obsolete_files(
    archive: Archive, record: ControlRecord, sizes: dict[str, int]
) -> list[str]:
    """A file is an archive's if the earlier record names it, or if its name is its digest."""
    earlier_names: set[str] = set()
    if RECORD_NAME in (entries := archive.directory.list_sizes()):
        with suppress(CorruptionError):
            earlier = archive.read_record(COMMAND_COPY, entries)
            earlier_names.update(map(get_file_name, earlier.iterate_objects()))
    obsolete = []
    for name in sizes.keys() - set(map(get_file_name, record.iterate_objects())):
        if not _DIGEST_PATTERN.fullmatch(name.removesuffix(PARTIAL_SUFFIX)):
            continue
        with suppress(CorruptionError):
            if name not in earlier_names and not name.endswith(PARTIAL_SUFFIX):
                key = ObjectKey(0, 0, 0, "part")
                archive.verify_object(StoredObject(key, sizes[name], bytes.fromhex(name), 1, ()))
            obsolete.append(name)
    return obsolete


def _flatten_share(share: Share) -> Share:
    key = (share.delta or share.base).key
    return Share(share.size, share.digest, StoredObject(key, share.size, share.digest, 1, ()))


def _check_unchanged(data: memoryview, digest: bytes) -> None:
    if not matches_digest(data, digest):
        raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, so the archive is incomplete")


class _RankArchiver:
    def __init__(self, reader: CheckpointReader, directory: ExternalDirectory) -> None:
        self._reader = reader
        self._directory = directory
        self._claimed_digests: set[bytes] = set()
        self._lock = threading.Lock()

    def copy_rank(self, rank: int) -> tuple[Part, tuple[OutputSegment, ...]]:
        """Each share and the part's remainder are stored whole, with their deltas applied."""
        checkpoint = self._reader.checkpoint
        part, buffer = checkpoint.parts[rank], self._reader.read_part(rank)
        for share, extents in locate_shares(part, checkpoint.get_shared_contents(rank)):
            self._write_once(_flatten_share(share).base, extents.create_view(buffer))
        remainder = find_remainder(part.size, part.shared).create_view(buffer)
        base = self._store_object(remainder, 0, rank, "part")
        if base.digest != part.digest:  # The remainder's digest is only as good as the buffer.
            _check_unchanged(buffer, part.digest)
        segments, offset = [], 0
        for index, data in enumerate(self._reader.iterate_output(rank)):
            stored = self._store_object(BlockView(data), index, rank, "output")
            segments.append(OutputSegment(offset, stored.size, stored))
            offset += stored.size
        part = replace(part, base=base, delta=None, changed_blocks=b"", is_compressed=False)
        return part, tuple(segments)

    def _store_object(
        self, view: BlockView, index: int, rank: int, kind: Literal["part", "output"]
    ) -> StoredObject:
        digest = combine_digests(view.compute_block_digests())
        stored = StoredObject(ObjectKey(0, index, rank, kind), view.size, digest, 1, ())
        self._write_once(stored, view)
        return stored

    def _write_once(self, stored: StoredObject, view: BlockView) -> None:
        with self._lock:  # Ranks with equal objects share a file, which only one may write.
            is_new = stored.digest not in self._claimed_digests
            self._claimed_digests.add(stored.digest)
        if is_new:
            data = view.read_range(0, view.size)
            self._directory.write(get_object_name(stored), data)
            _check_unchanged(data, stored.digest)
            Archive(self._directory).verify_object(stored)
