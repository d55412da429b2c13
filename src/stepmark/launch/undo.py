"""Puts a local run directory back as it was before a refused launch, also across a crash.

No order of the writes keeps a quorum if the launch has changed the voters. So INTENT_NAME is
written first, and the next launch completes the undo before it starts a node.
"""

import hashlib
import logging
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from stepmark.errors import StepmarkError, UsageError
from stepmark.files import replace_file, sync_directory
from stepmark.reader.run_directory import CREATED_NAME, list_node_directories
from stepmark.storage.backups import restore_node_files
from stepmark.storage.control_files import read_state

BACKUP_NAME = ".before-upgrade"
INTENT_NAME = f"{BACKUP_NAME}/undo.json"
logger = logging.getLogger(__name__)


class _Intent(msgspec.Struct, frozen=True):
    added_names: list[str]
    """The directories that the refused launch has created."""
    record_digests: list[str]
    """Of the records that the nodes held before and after that launch."""


def undo_launch(run_dir: Path, added_directories: Collection[Path]) -> None:
    """No node may be running. Raises OSError, and then leaves INTENT_NAME if it has begun."""
    digests = _compute_record_digests(run_dir) | _compute_record_digests(run_dir / BACKUP_NAME)
    intent = _Intent(sorted(path.name for path in added_directories), sorted(digests))
    sync_directory(run_dir)
    replace_file(run_dir / INTENT_NAME, msgspec.json.encode(intent))
    _restore_files(run_dir, intent)
    _delete_intent(run_dir)


def complete_undo(run_dir: Path) -> None:
    """Call it with run_dir locked. It restores nothing if an earlier release has run since."""
    if not (run_dir / INTENT_NAME).exists():
        return
    try:
        intent = msgspec.json.decode((run_dir / INTENT_NAME).read_bytes(), type=_Intent)
        if _compute_record_digests(run_dir).issubset(intent.record_digests):
            _restore_files(run_dir, intent)
    except OSError as error:  # Nodes with old and new votes would split the job in two.
        raise UsageError(
            f"cannot undo the refused launch in {run_dir}: {error}; fix that, and run again"
        ) from error
    except (StepmarkError, msgspec.DecodeError) as error:
        logger.warning("cannot undo the refused launch in %s: %s", run_dir, error)
    _delete_intent(run_dir)


def _restore_files(run_dir: Path, intent: _Intent) -> None:
    backup_dir = run_dir / BACKUP_NAME
    restore_node_files(
        {path: run_dir / path.name for path in list_node_directories(backup_dir)},
        [path for path in run_dir.iterdir() if path.name in intent.added_names],
    )
    with suppress(FileNotFoundError):
        replace_file(run_dir / CREATED_NAME, (backup_dir / CREATED_NAME).read_bytes())


def _delete_intent(run_dir: Path) -> None:
    """It must not outlast any file of the backup."""
    (run_dir / INTENT_NAME).unlink()
    sync_directory(run_dir / BACKUP_NAME)


def _compute_record_digests(run_dir: Path) -> set[str]:
    states = map(read_state, list_node_directories(run_dir))
    return {hashlib.sha256(s.encoded_record).hexdigest() for s in states if s and s.encoded_record}
