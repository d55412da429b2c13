"""An archive: a copy of a job off the cluster, in a directory or under an fsspec URL.

Its record is a control record with no holders, and is written last. Each object that it names is
one file under objects/. `stepmark archive` writes `record` and `objects/DIGEST*`. A job that
archives itself adds the CopyId to each name, and readers use the record with the highest one.
"""

import re
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import islice
from typing import NamedTuple

from stepmark.errors import CorruptionError, StepmarkError, UsageError
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.download import allocate_buffer
from stepmark.parts.external_directory import ExternalDirectory, open_external_directory
from stepmark.protocol.archive import drop_later_outcome
from stepmark.protocol.text import join_names
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import Checkpoint, ControlRecord, StoredObject

RECORD_NAME = "record"
WRITER_NAME = "writer"
OBJECT_DIRECTORY = "objects"
FIRST_LOG_NAME = "logs.jsonl"
MAX_LISTING_ATTEMPTS = 5
VERIFY_BUFFER_BYTES = 32 << 20
_URL_CREDENTIALS = re.compile(r"://[^/@]*:[^@]*@|://.*\?")
_NAME_PATTERN = re.compile(
    rf"({RECORD_NAME}|{WRITER_NAME}|[0-9a-f]{{16,}})\.(\d+)-(\d+)-(\d+)-(\d+)(-\d+)?", re.ASCII
)
_LOG_PATTERN = re.compile(r"logs(?:\.(\d+))?\.jsonl", re.ASCII)
_ROLLBACK_PATTERN = re.compile(r"rollback\.(\d+)-(\d+)-(\d+)", re.ASCII)
_SUFFIX_PATTERN = re.compile(r"(\.\d+(-\d+){3,4})?", re.ASCII)


class CopyId(NamedTuple):
    """One attempt of a job to archive a checkpoint. A later attempt has a higher one."""

    epoch: int
    """It grows when a job that was created from the archive continues it."""
    job_id: int
    generation: int
    number: int

    def format_suffix(self) -> str:
        return "." + "-".join(map(str, self)) if self.epoch else ""


COMMAND_COPY = CopyId(0, 0, 0, 0)
"""Of the files that `stepmark archive` writes."""


def parse_copy_id(name: str) -> CopyId:
    match = _NAME_PATTERN.fullmatch(name)
    return CopyId(*map(int, match.groups()[1:5])) if match else COMMAND_COPY


def list_copy_ids(names: Iterable[str], stem: str) -> list[CopyId]:
    """Return the ids of the files that are named stem and a suffix, in ascending order."""
    ids = {name: parse_copy_id(name) for name in names}
    return sorted(copy for name, copy in ids.items() if name == stem + copy.format_suffix())


def choose_log_name(names: Collection[str]) -> str:
    """Return the log file of the archive's newest job. Each job that continues it has its own."""
    copy_ids = list_copy_ids(names, RECORD_NAME)
    index = copy_ids[-1].epoch - (COMMAND_COPY not in copy_ids)
    return f"logs.{index}.jsonl" if index else FIRST_LOG_NAME


def list_log_names(names: Iterable[str]) -> list[str]:
    """Return the log files in the order of their jobs."""
    matches = filter(None, map(_LOG_PATTERN.fullmatch, names))
    return [match[0] for match in sorted(matches, key=lambda match: int(match[1] or 0))]


def format_rollback_note(record: ControlRecord) -> str:
    """Return the name of the file that tells an archive of record's last rollback."""
    sequence, step = record.archive.rollbacks[-1]
    return f"rollback.{record.job_id}-{sequence}-{step}"


def list_rollback_notes(
    names: Iterable[str], record: ControlRecord | None = None
) -> dict[str, int]:
    """Return the target step of each note; with record, only of the rollbacks that followed it."""
    return {
        match[0]: int(match[3])
        for match in filter(None, map(_ROLLBACK_PATTERN.fullmatch, names))
        if not record
        or (int(match[1]) == record.job_id and int(match[2]) >= record.version.sequence)
    }


def get_file_name(stored: StoredObject) -> str:
    return stored.digest.hex() + stored.archive_suffix


def get_object_name(stored: StoredObject) -> str:
    return f"{OBJECT_DIRECTORY}/{get_file_name(stored)}"


class _FileRange(NamedTuple):
    file: StoredObject
    start: int
    end: int


class Archive:
    """Its methods raise OSError if the store fails, and CorruptionError if a file is damaged."""

    def __init__(self, directory: ExternalDirectory) -> None:
        self.directory = directory

    def read_newest_record(self) -> ControlRecord:
        url = self.directory.url
        for _ in range(MAX_LISTING_ATTEMPTS):  # The job may replace it during or after a listing.
            sizes = self.directory.list_sizes()
            for copy_id in list_copy_ids(sizes, RECORD_NAME)[-1:]:
                try:
                    return self.read_record(copy_id, sizes)
                except FileNotFoundError:
                    pass
                except CorruptionError:  # An overwrite keeps the name, and may change the size.
                    name = RECORD_NAME + copy_id.format_suffix()
                    if self.directory.list_sizes().get(name) == sizes[name]:
                        raise
        raise UsageError(f"{url} is not a complete archive: it has no {RECORD_NAME} file")

    def describe_rollback(self, record: ControlRecord) -> str:
        """Return an empty string unless the job has since discarded record's newest checkpoint."""
        steps = list_rollback_notes(self.directory.list_sizes(), record).values()
        if (step := min(steps, default=None)) is None or step >= record.get_committed_step():
            return ""
        return f"the job was rolled back to step {step} after its last copy"

    def read_record(self, copy_id: CopyId, sizes: Mapping[str, int]) -> ControlRecord:
        name = RECORD_NAME + copy_id.format_suffix()
        encoded = bytearray(sizes[name])
        self.directory.read_into(name, memoryview(encoded))
        try:
            record = decode_envelope(bytes(encoded), ControlRecord)
            for suffix in {stored.archive_suffix for stored in record.iterate_objects()}:
                if not _SUFFIX_PATTERN.fullmatch(suffix):  # It becomes part of a path.
                    raise CorruptionError(f"archive_suffix={suffix!r} is not the id of a copy")
            return record
        except CorruptionError as error:
            message = f"the archive {self.directory.url} is damaged: {name}: {error}"
            raise CorruptionError(message) from error

    def check_sizes(self, objects: Iterable[StoredObject], sizes: Mapping[str, int]) -> None:
        """sizes is a listing of the object directory."""
        for stored in objects:
            if (size := sizes.get(get_file_name(stored))) is None:
                raise self._create_error(stored, "is missing")
            if size != stored.size:
                raise self._create_error(stored, f"has {size} bytes, expected {stored.size}")

    def read_object(self, stored: StoredObject, view: BlockView) -> list[bytes]:
        """Fill view, and return its block digests."""
        return self.read_ranges(stored, [_FileRange(stored, 0, view.size)], view)

    def read_ranges(
        self,
        stored: StoredObject,
        sources: Iterable[_FileRange],
        view: BlockView,
        report_progress: Callable[[int], None] = lambda size: None,
    ) -> list[bytes]:
        """Fill view with the concatenation of sources, which must have the digest of stored."""
        offset = 0
        for file, file_start, file_end in sources:
            for start in range(file_start, file_end, VERIFY_BUFFER_BYTES):
                size = min(VERIFY_BUFFER_BYTES, file_end - start)
                ranges = view.list_ranges(offset, offset + size)
                buffer = ranges[0] if len(ranges) == 1 else allocate_buffer(size)
                self._read_range(file, start, buffer)
                for target in ranges if len(ranges) > 1 else ():
                    target[:], buffer = buffer[: len(target)], buffer[len(target) :]
                offset += size
                report_progress(size)
        digests = view.compute_block_digests()
        self._check_digests(stored, digests)
        return digests

    def verify_object(
        self, stored: StoredObject, report_progress: Callable[[], None] = lambda: None
    ) -> None:
        """Read the first stored.size bytes. Only check_sizes detects a longer file."""
        buffer, digests = allocate_buffer(min(stored.size, VERIFY_BUFFER_BYTES)), []
        for start in range(0, stored.size, VERIFY_BUFFER_BYTES):
            self._read_range(stored, start, chunk := buffer[: stored.size - start])
            digests += BlockView(chunk).compute_block_digests()
            report_progress()
        self._check_digests(stored, digests)

    def _read_range(self, stored: StoredObject, start: int, buffer: memoryview) -> None:
        try:
            size = self.directory.read_into(get_object_name(stored), buffer, start)
        except FileNotFoundError:
            raise self._create_error(stored, "is missing") from None
        if size < len(buffer):
            raise self._create_error(stored, f"has {start + size} bytes, expected {stored.size}")

    def _check_digests(self, stored: StoredObject, block_digests: list[bytes]) -> None:
        if combine_digests(block_digests) != stored.digest:
            raise self._create_error(stored, "does not match its digest")

    def _create_error(self, stored: StoredObject, problem: str) -> CorruptionError:
        return CorruptionError(
            f"the archive {self.directory.url} is damaged: {get_object_name(stored)} "
            f"(the {stored.key.kind} of rank {stored.key.rank}) {problem}"
        )


def open_archive(url: str) -> Archive:
    """url appears in the control record, in the status, in reports and in logs."""
    if _URL_CREDENTIALS.search(url):
        raise UsageError(
            "the URL of an archive must have no password and no query; "
            "pass credentials in the backend's environment variables"
        )
    return Archive(open_external_directory(url))


def find_checkpoint(record: ControlRecord, step: int | None) -> Checkpoint:
    """Return the retained checkpoint of step; by default the newest."""
    for checkpoint in reversed(record.checkpoints):
        if step in (None, checkpoint.step):
            return checkpoint
    if not record.checkpoints:
        raise UsageError("the job has no committed checkpoint")
    steps = join_names(checkpoint.step for checkpoint in record.checkpoints)
    raise UsageError(f"no checkpoint of step {step} is retained; retained steps: {steps}")


def read_archive_record(url: str, step: int | None = None) -> ControlRecord:
    """Return the record of one checkpoint, if each of its objects is present with its size.

    Raises StepmarkError.
    """
    archive, attempt_count = open_archive(url), MAX_LISTING_ATTEMPTS
    try:
        newest = archive.read_newest_record()
        while True:
            checkpoint = find_checkpoint(newest, step)
            record = drop_later_outcome(newest, checkpoint.step)
            record = record.truncate_history(checkpoint.step).replace_index(
                checkpoints=(checkpoint,)
            )
            try:
                sizes = archive.directory.list_sizes(OBJECT_DIRECTORY)
                archive.check_sizes(record.iterate_objects(), sizes)
            except CorruptionError:  # A later copy may have pruned the file.
                previous, newest = newest, archive.read_newest_record()
                if newest == previous or not (attempt_count := attempt_count - 1):
                    raise
            else:
                return record
    except OSError as error:
        raise StepmarkError(f"cannot read the archive {url}: {error}") from error


def read_import_record(url: str, step: int | None) -> ControlRecord:
    """Like read_archive_record, but a step that its job has discarded must be chosen explicitly."""
    record = read_archive_record(url, step)
    try:
        rollback = step is None and open_archive(url).describe_rollback(record)
    except OSError as error:
        raise StepmarkError(f"cannot read the archive {url}: {error}") from error
    if rollback:
        raise UsageError(
            f"{rollback} to {url}, which has step {record.get_committed_step()}; choose one of "
            "the steps that `stepmark checkpoints --archive` lists with --from-step, which starts "
            "another job and so needs another --archive, or none"
        )
    return record


def read_archive_object(
    url: str,
    stored: StoredObject,
    view: BlockView,
    output_offset: int = 0,
    report_progress: Callable[[int], None] = lambda size: None,
) -> None:
    """Raises OSError or CorruptionError. output_offset is that of an output segment.

    The archive's job may have moved the bytes to other files since stored was named.
    """
    archive = Archive(open_external_directory(url))
    sources, errors = [_FileRange(stored, 0, stored.size)], list[CorruptionError]()
    while sources and len(errors) < MAX_LISTING_ATTEMPTS:
        try:
            archive.read_ranges(stored, sources, view, report_progress)
        except CorruptionError as error:
            errors.append(error)
        else:
            return
        try:
            located = _locate_bytes(archive.read_newest_record(), stored, output_offset)
        except UsageError:  # The archive has no record any more.
            break
        sources = [] if _list_names(located) == _list_names(sources) else located
    raise errors[0]


def _list_names(sources: list[_FileRange]) -> list[str]:
    return [get_file_name(source.file) for source in sources]


def _locate_bytes(record: ControlRecord, stored: StoredObject, offset: int) -> list[_FileRange]:
    if stored.key.kind != "output":
        files = (file for file in record.iterate_objects() if file.digest == stored.digest)
        return [_FileRange(file, 0, stored.size) for file in islice(files, 1)]
    ranges = (
        _FileRange(
            s.stored, max(0, offset - s.offset), min(s.size, offset + stored.size - s.offset)
        )
        for s in record.outputs.get(stored.key.rank, ())
    )
    return [source for source in ranges if source.start < source.end]
