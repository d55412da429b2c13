"""The simulated counterpart of stepmark.relay.node."""

import math

from msgspec.structs import replace

from stepmark.protocol.relay import MachineReport
from stepmark.relay.machine import RelayMachine, SendToCoordinator
from stepmark.relay.messages import AddressedReply, Disconnected
from tests.simulation.event_loop import Process

CLOSE_SECONDS = 0.01
"""Until a peer sees that a connection has ended."""


class Connection:
    """Its identity tells a connection from an earlier one between the same processes."""

    def __init__(self, relay: "RelayNode", coordinator) -> None:
        self.relay, self.coordinator, self.is_open = relay, coordinator, True


class RelayNode(Process):
    def __init__(self, cluster, host) -> None:
        super().__init__(cluster.loop, host)
        self.network = cluster.network
        self.machine = RelayMachine(cluster.config, host.seed_addresses)
        self.connections: dict[tuple[str, int], Connection] = {}
        self._nodes = {}
        """By process id."""
        self._reports = {}
        self._timer_deadline = math.inf
        self.update_connections()

    def call_locally(self, callback, *arguments) -> None:
        """A message on the machine takes no time, and waits while the relay is paused."""
        self.call_later(0.0, callback, *arguments)

    def handle_report(self, node, report) -> None:
        self._nodes[report.info.process_id], self._reports[report.info.process_id] = node, report
        self.machine.handle_report(self.read_clock(), report)
        self._execute_actions(())

    def handle_reply(self, address, message) -> None:
        self.machine.handle_reply(self.read_clock(), AddressedReply(address, message))
        self._execute_actions(())

    def answer_poll(self, poll):
        reply = self.machine.handle_poll(self.read_clock(), poll)
        self._execute_actions(())
        return reply

    def handle_exit(self, node) -> None:
        self._execute_actions(self.machine.handle_exit(self.read_clock(), node.info.process_id))

    def report_exit(self, node) -> None:
        """Report it at once, so that a scenario may remove the whole host next."""
        self.handle_exit(node)
        self._execute_actions(self.machine.handle_deadline(self.read_clock()))

    def receive(self, source, packet) -> None:
        connection, message = packet
        if self.connections.get(address := source.info.address) is connection:
            addresses = self.machine.addresses
            self._execute_actions(self.machine.handle_message(self.read_clock(), address, message))
            if self.machine.addresses != addresses:
                self.update_connections()

    def update_connections(self) -> None:
        """A partition blocks a connection's messages, but neither ends nor prevents it."""
        self.machine.set_seeds(self.host.seed_addresses)
        for address, connection in list(self.connections.items()):
            listener = self.network.nodes_by_address.get(address, connection.coordinator)
            if address not in self.machine.addresses or listener is not connection.coordinator:
                self._close_connection(address)
        for address in self.machine.addresses:
            coordinator = self.network.nodes_by_address.get(address)
            if coordinator and address not in self.connections:
                self.connections[address] = Connection(self, coordinator)
                self.machine.handle_connect(self.read_clock(), address)
        self._execute_actions(())

    def handle_disconnect(self, coordinator) -> None:
        """The connection was reset, or coordinator has exited."""
        connection = self.connections.get(coordinator.info.address)
        if connection and connection.coordinator is coordinator:
            self._close_connection(coordinator.info.address)
            self.call_later(2 * CLOSE_SECONDS, self.update_connections)

    def close_connections(self) -> None:
        """After a crash. A power loss closes none."""
        for connection in self.connections.values():
            self._notify_coordinator(connection)
            for node in self._nodes.values():
                node.call_later(0.0, node.handle_disconnect, connection.coordinator)

    def kill(self) -> None:
        super().kill()
        self.host.relay = None

    def _close_connection(self, address) -> None:
        self._notify_coordinator(connection := self.connections.pop(address))
        for action in self.machine.handle_disconnect(address):
            node = self._nodes[action.process_id]
            node.call_later(0.0, node.handle_disconnect, connection.coordinator)

    def _notify_coordinator(self, connection: Connection) -> None:
        coordinator = connection.coordinator
        if self.network.can_connect(self.host, coordinator.host):
            coordinator.call_later(CLOSE_SECONDS, coordinator.close_connection, connection)

    def _handle_timer(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf
            self._execute_actions(self.machine.handle_deadline(self.read_clock()))

    def _execute_actions(self, actions) -> None:
        for action in actions:
            if isinstance(action, SendToCoordinator):
                self._send_messages(self.connections[action.address], action.messages)
            elif node := self._nodes.get(action.process_id):
                assert not isinstance(action.message, Disconnected)
                coordinator = self.connections[action.message.coordinator].coordinator
                node.call_later(0.0, node.receive, coordinator, action.message.message)
        if (deadline := self.machine.deadline) < self._timer_deadline:
            self._timer_deadline = deadline
            delay = max(0.0, (deadline - self.read_clock()) / self.host.clock_rate)
            self.call_later(delay, self._handle_timer, deadline)

    def _send_messages(self, connection: Connection, messages) -> None:
        coordinator = connection.coordinator
        for message in messages:
            if isinstance(message, MachineReport) and self.network.filters:
                message = self._filter_reports(coordinator, message)
            self.network.transmit(self, coordinator, (connection, message))

    def _filter_reports(self, coordinator, message: MachineReport) -> MachineReport:
        """The network's filters see each process's whole report."""

        def is_kept(process_id: int) -> bool:
            node, report = self._nodes[process_id], self._reports[process_id]
            return not self.network.is_dropped(node, coordinator, report)

        return replace(
            message,
            whole_reports=tuple(
                whole for whole in message.whole_reports if is_kept(whole.report.info.process_id)
            ),
            updates=tuple(update for update in message.updates if is_kept(update.process_id)),
            renewed_ids=tuple(filter(is_kept, message.renewed_ids)),
        )
