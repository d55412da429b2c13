"""A cluster whose launchers find the coordinators, and start and stop their own."""

import random
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from stepmark.launch.succession import Succession
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord
from tests.simulation.cluster import NODE_TYPES, Cluster, Settings
from tests.simulation.event_loop import Host
from tests.simulation.network import PORTS, Node

GROUP_NAME = ("all-machines", PORTS["coordinator"])
"""A DNS name that resolves to every existing host."""
COORDINATOR_START_SECONDS = 0.15


def get_address(host: Host) -> tuple[str, int]:
    return host.name, PORTS["coordinator"]


class LauncherNode(Node):
    """The simulated counterpart of stepmark.launch.coordinator_host."""

    def __init__(self, cluster: "MovingCluster", host: Host) -> None:
        super().__init__(cluster, host, "launcher")
        self.succession = Succession(
            self.read_clock(),
            get_address(host),
            host.join_addresses,
            cluster.other_entries.get(host, ()),
            get_address(host) in host.join_addresses,
            host.disk.state.job_id if host.disk else 0,
            cluster.config,
            random.Random(self.info.process_id),
        )
        self._is_starting = False
        self.call_later(0.0, self.call_periodically, cluster.config.heartbeat_seconds, self._search)

    def handle_message(self, source, message) -> None:
        raise AssertionError(f"a launcher got {message}")

    def _search(self) -> None:
        succession, host, now = self.succession, self.host, self.read_clock()
        if succession.is_searching(now):
            if host.disk and (state := host.disk.state).encoded_record:
                record = decode_envelope(state.encoded_record, ControlRecord)
                succession.observe_record(state.node_id, record)
            if GROUP_NAME in (*host.join_addresses, *self.cluster.other_entries.get(host, ())):
                succession.observe_group(GROUP_NAME, list(map(get_address, self.cluster.hosts)))
        for target in sorted(succession.advance_search(now)):
            self._send_request(target, self._handle_reply)
        for target in succession.list_coordinators():
            self._send_request(target, self._handle_polled_status)
        self._update_processes()

    def _send_request(self, target, handle_reply) -> None:
        network, request = self.network, self.succession.create_request()
        launcher = network.nodes_by_address.get((target[0], PORTS["launcher"]))
        if launcher is None or self.cluster.rng.random() < network.loss_probability:
            return
        is_referrer = not launcher.succession.runs_coordinator
        server = launcher if is_referrer else launcher.host.processes.get("coordinator")

        def answer_request() -> None:
            if network.can_connect(self.host, server.host):
                now = server.read_clock()
                answer = server.succession.answer_request if is_referrer else None
                if reply := answer(now, request) if answer else server.get_status():
                    self.call_later(0.002, handle_reply, target, reply)

        if server:
            server.call_later(0.002, answer_request)

    def _handle_reply(self, target, reply) -> None:
        self.succession.observe_reply(self.read_clock(), target, reply)
        self._update_processes()

    def _handle_polled_status(self, _target, reply) -> None:
        if getattr(reply, "has_quorum", False):
            self.succession.observe_status(self.read_clock(), reply)
            self._update_processes()

    def _update_processes(self) -> None:
        host, addresses = self.host, tuple(self.succession.list_coordinators())
        if addresses != host.seed_addresses:
            host.seed_addresses = addresses
            if host.relay:
                host.relay.call_later(0.0, host.relay.update_connections)
            if node := host.processes.get("coordinator"):
                node.update_addresses(node.coordinator_addresses)
        coordinator = host.processes.get("coordinator")
        if coordinator and not self.succession.runs_coordinator:
            self.cluster.log_event(host.name, "coordinator_stopped")
            self.cluster.crash_node(coordinator)
        elif coordinator:
            reported = coordinator.machine.list_report_addresses()
            coordinator.update_addresses((*host.join_addresses, *reported))
        elif self.succession.runs_coordinator and not self._is_starting:
            self._is_starting = True
            self.call_later(COORDINATOR_START_SECONDS, self._start_coordinator)

    def _start_coordinator(self) -> None:
        cluster, host, self._is_starting = self.cluster, self.host, False
        if self.succession.runs_coordinator and "coordinator" not in host.processes:
            if get_address(host) not in host.join_addresses:
                is_successor = self.succession.is_searching(self.read_clock())
                cluster.log_event(host.name, "succession" if is_successor else "appointment")
            config, cluster.config = cluster.config, cluster.get_host_config(host)
            host.processes["coordinator"] = NODE_TYPES["coordinator"](cluster, host)
            cluster.config = config


class MovingCluster(Cluster):
    """Every host is a `node` command. The first settings.coordinators are those of --join."""

    def __init__(self, settings: Settings, seed: int = 0) -> None:
        self.other_entries: dict[Host, Sequence[tuple[str, int]]] = {}
        self.join_addresses = tuple(
            (f"host{index}", PORTS["coordinator"]) for index in range(settings.coordinators)
        )
        """Of the hosts that are added from now on."""
        self.creators: set[Host] = set()
        """Their --create applies although the job exists, because their directories are empty."""
        self.has_group_name = False
        super().__init__(settings, seed)
        self.config = replace(self.config, coordinator_count=settings.coordinators)

    def add_hosts(self, layout: Iterable[tuple[str, ...]]) -> list[Host]:
        """A new host's --join also names two random machines, or else the DNS name."""
        return super().add_hosts(
            [tuple(r for r in roles if r != "coordinator") for roles in layout]
        )

    def start(self, *hosts: Host) -> None:
        for host in hosts:
            if host.join_addresses is None:
                host.join_addresses = self.join_addresses
            if host in self.hosts and "launcher" not in host.processes:
                self.other_entries[host], host.seed_addresses = self._draw_other_entries(), ()
                host.processes["launcher"] = LauncherNode(self, host)
        super().start(*hosts)

    def get_host_config(self, host: Host):
        return replace(self.config, create=self.config.create or host in self.creators)

    def list_coordinator_hosts(self) -> list[Host]:
        return [node.host for node in self.list_nodes("coordinator")]

    def replace_machine(self, host: Host) -> Host:
        """Destroy host. An empty one starts at a new address, in the same failure domain."""
        self.destroy_host(host)
        (added,) = self.add_hosts([host.roles])
        self.cut_power(added)
        added.failure_domain = host.failure_domain
        self.start(added)
        return added

    def move_machines(self) -> None:
        """Start every disk again at a new address, with the DNS name as the whole --join."""
        self.cut_power(*self.hosts)
        self.join_addresses, self.has_group_name = (GROUP_NAME,), True
        for host in self.hosts:
            host.name, host.join_addresses = f"host{next(self._host_numbers)}", None
        self.relaunch_job()

    def _draw_other_entries(self) -> list[tuple[str, int]]:
        if self.has_group_name:
            return [GROUP_NAME]
        members = [host for host in self.hosts if host.disk and host.disk.state.job_id]
        return list(map(get_address, self.rng.sample(members, min(2, len(members)))))
