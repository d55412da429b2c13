"""The simulated counterpart of a launcher after SIGTERM. Notice makes the decisions."""

from collections.abc import Callable
from pathlib import Path

from stepmark.launch import notice
from stepmark.launch.launcher import retain_progress
from stepmark.protocol.control import FINAL_STATES, JobStatus
from stepmark.relay.messages import LauncherPoll
from tests.simulation.event_loop import Host, Process

LEADER_WAIT_SECONDS = 1.0
"""A poll that another coordinator has answered waits this long for the leader."""
REPLY_TIMEOUT_SECONDS = 3.0


def fetch_relayed_status(cluster, host: Host) -> JobStatus | None:
    """From its first poll on, the relay asks the leader for statuses."""
    if not (relay := host.relay):
        return None
    poll = LauncherPoll(cluster.checker.newest.job_id, host.notice)
    return relay.answer_poll(poll).status


class SignalledCommand(Process):
    """handle_exit gets the command and its result, which is None after SIGKILL at the deadline."""

    def __init__(
        self,
        cluster,
        host: Host,
        seconds: float,
        handle_exit: Callable[["SignalledCommand", JobStatus | None], None],
    ) -> None:
        super().__init__(cluster.loop, host)
        self.start_time = cluster.loop.now
        self.deadline = self.start_time + seconds
        self.status: JobStatus | None = None
        """The last one."""
        self._cluster = cluster
        self._handle_exit = handle_exit
        launch_id = next(iter(host.processes.values())).info.launch_id
        self._launcher = notice.Launcher(host.name, launch_id, Path("/", host.name))
        host.notice = self._launcher.create_stop_command()
        self._notice = notice.Notice(
            self.read_clock(), self._launcher, cluster.config.failure_timeout
        )
        self._final = None if host.has_target else self._poll_status()
        self.call_later(seconds, self._exit, None)
        self.call_later(
            0.0, self.call_periodically, 2 * cluster.config.heartbeat_seconds, self._poll
        )

    def _poll_status(self) -> JobStatus | None:
        cluster, network = self._cluster, self._cluster.network
        if relayed := fetch_relayed_status(cluster, self.host):
            return notice.choose_status(None, relayed)
        nodes = [
            node
            for node in cluster.list_nodes("coordinator")
            if network.can_connect(self.host, node.host)
        ]
        for node in nodes:  # A reply of the handshake precedes the request.
            node.call_later(0.001 + network.get_delay(node), node.receive, None, self.host.notice)
        nodes = [node for node in nodes if node.is_running]
        first_delay = min(map(network.get_delay, nodes), default=0.0)
        timeout = min(REPLY_TIMEOUT_SECONDS, first_delay + LEADER_WAIT_SECONDS)
        polled = max(
            (node.get_status() for node in nodes if network.get_delay(node) < timeout),
            key=lambda status: (status.is_leader, status.generation, status.state in FINAL_STATES),
            default=None,
        )
        return notice.choose_status(polled, fetch_relayed_status(cluster, self.host))

    def _poll(self) -> None:
        status = self._poll_status()
        if result := self._decide_exit(status):
            self._exit(result)

    def _decide_exit(self, status: JobStatus | None) -> JobStatus | None:
        now, launcher = self.read_clock(), self._launcher
        if not self.host.has_target:
            self.status = status or self.status
            final = self._final or JobStatus(state="finished")
            return self._notice.check_served_job(now, status, final)
        status = status and retain_progress(self.status, status)
        self.status = status or self.status
        if result := self._notice.check_running_job(now, status):
            return result
        if status and launcher.has_left(status):
            return JobStatus(state="stopped", message=launcher.describe_departure(status))
        return launcher.add_needs(status) if status and status.state in FINAL_STATES else None

    def _exit(self, result: JobStatus | None) -> None:
        self.kill()
        self._handle_exit(self, result)
