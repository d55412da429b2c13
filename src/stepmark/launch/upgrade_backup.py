"""Keeps a run directory of an earlier release until this release has committed a step.

The election converts the directory before the ranks can refuse its checkpoint, and the remedy for
some refusals is to finish the job with the earlier release.
"""

import logging
import shutil
import threading
from contextlib import suppress
from pathlib import Path

from stepmark.files import sync_directory
from stepmark.launch.launcher import Observer
from stepmark.protocol.control import JobStatus
from stepmark.quorum.envelope import has_earlier_format
from stepmark.reader.run_directory import CREATED_NAME, LAUNCH_NAME, TOKEN_NAME
from stepmark.storage.backups import link_node_files
from stepmark.storage.control_files import STATE_FILE

KEPT_NAME = "before-upgrade"
"""The operator may continue the job there, so nothing deletes it."""
DELETION_TIMEOUT_SECONDS = 10.0
"""The next launch deletes the rest."""
logger = logging.getLogger(__name__)


class UpgradeBackup:
    """An Observer. Create it before the nodes start."""

    def __init__(self, run_dir: Path, observer: Observer) -> None:
        self._observer = observer
        self._kept = run_dir / KEPT_NAME
        self._complete = run_dir / f".{KEPT_NAME}"
        self._partial = run_dir / f".{KEPT_NAME}.partial"
        self._deletion: threading.Thread | None = None
        self._exists = False
        self._resumed_step: int | None = None
        try:
            shutil.rmtree(self._partial, ignore_errors=True)
            self._create_backup(run_dir)
            self._exists = self._complete.exists()
        except OSError as error:
            logger.warning("cannot keep %s for the earlier release: %s", run_dir, error)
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
        """Return the backup if the launch has failed before its first commit."""
        if status.state == "finished" or self._has_committed(status):
            self._start_deletion()
        if self._deletion:
            self._deletion.join(DELETION_TIMEOUT_SECONDS)
        elif self._exists and status.state == "failed":
            with suppress(OSError):
                return self._complete.rename(self._kept)
        return None

    def _has_committed(self, status: JobStatus) -> bool:
        return self._resumed_step is not None and status.committed_step > self._resumed_step

    def _create_backup(self, run_dir: Path) -> None:
        patterns = (f"{role}*/{STATE_FILE}" for role in ("storage", "witness"))
        state_files = [path for pattern in patterns for path in run_dir.glob(pattern)]
        is_unconverted = all(has_earlier_format(path.read_bytes()) for path in state_files)
        if not (state_files and is_unconverted) or self._kept.exists():
            return
        shutil.rmtree(self._complete, ignore_errors=True)  # The earlier release may have run since.
        self._partial.mkdir(mode=0o700)
        for path in state_files:
            link_node_files(path.parent, self._partial / path.parent.name)
        for name in (CREATED_NAME, LAUNCH_NAME, TOKEN_NAME):
            with suppress(FileNotFoundError):
                shutil.copy(run_dir / name, self._partial)
        sync_directory(self._partial)
        self._partial.rename(self._complete)

    def _start_deletion(self) -> None:
        """A slow disk must not delay the supervision of the nodes."""

        def delete_backup() -> None:
            with suppress(OSError):
                shutil.rmtree(self._complete.rename(self._partial))

        if self._exists and self._deletion is None:
            self._deletion = threading.Thread(target=delete_backup, daemon=True)
            self._deletion.start()
