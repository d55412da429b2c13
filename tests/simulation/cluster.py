"""A simulated cluster: its hosts, the operations on them, and the end of the job."""

import itertools
import random
import signal
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, JobStatus
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.record import ControlRecord, FragmentId
from tests.simulation.agent_node import AgentNode
from tests.simulation.archive_model import ArchiveStore
from tests.simulation.checker import Checker, get_step, require
from tests.simulation.coordinator_node import CoordinatorNode
from tests.simulation.event_loop import Disk, EventLoop, Host
from tests.simulation.launch_model import LaunchModel
from tests.simulation.links import Links
from tests.simulation.network import PORTS, Network, Node
from tests.simulation.prestart_model import PrestartModel
from tests.simulation.relay_node import CLOSE_SECONDS, RelayNode
from tests.simulation.storage_node import StorageNode

FAILURE_TIMEOUT = 1.2
NODE_TYPES = {
    "storage": StorageNode,
    "coordinator": CoordinatorNode,
    "agent": AgentNode,
    "witness": partial(StorageNode, role="witness"),
}


@dataclass(frozen=True)
class Settings:
    workers: int = 2
    spares: int = 0
    storage_nodes: int = 3
    coordinators: int = 2
    colocated: bool = False
    has_witnesses: bool = True
    """False gives the quorums of a cluster in which every host has a storage node."""
    step_count: int = 30
    step_seconds: float = 0.3
    setup_seconds: float = 0.0
    """Of the code before the loop, in each generation."""
    step_noise: float | None = None
    """The deviation of a step's log duration. With None, speeds neither differ nor are reported."""
    rank_weights: dict[int, float] = field(default_factory=dict)
    upload_seconds: float = 0.02
    link_bytes_per_second: float | None = None
    """With None, a transfer takes upload_seconds whatever else moves."""
    checkpoint_cost_seconds: float = 0.0
    """What workers report. It sets the automatic interval."""
    segment_bytes: int = 16
    has_common_content: bool = False
    has_unsaved_variables: bool = False
    has_gated_uploads: bool = False
    reports_restore_errors: bool = False
    """Agents report why they retry a download. The recorded seeds were drawn without that."""
    has_deltas: bool = True
    """False models a state whose blocks all change between checkpoints."""
    options: dict[str, object] = field(default_factory=dict)
    """Fields of JobConfig."""
    config_type: type[JobConfig] = JobConfig


class StepError(NamedTuple):
    """Fails each step for which applies(host, rank, step) is true."""

    cause: str
    applies: Callable[[Host, int, int], bool]
    exit_code: int = -signal.SIGSEGV
    error_type: str = ""
    """It is also the message."""


class Event(NamedTuple):
    time: float
    source: str
    name: str
    fields: dict[str, object]


def _has_disk(roles: tuple[str, ...]) -> bool:
    return "storage" in roles or "witness" in roles


class Cluster:
    def __init__(self, settings: Settings, seed: int = 0) -> None:
        self.settings = settings
        self.rng = random.Random(seed)
        self.loop = EventLoop()
        self.network = Network(self.loop, self.rng)
        rate = settings.link_bytes_per_second
        self.links = Links(self.loop, rate) if rate else None
        self.config = settings.config_type(
            target="simulated:job",
            workers=settings.workers,
            storage_nodes=settings.storage_nodes,
            create=True,
            **{"checkpoint_steps": 2, "failure_timeout": FAILURE_TIMEOUT, **settings.options},
        )
        keep_count = (self.config.keep_checkpoints or 2) + bool(self.config.archive_destination)
        self.checker = Checker(self.loop, settings.workers, settings.step_count, keep_count)
        self.archive_store = ArchiveStore(self)
        self.launch_id = 1
        self.launch_model = LaunchModel(self)
        self.prestart_model = PrestartModel(self)
        self.hosts: list[Host] = []
        self.events: list[Event] = []
        self.sessions: dict[int, dict] = {}
        """The members of the exchange, by generation and rank."""
        self.step_errors: list[StepError] = []
        self.store_outages: list[list[Host]] = []
        """For each outage, the hosts that cannot read the dataset."""
        self.refusing_ranks: set[int] = set()
        """They fail the launch when they reshard a checkpoint."""
        self.held_step_seconds = 0.0
        """Added to each step that follows a held snapshot."""
        self._host_numbers = itertools.count()
        counts = {
            "storage": settings.storage_nodes,
            "coordinator": settings.coordinators,
            "agent": settings.workers + settings.spares,
        }
        layout = [(role,) for role, count in counts.items() for _ in range(count)]
        if settings.colocated:
            indexes = range(max(counts.values()))
            layout = [tuple(role for role in counts if i < counts[role]) for i in indexes]
        self.add_hosts(layout)

    def add_hosts(self, layout: Iterable[tuple[str, ...]]) -> list[Host]:
        """Start a host for each tuple of roles. It joins through the current coordinators."""
        if self.settings.has_witnesses:
            layout = [roles if _has_disk(roles) else (*roles, "witness") for roles in layout]
        added = [
            Host(
                f"host{next(self._host_numbers)}",
                roles,
                seed_addresses=(),
                clock_offset=self.rng.uniform(1, 1e6),
                clock_rate=self.rng.uniform(0.95, 1.05),
                disk=self.create_disk() if _has_disk(roles) else None,
            )
            for roles in layout
        ]
        self.hosts += added
        seeds = tuple((h.name, PORTS["coordinator"]) for h in self.list_hosts("coordinator"))
        for host in added:
            host.seed_addresses = seeds
        self.start(*added)
        return added

    def create_disk(self, previous: Disk | None = None) -> Disk:
        """An empty disk has a new identity, whichever disk it replaces."""
        return Disk(AcceptorState(node_id=1 + self.rng.getrandbits(62)))

    def list_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if role in host.roles]

    def list_nodes(self, role: str) -> list:
        return [host.processes[role] for host in self.hosts if role in host.processes]

    def list_relays(self) -> list[RelayNode]:
        return [host.relay for host in self.hosts if host.relay]

    def find_leader(self) -> CoordinatorNode | None:
        leaders = [node for node in self.list_nodes("coordinator") if node.machine.leader]
        return max(leaders, key=lambda node: node.machine.leader.generation, default=None)

    def list_statuses(self) -> list[JobStatus]:
        return [node.get_status() for node in self.list_nodes("coordinator") if node.is_running]

    def get_committed_step(self) -> int:
        return get_step(self.checker.newest)

    def list_events(self, name: str) -> list[dict[str, object]]:
        return [event.fields for event in self.events if event.name == name]

    def start(self, *hosts: Host) -> None:
        """Start each process of the hosts that is not alive."""
        for host in hosts:
            if host.relay is None and host in self.hosts:
                host.relay = RelayNode(self, host)
                for node in host.processes.values():
                    node.call_later(0.0, node.connect_to_relay)
            for role in host.roles if host in self.hosts else ():
                if role not in host.processes:
                    host.processes[role] = NODE_TYPES[role](self, host)

    def crash_node(self, node: Node | RelayNode) -> None:
        """Kill one process. Its peers see its connections close."""
        node.kill()
        if isinstance(node, RelayNode):
            node.close_connections()
        elif node.role != "coordinator":
            if (relay := (node.host.parent or node.host).relay) and relay.is_running:
                relay.report_exit(node)
        else:
            for peer in self.list_nodes("coordinator") + self.list_relays():
                if self.network.can_connect(node.host, peer.host):
                    peer.call_later(CLOSE_SECONDS, peer.handle_disconnect, node)

    def cut_power(self, *hosts: Host) -> None:
        for host in hosts:
            host.buffer_index = None
            if host.relay:
                host.relay.kill()
            for node in list(host.processes.values()):
                node.kill()

    def shut_down(self) -> None:
        """End every process as a launcher does once the job has ended."""
        for node in self.list_nodes("storage"):
            if node.is_running:
                node.shut_down()
        self.cut_power(*self.hosts)

    def relaunch_job(self, **options: object) -> None:
        """End every process and run the command again, with changed fields of JobConfig."""
        self.cut_power(*self.hosts)
        self.launch_id += 1
        self.launch_model.observe_relaunch()
        self.config = replace(self.config, **options)
        seeds = tuple((h.name, PORTS["coordinator"]) for h in self.list_hosts("coordinator"))
        for host in self.hosts:
            host.seed_addresses = seeds
        self.start(*self.hosts)

    def delete_fragments(self, disk: Disk, fragments: Iterable[FragmentId]) -> None:
        for fragment in list(fragments):
            self.checker.observe_loss(disk, fragment)
            del disk.fragments[fragment]

    def corrupt_fragments(self, disk: Disk, fragments: Iterable[FragmentId]) -> None:
        for fragment in fragments:
            self.checker.observe_loss(disk, fragment, is_silent=True)
            disk.corrupt.add(fragment)

    def corrupt_buffer(self, host: Host, index: int, offset: int) -> None:
        """Flip a bit in a buffer's part or output. offset wraps around."""
        part, output = before = host.buffers[index]
        if data := bytearray(part + output):
            data[offset % len(data)] ^= 1
            host.buffers[index] = (bytes(data[: len(part)]), bytes(data[len(part) :]))
            self.checker.observe_buffer_corruption(before, host.buffers[index])

    def replace_disk(self, host: Host, image: Disk | None = None) -> None:
        """Kill the storage node or witness, and give it an empty disk or an old image."""
        if node := host.find_acceptor():
            node.kill()
        disk = image or self.create_disk(host.disk)
        self.delete_fragments(
            host.disk, (f for f in host.disk.fragments if f not in disk.fragments)
        )
        for fragment in disk.fragments:  # An image may predate a loss.
            self.checker.observe_intact(disk, fragment)
        self.corrupt_fragments(disk, disk.corrupt)
        self.checker.manifests.observe_image(disk)
        host.disk = disk

    def destroy_host(self, host: Host) -> None:
        self.cut_power(host)
        self.hosts.remove(host)
        if host.disk:
            self.delete_fragments(host.disk, host.disk.fragments)

    def partition_network(
        self, first: Iterable[Host], one_way: bool = False
    ) -> set[tuple[Host, Host]]:
        """Block what first sends to the other hosts and, unless one_way, the reverse."""
        first = list(first)
        pairs = set(itertools.product(first, (h for h in self.hosts if h not in first)))
        if not one_way:
            pairs |= {(target, source) for source, target in pairs}
        self.network.partitions.append(pairs)
        return pairs

    def send_command(self, command: Command) -> None:
        for node in self.list_nodes("coordinator"):
            node.call_later(0.001, node.receive, None, command)

    def observe_commit(self, record: ControlRecord) -> None:
        self.checker.observe_commit(record)
        self.launch_model.observe_commit(record)
        self.archive_store.observe_commit(record)
        if self.config.create:  # As the launcher does, once the job exists.
            self.config = replace(self.config, create=False)

    def log_event(self, source: str, name: str, /, **fields: object) -> None:
        self.events.append(Event(self.loop.now, source, name, fields))
        if name == "commit":
            self.checker.observe_commit_event(fields["generation"], fields["step"])
        if name in ("commit", "snapshot"):
            self.checker.observe_set_event(fields["generation"], fields["step"])

    def run_for(self, seconds: float) -> None:
        self.loop.run_until(lambda: False, seconds)

    def run_until(self, condition: Callable[[], object], timeout: float = 60.0) -> None:
        if not self.loop.run_until(condition, timeout):
            states = [(status.state, status.message) for status in self.list_statuses()]
            require(False, "liveness", f"timeout after {timeout:g} s with statuses {states}")

    def run_until_step(self, committed_step: int) -> None:
        self.run_until(lambda: self.get_committed_step() >= committed_step)

    def run_to_end(self, timeout: float = 120.0) -> None:
        """Require that the job finishes, and that its garbage is then collected."""
        checker = self.checker
        self.run_until(lambda: checker.newest and checker.newest.finished, timeout)
        if self.config.archive_destination:
            self.run_until(lambda: checker.newest.archive.is_final, timeout)
        end_time = self.loop.now
        while garbage := self._list_garbage(end_time):
            require(self.loop.now < end_time + timeout, "bounded", f"garbage remains: {garbage}")
            self.run_for(0.1)

    def _list_garbage(self, end_time: float) -> list[FragmentId]:
        checker = self.checker
        return [
            fragment
            for node in self.list_nodes("storage")
            for fragment in node.disk.fragments
            if fragment.key not in checker.live_objects
            and checker.write_times[node.disk.state.node_id, fragment] < end_time
        ]
