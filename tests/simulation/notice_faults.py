"""SIGTERM to several machines, whose disks are deleted as soon as their launchers exit."""

import random
from collections.abc import Callable
from dataclasses import replace

from stepmark.protocol.control import Command, JobStatus
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.event_loop import Host

NOTICE_SECONDS = 30.0
POLL_SECONDS = 0.1


def create_notice(host: Host) -> Command:
    launch_id = next(iter(host.processes.values())).info.launch_id
    return Command("drain", machine=host.name, is_forced=True, launch_id=launch_id)


def send_notice(
    cluster: Cluster,
    host: Host,
    seconds: float = NOTICE_SECONDS,
    reclaim_host: Callable[[Host], None] | None = None,
) -> None:
    """Model the launcher of host after SIGTERM. SIGKILL follows after seconds.

    Then reclaim_host is called, which by default destroys the machine.
    """
    deadline, notice = cluster.loop.now + seconds, create_notice(host)
    cluster.log_event("faults", "notice", host=host.name)

    def may_exit(status: JobStatus) -> bool:
        if not host.has_target:
            return (host.name, notice.launch_id) in status.released_launchers
        return host.name in status.drained + status.needed_machines

    def has_job_ended() -> bool:
        record = cluster.checker.newest
        is_archived = record.archive.is_final or not cluster.config.archive_destination
        return bool(host.has_target and record.outcome and is_archived)

    def poll_status() -> None:
        has_exited = has_job_ended() or any(map(may_exit, cluster.list_statuses()))
        if has_exited or cluster.loop.now >= deadline:
            cluster.log_event("faults", "reclaimed", host=host.name, has_exited=has_exited)
            for node in list(host.processes.values()):
                cluster.crash_node(node)
            (reclaim_host or cluster.destroy_host)(host)
        else:
            cluster.send_command(notice)
            cluster.loop.schedule(POLL_SECONDS, None, poll_status)

    poll_status()


def draw_notice_settings(settings: Settings, rng: random.Random) -> Settings:
    machine_count = rng.randint(5, 12)
    workers = rng.randint(2, min(6, machine_count))
    return replace(
        settings,
        workers=workers,
        spares=rng.choice((0, machine_count - workers)),
        storage_nodes=machine_count,
        colocated=True,
        step_count=rng.randint(20, 60),
        setup_seconds=rng.choice((0.0, 0.0, 3.0, 40.0)),
        has_common_content=rng.random() < 0.3,
    )


class NoticeFaults:
    """At least three machines remain. Processes may crash, and the operator may stop the job."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self._cluster = cluster
        self._rng = rng
        self._hosts = rng.sample(cluster.hosts, rng.randint(1, len(cluster.hosts) - 3))
        start_time = cluster.settings.setup_seconds + rng.uniform(3, 8)
        spread_seconds = rng.choice((0.0, 0.3, 3.0))
        for host in self._hosts:
            self._call_later(start_time + rng.uniform(0, spread_seconds), self._signal_host, host)
        for _ in range(rng.randint(0, 3)):
            self._call_later(start_time + rng.uniform(-1, 3), self._crash_process)
        if rng.random() < 0.2:
            self._call_later(start_time, cluster.send_command, Command("stop"))
        self._call_later(start_time + 3, self._replace_hosts)

    def _signal_host(self, host: Host) -> None:
        """A notice moves nothing once the outcome is proposed."""
        leader = self._cluster.find_leader()
        if self._cluster.checker.newest.outcome or (leader and leader.machine.leader._outcome):
            self._hosts.remove(host)
        else:
            send_notice(self._cluster, host)

    def _crash_process(self) -> None:
        cluster = self._cluster
        nodes = self._rng.choice(([cluster.find_leader()], cluster.list_nodes("agent")))
        if node := self._rng.choice(nodes or [None]):
            cluster.crash_node(node)
            self._call_later(0.2, cluster.start, node.host)

    def _replace_hosts(self) -> None:
        cluster = self._cluster
        self._call_later(0.5, self._replace_hosts)
        if any(host in cluster.hosts for host in self._hosts):
            return
        cluster.add_hosts([host.roles for host in self._hosts])
        self._hosts = []
        outcome = cluster.checker.newest.outcome
        if outcome and outcome.state == "stopped" and cluster.launch_id in outcome.launch_ids:
            cluster.log_event("operator", "relaunch")
            cluster.relaunch_job()

    def _call_later(self, delay: float, callback, *args: object) -> None:
        self._cluster.loop.schedule(delay, None, callback, *args)
