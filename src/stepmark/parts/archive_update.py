"""Adds a checkpoint to a job's archive. The store needs no conditional write and no rename.

A copy writes its writer file, then its objects, and last its record, which is the newest earlier
record plus one checkpoint. Invariants, given that a listing shows every completed write:
- Each file name has one writer and one content, so a paused writer overwrites nothing.
- A copy deletes only files of lower or equal ids, and only if it saw no higher writer file after
  it had written its record. Every later copy therefore builds on that record or on a successor.
- A copy names only files that the earlier record names, or that have a higher id than that record.
  So no record ever names a file that a paused copy is about to delete.
- Each file that a copy writes, or reuses for its checkpoint, is read back before the record.
"""

import logging
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from itertools import takewhile

from msgspec.structs import replace

from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.archive import (
    COMMAND_COPY,
    OBJECT_DIRECTORY,
    RECORD_NAME,
    WRITER_NAME,
    Archive,
    CopyId,
    get_file_name,
    get_object_name,
    list_copy_ids,
    list_rollback_notes,
    parse_copy_id,
)
from stepmark.parts.archive_heartbeat import (
    check_other_launch_has_ended,
    check_writer_has_ended,
    list_other_heartbeats,
)
from stepmark.parts.external_directory import PARTIAL_SUFFIX, Chunk, ExternalDirectory
from stepmark.protocol.archive import (
    ArchiveInventory,
    ArchiveOwner,
    OpenCopy,
    PublishCopy,
    VerifyFiles,
    compute_origin,
    describe_other_owner,
    describe_untracked_history,
    get_untracked_time,
)
from stepmark.protocol.text import OTHER_ARCHIVE_ADVICE
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    NO_VERSION,
    ArchiveState,
    Checkpoint,
    ControlRecord,
    OutputSegment,
    StoredObject,
    Version,
    truncate_output,
)

KEPT_CHECKPOINTS = 2
"""Apart from milestones. A command that is reading the newest has one interval to finish."""
_EMPTY_RECORD = ControlRecord(job_id=0, version=NO_VERSION)
logger = logging.getLogger(__name__)


class OtherStoreError(OSError):
    """The URL names another store than it did for an earlier write, as when a mount is absent."""


class ArchiveUpdate:
    """Its methods raise OSError or CorruptionError, and UsageError if the copy is refused."""

    def __init__(
        self,
        directory: ExternalDirectory,
        copy_id: CopyId,
        report_progress: Callable[[], None] = lambda: None,
        check_cancelled: Callable[[], None] = lambda: None,
    ) -> None:
        self._directory = directory
        self._archive = Archive(directory)
        self._id = copy_id
        self._report_progress = report_progress
        self._check_cancelled = check_cancelled

    def open_copy(self, work: OpenCopy) -> ArchiveInventory:
        """This chooses the epoch of the copy's id."""
        sizes = self._directory.list_sizes()
        # A refused copy writes nothing, unless the archive changes between the two listings.
        _, base, _ = self._read_base(sizes, work.version, work.state)
        is_own = base.job_id == self._id.job_id
        if is_own and get_untracked_time(base) not in (None, *work.commit_times):
            raise UsageError(describe_untracked_history(self._directory.url))
        self._id = self._id._replace(epoch=self._choose_epoch(sizes, base, work))
        self._directory.write(WRITER_NAME + self._id.format_suffix(), b"\n")
        sizes = self._list_unless_fenced()
        base_id, base, deleted_time = self._read_base_or_withdraw(sizes, work.version, work.state)
        self._delete_files(self._list_older_files(sizes, WRITER_NAME))
        files = self._directory.list_sizes(OBJECT_DIRECTORY)
        named = {get_file_name(o) for c in base.checkpoints[-2:] for o in c.list_objects()}
        objects = {}
        for name, size in files.items():
            if name in named or base_id < parse_copy_id(name) < self._id:
                digest = name.partition(".")[0]
                with suppress(ValueError):  # Not the name of an object.
                    objects[bytes.fromhex(digest)] = (size, name.removeprefix(digest))

        def is_present(segment: OutputSegment) -> bool:
            return segment.is_gap or files.get(get_file_name(segment.stored)) == segment.stored.size

        outputs = {rank: tuple(takewhile(is_present, s)) for rank, s in base.outputs.items()}
        later_outputs = {rank: s[len(outputs[rank]) :] for rank, s in base.outputs.items()}
        return ArchiveInventory(self._id.epoch, outputs, objects, later_outputs, deleted_time)

    def check_writer_file(self) -> None:
        """Call it before an object is read: it fails quickly if the write would be useless."""
        name = WRITER_NAME + self._id.format_suffix()
        try:
            self._directory.read_into(name, memoryview(bytearray(1)))
        except FileNotFoundError:
            raise self._create_missing_file_error(name) from None

    def write_object(
        self, stored: StoredObject, task_number: int, iterate_chunks: Callable[[], Iterable[Chunk]]
    ) -> StoredObject:
        stored = replace(stored, archive_suffix=f"{self._id.format_suffix()}-{task_number}")
        self._directory.write_chunks(get_object_name(stored), iterate_chunks, stored.size)
        self._verify_object(stored)
        return stored

    def is_intact(self, stored: StoredObject) -> bool:
        try:
            self._verify_object(stored)
        except (CorruptionError, OSError) as error:
            if isinstance(error, OSError):  # Only this file may fail, as in a cold storage class.
                self.check_writer_file()
            logger.warning("%s; it is written again", error)
            return False
        return True

    def count_intact_files(self, work: VerifyFiles) -> int:
        return len(list(takewhile(self.is_intact, work.files)))

    def publish_copy(self, work: PublishCopy) -> None:
        """Call it at most once for an id."""
        addition = work.addition
        _, base, _ = self._read_base_or_withdraw(
            self._list_unless_fenced(), addition.version, work.state
        )
        intact = {stored.digest: stored.archive_suffix for stored in addition.iterate_objects()}
        suffixes = {get_file_name(stored): intact[stored.digest] for stored in work.damaged_files}
        repaired = (_replace_files(checkpoint, suffixes) for checkpoint in base.checkpoints)
        record = _merge_records(base.replace_index(checkpoints=tuple(repaired)), addition)
        files = self._directory.list_sizes(OBJECT_DIRECTORY)
        self._report_progress()
        required = record.truncate_history(addition.checkpoints[0].step).iterate_output_objects()
        self._archive.check_sizes([*addition.iterate_objects(), *required], files)
        self._directory.sync_entries(OBJECT_DIRECTORY)
        self._write_record(record)
        sizes = self._directory.list_sizes()
        # Without a newer record, a newer copy may be about to build on this one.
        if max(list_copy_ids(sizes, RECORD_NAME), default=self._id) > self._id:
            self._delete_files([RECORD_NAME + self._id.format_suffix()])
        self._check_not_fenced(sizes)
        obsolete = self._list_older_files(sizes, RECORD_NAME)
        obsolete += list_rollback_notes(sizes).keys() - list_rollback_notes(sizes, record).keys()
        obsolete += list_other_heartbeats(sizes, self._id.job_id)
        for name in sorted(files.keys() - set(map(get_file_name, record.iterate_objects()))):
            if self._may_prune(name):
                obsolete.append(f"{OBJECT_DIRECTORY}/{name}")
        self._delete_files(obsolete)
        with suppress(OSError):  # It needs permissions that a copy does not require.
            self._directory.abort_uploads(OBJECT_DIRECTORY, self._may_prune)

    def _may_prune(self, name: str) -> bool:
        return COMMAND_COPY < parse_copy_id(name.removesuffix(PARTIAL_SUFFIX)) <= self._id

    def _handle_progress(self) -> None:
        self._check_cancelled()
        self._report_progress()

    def _verify_object(self, stored: StoredObject) -> None:
        self._archive.verify_object(stored, self._handle_progress)

    def _choose_epoch(self, sizes: Mapping[str, int], base: ControlRecord, work: OpenCopy) -> int:
        ids = sorted(list_copy_ids(sizes, RECORD_NAME) + list_copy_ids(sizes, WRITER_NAME))
        if not ids:
            return 1
        if ids[-1].job_id == self._id.job_id:
            check_other_launch_has_ended(
                self._directory,
                self._id.job_id,
                work.first_generation,
                work.state,
                self._handle_progress,
            )
            return ids[-1].epoch
        is_superseded = any(copy_id.job_id == self._id.job_id for copy_id in ids)
        if is_superseded or base is _EMPTY_RECORD:
            raise self._create_other_job_error()
        check_writer_has_ended(self._directory, self._handle_progress)
        return ids[-1].epoch + 1

    def _list_unless_fenced(self) -> dict[str, int]:
        self._check_not_fenced(sizes := self._directory.list_sizes())
        return sizes

    def _check_not_fenced(self, sizes: Mapping[str, int]) -> None:
        self._report_progress()
        ids = list_copy_ids(sizes, RECORD_NAME) + list_copy_ids(sizes, WRITER_NAME)
        if max(ids, default=self._id) > self._id:
            raise UsageError(
                f"{self._directory.url} has a newer writer, {max(ids)}; {OTHER_ARCHIVE_ADVICE}"
            )
        if (name := WRITER_NAME + self._id.format_suffix()) not in sizes:
            raise self._create_missing_file_error(name)

    def _read_base_or_withdraw(
        self, sizes: Mapping[str, int], version: Version, state: ArchiveState
    ) -> tuple[CopyId, ControlRecord, float]:
        """The writer file of a refused copy must not fence the archive's own job."""
        try:
            return self._read_base(sizes, version, state)
        except UsageError:
            self._directory.delete(WRITER_NAME + self._id.format_suffix())
            raise

    def _read_base(
        self, sizes: Mapping[str, int], version: Version, state: ArchiveState
    ) -> tuple[CopyId, ControlRecord, float]:
        """Return the newest record, without what the job has rolled back since.

        The last value is ArchiveInventory.rolled_back_time.
        """
        ids = list_copy_ids(sizes, RECORD_NAME)
        base = self._archive.read_record(ids[-1], sizes) if ids else _EMPTY_RECORD
        if not ids or compute_origin(base).is_origin_of(state):
            self._check_published(0, state)
            return max(ids, default=COMMAND_COPY), base, 0.0
        if base.job_id != self._id.job_id:
            raise self._create_other_job_error()
        if not state.is_descendant_of(base.archive):
            raise UsageError(
                f"{self._directory.url} was written from another copy of this job's run "
                f"directories; {OTHER_ARCHIVE_ADVICE}"
            )
        if base.version.sequence > version.sequence:
            raise UsageError(
                f"{self._directory.url} holds a newer state of this job than its storage nodes; "
                f"{OTHER_ARCHIVE_ADVICE}"
            )
        self._check_published(base.version.sequence, state)
        newest = base.get_newest_checkpoint()
        for sequence, step in state.rollbacks:
            if sequence >= base.version.sequence:
                outputs, base = base.outputs, base.truncate_history(step)
                if (output_sizes := state.rollback_output_sizes.get(sequence)) is not None:
                    base = base.replace_index(outputs=_truncate_outputs(outputs, output_sizes))
        return ids[-1], base, newest.unix_time if newest and newest not in base.checkpoints else 0.0

    def _check_published(self, sequence: int, state: ArchiveState) -> None:
        """The cluster has released milestones on account of the last copy, so it must be there."""
        if sequence < state.published_sequence:
            raise OtherStoreError(
                f"{self._directory.url} lacks the last copy that this job has written there; "
                f"mount or restore that store, or, {OTHER_ARCHIVE_ADVICE}"
            )

    def _write_record(self, record: ControlRecord) -> None:
        """Read it back, because the earlier record is about to be deleted."""
        name, encoded = RECORD_NAME + self._id.format_suffix(), encode_envelope(record)
        self._directory.write(name, encoded)
        try:
            self._archive.read_record(self._id, {name: len(encoded)})
        except CorruptionError:
            self._directory.delete(name)
            raise

    def _list_older_files(self, sizes: Mapping[str, int], stem: str) -> list[str]:
        """Those of a killed writer are included. The files of `stepmark archive` are left alone."""
        return [
            name
            for name in sorted(sizes)
            if name.startswith(f"{stem}.")
            and COMMAND_COPY < parse_copy_id(name.removesuffix(PARTIAL_SUFFIX)) < self._id
        ]

    def _delete_files(self, names: Iterable[str]) -> None:
        """A bucket may forbid deletion. The next copy tries again."""
        try:
            for name in names:
                self._directory.delete(name)
                self._report_progress()
        except OSError as error:
            logger.warning("cannot prune the archive: %s", error)

    def _create_other_job_error(self) -> UsageError:
        return UsageError(describe_other_owner(self._directory.url))

    def _create_missing_file_error(self, name: str) -> OtherStoreError:
        return OtherStoreError(
            f"{self._directory.url} lacks {name}, which this job has written; "
            "--archive must name the same store on every machine"
        )


def read_archive_owner(directory: ExternalDirectory) -> ArchiveOwner | None:
    """Return None if no job has written to directory."""
    sizes = directory.list_sizes()
    record_ids, writer_ids = list_copy_ids(sizes, RECORD_NAME), list_copy_ids(sizes, WRITER_NAME)
    if not record_ids:
        return ArchiveOwner(writer_ids[-1].job_id, None) if writer_ids else None
    record = Archive(directory).read_record(record_ids[-1], sizes)
    return ArchiveOwner(
        max(record_ids + writer_ids).job_id or record.job_id,
        compute_origin(record),
        get_untracked_time(record),
    )


def _replace_files(checkpoint: Checkpoint, suffixes: Mapping[str, str]) -> Checkpoint:
    """An object key is unique only within one checkpoint of an archive."""
    replacements = {
        stored.key: replace(stored, archive_suffix=suffix)
        for stored in (checkpoint.list_objects() if suffixes else ())
        if (suffix := suffixes.get(get_file_name(stored)))
    }
    if not replacements:
        return checkpoint
    record = _EMPTY_RECORD.replace_index(checkpoints=(checkpoint,))
    return record.replace_objects(replacements).checkpoints[0]


def _truncate_outputs(
    outputs: Mapping[int, tuple[OutputSegment, ...]], sizes: tuple[int, ...]
) -> dict[int, tuple[OutputSegment, ...]]:
    return {r: truncate_output(s, sizes[r]) for r, s in outputs.items() if r < len(sizes)}


def _merge_records(base: ControlRecord, addition: ControlRecord) -> ControlRecord:
    (added,) = addition.checkpoints
    by_step = {checkpoint.step: checkpoint for checkpoint in base.checkpoints}
    is_milestone = added.is_milestone or by_step.get(added.step, added).is_milestone
    by_step[added.step] = replace(added, is_milestone=is_milestone)
    steps = sorted(by_step)
    kept = [by_step[s] for s in steps if by_step[s].is_milestone or s in steps[-KEPT_CHECKPOINTS:]]
    outputs = dict(base.outputs)
    for rank, segments in addition.outputs.items():
        if sum(s.size for s in outputs.get(rank, ())) <= added.get_output_size(rank):
            outputs[rank] = truncate_output(outputs.get(rank, ()), segments[0].offset) + segments
    outputs = _truncate_outputs(outputs, kept[-1].output_sizes)  # It may precede a rollback.
    for rank, size in enumerate(kept[-1].output_sizes):
        if sum(segment.size for segment in outputs.get(rank, ())) != size:
            raise CorruptionError(f"the archived output of rank {rank} changed during the copy")
    resizes = (addition if kept[-1].step == added.step else base).list_resizes_before(kept[-1].step)
    return addition.replace_index(checkpoints=tuple(kept), outputs=outputs, resizes=resizes)
