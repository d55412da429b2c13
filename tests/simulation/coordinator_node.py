"""The simulated counterpart of stepmark.coordinator.node."""

import random

from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import CoordinatorReport, JobStatus
from tests.simulation.gating_model import RandomUploadModes
from tests.simulation.network import Node


class CoordinatorNode(Node):
    def __init__(self, cluster, host) -> None:
        super().__init__(cluster, host, "coordinator")
        config = cluster.config
        if not host.has_target:
            config = JobConfig(failure_timeout=config.failure_timeout)
        join = host.join_addresses or host.seed_addresses
        priority = join.index(self.info.address) if self.info.address in join else None
        rng = random.Random(self.info.process_id)
        self.machine = CoordinatorMachine(
            self.info, config, priority, rng, coordinator_count=len(join), join_addresses=join
        )
        if cluster.settings.has_gated_uploads:
            self.machine.context.measurements.upload_modes = RandomUploadModes(cluster, rng)
        self._is_advance_scheduled = False
        self._committed = self._proposed = None
        self.call_periodically(config.heartbeat_seconds, self._schedule_tick)
        self.call_periodically(
            config.retry_seconds, lambda: self.publish(self.machine.create_report())
        )
        self.call_periodically(config.retry_seconds, self._probe_silent_agents)

    def get_status(self, include_nodes: bool = False) -> JobStatus:
        return self.machine.get_status(self.read_clock(), include_nodes)

    def handle_message(self, source, message) -> None:
        if self.machine.handle_message(self.read_clock(), message):
            self._schedule_tick()
        if isinstance(message, CoordinatorReport) and source is not self:
            self.update_addresses((*self.coordinator_addresses, message.info.address))
            self.network.send(self, source, self.machine.get_coordinator_list())

    def handle_disconnect(self, peer) -> None:
        self.machine.handle_disconnect(peer.info.process_id)
        self._schedule_tick()

    def _probe_silent_agents(self) -> None:
        """The kernel of a paused process acknowledges."""
        if (leader := self.machine.leader) and leader.group:
            now, stopped = self.read_clock(), leader.group.stopped_agents
            for key in stopped.list_silent_agents(now):
                agent = self.network.nodes_by_id.get(key)
                if agent and self.network.can_connect(self.host, agent.host):
                    stopped.handle_acknowledgement(key, now)

    def _schedule_tick(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.call_later(0.03 * self.cluster.rng.random(), self._handle_tick)

    def _handle_tick(self) -> None:
        self._is_advance_scheduled = False
        self.machine.context.clock.set_offset(self.loop.now - self.read_clock())
        try:
            actions = self.machine.handle_tick(self.read_clock())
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
            else:
                target = self.network.nodes_by_id.get(action.process_id)
                self.network.send(self, target, action.message)
