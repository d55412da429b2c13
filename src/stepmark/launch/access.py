"""Refuses a launch that would overwrite the user's files or give others access to the job."""

import os
import re
import stat
import tempfile
from contextlib import suppress
from pathlib import Path

from stepmark.errors import StepmarkError, UsageError
from stepmark.protocol.config import EVENT_LOG_NAME
from stepmark.protocol.text import join_names
from stepmark.reader.lease import LEASE_DIRECTORY_NAME
from stepmark.reader.run_directory import (
    CREATED_NAME,
    LAUNCH_NAME,
    TOKEN_NAME,
    list_storage_directories,
    read_launch_info,
)
from stepmark.storage.control_files import read_state

_FILE_NAMES = "|".join(map(re.escape, (CREATED_NAME, EVENT_LOG_NAME, LAUNCH_NAME, TOKEN_NAME)))
_RESERVED_NAME = re.compile(
    rf"(storage|witness|agent|coordinator)(-\d+)?|logs|log-entries|cache|trace|{LEASE_DIRECTORY_NAME}"
    rf"|({_FILE_NAMES})(\.new)?"
)


def claim_run_directory(run_dir: Path, is_local: bool) -> None:
    """Make run_dir private. It must be this user's, and hold no other files unless it is a run."""
    names = set(os.listdir(run_dir)) - {"lost+found"}
    reserved_names = set(filter(_RESERVED_NAME.fullmatch, names))
    if names != reserved_names and not _has_launch_info(run_dir):
        raise UsageError(
            f"{run_dir} is not a run directory and is not empty (it has "
            f"{join_names(names - reserved_names)}); pass a new directory as --dir"
        )
    was_local = _holds_local_job(run_dir, default=is_local)
    if is_local and not was_local:
        raise UsageError(
            f"{run_dir} is one machine's directory of a job on many machines; "
            "resume that job with `stepmark node`, or pass a new directory as --dir"
        )
    if was_local and not is_local:
        raise UsageError(
            f"{run_dir} holds a whole job of `stepmark run`; resume it with that command. To move "
            "it to many machines, use `stepmark archive`, and --from-archive with a new --dir"
        )
    with tempfile.TemporaryFile(dir=run_dir) as file:  # A network file system may map the uid.
        user_id = os.fstat(file.fileno()).st_uid
    _check_owner(run_dir, user_id)
    run_dir.chmod(0o700)
    for name in filter(_RESERVED_NAME.fullmatch, os.listdir(run_dir)):
        _check_owner(run_dir / name, user_id)


def check_token_file(token_file: Path) -> None:
    if not token_file.is_file():  # Commands with --dir read it again.
        raise UsageError(f"--token-file {token_file} must be a regular file, not a pipe")
    mode = stat.S_IMODE(token_file.stat().st_mode)
    if mode & (stat.S_IROTH | stat.S_IWOTH) and all(
        parent.stat().st_mode & stat.S_IXOTH for parent in token_file.resolve().parents
    ):
        raise UsageError(
            f"every user can access the token in {token_file}, which has mode {mode:04o}; "
            "write a new token to a file with mode 0600"
        )


def _holds_local_job(run_dir: Path, default: bool) -> bool:
    """The votes decide: up to release 0.5.0, a command of the other kind replaced launch.json."""
    local_directories = list_storage_directories(run_dir)
    for directory in (*local_directories, run_dir / "storage", run_dir / "witness"):
        with suppress(OSError, StepmarkError):  # Its node reports an unreadable file.
            if (state := read_state(directory)) and state.job_id:
                return directory in local_directories
    with suppress(OSError, UsageError):
        if (run_dir / CREATED_NAME).exists():
            return read_launch_info(run_dir).is_local
    return default


def _has_launch_info(run_dir: Path) -> bool:
    try:
        read_launch_info(run_dir)
    except UsageError:
        return False
    return True


def _check_owner(path: Path, user_id: int) -> None:
    if (owner_id := path.lstat().st_uid) != user_id:
        raise UsageError(
            f"{path} belongs to uid {owner_id}, expected uid {user_id}; "
            "pass a new directory as --dir"
        )
