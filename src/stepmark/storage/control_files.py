"""The files that hold a storage node's vote and the last record it knows to be committed."""

import logging
import secrets
import shutil
import tempfile
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.files import convert_media_errors, replace_file, sync_directory
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import ControlRecord

STATE_FILE = "control"
COMMITTED_FILE = "committed"
_STAGING_PREFIX = "staging-"
logger = logging.getLogger(__name__)


def read_state(data_dir: Path) -> AcceptorState | None:
    """Return None if the file is missing or corrupt."""
    try:
        return decode_envelope(_read_file(data_dir / STATE_FILE), AcceptorState)
    except FileNotFoundError:
        return None
    except CorruptionError as error:
        logger.warning("ignoring %s: %s", data_dir / STATE_FILE, error)
        return None


def load_or_create_state(data_dir: Path) -> AcceptorState:
    """A node that has lost its vote gets a new identity, which is no member until admitted."""
    state = read_state(data_dir)
    if state is None:
        state = AcceptorState(node_id=1 + secrets.randbits(62))
        write_state(data_dir, state)
    sync_directory(data_dir)  # The previous process may have died just after a rename.
    return state


def fence_earlier_writers(data_dir: Path) -> Path:
    """Return a new directory for temporary files, and delete those of earlier processes.

    One of them may be paused on another host. It cannot rename a file out of a deleted directory.
    """
    staging_dir = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=data_dir))
    for path in data_dir.glob(f"{_STAGING_PREFIX}*"):
        if path.name != staging_dir.name:
            # On NFS, a directory with an open file cannot be removed, but it can be renamed.
            fenced_dir = path.rename(data_dir / f"{_STAGING_PREFIX}{secrets.token_hex(8)}")
            shutil.rmtree(fenced_dir, ignore_errors=True)
    return staging_dir


def write_state(data_dir: Path, state: AcceptorState, staging_dir: Path | None = None) -> None:
    replace_file(data_dir / STATE_FILE, encode_envelope(state), staging_dir=staging_dir)


def write_committed_record(data_dir: Path, encoded_record: bytes, staging_dir: Path) -> None:
    """Not synced: the file only lets offline readers see a commit sooner."""
    replace_file(data_dir / COMMITTED_FILE, encoded_record, sync=False, staging_dir=staging_dir)


def read_committed_record(data_dir: Path) -> ControlRecord | None:
    try:
        return decode_envelope(_read_file(data_dir / COMMITTED_FILE), ControlRecord)
    except (FileNotFoundError, CorruptionError):
        return None


def _read_file(path: Path) -> bytes:
    with convert_media_errors(path):
        return path.read_bytes()
