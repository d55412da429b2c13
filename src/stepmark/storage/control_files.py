"""The files that hold a storage node's vote and the last record it knows to be committed."""

import errno
import logging
import os
import secrets
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.files import replace_file, sync_directory
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope, has_retained_format
from stepmark.quorum.record import ControlRecord

STATE_FILE = "control"
COMMITTED_FILE = "committed"
_STAGING_PREFIX = "staging-"
_MEDIA_ERRORS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)
logger = logging.getLogger(__name__)


class UnreadableStateError(OSError):
    """The control file may be intact, so it must not be replaced."""


def read_state(data_dir: Path) -> AcceptorState | None:
    """For readers. Return None if the file is missing or corrupt, or the device cannot read it."""
    try:
        return _read_state_file(data_dir / STATE_FILE)
    except OSError as error:
        _ignore_media_error(data_dir / STATE_FILE, error)
        return None


def load_or_create_state(data_dir: Path) -> AcceptorState:
    """A node that has lost its vote gets a new identity, which is no member until admitted."""
    path = data_dir / STATE_FILE
    try:
        state = _read_state_file(path)
    except OSError as error:
        raise UnreadableStateError(error.errno, error.strerror, str(path)) from error
    if state is None:
        state = AcceptorState(node_id=1 + secrets.randbits(62))
        write_state(data_dir, state)
    sync_directory(data_dir)  # The previous process may have died just after a rename.
    return state


def set_state_aside(data_dir: Path) -> Path:
    return (data_dir / STATE_FILE).rename(data_dir / f"unreadable-{secrets.token_hex(8)}")


def probe_state(data_dir: Path) -> None:
    """Read the start of the control file from the device. The next write replaces a missing one."""
    with suppress(FileNotFoundError), (data_dir / STATE_FILE).open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.pread(file.fileno(), 1, 0)


def fence_earlier_writers(data_dir: Path) -> Path:
    """Return a new directory for temporary files, and delete those of earlier processes.

    One of them may be paused on another host. It cannot rename a file out of a deleted directory.
    """
    _delete_staging_directories(data_dir)  # A full disk may have no other block.
    staging_dir = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=data_dir))
    _delete_staging_directories(data_dir, staging_dir.name)
    return staging_dir


def _delete_staging_directories(data_dir: Path, kept_name: str = "") -> None:
    for path in data_dir.glob(f"{_STAGING_PREFIX}*"):
        if path.name != kept_name:
            # On NFS, a directory with an open file cannot be removed, but it can be renamed.
            fenced_dir = path.rename(data_dir / f"{_STAGING_PREFIX}{secrets.token_hex(8)}")
            shutil.rmtree(fenced_dir, ignore_errors=True)


def write_state(data_dir: Path, state: AcceptorState, staging_dir: Path | None = None) -> None:
    encoded = encode_envelope(state, has_retained_format(state.encoded_record))
    replace_file(data_dir / STATE_FILE, encoded, staging_dir=staging_dir)


def write_committed_record(data_dir: Path, encoded_record: bytes, staging_dir: Path) -> None:
    """Not synced: the file only lets offline readers see a commit sooner."""
    replace_file(data_dir / COMMITTED_FILE, encoded_record, sync=False, staging_dir=staging_dir)


def read_committed_record(data_dir: Path) -> ControlRecord | None:
    """The file is not synced, so a power loss may leave any content."""
    path = data_dir / COMMITTED_FILE
    try:
        return decode_envelope(path.read_bytes(), ControlRecord)
    except (FileNotFoundError, CorruptionError):
        return None
    except OSError as error:
        _ignore_media_error(path, error)
        return None


def _read_state_file(path: Path) -> AcceptorState | None:
    try:
        return decode_envelope(path.read_bytes(), AcceptorState)
    except FileNotFoundError:
        return None
    except CorruptionError as error:
        logger.warning("ignoring %s: %s", path, error)
        return None


def _ignore_media_error(path: Path, error: OSError) -> None:
    """The other nodes have the record too. Any other error, such as EACCES, is the reader's."""
    if error.errno not in _MEDIA_ERRORS:
        raise error
    logger.warning("ignoring %s: %s", path, error)
