"""Durable file operations."""

import errno
import fcntl
import os
import shutil
import stat
from pathlib import Path
from typing import BinaryIO

from stepmark.errors import UsageError

RESERVED_BYTES = 32 << 20
"""Free space that other files leave for the control record, without which nothing is deleted."""


def check_free_space(directory: Path, size: int, subject: str) -> None:
    """Raise OSError unless a file of size bytes leaves RESERVED_BYTES free."""
    if (free := shutil.disk_usage(directory).free) < size + RESERVED_BYTES:
        raise OSError(
            errno.ENOSPC,
            f"the disk of {directory} is full: {free} bytes are free, and {subject} "
            f"needs {size} plus a reserve of {RESERVED_BYTES} for the control record",
        )


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create directory and its parents, private to this user, so that they survive power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def create_file(path: Path) -> BinaryIO:
    """Open a new file, private to this user. An existing file or symbolic link is removed."""
    path.unlink(missing_ok=True)
    return open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb")


def write_private_file(path: Path, content: bytes) -> None:
    """Write to a path that the user chose, which may also be a link, a pipe or a device."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        if stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            os.fchmod(file.fileno(), 0o600)
            file.truncate()
        file.write(content)


def replace_file(
    path: Path, content: bytes, sync: bool = True, staging_dir: Path | None = None
) -> None:
    """Replace path atomically. Each call writes a new file, so a failed fsync may be retried."""
    temporary_path = (staging_dir or path.parent) / f"{path.name}.new"
    with create_file(temporary_path) as file:
        file.write(content)
        file.flush()
        if sync:
            os.fsync(file.fileno())
    temporary_path.replace(path)
    if sync:
        sync_directory(path.parent)


def is_disk_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def is_directory_deleted(path: Path) -> bool:
    """Any other error of a faulty disk is no evidence of that."""
    try:
        return not stat.S_ISDIR(os.stat(path).st_mode)
    except OSError as error:
        return error.errno in (errno.ENOENT, errno.ENOTDIR)


def lock_directory(directory: Path, wait: bool = False) -> int:
    """Exclude other processes of this mount, until the returned descriptor is closed."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
    except BlockingIOError:
        os.close(descriptor)
        raise UsageError(f"directory {directory} is in use by another stepmark process") from None
    return descriptor
