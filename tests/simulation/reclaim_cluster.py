"""A fleet with real bandwidth and timeouts, of which some machines are reclaimed after a notice."""

import random
from dataclasses import replace

from stepmark.launch.launcher import LINGER_SECONDS, RELEASE_ANNOUNCEMENT_SECONDS
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, JobStatus
from stepmark.quorum.record import ControlRecord
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.cluster import Settings
from tests.simulation.event_loop import Host
from tests.simulation.links import PART_BYTES
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.notice_checker import NoticeChecker
from tests.simulation.packing_model import add_random_packing
from tests.simulation.signalled_command import SignalledCommand, fetch_relayed_status
from tests.simulation.tolerance import can_lose_fragments, keeps_quorum
from tests.simulation.violations import require

PHASES = ("steps", "upload", "setup", "recovery", "resize", "wait", "end", "serving")
FAULT_KINDS = ("crash_agent", "crash_leader", "lose_other_host", "fill_disk", "cut_off_host")
MACHINE_ROLES = ("storage", "agent")
UNLIMITED_NOTICE_SECONDS = 1200.0
"""Every command exits by itself within this time."""
TIMEOUT_SECONDS = 900.0
SHORT_STEP_COUNT = 15


class LargeJobConfig(JobConfig, frozen=True):
    """It has the heartbeats of a job with 500 ranks, and so a quarter of the events."""

    @property
    def heartbeat_seconds(self) -> float:
        return self.retry_seconds


def create_settings(machine_count: int, workers: int, part_seconds: float, **fields) -> Settings:
    """A link sends one part in part_seconds. The failure timeout is the product's default."""
    options = {"failure_timeout": 5.0, "checkpoint_steps": None, "checkpoint_seconds": 600.0}
    defaults = {"step_count": 3000, "step_seconds": 2.0, "has_deltas": False, "coordinators": 3}
    return Settings(
        workers=workers,
        spares=machine_count - workers,
        storage_nodes=machine_count,
        colocated=True,
        link_bytes_per_second=PART_BYTES / part_seconds,
        **defaults | fields | {"options": options | fields.get("options", {})},
    )


class ReclaimCluster(MovingCluster):
    """A host is destroyed when its signalled command exits, or at the notice's deadline."""

    def __init__(self, settings: Settings, seed: int = 0) -> None:
        super().__init__(settings, seed)
        self.notices = NoticeChecker(self)
        self.is_overloaded = False

    def observe_commit(self, record: ControlRecord) -> None:
        super().observe_commit(record)
        self.notices.observe_commit(record)
        for host in self.hosts:
            fetch_relayed_status(self, host)

    def commit_checkpoint(self) -> None:
        step = min(self.get_committed_step() + 1, self.settings.step_count)
        self.send_command(Command("checkpoint", step))
        self.run_until(lambda: self.get_committed_step() >= step, TIMEOUT_SECONDS)

    def signal_host(self, host: Host, seconds: float = UNLIMITED_NOTICE_SECONDS) -> None:
        self.log_event("faults", "notice", host=host.name, seconds=seconds)
        self.notices.observe_notice(SignalledCommand(self, host, seconds, self._handle_exit))

    def overload_coordinator(self, node, pause_seconds: float) -> None:
        """It runs for one second between its pauses, while is_overloaded is set."""

        def pause_node() -> None:
            if self.is_overloaded and node.is_alive:
                node.pause()
                self.loop.schedule(pause_seconds, None, node.resume)
                self.loop.schedule(pause_seconds + 1.0, None, pause_node)

        self.log_event("faults", "overload", process=node.info.name, pause_seconds=pause_seconds)
        self.is_overloaded, self.notices.pause_seconds = True, pause_seconds
        pause_node()

    def lose_host(self, host: Host) -> None:
        self.log_event("faults", "host_destroyed", host=host.name)
        self.notices.observe_loss(host)
        self.destroy_host(host)
        self.notices.observe_fault()

    def restart_job(self, **options: object) -> None:
        self.run_for(1.0)
        self.shut_down()
        self.relaunch_job(**options)

    def serve_job(self, **options: object) -> None:
        for host in self.hosts:
            host.has_target = False
        self.restart_job(**options)

    def wait_for_commands(self) -> None:
        """Return early if the job is lost."""
        commands = self.notices.commands
        while any(c.host in self.hosts for c in commands) and self.notices.is_resumable():
            self.run_for(0.1)

    def _has_ended(self) -> bool:
        record = self.checker.newest
        return bool(
            record.outcome and (record.archive.is_final or not self.config.archive_destination)
        )

    def _handle_exit(self, command: SignalledCommand, result: JobStatus | None) -> None:
        """As in the launcher, a coordinator outlasts the job so that the others hear of its end."""
        host, end_time = command.host, self.loop.now
        if result and "coordinator" in host.processes and self._has_ended():
            end_time += LINGER_SECONDS if host.has_target else RELEASE_ANNOUNCEMENT_SECONDS

        def exit_when_heard() -> None:
            is_awaited = any(other.is_alive for other in self.notices.commands)
            if is_awaited and self.loop.now < min(end_time, command.deadline):
                self.loop.schedule(0.2, None, exit_when_heard)
            else:
                self._reclaim_host(command, result)

        exit_when_heard()

    def _reclaim_host(self, command: SignalledCommand, result: JobStatus | None) -> None:
        host, message = command.host, result and result.message
        self.log_event("faults", "reclaimed", host=host.name, message=message)
        is_endless = (
            not result and self.loop.now - command.start_time >= UNLIMITED_NOTICE_SECONDS - 1
        )
        require(not is_endless, "notice_wait", f"{host.name} has not exited: {command.status}")
        self.notices.observe_exit(command, result)
        for node in list(host.processes.values()) if result else ():
            self.crash_node(node)
        self.destroy_host(host)


class RandomReclaim(ReclaimCluster):
    """run_to_end leads the job into a phase, signals machines among other faults, and resumes."""

    def __init__(self, seed: int) -> None:
        self._choices = rng = random.Random(seed)
        self.phase = PHASES[seed % len(PHASES)]
        count = rng.randint(5, 12)
        workers = count if self.phase == "wait" else rng.randint(2, count)
        options = {
            "checkpoint_seconds": rng.choice((30.0, 600.0)),
            "snapshot_seconds": rng.choice((None, 5.0)),
            "upload_bytes_per_second": rng.choice((None, None, None, PART_BYTES / 40)),
            "archive_destination": ARCHIVE_URL if rng.random() < 0.2 else None,
        }
        settings = create_settings(
            count,
            workers,
            rng.choice((0.5, 2.0, 5.0, 10.0)),
            step_count=SHORT_STEP_COUNT if self.phase in ("end", "serving") else 3000,
            has_common_content=rng.random() < 0.2,
            options=options,
            config_type=JobConfig if seed % 10 == 0 else LargeJobConfig,
        )
        super().__init__(settings, seed)
        if self.phase not in ("wait", "resize") and rng.random() < 0.6:
            add_random_packing(self, rng)

    def run_to_end(self, timeout: float = 0.0) -> None:
        rng = self._choices
        self.run_until(lambda: self.list_events("running"), TIMEOUT_SECONDS)
        for _ in range(rng.randint(1, 2)):
            self.commit_checkpoint()
        if rng.random() < 0.3:
            self.send_command(Command("pin", self.get_committed_step(), edit_id=1))
        if rng.random() < 0.3 and self.phase != "wait":
            self.add_hosts([MACHINE_ROLES] * rng.randint(1, 3))
        self.run_for(rng.uniform(1, 8))
        for host in rng.sample(self.hosts, rng.choice((0, 0, 1, 2))):
            self.links.rates[host] = self.links.bytes_per_second / rng.choice((2, 4))
        if self.phase in ("setup", "resize") or rng.random() < 0.2:
            self.settings = replace(self.settings, setup_seconds=rng.choice((20.0, 90.0)))
        if self.settings.step_count > SHORT_STEP_COUNT and rng.random() < 0.15:
            self.settings = replace(self.settings, step_seconds=15.0)
        self._enter_phase()
        self.log_event("faults", "phase", phase=self.phase)
        if (leader := self.find_leader()) and rng.random() < 0.3:
            self.network.coordinator_delays[leader.host] = rng.choice((0.3, 1.2, 1.8))
        elif leader and rng.random() < 0.2:
            self.overload_coordinator(leader, rng.choice((1.5, 3.0)))
        self._inject_faults()
        self.wait_for_commands()
        if self.notices.is_resumable():
            self._resume_job()
        else:
            self.log_event("simulator", "short_notice_loss")

    def _enter_phase(self) -> None:
        rng, settings = self._choices, self.settings
        part_seconds = PART_BYTES / settings.link_bytes_per_second
        if self.phase == "upload":
            self.send_command(Command("checkpoint", self.get_committed_step() + 1))
            self.run_for(rng.uniform(2, 5 + 2 * part_seconds))
        elif self.phase in ("setup", "recovery"):
            agents = [
                node for node in self.list_nodes("agent") if node.machine.directive.assignment
            ]
            rng.choice(agents).kill_worker()
            self.run_for(rng.uniform(0, 15 if self.phase == "setup" else 1 + 2 * part_seconds))
        elif self.phase == "resize":
            self.send_command(Command("stop"))
            self.run_until(self._has_ended, TIMEOUT_SECONDS)
            counts = set(range(1, len(self.hosts))) - {settings.workers}
            self.checker.permitted_counts = {count := rng.choice(sorted(counts))}
            self.restart_job(workers=count, allowed_changes=("workers",))
            self.run_for(rng.uniform(8, settings.setup_seconds + 3 * part_seconds))
        elif self.phase == "wait" and rng.random() < 0.5:
            for host in self.hosts:
                host.runs_workers = False
            self.restart_job()
            self.run_for(rng.uniform(8, 20))
        elif self.phase == "wait":
            self.lose_host(rng.choice(self.hosts))
            self.run_for(rng.uniform(6, 30))
        elif self.phase == "end":
            step = rng.randint(settings.step_count - 3, settings.step_count)
            while not any(status.step >= step for status in self.list_statuses()):
                self.run_for(1.0)
            self.run_for(rng.uniform(0, 2 * part_seconds))
        elif self.phase == "serving":
            self.run_until(self._has_ended, TIMEOUT_SECONDS)
            self.serve_job()
            self.run_for(15.0)

    def _inject_faults(self) -> None:
        """At least two machines remain."""
        rng = self._choices
        hosts = rng.sample(self.hosts, rng.randint(1, len(self.hosts) - 2))
        seconds = rng.choice((30.0, 120.0, 120.0, UNLIMITED_NOTICE_SECONDS))
        spread_seconds = rng.choice((0.0, 0.0, 0.3, 3.0, 15.0))
        faults = [(rng.uniform(0, spread_seconds), self._send_notice, (h, seconds)) for h in hosts]
        for _ in range(rng.choice((0, 0, 1, 2))):
            faults.append((rng.uniform(0, 15), getattr(self, rng.choice(FAULT_KINDS)), (hosts,)))
        start_time = self.loop.now
        for delay, fault, arguments in sorted(faults, key=lambda entry: entry[0]):
            self.run_for(start_time + delay - self.loop.now)
            if self.notices.is_resumable():
                fault(*arguments)

    def _send_notice(self, host: Host, seconds: float) -> None:
        """The commands of a job that has stopped have exited."""
        if not (host.has_target and self._has_ended()):
            self.signal_host(host, seconds)

    def crash_agent(self, _signalled: list[Host]) -> None:
        self._crash_process(self._choices.choice(self.list_nodes("agent")))

    def crash_leader(self, _signalled: list[Host]) -> None:
        if leader := self.find_leader():
            self._crash_process(leader)

    def _crash_process(self, node) -> None:
        self.log_event("faults", "crash", process=node.info.name)
        self.crash_node(node)
        self.loop.schedule(0.5, None, self.start, node.host)
        self.notices.observe_fault()

    def lose_other_host(self, signalled: list[Host]) -> None:
        """The job would survive this loss if no machine had been signalled."""
        others = [host for host in self.hosts if host not in signalled]
        host = self._choices.choice(others)
        disk = host.disk
        if (
            len(others) > 3
            and keeps_quorum(self, disk, False)
            and can_lose_fragments(self, disk, disk.fragments)
        ):
            self.lose_host(host)

    def fill_disk(self, signalled: list[Host]) -> None:
        others = [host for host in self.hosts if host not in signalled and not host.disk.is_full]
        if len(others) > self.checker.newest.membership.parity_count + 2:
            (host := self._choices.choice(others)).disk.is_full = True
            self.log_event("faults", "disk_full", host=host.name)
            self.notices.observe_fault()

    def cut_off_host(self, _signalled: list[Host]) -> None:
        """It returns before a signalled command gives up."""
        host, seconds = self._choices.choice(self.hosts), self._choices.uniform(1, 8)
        self.log_event("faults", "partition", host=host.name, seconds=seconds)
        pairs = self.partition_network([host])
        self.loop.schedule(seconds, None, self.network.partitions.remove, pairs)
        self.notices.observe_partition(seconds)

    def _resume_job(self) -> None:
        """A finished job must be served after a restart. Any other must commit again."""
        self.network.coordinator_delays.clear()
        self.is_overloaded = False
        for host in self.hosts:
            host.disk.is_full = False
        self.log_event("operator", "resume")
        messages = [event["message"] for event in self.list_events("reclaimed")]
        has_lost_votes = any(message is None or "keep /" in message for message in messages)
        has_lost_votes |= bool(self.list_events("host_destroyed")) or self.notices.is_notice_late()
        step, end_time = self.get_committed_step(), self.loop.now + TIMEOUT_SECONDS
        if not self.checker.newest.finished:
            count = max(self.settings.storage_nodes, self.config.workers)
            missing_count = count - sum(host.runs_workers for host in self.hosts)
            self.add_hosts([MACHINE_ROLES] * missing_count)
        is_served = False
        while not self._has_resumed(step, is_served):
            statuses = {(status.state, status.message) for status in self.list_statuses()}
            require(self.loop.now < end_time, "liveness", f"no resume: {sorted(statuses)}")
            if self.checker.newest.finished and not is_served:
                is_served = True
                self.serve_job(accept_bare_majority=has_lost_votes)
            elif (
                self._has_ended()
                and self.launch_id in self.checker.newest.outcome.launch_ids
                and not is_served
            ):
                self.restart_job(accept_bare_majority=has_lost_votes)
            self.send_command(Command("checkpoint", step + 1))
            self.run_for(2.0)

    def _has_resumed(self, step: int, is_served: bool) -> bool:
        if self.checker.newest.finished:
            statuses = self.list_statuses()
            return is_served and any(s.state == "finished" and s.has_quorum for s in statuses)
        return self.get_committed_step() > step and not self.checker.newest.outcome
