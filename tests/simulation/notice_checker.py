"""Checks the promises of notices against the disks. It shares no decision with the leader."""

import math
from collections.abc import Collection, Iterable

from stepmark.protocol.config import ABSENCE_TIMEOUTS, MINIMUM_VOTERS
from stepmark.protocol.control import JobStatus
from stepmark.quorum.record import ControlRecord, StoredObject
from tests.simulation.event_loop import Host
from tests.simulation.links import get_transfer_bytes
from tests.simulation.signalled_command import SignalledCommand
from tests.simulation.violations import require

POLL_SECONDS = 0.5
DELIVERY_SECONDS = 1.0
"""Until the leader knows of a notice, apart from the delay of its own messages."""
TRANSFER_FACTOR = 2
SLACK_TIMEOUTS = 2
SLACK_ROUND_TRIPS = 12
"""A notice suffices if it lasts for TRANSFER_FACTOR transfers of the needed objects, and for
these failure timeouts and round trips to the leader."""
DETECTION_TIMEOUTS = 4
"""Until the leader has given up on a silent machine, or has been replaced."""
IDLE_TIMEOUTS = 4
"""A command may wait this long while no byte moves and the leader gives no reason."""
HELD_STEP_COUNT = 3
"""It also waits for the steps that precede a held checkpoint."""


def list_checkpoint_objects(record: ControlRecord) -> list[StoredObject]:
    return record.checkpoints[-1].list_objects() if record.checkpoints else []


def list_resume_objects(record: ControlRecord) -> list[StoredObject]:
    return [*list_checkpoint_objects(record), *record.iterate_output_objects()]


def count_spare_fragments(objects: Iterable[StoredObject], absent: Collection[int]) -> float:
    """It is negative if an object is unreadable without the storage nodes in absent."""
    counts = (sum(node not in absent for node in s.holders) - s.data_count for s in objects)
    return min(counts, default=math.inf)


class NoticeChecker:
    """Each host is one failure domain, and its disk is intact until the host is destroyed."""

    def __init__(self, cluster) -> None:
        self.commands: list[SignalledCommand] = []
        self.pause_seconds = 0.0
        """Of each pause of an overloaded leader."""
        self._safe_time = 0.0
        """From then on, the job must survive the loss of all signalled machines."""
        self._fault: tuple[float, float] | None = None
        """The time of the last fault, and its transfer time, while the job would not survive."""
        self._end_time = self._partition_start = math.inf
        self._partition_end = 0.0
        self._is_alone_after_end = False
        self._cluster = cluster
        self._record: ControlRecord | None = None
        self._notice_times: dict[int, float] = {}
        self._loss_times: dict[int, float] = {}
        """Both by node id."""
        self._poll()

    def list_leaving_nodes(self) -> set[int]:
        return {*self._notice_times, *self._loss_times}

    def is_resumable(self, absent: Collection[int] | None = None) -> bool:
        """By default, only the destroyed hosts are absent."""
        record, absent = self._record, self._loss_times if absent is None else absent
        has_majority = all(
            2 * sum(voter not in absent for voter in voters) > len(voters)
            for voters, _ in record.list_electorates()
        )
        return has_majority and count_spare_fragments(list_resume_objects(record), absent) >= 0

    def observe_notice(self, command: SignalledCommand) -> None:
        self.commands.append(command)
        is_alone = sum(each.is_alive for each in self.commands) == 1
        self._is_alone_after_end = is_alone and self._record.outcome is not None
        self._notice_times[command.host.disk.state.node_id] = self._cluster.loop.now
        has_loss = not self._loss_times.keys().isdisjoint(self._record.voters)
        spread_timeouts = 1 if has_loss else ABSENCE_TIMEOUTS
        self.observe_fault(spread_timeouts * self._leaves_two_machines())

    def observe_partition(self, seconds: float) -> None:
        self._partition_start = min(self._partition_start, self._cluster.loop.now)
        self._partition_end = max(self._partition_end, self._cluster.loop.now + seconds)
        self._cluster.loop.schedule(seconds, None, self.observe_fault)
        self.observe_fault()

    def observe_loss(self, host: Host) -> None:
        self._loss_times[host.disk.state.node_id] = self._cluster.loop.now

    def observe_fault(self, detection_timeouts: int = DETECTION_TIMEOUTS) -> None:
        """A fault may undo the transfers so far."""
        cluster = self._cluster
        seconds = (detection_timeouts + SLACK_TIMEOUTS) * cluster.config.failure_timeout
        now, transfer_seconds = cluster.loop.now, self._estimate_transfer_seconds()
        seconds += SLACK_ROUND_TRIPS * self._get_leader_delay()
        self._fault = now, transfer_seconds
        self._safe_time = max(self._safe_time, now + seconds + TRANSFER_FACTOR * transfer_seconds)

    def _estimate_transfer_seconds(self) -> float:
        """Return the time in which the remaining links can read and store the needed objects."""
        cluster, absent = self._cluster, self.list_leaving_nodes()
        objects = [
            s for s in list_resume_objects(self._record) if count_spare_fragments([s], absent) < 0
        ]
        hosts = [h for h in cluster.hosts if not (h.disk.state.node_id in absent or h.disk.is_full)]
        parity_count = self._record.membership.parity_count
        expansion = len(hosts) / max(1, len(hosts) - parity_count)
        sizes = [get_transfer_bytes(stored.key, stored.size) for stored in objects]
        agent_count = max(1, sum("agent" in host.roles for host in hosts))
        size = max(sizes, default=0)
        rounds = math.ceil(sum(sizes) / size / agent_count) if size else 0
        return rounds * size * (1 + expansion) / min(map(cluster.links.get_rate, cluster.hosts))

    def observe_commit(self, record: ControlRecord) -> None:
        """A notice must never be worse than a kill, which would have prevented this commit."""
        previous = self._record
        if previous and record.version <= previous.version:
            return
        self._record = record
        is_archived = record.archive.is_final or not self._cluster.config.archive_destination
        has_ended = record.outcome and is_archived
        self._end_time = min(self._end_time, self._cluster.loop.now) if has_ended else math.inf
        if not (previous and self._notice_times):
            return
        absent = self._list_known_absences(self._cluster.loop.now - self._get_leader_delay())
        added = absent.intersection(record.membership.next_voters).difference(
            previous.voters, previous.membership.next_voters
        )
        is_excused = len(set(record.membership.next_voters) - absent) < MINIMUM_VOTERS
        require(not added or is_excused, "notice_commit", "a leaving machine has got a vote")
        for name, list_objects in (
            ("checkpoint", list_checkpoint_objects),
            ("output", lambda each: list(each.iterate_output_objects())),
        ):
            old_objects = list_objects(previous)
            old_keys = {stored.key for stored in old_objects}
            for stored in (s for s in list_objects(record) if s.key not in old_keys):
                absent = self._list_known_absences(
                    self._cluster.checker.get_proposal_time(stored.key)
                )
                is_exposed = count_spare_fragments([stored], absent) < 0
                require(
                    not is_exposed or count_spare_fragments(old_objects, absent) < 0,
                    "notice_commit",
                    f"the {name} was readable without the leaving machines until {stored.key}",
                )

    def observe_exit(self, command: SignalledCommand, result: JobStatus | None) -> None:
        """Call it before the host is destroyed. result is None at the deadline."""
        cluster, name = self._cluster, command.host.name
        was_resumable = self.is_resumable()
        self.observe_loss(command.host)
        if not (result and was_resumable) or self.is_resumable() or self.is_notice_late():
            return
        sending_time = self.commands[-1].start_time - self._get_leader_delay()
        absent = {node for node, time in self._loss_times.items() if time <= sending_time}
        absent.update(self._notice_times, self._list_known_absences(cluster.loop.now))
        if self.is_resumable(absent):
            return  # The cause is a loss after the last notice that the leader has yet to see.
        has_warned = f"keep /{name}" in result.message
        require(has_warned, "notice_exit", f"{name} is needed, and said '{result.message}'")
        if self._is_known_issue():
            cluster.log_event("checker", "known_loss")
            return
        idle_seconds = cluster.loop.now - cluster.links.progress_times.get("rewrite", 0.0)
        is_idle = idle_seconds > cluster.config.failure_timeout
        require(is_idle, "notice_exit", f"{name} exited while its data moved: {result.message}")
        is_short = any(c.deadline <= cluster.loop.now for c in self.commands)
        require(is_short, "notice_deadline", f"{name} gave up: {result.message}")

    def is_notice_late(self) -> bool:
        """Whether the leader had proposed the job's end by then, so that the receivers exit too."""
        if not self.commands:
            return True
        last = self.commands[-1]
        delivery_time = last.start_time + DELIVERY_SECONDS + 2 * self._get_leader_delay()
        return last.host.has_target and self._end_time < delivery_time

    def _leaves_two_machines(self) -> bool:
        node_ids = {host.disk.state.node_id for host in self._cluster.hosts}
        return len(node_ids - self.list_leaving_nodes()) < MINIMUM_VOTERS

    def _is_known_issue(self) -> bool:
        """A job that has ended moves nothing to only two machines for a single command."""
        return self._is_alone_after_end and self._leaves_two_machines()

    def _get_leader_delay(self) -> float:
        return max((self.pause_seconds, *self._cluster.network.coordinator_delays.values()))

    def _list_known_absences(self, time: float) -> set[int]:
        """A notice that was sent during a partition may arrive only after it."""
        notice_time = time - DELIVERY_SECONDS - self._get_leader_delay()
        if self._partition_end > notice_time:
            notice_time = min(notice_time, self._partition_start - DELIVERY_SECONDS)
        # A leader counts silence only while it runs.
        loss_time = notice_time - (1 + self.pause_seconds) * self._cluster.config.failure_timeout
        return {
            *(node for node, start_time in self._notice_times.items() if start_time < notice_time),
            *(node for node, start_time in self._loss_times.items() if start_time < loss_time),
        }

    def _poll(self) -> None:
        cluster = self._cluster
        cluster.loop.schedule(POLL_SECONDS, None, self._poll)
        if not (self.is_notice_late() or self._is_known_issue()) and self.is_resumable():
            self._check_deadline()
        leader = cluster.find_leader()
        if not (leader and leader.is_running and self.list_leaving_nodes()):
            return
        if (status := leader.get_status()).has_quorum:
            self._check_redundancy(status, leader.machine.leader.record)
        for command in self.commands:
            if command.is_alive:
                self._check_wait(command, status)

    def _check_deadline(self) -> None:
        now, is_safe = self._cluster.loop.now, self.is_resumable(self.list_leaving_nodes())
        if is_safe and self._fault:
            (fault_time, transfer_seconds), self._fault = self._fault, None
            seconds, limit = now - fault_time, self._safe_time - fault_time
            self._cluster.log_event(
                "checker", "safe", seconds=seconds, transfer_seconds=transfer_seconds, limit=limit
            )
        message = "a notice that suffices for the transfer would have lost the job"
        require(is_safe or now < self._safe_time, "notice_deadline", message)

    def _check_redundancy(self, status: JobStatus, record: ControlRecord) -> None:
        absent = self._list_known_absences(self._cluster.loop.now)
        for name, objects in (
            ("redundancy", record.iterate_objects()),
            ("newest_redundancy", list_resume_objects(record)),
        ):
            shown, actual = getattr(status, name), count_spare_fragments(objects, absent)
            is_true = shown is None or shown <= max(-1, actual)
            require(is_true, "notice_status", f"{name} is {actual}, and the status shows {shown}")

    def _check_wait(self, command: SignalledCommand, status: JobStatus) -> None:
        cluster = self._cluster
        start_time = max(command.start_time, *cluster.links.progress_times.values(), 0.0)
        timeout = IDLE_TIMEOUTS * cluster.config.failure_timeout
        timeout += SLACK_ROUND_TRIPS * self._get_leader_delay()
        timeout += HELD_STEP_COUNT * 1.5 * cluster.settings.step_seconds
        require(
            cluster.loop.now - start_time < timeout or status.message or status.drain_error,
            "notice_wait",
            f"{command.host.name} waits without a reason while the job is {status.state}",
        )
