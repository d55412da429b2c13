"""Runs the extra agents that the leader requests of this machine."""

import errno
import socket
from contextlib import suppress

from msgspec.structs import replace

from stepmark.launch.plan import LOOPBACK_HOSTS, LaunchPlan
from stepmark.launch.supervisor import Supervisor
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.control import JobStatus
from stepmark.protocol.packing import format_extra_agent_name
from stepmark.transport.sockets import create_listener

MAX_PORT = 65535


class ExtraAgents:
    def __init__(self, plan: LaunchPlan, supervisor: Supervisor) -> None:
        self._plan = plan
        self._supervisor = supervisor
        self._regular_agents = [node for node in plan.nodes if node.role == "agent"]
        self._listeners: dict[str, socket.socket] = {}
        """By the name of each running extra agent."""
        self._has_started_agent = False

    def apply_status(self, status: JobStatus) -> None:
        if status.extra_agents is None or not status.has_quorum or not self._plan.machine:
            return
        for index, regular in enumerate(self._regular_agents):
            name = format_extra_agent_name(regular.machine, index)
            if name in status.extra_agents and name not in self._listeners:
                with suppress(OSError):  # The leader asks another machine after a timeout.
                    self._start_agent(name, regular)
            elif name not in status.extra_agents and name in self._listeners:
                self._supervisor.remove_node(name)
                self._listeners.pop(name).close()

    def _start_agent(self, name: str, regular: NodeConfig) -> None:
        """Its port and gate slot follow those of the regular agents, which keep the witness."""
        (host, port), count = regular.address, len(self._regular_agents)
        listener = self._create_listener(host, port + count)
        gate = regular.gate and replace(regular.gate, slot=regular.gate.slot + count)
        config = replace(
            regular,
            name=name,
            address=(host, listener.getsockname()[1]),
            listener_descriptor=listener.fileno(),
            data_dir=str(self._plan.run_dir / name.rpartition("/")[2]),
            copy_threads=max(1, regular.copy_threads // 2),
            gate=gate,
            witnesses=(),
        )
        self._supervisor.add_node(config)
        self._listeners[name] = listener
        if not self._has_started_agent:
            self._has_started_agent = True
            self._plan.resources.callback(self._close_listeners)

    def _close_listeners(self) -> None:
        for listener in self._listeners.values():
            listener.close()

    def _create_listener(self, host: str, port: int) -> socket.socket:
        """Commands on loopback often have adjacent ports, and one of them may be restarting."""
        if host not in LOOPBACK_HOSTS and port <= MAX_PORT:
            try:
                return create_listener(self._plan.bind_host, port)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
        return create_listener(self._plan.bind_host, 0)
