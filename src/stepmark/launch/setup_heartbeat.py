"""Shows in a job's archive that a resume is in its set-up. See journal/archive-heartbeat.md.

The leader writes there only once the launch is accepted. A launcher outlives a refusal, so it can
delete its file again.
"""

import threading
from contextlib import suppress

from stepmark.launch.launcher import Observer
from stepmark.launch.plan import LaunchPlan
from stepmark.parts.archive_heartbeat import delete_setup_heartbeat, write_setup_heartbeat
from stepmark.parts.external_directory import PARTIAL_SUFFIX, open_external_directory
from stepmark.protocol.control import FINAL_STATES, JobStatus
from stepmark.reader.run_directory import read_stored_vote

DELETION_TIMEOUT_SECONDS = 5.0
"""A file that stays expires, and the next copy deletes it."""
HANDOVER_INTERVALS = 2
"""The file outlasts the acceptance by so many, in which the leader writes its own."""


class SetupHeartbeat:
    """An Observer. A launch that ends within one failure timeout writes nothing."""

    def __init__(self, plan: LaunchPlan, observer: Observer) -> None:
        self._plan, self._observer = plan, observer
        self._status: JobStatus | None = None
        self._resumed_step: int | None = None
        self._is_accepted = False
        self._has_ended = threading.Event()
        self._thread = threading.Thread(target=self._write_periodically, daemon=True)
        if plan.job.target and plan.job.archive_destination and not plan.job.create:
            self._thread.start()

    def show_status(self, status: JobStatus) -> None:
        if status.state == "running":
            if self._resumed_step is None:
                self._resumed_step = status.committed_step
            self._is_accepted |= status.step > self._resumed_step
        elif status.state in FINAL_STATES:
            self._has_ended.set()
        self._status = status
        self._observer.show_status(status)

    def show_log_line(self, line: bytes) -> None:
        self._observer.show_log_line(line)

    def close(self) -> None:
        self._has_ended.set()
        if self._thread.is_alive():
            self._thread.join(DELETION_TIMEOUT_SECONDS)

    def _write_periodically(self) -> None:
        """Backends share no base class for their errors, which the job's copies report."""
        url, interval = self._plan.job.archive_destination or "", self._plan.job.failure_timeout
        suffix, job_id = f".{self._plan.launch_id}{PARTIAL_SUFFIX}", 0
        while not (self._has_ended.wait(interval) or self._is_accepted):
            status, self._status = self._status, None  # A launcher that is exiting shows none.
            if not (status and status.has_quorum and status.archive and status.archive.url == url):
                continue
            if not (job_id or self._is_writer()):
                return
            job_id = status.job_id
            with suppress(Exception):
                write_setup_heartbeat(open_external_directory(url, 0, suffix), job_id, interval)
        if job_id:
            self._has_ended.wait(HANDOVER_INTERVALS * interval)
            with suppress(Exception):
                delete_setup_heartbeat(open_external_directory(url, 2), job_id)

    def _is_writer(self) -> bool:
        """Only the voters write, of which every quorum has some."""
        if self._plan.machine is None:
            return True
        vote = read_stored_vote(self._plan.run_dir)
        return vote is not None and vote[0] in vote[1].voters
