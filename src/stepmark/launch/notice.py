"""Decides when a command that got SIGTERM exits, and what it says. No I/O happens here.

It stays until the leader releases it, or until nothing has advanced for NOTICE_TIMEOUTS failure
timeouts. See journal/signalled-commands.md.
"""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.protocol.control import Command, JobStatus

NOTICE_TIMEOUTS = 3


class Launcher(NamedTuple):
    machine: str | None
    """None for a local cluster."""
    launch_id: int
    run_dir: Path

    def create_stop_command(self) -> Command:
        """Return the request that follows SIGTERM. It may arrive after a reboot."""
        if self.machine is None:
            return Command("stop")
        return Command("drain", machine=self.machine, is_forced=True, launch_id=self.launch_id)

    def has_left(self, status: JobStatus) -> bool:
        """Whether this launcher's drain is complete. That of an earlier launcher does not count."""
        return self.machine in (*status.drained, *status.needed_machines) and any(
            drain.is_complete and drain.launcher == (self.machine, self.launch_id)
            for drain in status.drains
        )

    def is_released(self, status: JobStatus) -> bool:
        """Whether the leader of a job that has ended has finished with this launcher's notice."""
        return (self.machine, self.launch_id) in status.released_launchers

    def describe_departure(self, status: JobStatus) -> str:
        """Say what the job still needs of a machine that the leader has let go."""
        if self.machine in status.needed_data_machines:
            return self.describe_unmoved_data(status.drain_error)
        if self.machine in status.needed_machines:
            return (
                f"machine {self.machine} has left the job, which still needs its vote: keep "
                f"{self.run_dir} until the machine rejoins, or another one has replaced it"
            )
        return f"machine {self.machine} is drained" if self.has_left(status) else ""

    def describe_unmoved_data(self, reason: str) -> str:
        cause = ": ".join(filter(None, ("this machine's data could not be moved", reason)))
        return f"{cause}; keep {self.run_dir}, which the job needs"

    def add_needs(self, final: JobStatus) -> JobStatus:
        """Complete the final status of a machine that has a storage node, and got SIGTERM."""
        if self.is_released(final):
            return _add_message(final, self.describe_departure(final))
        return _add_message(final, self.describe_unmoved_data("the job had ended"))


class Notice:
    """Call its methods in each poll after SIGTERM, with None if no coordinator has answered."""

    def __init__(
        self, now: float, launcher: Launcher, failure_timeout: float, idle_seconds: float = 0.0
    ) -> None:
        """idle_seconds is how long the job has had no leader with a quorum."""
        self._launcher = launcher
        self._timeout = NOTICE_TIMEOUTS * failure_timeout
        self._poll_time = now
        self._idle_seconds = idle_seconds
        self._status = JobStatus(state="stopped")
        """The last one."""

    def add_wait_message(self, status: JobStatus) -> JobStatus:
        if self._launcher.machine is None:
            return status
        message = "SIGTERM: waiting until the leader releases this machine"
        if self._launcher.machine in self._status.needed_data_machines:
            message = "SIGTERM: the job still needs this machine's data"
        return _add_message(status, ": ".join(filter(None, (message, self._status.drain_error))))

    def check_running_job(self, now: float, status: JobStatus | None) -> JobStatus | None:
        """Return the command's result once the timeout has expired."""
        launcher, last = self._launcher, status or self._status
        self._status = last
        is_blocked = last.state == "waiting" or bool(last.drain_error)
        is_advancing = bool(
            status and status.is_leader and (_is_evacuating(status) or not is_blocked)
        )
        # Each retry of a last archive copy advances, so its failures add up.
        may_reset = _is_evacuating(last) or not last.ended_launch_ids
        if not self._has_expired(now, is_advancing, may_reset):
            return None
        message = "no checkpoint could be committed after SIGTERM"
        if not (status and status.is_leader):
            message = "no leader answers after SIGTERM, so the last checkpoint is unknown"
        if last.ended_launch_ids:
            message = f"SIGTERM left the archive out of date: {last.message}"
        if launcher.machine and last.drain_error and not last.ended_launch_ids:
            message = launcher.describe_unmoved_data(last.drain_error)
        elif launcher.machine:
            message += f"; keep {launcher.run_dir}, which the job needs"
        return replace(last, state="stopped", message=message)

    def check_served_job(
        self, now: float, status: JobStatus | None, final: JobStatus
    ) -> JobStatus | None:
        """Return the command's result once it may exit. final is the job's."""
        launcher, self._status = self._launcher, status or self._status
        if status and launcher.is_released(status):
            result = _add_message(final, launcher.describe_departure(status))
            has_data = launcher.machine in status.needed_data_machines
            return _add_failure(result) if has_data else result
        if status and status.appointed_coordinators and status.generation > final.generation:
            return _add_message(final, launcher.describe_unmoved_data("a new launch has begun"))
        if not self._has_expired(now, bool(status and _is_evacuating(status)), may_reset=True):
            return None
        if not (status and status.has_quorum):
            return _add_message(final, launcher.describe_unmoved_data("the job has no quorum"))
        return _add_failure(_add_message(final, launcher.describe_unmoved_data(status.drain_error)))

    def _has_expired(self, now: float, is_advancing: bool, may_reset: bool) -> bool:
        elapsed_seconds, self._poll_time = now - self._poll_time, now
        if not is_advancing:
            self._idle_seconds += elapsed_seconds
        elif may_reset:
            self._idle_seconds = 0.0
        return self._idle_seconds > self._timeout


def choose_status(polled: JobStatus | None, relayed: JobStatus | None) -> JobStatus | None:
    """Only a standby answers a poll in time if the leader is slow. The relay still hears that."""
    if polled and relayed and polled.is_leader:
        return max(polled, relayed, key=lambda status: (status.generation, status.record_sequence))
    return relayed or polled


def _is_evacuating(status: JobStatus) -> bool:
    """The leader's wait for further notices ends by itself, and may be as long as the timeout."""
    return status.is_evacuating or status.has_recent_notice


def _add_message(status: JobStatus, message: str) -> JobStatus:
    return replace(status, message="; ".join(filter(None, (status.message, message))))


def _add_failure(final: JobStatus) -> JobStatus:
    """A command that leaves with needed data must not exit 0."""
    if final.state != "finished":
        return final
    return replace(final, state="stopped", message=f"the job stays finished, but {final.message}")
