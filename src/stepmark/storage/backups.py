"""Keeps a storage directory's contents before a history that ran on another disk replaces them."""

import os
import shutil
from pathlib import Path

from stepmark.files import sync_directory
from stepmark.quorum.record import Version
from stepmark.storage.control_files import COMMITTED_FILE, STATE_FILE
from stepmark.storage.manifest_directory import MANIFEST_DIRECTORY

_LATE_PREFIX = "backup-late-"


def create_backup(
    data_dir: Path, staging_dir: Path, version: Version, is_late: bool = False
) -> Path:
    """Return a durable subdirectory of data_dir that is a storage directory as of version.

    It shares its files with data_dir, where none with a second link is modified in place.
    A backup with is_late replaces the previous one of that kind. Nothing deletes the others.
    """
    prefix = _LATE_PREFIX if is_late else "backup-"
    backup_dir = data_dir / f"{prefix}g{version.generation}-s{version.sequence}"
    if not backup_dir.exists():
        partial_dir = staging_dir / "backup"
        shutil.rmtree(partial_dir, ignore_errors=True)
        link_node_files(data_dir, partial_dir)
        partial_dir.rename(backup_dir)
    sync_directory(data_dir)
    for path in data_dir.glob(f"{_LATE_PREFIX}*") if is_late else ():
        if path != backup_dir:  # After a crash, no part of it may remain under its name.
            shutil.rmtree(path.rename(staging_dir / path.name), ignore_errors=True)
    return backup_dir


def link_node_files(data_dir: Path, new_dir: Path) -> None:
    new_dir.mkdir(mode=0o700)
    for name in (STATE_FILE, COMMITTED_FILE, MANIFEST_DIRECTORY, "fragments"):
        if (data_dir / name).is_dir():
            shutil.copytree(data_dir / name, new_dir / name, copy_function=_link_file)
            sync_directory(new_dir / name)
        elif (data_dir / name).exists():
            _link_file(str(data_dir / name), str(new_dir / name))
    sync_directory(new_dir)


def _link_file(source: str, target: str) -> None:
    """Copy the file on a file system without hard links."""
    try:
        os.link(source, target)
    except OSError:
        with open(shutil.copy(source, target), "rb") as file:
            os.fsync(file.fileno())
