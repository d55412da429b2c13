"""Finds the directories that a run directory was copied from, which tell a copy from a move."""

import os
from concurrent.futures import wait
from contextlib import suppress
from pathlib import Path

from stepmark.disk_thread import DiskThread
from stepmark.errors import StepmarkError, UsageError
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord
from stepmark.reader.run_directory import (
    DirectoryIdentity,
    LaunchInfo,
    list_node_directories,
    read_launch_info,
)
from stepmark.storage.control_files import read_state

READ_TIMEOUT_SECONDS = 5.0
"""The directory may have been copied because the original's disk hangs."""


def find_originals(run_dir: Path) -> dict[DirectoryIdentity, str]:
    """Return each original that can continue run_dir's job, and the archive it has written."""
    originals: dict[DirectoryIdentity, str] = {}
    try:
        info = read_launch_info(run_dir)
    except (UsageError, OSError):
        return {}
    directories = _list_candidates(info)
    # No launch with --archive has followed the copy from these, so only a catch-up can have
    # raised published_sequence.
    sources = directories if info.is_copy else directories[-1:]

    def read_originals() -> None:
        own = _read_newest_record(run_dir)
        for path, inode in candidates:
            with suppress(OSError, StepmarkError):
                if os.stat(path).st_ino != inode or run_dir.samefile(path):
                    continue
                record = _read_newest_record(Path(path))
                if not (own and record and record.job_id == own.job_id):
                    continue
                if (path, inode) in sources or not _supersedes(own, record):
                    state = record.archive
                    originals[path, inode] = state.url if state.published_sequence else ""

    if candidates := [entry for entry in directories if entry[0] != str(run_dir)]:
        wait([DiskThread().run_call(read_originals)], READ_TIMEOUT_SECONDS)
    return originals.copy()


def _supersedes(own: ControlRecord, original: ControlRecord) -> bool:
    """Whether own has continued the archive of original, whose copies it therefore refuses."""
    is_newer = own.archive.published_sequence > original.archive.published_sequence
    return is_newer and own.archive.url == original.archive.url


def _list_candidates(info: LaunchInfo) -> tuple[DirectoryIdentity, ...]:
    if info.directories or not info.is_local or info.directory_inode is None:
        return info.directories
    return ((os.path.dirname(info.token_file), info.directory_inode),)  # Of an earlier release.


def _read_newest_record(run_dir: Path) -> ControlRecord | None:
    states = filter(None, map(read_state, list_node_directories(run_dir)))
    records = (decode_envelope(s.encoded_record, ControlRecord) for s in states if s.encoded_record)
    return max(records, key=lambda record: record.version, default=None)
