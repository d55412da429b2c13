"""Keeps a run directory's files until a launch that converts it, or adds nodes, has committed.

The election changes the directory before the ranks can refuse the launch. A local launch that is
refused puts the files back. One machine of many cannot: see journal/accepted-launches.md.
A directory that still has RETAINED_VERSION after the launch needs no backup.
"""

import logging
import shutil
import threading
from contextlib import closing, suppress
from pathlib import Path

from stepmark.errors import StepmarkError
from stepmark.files import sync_directory
from stepmark.launch.launcher import Observer
from stepmark.launch.plan import LaunchPlan
from stepmark.launch.undo import BACKUP_NAME, INTENT_NAME, undo_launch
from stepmark.protocol.control import JobStatus
from stepmark.quorum.envelope import FORMAT_VERSION, RETAINED_VERSION
from stepmark.reader.job import Job
from stepmark.reader.run_directory import (
    CREATED_NAME,
    LAUNCH_NAME,
    TOKEN_NAME,
    list_node_directories,
    read_format_version,
)
from stepmark.storage.backups import link_node_files
from stepmark.storage.control_files import STATE_FILE
from stepmark.transport.handshake import Credentials

KEPT_NAME = "before-upgrade"
"""The operator may continue the job there, so nothing deletes it."""
DELETION_TIMEOUT_SECONDS = 10.0
"""The next launch deletes the rest."""
logger = logging.getLogger(__name__)


class UpgradeBackup:
    """An Observer. Create it before the nodes start."""

    def __init__(self, plan: LaunchPlan, observer: Observer) -> None:
        self._plan, self._observer, run_dir = plan, observer, plan.run_dir
        self._kept = run_dir / KEPT_NAME
        self._complete = run_dir / BACKUP_NAME
        self._partial = run_dir / f"{BACKUP_NAME}.partial"
        self._deletion: threading.Thread | None = None
        self._exists = self._is_current = False
        """A backup that is not current precedes an earlier launch of this release."""
        self._added_directories: set[Path] = set()
        self._resumed_step: int | None = None
        try:
            shutil.rmtree(self._partial, ignore_errors=True)
            self._create_backup(run_dir)
            self._exists = self._complete.exists()
        except OSError as error:
            logger.warning("cannot keep a backup of %s during the launch: %s", run_dir, error)
            shutil.rmtree(self._partial, ignore_errors=True)

    def show_status(self, status: JobStatus) -> None:
        if status.state == "running" and self._resumed_step is None:
            self._resumed_step = status.committed_step
        if self._has_committed(status):
            self._start_deletion()
        self._observer.show_status(status)

    def show_log_line(self, line: bytes) -> None:
        self._observer.show_log_line(line)

    def end_launch(self, status: JobStatus) -> Path | None:
        """Call it once the nodes have exited. Return the backup if the operator may need it."""
        is_obsolete = status.state == "finished" or self._has_committed(status)
        if status.state == "failed" and status.is_refusal and self._is_current:
            is_obsolete = is_obsolete or self._restore_files()
            if (self._plan.run_dir / INTENT_NAME).exists():  # The next launch needs the backup.
                return None
        is_obsolete = is_obsolete or read_format_version(self._plan.run_dir) == RETAINED_VERSION
        if is_obsolete or not _has_earlier_format(self._complete):
            self._start_deletion()
        if self._deletion:
            self._deletion.join(DELETION_TIMEOUT_SECONDS)
            return None
        return self.keep_files() if status.state == "failed" else None

    def keep_files(self) -> Path | None:
        """Return the backup, if there is one. No launch deletes it afterwards."""
        with suppress(OSError):
            return self._complete.rename(self._kept)
        return None

    def _has_committed(self, status: JobStatus) -> bool:
        return self._resumed_step is not None and status.committed_step > self._resumed_step

    def _create_backup(self, run_dir: Path) -> None:
        plan, existing = self._plan, list_node_directories(run_dir)
        if plan.machine is None:
            paths = [node.data_dir for node in plan.nodes]
            paths += (path for node in plan.nodes for _, path in node.witnesses)
            self._added_directories = {path for path in map(Path, paths) if not path.exists()}
        adds_node = any(p.name.startswith(("storage", "witness")) for p in self._added_directories)
        is_upgrade = _has_earlier_format(run_dir) and not self._kept.exists()
        if not is_upgrade and _has_earlier_format(self._complete):
            return
        shutil.rmtree(self._complete, ignore_errors=True)  # The job may have run since.
        if not (is_upgrade or (adds_node and existing)):
            return
        self._partial.mkdir(mode=0o700)
        for path in existing:
            if (path / STATE_FILE).exists():
                link_node_files(path, self._partial / path.name)
        for name in (CREATED_NAME, LAUNCH_NAME, TOKEN_NAME):
            with suppress(FileNotFoundError):
                shutil.copy(run_dir / name, self._partial)
        sync_directory(self._partial)
        self._partial.rename(self._complete)
        self._is_current = True

    def _restore_files(self) -> bool:
        """Undo a local launch, unless a pin, a commit or an archive copy would be lost."""
        run_dir, saved = self._plan.run_dir, list_node_directories(self._complete)
        is_complete = {path.name for path in list_node_directories(run_dir)} <= {
            path.name for path in (*saved, *self._added_directories)
        }
        if self._plan.machine or not is_complete:
            return False
        try:
            if _describe_contents(self._complete) != _describe_contents(run_dir):
                return False
            undo_launch(run_dir, self._added_directories)
        except (OSError, StepmarkError) as error:
            logger.warning("cannot undo the refused launch in %s: %s", run_dir, error)
            return False
        return True

    def _start_deletion(self) -> None:
        """A slow disk must not delay the supervision of the nodes."""

        def delete_backup() -> None:
            with suppress(OSError):
                shutil.rmtree(self._complete.rename(self._partial))

        if self._exists and self._deletion is None:
            self._deletion = threading.Thread(target=delete_backup, daemon=True)
            self._deletion.start()


def describe_backup(path: Path) -> str:
    return (
        f"{path} is the run directory as the earlier release has left it. To continue with "
        "that release, pass it as --dir, on every machine. Otherwise delete it"
    )


def _has_earlier_format(run_dir: Path) -> bool:
    return read_format_version(run_dir) < FORMAT_VERSION


def _describe_contents(run_dir: Path) -> tuple[object, ...]:
    """Return what a reader or an archive may have seen of the record. A repair changes nothing."""
    with closing(Job((), Credentials(""), run_dir)) as job:
        record = job.get_view().record
    checkpoints = [(c.step, c.unix_time, c.pinned, c.is_milestone) for c in record.checkpoints]
    return checkpoints, record.index.edit_ids, record.archive.published_sequence
