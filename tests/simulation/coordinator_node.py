"""The simulated counterpart of stepmark.coordinator.node."""

import random

from stepmark.coordinator.connections import MachineConnections
from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.protocol.actions import Publish
from stepmark.protocol.control import CoordinatorList, CoordinatorReport, JobStatus
from stepmark.protocol.relay import Delivery, MachineReport
from tests.simulation.gating_model import RandomUploadModes
from tests.simulation.network import Node


class CoordinatorNode(Node):
    def __init__(self, cluster, host) -> None:
        super().__init__(cluster, host, "coordinator")
        config = cluster.config
        if not host.has_target:
            names = ("failure_timeout", "accept_bare_majority")
            config = type(config)(**{name: getattr(config, name) for name in names})
        join = host.join_addresses or host.seed_addresses
        priority = join.index(self.info.address) if self.info.address in join else None
        rng = random.Random(self.info.process_id)
        self.machine = CoordinatorMachine(
            self.info, config, priority, rng, coordinator_count=len(join), join_addresses=join
        )
        if cluster.settings.has_gated_uploads:
            self.machine.context.measurements.upload_modes = RandomUploadModes(cluster, rng)
        self.connections = MachineConnections(self.machine)
        self.coordinator_addresses = host.seed_addresses
        for relay in cluster.list_relays():
            relay.call_later(config.retry_seconds, relay.update_connections)
        self._is_advance_scheduled = False
        self._committed = self._proposed = None
        self.call_periodically(config.heartbeat_seconds, self._schedule_tick)
        self.call_periodically(
            config.retry_seconds, lambda: self.publish(self.machine.create_report())
        )
        self.call_periodically(config.retry_seconds, self._probe_silent_agents)

    def get_status(self, include_nodes: bool = False) -> JobStatus:
        return self.machine.get_status(self.read_clock(), include_nodes)

    def update_addresses(self, addresses) -> None:
        self.coordinator_addresses = tuple(dict.fromkeys(self.host.seed_addresses + addresses))

    def publish(self, report) -> None:
        for address in self.coordinator_addresses:
            self.network.send(self, self.network.nodes_by_address.get(address), report)

    def receive(self, source, message) -> None:
        if isinstance(message, CoordinatorList):
            self.update_addresses(self.coordinator_addresses + message.coordinators)
        elif not isinstance(message, tuple):
            self.handle_message(source, message)
        elif message[0].is_open:
            self._handle_relayed_message(*message)

    def close_connection(self, connection) -> None:
        connection.is_open = False
        self.connections.handle_disconnect(self.read_clock(), connection)
        self._schedule_tick()

    def handle_message(self, source, message) -> None:
        if self.machine.handle_message(self.read_clock(), message):
            self._schedule_tick()
        if isinstance(message, CoordinatorReport) and source is not self:
            self.update_addresses((*self.coordinator_addresses, message.info.address))
            self.network.send(self, source, self.machine.get_coordinator_list())

    def handle_disconnect(self, peer) -> None:
        self.machine.handle_disconnect(peer.info.process_id)
        self._schedule_tick()

    def _handle_relayed_message(self, connection, message) -> None:
        if not isinstance(message, MachineReport):
            self.handle_message(connection.relay, message)
        elif self.connections.handle_report(self.read_clock(), connection, message):
            self._schedule_tick()

    def _probe_silent_agents(self) -> None:
        """The kernel of a paused relay acknowledges."""
        for connection in self.connections.check_silent_agents(now := self.read_clock()):
            relay = connection.relay
            if relay.is_alive and self.network.can_connect(self.host, relay.host):
                self.connections.handle_acknowledgement(connection, now)

    def _schedule_tick(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.call_later(0.03 * self.cluster.rng.random(), self._handle_tick)

    def _handle_tick(self) -> None:
        self._is_advance_scheduled = False
        self.machine.context.clock.set_offset(self.loop.now - self.read_clock())
        try:
            actions = self.connections.handle_tick(self.read_clock())
        finally:  # A wrong commit is reported as such, also if the leader then crashes on it.
            proposer = self.machine.proposer
            if (
                proposed := proposer.pending or proposer.committed
            ) and proposed is not self._proposed:
                self._proposed = proposed
                self.cluster.checker.observe_proposal(proposed)
            if (committed := proposer.committed) is not self._committed:
                self._committed = committed
                self.cluster.observe_commit(committed)
        for action in actions:
            if isinstance(action, LogEvent):
                self.cluster.log_event(self.info.name, action.name, **action.fields)
            elif isinstance(action, Publish):
                self.publish(action.message)
            else:
                self._send_to_relay(action.key, action.messages)

    def _send_to_relay(self, connection, messages) -> None:
        network = self.network
        for message in messages:
            if isinstance(message, Delivery):
                target = network.nodes_by_id.get(message.process_id)
                if target is None or network.is_dropped(self, target, message.message):
                    continue
            network.transmit(self, connection.relay, (connection, message))
