"""Draws a cluster and a fault schedule from a seed, and runs the job through it."""

import itertools
import random
from collections.abc import Callable
from dataclasses import replace

from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.control import Command
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.quorum.messages import ConfirmFragments, RecordContent, WriteRecord
from stepmark.quorum.record import has_majority
from tests.simulation.adoption_faults import AdoptionFaults, draw_adoption_settings
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.checker import require
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.disk_faults import DiskFaults
from tests.simulation.domain_faults import DOMAIN_SIZES, DomainFaults
from tests.simulation.event_loop import Disk, Host
from tests.simulation.fleet_faults import FleetFaults, draw_fleet_without_spares
from tests.simulation.late_damage import LateDamage
from tests.simulation.loss_faults import LossFaults, draw_fleet
from tests.simulation.machine_faults import MachineFaults, adapt_settings
from tests.simulation.manifest_faults import ManifestFaults
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.notice_faults import NoticeFaults, draw_notice_settings
from tests.simulation.packing_model import add_random_packing
from tests.simulation.reclaim_cluster import RandomReclaim
from tests.simulation.replacement_faults import ReplacementFaults, draw_replacement_settings
from tests.simulation.resize_faults import ResizingOperator, draw_resize_settings
from tests.simulation.tolerance import (
    can_lose_fragments,
    can_lose_manifests,
    exceeds_voter_redundancy,
    keeps_quorum,
)

FAULT_SECONDS = 10.0
FIRST_TWO_LEVEL_SEED = 1_000_000
"""From this seed on, jobs take local snapshots, and some make a trial restore."""
MOVING_SEEDS = range(5_000_000, 6_000_000)
"""With these seeds, hosts also change their speeds, so ranks move and spares take fragments."""
SHARING_SEEDS = range(7_000_000, 8_000_000)
"""With these seeds, ranks have common content, which is stored once."""
LATE_DAMAGE_SEEDS = range(19_000_000, 20_000_000)
"""With these seeds, buffers and fragments are also damaged between a snapshot and its commit."""
VARIABLE_SEEDS = range(17_000_000, 18_000_000)
"""With these seeds, the loop changes variables that the operator declares once the job fails."""
BAD_MACHINE_SEEDS = range(23_000_000, 24_000_000)
"""These seeds add bad machines, store outages and bursts of failures."""
GATED_SEEDS = range(29_000_000, 30_000_000)
"""With these seeds, the leader permits gated uploads, and places them by receiver weights."""
SLOW_UPLOAD_SEEDS = range(64_000_000, 65_000_000)
"""With these seeds, an upload takes several steps, so local snapshots overlap it."""
ARCHIVE_SEEDS = range(37_000_000, 38_000_000)
"""With these seeds, jobs keep milestones, and archive to a slow store that has outages."""
DISK_FAULT_SEEDS = range(41_000_000, 42_000_000)
"""With these seeds, disks also fail reads, hang and fill up, some or all at once."""
DOMAIN_SEEDS = range(43_000_000, 44_000_000)
"""These seeds add uneven domains, a copied disk, and the losses that the status allows."""
NOTICE_SEEDS = range(71_000_000, 72_000_000)
"""With these seeds, many machines get SIGTERM and lose their disks. No other disk is damaged."""
LOSS_SEEDS = range(83_000_000, 84_000_000)
"""These seeds run on 12 to 32 machines, and destroy several of them together."""
MANIFEST_SEEDS = range(47_000_000, 48_000_000)
"""These seeds also withhold and damage manifest files. The odd ones have uneven domains."""
PACKING_SEEDS = range(73_000_000, 74_000_000)
"""With these seeds, most machines start an extra agent when the job has no spare."""
FLEET_SEEDS = range(79_000_000, 80_000_000)
"""With these seeds, a fleet without spares shrinks by losses and notices, and grows again."""
REPLACEMENT_SEEDS = range(97_000_000, 98_000_000)
"""With these seeds, coordinators move: all are lost at once, and every machine is replaced."""
RESIZE_SEEDS = range(53_000_000, 54_000_000)
"""With these seeds, the operator also resizes the job, rolls it back and repeats stale commands."""
ADOPTION_SEEDS = range(89_000_000, 90_000_000)
"""With these seeds, machines are also lost in the middle of uneven uploads, and of adoptions."""
RECLAIM_SEEDS = range(101_000_000, 102_000_000)
"""These seeds have bandwidth, and notices with deadlines in each phase of a job."""
OPERATOR_DELAY_SECONDS = 2 * FAILURE_TIMEOUT
TRIGGERS = (None, None, WriteRecord, WriteRecord, ConfirmFragments, RecordContent, AgentDirective)
"""A fault starts at once, or just after the next message of one of these types."""


def draw_settings(rng: random.Random) -> Settings:
    settings = Settings(
        workers=rng.randint(1, 4),
        spares=rng.randint(0, 1),
        storage_nodes=rng.choice((3, 3, 4, 5, 5, 6, 7)),
        coordinators=rng.randint(1, 3),
        colocated=rng.random() < 0.5,
        step_count=rng.randint(12, 36),
        step_seconds=rng.choice((0.2, 0.4)),
        upload_seconds=rng.choice((0.005, 0.05, 0.2)),
        segment_bytes=rng.choice((1, 1, 16, 1000)),
        options={
            "checkpoint_steps": rng.choice((1, 1, 2, 5, None)),
            "keep_checkpoints": rng.choice((2, 2, 3)),
            "data_fragments": rng.choice((1, 2, 8)),
        },
        has_deltas=rng.random() < 0.7,
    )
    for _ in range(2):  # Recorded seeds depend on the position of every later draw.
        rng.random()
    return settings


def create_faulty_cluster(seed: int) -> Cluster:
    if seed in RECLAIM_SEEDS:
        return RandomReclaim(seed)
    rng = random.Random(seed)
    settings = draw_settings(rng)
    if seed >= FIRST_TWO_LEVEL_SEED:
        settings.options.update(
            checkpoint_steps=rng.choice((5, 12, 100, None)),
            snapshot_seconds=rng.choice((0.1, 0.5, 1.5)),
            snapshot_buffers=rng.choice((2, 3)),
            trial_restore_seconds=rng.choice((None, 1.0)),
        )
    if seed in MOVING_SEEDS:
        settings.options["speed_sample_seconds"] = 0.05
        settings = replace(
            settings,
            workers=rng.randint(2, 4),
            spares=rng.randint(1, 3),
            step_count=200,
            step_seconds=0.04,
            step_noise=0.03,
        )
    if seed in SHARING_SEEDS:
        settings.options["checkpoint_steps"] = rng.choice((1, 2, 5, 12))
        settings = replace(settings, workers=rng.randint(2, 5), has_common_content=True)
    if seed in VARIABLE_SEEDS:
        settings.options["allowed_changes"] = ("code",)
        settings = replace(settings, has_unsaved_variables=True)
    if seed in BAD_MACHINE_SEEDS:
        settings = adapt_settings(settings, rng)
    if seed in LATE_DAMAGE_SEEDS:
        settings.options.update(checkpoint_steps=rng.choice((1, 2, 5)), trial_restore_seconds=1.0)
    if seed in DISK_FAULT_SEEDS:
        settings.options["checkpoint_steps"] = rng.choice((1, 2, 5, None))
        settings = replace(settings, step_count=rng.randint(24, 60))
    if seed in GATED_SEEDS:
        settings.options["checkpoint_steps"] = rng.choice((1, 2, 5))
        settings = replace(settings, has_gated_uploads=True, upload_seconds=rng.choice((0.05, 0.4)))
    if seed in SLOW_UPLOAD_SEEDS:
        settings.options.update(
            checkpoint_steps=rng.choice((None, None, 7, 25)),
            checkpoint_seconds=rng.choice((None, 1.0, 3.0)),
            snapshot_seconds=rng.choice((0.1, 0.5)),
        )
        settings = replace(
            settings,
            step_count=100,
            step_seconds=0.08,
            upload_seconds=rng.choice((0.3, 0.8)),
            has_common_content=settings.workers > 1 and rng.random() < 0.3,
            has_gated_uploads=rng.random() < 0.5,
        )
    if seed in ARCHIVE_SEEDS:
        settings.options.update(
            archive_destination=rng.choice((ARCHIVE_URL, ARCHIVE_URL, None)),
            archive_seconds=rng.choice((0.1, 3.0)),
            checkpoint_steps=rng.choice((1, 2, 5, None)),
            milestone_steps=rng.choice((1, 3, 7)),
        )
        settings = replace(settings, has_common_content=settings.workers > 1 and rng.random() < 0.3)
    if seed in RESIZE_SEEDS:
        settings = draw_resize_settings(settings, rng)
    if seed in ADOPTION_SEEDS:
        settings = draw_adoption_settings(settings, rng)
    has_domains = seed in DOMAIN_SEEDS or seed in MANIFEST_SEEDS[1::2]
    if seed in MANIFEST_SEEDS:
        settings.options.update(checkpoint_steps=2, milestone_steps=rng.choice((None, 6)))
    if has_domains:
        sizes = rng.choice(DOMAIN_SIZES)
        settings.options["checkpoint_steps"] = rng.choice((1, 2, 5))
        settings = replace(settings, storage_nodes=sum(sizes), step_count=rng.randint(40, 70))
    if seed in NOTICE_SEEDS:
        cluster = Cluster(draw_notice_settings(settings, rng), seed)
        NoticeFaults(cluster, rng)
        if rng.random() < 0.6:
            add_random_packing(cluster, rng)
        return cluster
    if seed in FLEET_SEEDS:
        cluster = MovingCluster(draw_fleet_without_spares(settings, rng), seed)
        FleetFaults(cluster, rng, RandomFaults(cluster, rng).can_lose_disk)
        return cluster
    if seed in REPLACEMENT_SEEDS:
        cluster = MovingCluster(draw_replacement_settings(settings, rng), seed)
        ReplacementFaults(cluster, rng, RandomFaults(cluster, rng).can_lose_disk)
        return cluster
    if seed in LOSS_SEEDS:
        settings, sizes = draw_fleet(settings, rng)
    cluster = Cluster(settings, seed)
    if has_domains:
        domain_faults = DomainFaults(cluster, rng, sizes, FAULT_SECONDS)
    if seed in ARCHIVE_SEEDS or seed in RESIZE_SEEDS:
        add_store_faults(cluster, rng)
    for delay in (0.0, rng.uniform(0, FAULT_SECONDS)) if seed in MOVING_SEEDS else ():
        host = rng.choice(cluster.list_hosts("agent")[: settings.workers])
        cluster.loop.schedule(delay, None, setattr, host, "slowness", rng.uniform(2, 5))
    if seed in MOVING_SEEDS[::2]:
        steal_rng = random.Random(seed)  # The other draws of the seed stay the same.
        for host, delay in itertools.product(cluster.list_hosts("agent"), range(0, 60, 2)):
            cluster.loop.schedule(
                delay, None, setattr, host, "steal_fraction", steal_rng.random() / 3
            )
    if seed in PACKING_SEEDS or seed in ADOPTION_SEEDS[::4]:
        add_random_packing(cluster, rng)
    faults = RandomFaults(cluster, rng)
    if seed in RESIZE_SEEDS:
        faults.resizer = ResizingOperator(cluster, rng, faults)
    if seed in MANIFEST_SEEDS:
        ManifestFaults(cluster, rng, FAULT_SECONDS)
    if has_domains:
        domain_faults.has_old_image = faults.has_old_image
    if seed in LATE_DAMAGE_SEEDS:
        LateDamage(cluster, rng, FAULT_SECONDS, faults.stop_job)
    if seed in BAD_MACHINE_SEEDS:
        MachineFaults(cluster, rng)
    if seed in LOSS_SEEDS:
        LossFaults(cluster, rng, sizes, FAULT_SECONDS, faults.has_old_image)
    if seed in ADOPTION_SEEDS:
        AdoptionFaults(cluster, rng, faults)
    if seed in DISK_FAULT_SEEDS:
        DiskFaults(cluster, rng, FAULT_SECONDS)
    return cluster


def add_store_faults(cluster: Cluster, rng: random.Random) -> None:
    store = cluster.archive_store
    store.get_delay = lambda *_: rng.random() * (3.0 if rng.random() < 0.02 else 0.02)
    for _ in range(rng.randint(0, 3)):
        hosts = rng.choice((cluster.hosts, [rng.choice(cluster.list_hosts("agent"))]))
        start_time = rng.uniform(0, FAULT_SECONDS)
        cluster.loop.schedule(start_time, None, store.outages.append, hosts)
        cluster.loop.schedule(start_time + rng.uniform(0, 6), None, store.outages.remove, hosts)


class RandomFaults:
    """Every fault ends by itself. Each run enables a random subset of the kinds."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.resizer: ResizingOperator | None = None
        self._cluster = cluster
        self._rng = rng
        self._images: dict[int, Disk] = {}
        self._rolled_back: Host | None = None
        self._command: Command | None = None
        self._progress_time = 0.0
        self._end_time = cluster.loop.now + FAULT_SECONDS
        self._may_hang = cluster.settings.workers > 1
        kinds = [getattr(self, name) for name in FAULT_KINDS]
        kinds = rng.sample(kinds, rng.randint(2, len(kinds)))
        for _ in range(rng.randint(4, 20)):
            self._call_later(rng.uniform(0, FAULT_SECONDS), self._schedule_fault, rng.choice(kinds))
        self._run_operator()

    def crash_process(self) -> None:
        if nodes := [*self._cluster.network.nodes_by_id.values(), *self._cluster.list_relays()]:
            node = self._rng.choice(nodes)
            self._cluster.crash_node(node)
            self._undo_later(self._cluster.start, node.host)

    def crash_leader(self) -> None:
        if node := self._cluster.find_leader():
            self._cluster.crash_node(node)
            self._undo_later(self._cluster.start, node.host)

    def cut_power(self) -> None:
        hosts = self._cluster.hosts
        for host in list(hosts) if self._rng.random() < 0.3 else self._draw_hosts():
            self._cluster.cut_power(host)
            self._undo_later(self._cluster.start, host)

    def pause_host(self) -> None:
        host = self._draw_hosts()[0]
        workers = (node.worker for node in host.processes.values() if node.role == "agent")
        for process in filter(None, (host.relay, *host.processes.values(), *workers)):
            process.pause()
            self._undo_later(process.resume)

    def fail_worker(self) -> None:
        """One worker may hang for good. When all ranks do, the timeout is half an hour."""
        if agents := self._cluster.list_nodes("agent"):
            agent, draw = self._rng.choice(agents), self._rng.random()
            if draw < 0.6:
                agent.kill_worker()
            elif draw < 0.9:
                agent.worker.pause()
                self._undo_later(agent.worker.resume)
            elif self._may_hang and self._cluster.config.workers > 1:
                self._may_hang = False
                agent.worker.hangs_in_next_step = True

    def partition(self) -> None:
        hosts, draw = self._draw_hosts(), self._rng.random()
        if draw < 0.25:
            hosts = [host for host in self._cluster.hosts if host not in hosts]
        pairs = self._cluster.partition_network(hosts, one_way=draw < 0.5)
        self._undo_later(self._cluster.network.partitions.remove, pairs)

    def reset_connection(self) -> None:
        peers = self._cluster.list_relays() + self._cluster.list_nodes("coordinator")
        if peers and (leader := self._cluster.find_leader()):
            peer = self._rng.choice(peers)
            peer.call_later(0.0, peer.handle_disconnect, leader)
            if peer not in self._cluster.list_relays():
                leader.call_later(0.0, leader.handle_disconnect, peer)

    def degrade_network(self) -> None:
        network = self._cluster.network
        for name in ("loss_probability", "duplicate_probability", "delay_probability"):
            setattr(network, name, self._rng.choice((0.0, 0.1, 0.4)))
            self._call_later(self._rng.uniform(1, 6), setattr, network, name, 0.0)

    def degrade_disk(self) -> None:
        disk = self._draw_storage_host().disk
        name, value = self._rng.choice((("is_failing", True), ("sync_seconds", 1.0)))
        setattr(disk, name, value)
        self._undo_later(setattr, disk, name, getattr(Disk, name))

    def corrupt_fragment(self) -> None:
        """The node notices at the next read or scrub. The job may end before a scrub."""
        cluster, host = self._cluster, self._draw_storage_host()
        fragments = self._rng.sample(list(host.disk.fragments), min(3, len(host.disk.fragments)))
        if can_lose_fragments(cluster, host.disk, fragments):
            damage = self._rng.choice((cluster.delete_fragments, cluster.corrupt_fragments))
            damage(host.disk, fragments)
            if (node := host.processes.get("storage")) and self._rng.random() < 0.5:
                node.call_later(self._draw_duration(), node.discard_if_damaged, fragments)

    def wipe_disk(self, host: Host | None = None) -> None:
        host = host or self._draw_storage_host()
        if self.can_lose_disk(host):
            self._cluster.replace_disk(host)
            self._cluster.log_event("faults", "disk_wiped", host=host.name)
            self._undo_later(self._cluster.start, host)

    def roll_back_disk(self, host: Host | None = None) -> None:
        cluster, host = self._cluster, host or self._draw_storage_host()
        disk, image = host.disk, self._images.get(host.disk.state.node_id)
        if image is None or cluster.config.accept_bare_majority or self.has_old_image():
            return
        lost = [fragment for fragment in disk.fragments if fragment not in image.fragments]
        if (
            keeps_quorum(cluster, None, True)
            and can_lose_fragments(cluster, disk, lost)
            and can_lose_manifests(cluster, disk, image)
        ):
            cluster.replace_disk(host, image.create_image())
            cluster.log_event("faults", "disk_rolled_back", host=host.name)
            self._rolled_back = host
            self._undo_later(cluster.start, host)

    def damage_witness(self) -> None:
        if hosts := self._cluster.list_hosts("witness"):
            self._rng.choice((self.wipe_disk, self.roll_back_disk))(self._rng.choice(hosts))

    def hide_commit(self) -> None:
        """A bare majority commits. Then one of its disks is lost, and the others return late.

        They may return empty, so that only witnesses know of the commit.
        """
        cluster, hosts = self._cluster, self._cluster.list_hosts("storage")
        damaged_host, *behind = self._rng.sample(hosts, (len(hosts) + 1) // 2)
        behind += (host for host in cluster.list_hosts("witness") if self._rng.random() < 0.7)
        image = damaged_host.disk.create_image()

        def drop_write(_source, target, message) -> bool:
            return target.host in behind and isinstance(message, WriteRecord)

        def lose_disk() -> None:
            cluster.network.filters.remove(drop_write)
            for host in cluster.hosts:
                for role, node in list(host.processes.items()):
                    if role != "storage" or host not in behind:
                        node.kill()
                is_late = host.disk is not None and host is not damaged_host and host not in behind
                self._call_later(2 * FAILURE_TIMEOUT * is_late, cluster.start, host)
            if damaged_host in cluster.hosts:
                self._images[image.state.node_id] = image
                self._rng.choice((self.wipe_disk, self.roll_back_disk))(damaged_host)
            for host in (
                hosts if damaged_host is self._rolled_back and self._rng.random() < 0.5 else ()
            ):
                if host in cluster.hosts and host not in behind:
                    self.wipe_disk(host)

        cluster.network.filters.append(drop_write)
        self._undo_later(lose_disk)

    def replace_host(self) -> None:
        host = self._rng.choice(self._cluster.hosts)
        if self.can_destroy_host(host):
            self._cluster.destroy_host(host)
            self._cluster.log_event("faults", "host_destroyed", host=host.name)
            self._cluster.add_hosts([host.roles])

    def stop_job(self) -> None:
        self._command = self._command or Command("stop")

    def drain_host(self) -> None:
        host = self._rng.choice(self._cluster.hosts)
        command = Command("drain", machine=host.name, is_forced=self._rng.random() < 0.5)
        is_required = "storage" in host.roles and len(self._cluster.list_hosts("storage")) < 4
        if is_required and not (command.is_forced or self._command):
            self._cluster.add_hosts([("storage",)])  # A drain must leave three storage nodes.
        self._command = self._command or command

    def _call_later(self, delay: float, callback: Callable[..., object], *args: object) -> None:
        self._cluster.loop.schedule(delay, None, callback, *args)

    def _undo_later(self, callback: Callable[..., object], *args: object) -> None:
        self._call_later(self._draw_duration(), callback, *args)

    def _draw_duration(self) -> float:
        return self._rng.random() * self._rng.choice((0.2, 2, 5)) * FAILURE_TIMEOUT

    def _draw_hosts(self) -> list[Host]:
        hosts, leader = self._cluster.hosts, self._cluster.find_leader()
        drawn = self._rng.sample(hosts, self._rng.randint(1, len(hosts) // 2 + 1))
        if leader and leader.host not in drawn and self._rng.random() < 0.4:
            drawn[0] = leader.host
        return drawn

    def _draw_storage_host(self) -> Host:
        return self._rng.choice(self._cluster.list_hosts("storage"))

    def _schedule_fault(self, fault: Callable[[], None]) -> None:
        cluster, trigger = self._cluster, self._rng.choice(TRIGGERS)

        def inject_fault() -> None:
            cluster.log_event("faults", fault.__name__)
            fault()

        def observe_message(_source, _target, message) -> None:
            is_late = cluster.loop.now > self._end_time
            if is_late or isinstance(message, trigger):
                cluster.network.filters.remove(observe_message)
                self._call_later(0.02 * self._rng.random() ** 2, inject_fault)

        if trigger:
            cluster.network.filters.append(observe_message)
        else:
            inject_fault()

    def _observe_confirmation(self) -> None:
        node = self._rolled_back and self._rolled_back.find_acceptor()
        if node and node.machine.acceptor.confirmed:
            self._rolled_back = None

    def has_old_image(self) -> bool:
        return self._rolled_back is not None

    def can_lose_disk(self, host: Host) -> bool:
        return (
            host is not self._rolled_back
            and keeps_quorum(self._cluster, host.disk, self.has_old_image())
            and can_lose_fragments(self._cluster, host.disk, host.disk.fragments)
            and can_lose_manifests(self._cluster, host.disk)
        )

    def can_destroy_host(self, host: Host) -> bool:
        """Every host must still be able to reach a coordinator through its seed addresses."""
        cluster = self._cluster
        remaining = {other.name for other in cluster.hosts if other is not host}
        return (
            cluster.checker.newest is not None
            and all(any(name in remaining for name, _ in h.seed_addresses) for h in cluster.hosts)
            and (host.disk is None or self.can_lose_disk(host))
        )

    def _run_operator(self) -> None:
        """Take disk images, repeat the current command, and react to the job's final states."""
        cluster = self._cluster
        self._call_later(0.5, self._run_operator)
        disk = self._rng.choice([host.disk for host in cluster.hosts if host.disk])
        self._images[disk.state.node_id] = disk.create_image()
        self._observe_confirmation()
        if self._command:
            cluster.send_command(self._command)
        statuses = cluster.list_statuses()
        if not any("--accept-bare-majority" in status.message for status in statuses):
            self._progress_time = cluster.loop.now
        for status in statuses:
            if self.resizer and self.resizer.is_handling(status):
                if options := self.resizer.choose_next_launch(status):
                    self._relaunch_job(**options)
            elif status.state == "stopped":
                self._relaunch_job()
            elif "--accept-bare-majority" in status.message and self._needs_bare_majority():
                if cluster.loop.now < self._progress_time + OPERATOR_DELAY_SECONDS:
                    continue
                is_excused = exceeds_voter_redundancy(cluster)
                require(is_excused, "liveness", f"within the redundancy: {status.message}")
                cluster.log_event(
                    "operator", "bare_majority", cause=self._describe_missing_evidence()
                )
                self._relaunch_job(accept_bare_majority=True)
            elif REFUSAL_REASON in status.message:
                model = cluster.launch_model
                require(not model.are_variables_declared, "liveness", status.message)
                model.are_variables_declared = True
                cluster.log_event("operator", "declaration", message=status.message)
                self._relaunch_job()
            elif status.state == "failed":
                require(False, "liveness", f"the job failed: {status.message}")
            elif self._command and self._command.machine in status.drained + status.needed_machines:
                self._replace_drained_host(self._command.machine)
            else:
                continue
            return

    def _needs_bare_majority(self) -> bool:
        cluster = self._cluster
        return (
            keeps_quorum(cluster, None, False)
            and not keeps_quorum(cluster, None, True)
            and not self._has_old_member()
        )

    def _has_old_member(self) -> bool:
        """The old image of a node that no current record names as a member can hide no commit."""
        checker = self._cluster.checker
        node_id = self._rolled_back and self._rolled_back.disk.state.node_id
        records = (r for version, r in checker.synced.items() if version >= checker.newest.version)
        return any(node_id in record.get_members() for record in records)

    def _describe_missing_evidence(self) -> str:
        cluster = self._cluster
        record = cluster.checker.synced[max(cluster.checker.synced)]
        named = {*record.membership.witnesses, *record.membership.next_witnesses}
        existing = {host.disk.state.node_id for host in cluster.list_hosts("witness")}
        if not existing:
            return "every host has a storage node"
        nodes = cluster.list_nodes("storage")
        if has_majority(
            record, {n.disk.state.node_id for n in nodes if n.machine.acceptor.confirmed}
        ):
            return "every witness was lost without a restart"
        return "a witness was lost too" if named - existing else "no witness was named"

    def _relaunch_job(self, **options: object) -> None:
        self._command = None
        self._cluster.log_event("operator", "relaunch", **options)
        self._cluster.shut_down()
        self._cluster.relaunch_job(**options)

    def _replace_drained_host(self, name: str) -> None:
        self._command = None
        for host in [host for host in self._cluster.hosts if host.name == name]:
            self._cluster.log_event("operator", "drained", host=name)
            if self.can_destroy_host(host):
                self._cluster.destroy_host(host)
                self._cluster.add_hosts([host.roles])
            else:
                self._relaunch_job()


FAULT_KINDS = (
    "crash_process",
    "crash_leader",
    "cut_power",
    "pause_host",
    "fail_worker",
    "partition",
    "reset_connection",
    "degrade_network",
    "degrade_disk",
    "corrupt_fragment",
    "wipe_disk",
    "roll_back_disk",
    "damage_witness",
    "hide_commit",
    "replace_host",
    "stop_job",
    "drain_host",
)
