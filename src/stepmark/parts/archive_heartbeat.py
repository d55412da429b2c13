"""Tells the archive of a job that runs from that of a lost one. See journal/archive-heartbeat.md.

The leader of an accepted launch keeps rewriting one file. Another job continues the archive only
if the archive has that launch's outcome, or once the file has stayed unchanged for its timeout.
So does another launch of the same job, because it may run on a copy of the job's directories.
Until a resume is accepted, its launchers rewrite a second file, which they then delete.
"""

import struct
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NamedTuple

from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.archive import RECORD_NAME, WRITER_NAME, Archive, list_copy_ids
from stepmark.parts.external_directory import ExternalDirectory, open_external_directory
from stepmark.quorum.record import ArchiveState, ControlRecord

HEARTBEAT_PREFIX = "heartbeat."
SETUP_SUFFIX = ".setup"
EXPIRY_INTERVALS = 4
"""An interval is one failure timeout, so the file outlasts a change of the leader."""
MAX_TIMEOUT_SECONDS = 600.0
POLLS_PER_TIMEOUT = 20
_LAYOUT = struct.Struct("<QQQQ")


class _Heartbeat(NamedTuple):
    first_generation: int
    """Of the writer's launch."""
    timeout_milliseconds: int
    unix_nanoseconds: int
    launch_id: int
    """Of the writer."""

    @property
    def timeout_seconds(self) -> float:
        return min(self.timeout_milliseconds / 1000, MAX_TIMEOUT_SECONDS)

    def get_age_seconds(self) -> float:
        return time.time() - self.unix_nanoseconds / 1e9

    def is_of_launch(self, first_generation: int, state: ArchiveState) -> bool:
        """Two copies of a job may resume in the same generation, but not with the same launcher."""
        return self.first_generation == first_generation and self.launch_id in state.version_vector


def write_heartbeat(
    directory: ExternalDirectory, record: ControlRecord, interval_seconds: float
) -> None:
    """Write only if record's job is the archive's newest writer, and no other launch of it runs."""
    if _find_writer(directory.list_sizes()) != record.job_id:
        return
    generation, vector = record.launch.first_generation, record.archive.version_vector
    if _find_other_launch(directory, record.job_id, generation, record.archive):
        return
    launch_id = max(vector, key=vector.__getitem__, default=0)
    content = _encode_heartbeat(interval_seconds, generation, launch_id)
    directory.write(_format_name(record.job_id), content)


def write_setup_heartbeat(
    directory: ExternalDirectory, job_id: int, interval_seconds: float
) -> None:
    if _find_writer(directory.list_sizes()) == job_id:
        directory.write(_format_name(job_id) + SETUP_SUFFIX, _encode_heartbeat(interval_seconds))


def delete_setup_heartbeat(directory: ExternalDirectory, job_id: int) -> None:
    directory.delete(_format_name(job_id) + SETUP_SUFFIX)


def check_writer_has_ended(
    directory: ExternalDirectory,
    handle_poll: Callable[[], None] = lambda: None,
    may_compare_clocks: bool = False,
) -> None:
    """Raise UsageError if the archive's newest writer runs. It only reads, but may block.

    With may_compare_clocks, the file's age shortens the wait, so a later check must follow.
    """
    job_id = _find_writer(directory.list_sizes())
    leader_name = _format_name(job_id)
    for name in (leader_name + SETUP_SUFFIX, leader_name):
        first = _read_heartbeat(directory, name)
        if first is None or (name == leader_name and _has_outcome(directory, job_id, first)):
            continue
        age_seconds = first.get_age_seconds() * may_compare_clocks
        renewed = _wait_for_renewal(directory, name, first, age_seconds, handle_poll)
        if renewed and (name == leader_name or renewed != first):  # A set-up deletes its file.
            raise UsageError(
                f"{directory.url} is the archive of a job that still runs; "
                "end that job first, or pass another --archive"
            )


def check_other_launch_has_ended(
    directory: ExternalDirectory,
    job_id: int,
    first_generation: int,
    state: ArchiveState,
    handle_poll: Callable[[], None],
) -> None:
    """Raise UsageError if a launch of job_id runs that did not begin in first_generation."""
    if (first := _find_other_launch(directory, job_id, first_generation, state)) is None:
        return
    name, age_seconds = _format_name(job_id), first.get_age_seconds()
    renewed = _wait_for_renewal(directory, name, first, age_seconds, handle_poll)
    if renewed and not renewed.is_of_launch(first_generation, state):
        raise UsageError(
            f"{directory.url} is the archive of another copy of this job's run directories, which "
            "still runs; end that job first, or pass another --archive"
        )


def check_import_destination(url: str | None) -> None:
    """Call it before a job with --from-archive is created. Its first copy checks again."""
    with suppress(OSError, CorruptionError):  # That copy reports it.
        if url:
            check_writer_has_ended(open_external_directory(url, 2), may_compare_clocks=True)


def list_other_heartbeats(names: Collection[str], job_id: int) -> list[str]:
    """Return all but that of job_id's leader."""
    own_name = _format_name(job_id)
    return [
        name
        for name in sorted(names)
        if name.startswith(HEARTBEAT_PREFIX)
        and name.removeprefix(HEARTBEAT_PREFIX).partition(SETUP_SUFFIX)[0].isdecimal()
        and name != own_name
    ]


def _find_other_launch(
    directory: ExternalDirectory, job_id: int, first_generation: int, state: ArchiveState
) -> _Heartbeat | None:
    """Return an unexpired heartbeat. Its age counts, or each resume would wait for the timeout."""
    heartbeat = _read_heartbeat(directory, _format_name(job_id))
    if heartbeat is None or heartbeat.is_of_launch(first_generation, state):
        return None
    is_expired = abs(heartbeat.get_age_seconds()) >= heartbeat.timeout_seconds
    return None if is_expired or _has_outcome(directory, job_id, heartbeat) else heartbeat


def _wait_for_renewal(
    directory: ExternalDirectory,
    name: str,
    first: _Heartbeat,
    age_seconds: float,
    handle_poll: Callable[[], None],
) -> _Heartbeat | None:
    """Return the heartbeat that replaces first, or None once first has expired."""
    deadline = time.monotonic() + first.timeout_seconds - max(0.0, age_seconds)
    while time.monotonic() < deadline:
        time.sleep(first.timeout_seconds / POLLS_PER_TIMEOUT)
        handle_poll()
        if (heartbeat := _read_heartbeat(directory, name)) != first:
            return heartbeat or first  # Another job has taken the archive, and deleted the file.
    return None


def _find_writer(names: Collection[str]) -> int:
    """Return its job id, or 0."""
    copy_ids = list_copy_ids(names, RECORD_NAME) + list_copy_ids(names, WRITER_NAME)
    return max(copy_ids).job_id if copy_ids else 0


def _format_name(job_id: int) -> str:
    return f"{HEARTBEAT_PREFIX}{job_id}"


def _encode_heartbeat(interval_seconds: float, generation: int = 0, launch_id: int = 0) -> bytes:
    timeout_milliseconds = round(1000 * EXPIRY_INTERVALS * interval_seconds)
    return _LAYOUT.pack(*_Heartbeat(generation, timeout_milliseconds, time.time_ns(), launch_id))


def _read_heartbeat(directory: ExternalDirectory, name: str) -> _Heartbeat | None:
    buffer = bytearray(_LAYOUT.size)
    try:
        directory.read_into(name, memoryview(buffer))
    except FileNotFoundError:
        return None
    return _Heartbeat(*_LAYOUT.unpack(buffer))


def _has_outcome(directory: ExternalDirectory, job_id: int, heartbeat: _Heartbeat) -> bool:
    """A resumed job's archive shows the previous launch's outcome until its next copy."""
    if not list_copy_ids(directory.list_sizes(), RECORD_NAME):
        return False
    record = Archive(directory).read_newest_record()
    is_current = record.launch.first_generation >= heartbeat.first_generation
    return record.job_id == job_id and is_current and record.outcome is not None
