"""Writes a checkpoint and its output in the archive format of parts/archive.py.

A command holds the destination's claim. One whose claim has expired may still be running, so:
- With overwrite, the names of a command's objects end with a random suffix, so only its own record
  names them. Without it, the destination was empty, and the command deletes no object.
- A command writes a marker file, and then its record, unless the record has changed since its
  start. It then deletes the marker. If a request that has timed out may yet write the record again,
  it changes the marker instead, and the next overwrite deletes that as its last step.
- A command deletes older objects only if, after it has written its record, their command has no
  marker and the record is still its own. That other command can then never write its record.
- Before it copies, a command deletes the objects that no record names and whose command has no
  marker. That command checks its claim after it has written its marker, and has lost it.
"""

import re
import secrets
import threading
import time
from contextlib import ExitStack, suppress
from typing import Literal

from msgspec.structs import replace

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.claim import DestinationClaim
from stepmark.export.destination import claim_destination, may_be_in_flight, open_destination
from stepmark.export.earlier_arguments import replace_argument_text
from stepmark.parts.archive import (
    OBJECT_DIRECTORY,
    RECORD_NAME,
    Archive,
    get_file_name,
    get_object_name,
    list_log_names,
    parse_copy_id,
)
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockView, combine_digests
from stepmark.parts.download import matches_digest
from stepmark.parts.extents import find_remainder, locate_shares
from stepmark.parts.external_directory import (
    PARTIAL_SUFFIX,
    ExternalDirectory,
    open_external_directory,
)
from stepmark.protocol.archive import create_archive_record, drop_later_outcome
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import (
    ControlRecord,
    ObjectKey,
    OutputSegment,
    Part,
    Share,
    StoredObject,
)

_OBJECT_PATTERN = re.compile(r"[0-9a-f]{32}(\.0-0-0-0-\d+)?", re.ASCII)
"""parse_copy_id returns COMMAND_COPY for these names."""
_MARKER_NAME = "publishing"
_ENDED_MARKER = b"ended\n"


def archive_checkpoint(reader: CheckpointReader, url: str, overwrite: bool) -> ControlRecord:
    """An earlier archive at url stays usable until the new record replaces its record."""
    with reader.hold_lease():
        _check_job_files(directory := open_destination(url, overwrite))
        with claim_destination(directory, overwrite) as claim:
            return _write_archive(reader, directory, claim, overwrite)


def _write_archive(
    reader: CheckpointReader, directory: ExternalDirectory, claim: DestinationClaim, overwrite: bool
) -> ControlRecord:
    url, command_id = directory.url, secrets.randbits(62)
    suffix = f".0-0-0-0-{command_id}" if overwrite else ""
    marker = f"{OBJECT_DIRECTORY}/{_MARKER_NAME}{suffix}_{command_id}"
    with ExitStack() as cleanup:
        initial_sizes = directory.list_sizes(OBJECT_DIRECTORY) if overwrite else {}
        archive, earlier_record = Archive(directory), _read_encoded_record(directory)
        obsolete = _list_obsolete_files(archive, earlier_record, initial_sizes)
        if obsolete:
            _delete_abandoned_files(directory, earlier_record, obsolete, initial_sizes)
        cleanup.callback(_delete_own_files, url, command_id)
        archiver = _RankArchiver(reader, directory, suffix)
        parts = reader.map_ranks(archiver.copy_part, reader.list_ranks())
        output_ranks = range(len(reader.checkpoint.output_sizes))
        outputs = reader.map_ranks(archiver.copy_output, output_ranks)
        record = _create_record(reader, parts, outputs, suffix)
        directory.write(marker, b"\n")
        claim.check_exclusive()
        sizes = directory.list_sizes(OBJECT_DIRECTORY)
        _check_job_files(directory)
        if _read_encoded_record(directory) != earlier_record:
            raise _create_conflict_error(directory)
        archive.check_sizes(record.iterate_objects(), sizes)
        cleanup.pop_all()  # A write that fails may still have replaced the record.
    start_time = time.monotonic()
    try:
        writer = open_external_directory(
            url, partial_suffix=f".{command_id}{PARTIAL_SUFFIX}", check_retry=claim.check_held
        )
        writer.write(RECORD_NAME, encode_envelope(record))
    finally:
        with suppress(OSError):  # A bucket may forbid deletion.
            if may_be_in_flight(url, start_time):
                directory.write(marker, _ENDED_MARKER)
            else:
                directory.delete(marker)
    marker_stems = {name.rpartition("_")[0] for name in directory.list_sizes(OBJECT_DIRECTORY)}
    _check_job_files(directory)
    _check_published(archive, record)
    for name, other_suffix in obsolete.items():
        if _MARKER_NAME + other_suffix not in marker_stems:
            directory.delete(f"{OBJECT_DIRECTORY}/{name}")
    _check_published(archive, record)
    _delete_other_logs(directory, earlier_record, reader.record)
    for name, size in initial_sizes.items():
        if name.startswith(_MARKER_NAME) and size == len(_ENDED_MARKER):
            with suppress(OSError):
                directory.delete(f"{OBJECT_DIRECTORY}/{name}")
    return record


def _delete_abandoned_files(
    directory: ExternalDirectory,
    earlier_record: bytes,
    obsolete: dict[str, str],
    sizes: dict[str, int],
) -> None:
    """Make room. sizes must have been listed after the claim, and before earlier_record."""
    earlier = _decode_record(earlier_record)
    if earlier_record and earlier is None:
        return
    named = set(map(get_file_name, earlier.iterate_objects())) if earlier else set()
    marker_stems = {name.rpartition("_")[0] for name in sizes}
    _check_job_files(directory)
    for name, suffix in obsolete.items():
        if name not in named and _MARKER_NAME + suffix not in marker_stems:
            directory.delete(f"{OBJECT_DIRECTORY}/{name}")


def _delete_other_logs(
    directory: ExternalDirectory, earlier_record: bytes, source: ControlRecord
) -> None:
    """Those of the job that source was created from are part of its history."""
    earlier, origin = _decode_record(earlier_record), source.archive.origin
    if earlier and earlier.job_id not in (source.job_id, origin and origin[0]):
        for name in list_log_names(directory.list_sizes()):
            directory.delete(name)


def _decode_record(encoded: bytes) -> ControlRecord | None:
    try:
        return decode_envelope(encoded, ControlRecord)
    except CorruptionError:
        return None


def _create_record(
    reader: CheckpointReader,
    parts: list[Part],
    outputs: list[tuple[OutputSegment, ...]],
    suffix: str,
) -> ControlRecord:
    checkpoint = reader.checkpoint
    shared = tuple(tuple(_flatten_share(s, suffix) for s in shares) for shares in checkpoint.shared)
    return create_archive_record(
        drop_later_outcome(reader.record, checkpoint.step),
        replace(checkpoint, parts=tuple(parts), shared=shared),
        {rank: segments for rank, segments in enumerate(outputs) if segments},
    )


def _check_job_files(directory: ExternalDirectory) -> None:
    """A job that continues an archive writes such a file before it reuses any object."""
    if any(parse_copy_id(name).epoch for name in directory.list_sizes()):
        raise UsageError(
            f"a job has written {directory.url} with --archive; choose another destination"
        )


def _read_encoded_record(directory: ExternalDirectory) -> bytes:
    """Return no bytes if directory has no record."""
    if encoded := bytearray(directory.list_sizes().get(RECORD_NAME, 0)):
        directory.read_into(RECORD_NAME, memoryview(encoded))
    return bytes(encoded)


def _delete_own_files(url: str, command_id: int) -> None:
    """Repeated failures must not fill the store. The next overwrite deletes any remainder."""
    with suppress(OSError):
        directory = open_external_directory(url, max_retries=0)
        for name in directory.list_sizes(OBJECT_DIRECTORY):
            if name.endswith((f"-{command_id}", f"_{command_id}")):
                directory.delete(f"{OBJECT_DIRECTORY}/{name}")


def _create_conflict_error(directory: ExternalDirectory) -> StepmarkError:
    return StepmarkError(
        f"another command has overwritten {directory.url}, which now holds that command's archive"
    )


def _check_published(archive: Archive, record: ControlRecord) -> None:
    """Raise if a concurrent command has replaced record, or if one of its objects is missing."""
    sizes = archive.directory.list_sizes(OBJECT_DIRECTORY)
    if _read_encoded_record(archive.directory) != encode_envelope(record):
        archive.read_newest_record()  # Raises if the store has damaged the record.
        raise _create_conflict_error(archive.directory)
    archive.check_sizes(record.iterate_objects(), sizes)


def _list_obsolete_files(
    archive: Archive, earlier_record: bytes, sizes: dict[str, int]
) -> dict[str, str]:
    """Return the suffix of each file in sizes that a command has written.

    A file without a suffix counts if earlier_record names it, or if its name is its digest.
    """
    earlier = _decode_record(earlier_record)
    earlier_names = set(map(get_file_name, earlier.iterate_objects())) if earlier else set()
    obsolete = {}
    for name, size in sizes.items():
        if not (match := _OBJECT_PATTERN.fullmatch(name.removesuffix(PARTIAL_SUFFIX))):
            continue
        with suppress(CorruptionError):
            if not (match[1] or name in earlier_names or name.endswith(PARTIAL_SUFFIX)):
                key = ObjectKey(0, 0, 0, "part")
                archive.verify_object(StoredObject(key, size, bytes.fromhex(name), 1, ()))
            obsolete[name] = match[1] or ""
    return obsolete


def _flatten_share(share: Share, suffix: str) -> Share:
    stored = StoredObject((share.delta or share.base).key, share.size, share.digest, 1, (), suffix)
    return Share(share.size, share.digest, stored)


def _check_unchanged(data: memoryview, digest: bytes) -> None:
    if not matches_digest(data, digest):
        raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, so the archive is incomplete")


class _RankArchiver:
    def __init__(
        self, reader: CheckpointReader, directory: ExternalDirectory, suffix: str = ""
    ) -> None:
        self._reader = reader
        self._suffix = suffix
        self._directory = directory
        self._claimed_digests: set[bytes] = set()
        self._lock = threading.Lock()

    def copy_part(self, rank: int) -> Part:
        """Each share and the part's remainder are stored whole, with their deltas applied."""
        checkpoint = self._reader.checkpoint
        part, buffer = checkpoint.parts[rank], self._reader.read_part(rank)
        for share, extents in locate_shares(part, checkpoint.get_shared_contents(rank)):
            self._write_once(_flatten_share(share, self._suffix).base, extents.create_view(buffer))
        if (converted := replace_argument_text(buffer)) is not buffer:
            digest = combine_digests(BlockView(converted).compute_block_digests())
            _check_unchanged(buffer, part.digest)
            part, buffer = replace(part, size=len(converted), digest=digest, shared=()), converted
        remainder = find_remainder(part.size, part.shared).create_view(buffer)
        base = self._store_object(remainder, 0, rank, "part")
        if base.digest != part.digest:  # The remainder's digest is only as good as the buffer.
            _check_unchanged(buffer, part.digest)
        return replace(part, base=base, delta=None, changed_blocks=b"", is_compressed=False)

    def copy_output(self, rank: int) -> tuple[OutputSegment, ...]:
        segments, offset = [], 0
        for index, data in enumerate(self._reader.iterate_output(rank)):
            if isinstance(data, OutputSegment):
                segments.append(data)
            else:
                stored = self._store_object(BlockView(data), index, rank, "output")
                segments.append(OutputSegment(offset, stored.size, stored))
            offset += segments[-1].size
        return tuple(segments)

    def _store_object(
        self, view: BlockView, index: int, rank: int, kind: Literal["part", "output"]
    ) -> StoredObject:
        digest = combine_digests(view.compute_block_digests())
        stored = StoredObject(
            ObjectKey(0, index, rank, kind), view.size, digest, 1, (), self._suffix
        )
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
