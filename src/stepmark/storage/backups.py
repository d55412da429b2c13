"""Keeps a storage directory's contents before a history that ran on another disk replaces them."""

import os
import shutil
from collections.abc import Collection, Mapping
from pathlib import Path

from stepmark.files import create_directory, replace_file, sync_directory
from stepmark.quorum.record import Version
from stepmark.storage.control_files import COMMITTED_FILE, STATE_FILE
from stepmark.storage.manifest_directory import MANIFEST_DIRECTORY

_LATE_PREFIX = "backup-late-"
_DIRECTORY_NAMES = (MANIFEST_DIRECTORY, "fragments")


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
    for name in (STATE_FILE, COMMITTED_FILE, *_DIRECTORY_NAMES):
        if (data_dir / name).is_dir():
            shutil.copytree(data_dir / name, new_dir / name, copy_function=_link_file)
            sync_directory(new_dir / name)
        elif (data_dir / name).exists():
            _link_file(str(data_dir / name), str(new_dir / name))
    sync_directory(new_dir)


def restore_node_files(data_dirs: Mapping[Path, Path], added_dirs: Collection[Path]) -> None:
    """Put back what link_node_files has kept in each key, and delete added_dirs.

    No node of the job may be running. After a crash, every vote has the files that it names.
    """
    pairs = [(old / n, new / n) for old, new in data_dirs.items() for n in _DIRECTORY_NAMES]
    for saved_dir, directory in pairs:
        for path in saved_dir.glob("*"):
            if not (directory / path.name).exists():
                create_directory(directory)
                _link_file(str(path), str(directory / path.name))
        if directory.exists():
            sync_directory(directory)
    for saved_dir, data_dir in data_dirs.items():
        (data_dir / COMMITTED_FILE).unlink(missing_ok=True)
        for name in (STATE_FILE, COMMITTED_FILE):
            if (saved_dir / name).exists():
                replace_file(data_dir / name, (saved_dir / name).read_bytes())
    for data_dir in filter(Path.is_dir, added_dirs):
        for name in (COMMITTED_FILE, STATE_FILE):
            (data_dir / name).unlink(missing_ok=True)
        sync_directory(data_dir)
    for data_dir in added_dirs:
        shutil.rmtree(data_dir, ignore_errors=True)
    for saved_dir, directory in pairs:
        for path in directory.glob("*"):
            if not (saved_dir / path.name).exists():
                path.unlink()
        if directory.exists() and not saved_dir.exists():
            directory.rmdir()


def _link_file(source: str, target: str) -> None:
    """Copy the file if it cannot be linked. target exists only once it is complete."""
    try:
        os.link(source, target)
    except OSError:
        with open(shutil.copy(source, f"{target}.partial"), "rb") as file:
            os.fsync(file.fileno())
        os.replace(file.name, target)
