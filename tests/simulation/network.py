"""A network that loses, delays, duplicates and reorders messages, and the nodes on it."""

import random
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import TYPE_CHECKING

from stepmark.protocol.config import digest_join_list
from stepmark.protocol.packing import format_extra_agent_name, format_repair_agent_name
from stepmark.quorum.messages import NodeInfo
from tests.simulation.event_loop import EventLoop, Host, Process

if TYPE_CHECKING:
    from tests.simulation.cluster import Cluster

PORTS = {"storage": 1, "coordinator": 2, "agent": 3, "witness": 4, "launcher": 9}
EXTRA_AGENT_PORT = 5
MessageFilter = Callable[["Node", "Node", object], object]
"""Called with the source, the target and the message. A true result drops the message."""


class Network:
    def __init__(self, loop: EventLoop, rng: random.Random) -> None:
        self.nodes_by_address: dict[tuple[str, int], Node] = {}
        self.nodes_by_id: dict[int, Node] = {}
        self.partitions: list[set[tuple[Host, Host]]] = []
        """Each holds the (source, target) pairs that it blocks."""
        self.filters: list[MessageFilter] = []
        self.loss_probability = self.duplicate_probability = self.delay_probability = 0.0
        self.max_delay_seconds = 4.0
        self.coordinator_delays: dict[Host, float] = {}
        """The seconds by which each message of the host's coordinator is late."""
        self._loop = loop
        self._random = rng.random

    def is_blocked(self, source: Host, target: Host) -> bool:
        link = (source.parent or source, target.parent or target)
        return any(link in partition for partition in self.partitions)

    def can_connect(self, first: Host, second: Host) -> bool:
        return not (self.is_blocked(first, second) or self.is_blocked(second, first))

    def get_delay(self, source: Process) -> float:
        is_coordinator = source is source.host.processes.get("coordinator")
        return self.coordinator_delays.get(source.host, 0.0) if is_coordinator else 0.0

    def send(self, source: "Node", target: "Node | None", message: object) -> None:
        if target is not None and not self.is_dropped(source, target, message):
            self.transmit(source, target, message)

    def is_dropped(self, source: "Node", target: "Node", message: object) -> bool:
        if self.partitions and self.is_blocked(source.host, target.host):
            return True
        return bool(self.filters) and any(
            drop(source, target, message) for drop in tuple(self.filters)
        )

    def transmit(self, source: Process, target: Process, message: object) -> None:
        """Like send, without the filters: they see what a relay carries, and not its messages."""
        if self.partitions and self.is_blocked(source.host, target.host):
            return
        draw = self._random()
        if draw >= self.loss_probability:
            self.deliver_message(source, target, message)
        if 1 - draw < self.duplicate_probability:
            self.deliver_message(source, target, message)

    def deliver_message(self, source: "Node", target: "Node", message: object) -> None:
        is_delayed = self.delay_probability and self._random() < self.delay_probability
        delay = self._random() * (self.max_delay_seconds if is_delayed else 0.005)
        delay += self.get_delay(source) if self.coordinator_delays else 0.0
        self._loop.schedule(delay, target, target.receive, source, message)


def _format_name(host: Host, role: str) -> str:
    if role == "agent" and not host.runs_workers:
        return format_repair_agent_name(host.name)
    return format_extra_agent_name(host.name, 0) if host.parent else f"{host.name}-{role}"


class Node(Process, ABC):
    """A process that drives one production state machine, as its I/O layer does."""

    def __init__(self, cluster: "Cluster", host: Host, role: str) -> None:
        super().__init__(cluster.loop, host)
        self.cluster = cluster
        self.network = cluster.network
        self.role = role
        self.info = NodeInfo(
            process_id=1 + cluster.rng.getrandbits(62),
            launch_id=cluster.launch_id,
            name=_format_name(host, role),
            machine=host.name,
            failure_domain=host.get_domain(),
            address=(host.name, EXTRA_AGENT_PORT if host.parent else PORTS[role]),
            has_target=host.has_target,
            join_digest=digest_join_list(host.join_addresses) if host.join_addresses else 0,
            coordinator_address=host.join_addresses and (host.name, PORTS["coordinator"]),
        )
        self._report: object = None
        self.network.nodes_by_address[self.info.address] = self
        self.network.nodes_by_id[self.info.process_id] = self

    def receive(self, source: "Node", message: object) -> None:
        self.handle_message(source, message)

    @abstractmethod
    def handle_message(self, source: "Node", message: object) -> None: ...

    def handle_disconnect(self, peer: "Node") -> None:
        """An agent takes no action when a connection ends."""

    def publish(self, report: object) -> None:
        self._report = report
        if relay := self._get_relay():
            relay.call_locally(relay.handle_report, self, report)

    def connect_to_relay(self) -> None:
        if self._report:
            self.publish(self._report)

    def send_reply(self, target: "Node | None", message: object) -> None:
        if target is None or target.role != "coordinator":
            self.network.send(self, target, message)
        elif (relay := self._get_relay()) and not self.network.is_dropped(self, target, message):
            relay.call_locally(relay.handle_reply, target.info.address, message)

    def _get_relay(self):
        return (self.host.parent or self.host).relay

    def kill(self) -> None:
        """Its connection closes late, as after a power loss. See Cluster.crash_node."""
        super().kill()
        if self._report and (relay := self._get_relay()):
            relay.call_later(self.cluster.config.failure_timeout, relay.handle_exit, self)
        del self.network.nodes_by_address[self.info.address]
        del self.network.nodes_by_id[self.info.process_id]
        del self.host.processes[self.role]
