"""An archive, as the commands that read a job see it."""

import os
from pathlib import Path

from msgspec.structs import replace

from stepmark.parts.archive import OBJECT_DIRECTORY, find_checkpoint, open_archive
from stepmark.protocol.control import JobStatus
from stepmark.quorum.record import ArchiveState
from stepmark.reader.job import Job, UnreachableError, create_stored_status
from stepmark.reader.run_directory import LAUNCH_NAME
from stepmark.reader.view import CommittedView
from stepmark.transport.handshake import Credentials


class ArchiveJob(Job):
    def __init__(self, url: str) -> None:
        super().__init__((), Credentials(""), None)
        self._archive = open_archive(url)

    def get_leader_status(self) -> JobStatus:
        return self.get_status()

    def get_status(self, commands: object = ()) -> JobStatus:
        record = self.get_view(refresh=True).record
        newest = find_checkpoint(record, None)
        state = ArchiveState(self._archive.directory.url, newest.step, newest.unix_time)
        status = create_stored_status(record.replace_index(archive=state))
        if rollback := self._archive.describe_rollback(record):
            return replace(status, message=rollback)
        if status.state == "interrupted":
            return replace(status, message="the job had not ended at the archived step")
        return status

    def describe_rollback(self) -> str:
        record = self.get_view().record
        rollback = self._archive.describe_rollback(record)
        return rollback and f"{rollback}, which has step {record.get_committed_step()}"

    def _fetch_view(self) -> CommittedView:
        try:
            return CommittedView(self._archive.read_newest_record(), self._archive)
        except OSError as error:
            raise UnreachableError(f"cannot read the archive: {error}") from error


def open_location(location: str | os.PathLike[str]) -> Job:
    """Open a run directory, or an archive in a directory or under a URL."""
    url, path = os.fspath(location), Path(location)
    if "://" in url or ((path / OBJECT_DIRECTORY).is_dir() and not (path / LAUNCH_NAME).exists()):
        return ArchiveJob(url)
    return Job.open_directory(path)
