"""The launchers' part of packing: they run the extra agents that the leader's status names.

It checks that no machine with an extra agent gets ranks whose peaks exceed its memory.
"""

import random
from dataclasses import replace

from stepmark.protocol.packing import MemoryReport, format_extra_agent_name
from tests.simulation.agent_node import AgentNode
from tests.simulation.checker import require
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster
from tests.simulation.event_loop import Host

RANK_BYTES = 10**9
IDLE_BYTES = RANK_BYTES // 10
POLL_SECONDS = 0.1
SHARED_POOL = 0


class PackingModel:
    """An extra agent has a Host of its own, which ends when no process of its machine is left."""

    def __init__(self, cluster: Cluster, rank_bytes: dict[int, int] | None = None) -> None:
        self.memory_bytes: dict[str, int] = {}
        """By machine."""
        self.default_memory_bytes = 3 * RANK_BYTES
        self.shared_bytes: int | None = None
        """A limit for all machines together, as if they were containers on one host."""
        self.may_pack = True
        self.ignoring_machines: set[str] = set()
        """Their launchers start no extra agent."""
        self.extra_hosts: dict[Host, Host] = {}
        self._cluster = cluster
        self.rank_bytes = rank_bytes or dict.fromkeys(range(cluster.settings.workers), RANK_BYTES)
        self._poll_status()

    def _poll_status(self) -> None:
        cluster = self._cluster
        scale = cluster.config.failure_timeout / FAILURE_TIMEOUT
        cluster.loop.schedule(POLL_SECONDS * scale, None, self._poll_status)
        leader = cluster.find_leader()
        status = leader.get_status() if leader and leader.is_running else None
        for host in dict.fromkeys([*cluster.list_hosts("agent"), *self.extra_hosts]):
            name = format_extra_agent_name(host.name, 0)
            if not host.processes or (cluster.checker.newest and cluster.checker.newest.outcome):
                self._stop_agent(host)
            elif status and status.has_quorum and status.extra_agents is not None:
                is_requested = name in status.extra_agents
                (self._start_agent if is_requested else self._stop_agent)(host)
            self._report_memory(host)
            self._check_memory(host)

    def _start_agent(self, host: Host) -> None:
        if host.name in self.ignoring_machines:
            return
        if host not in self.extra_hosts:
            self._cluster.log_event(host.name, "extra_agent")
            self.extra_hosts[host] = replace(
                host, roles=("agent",), processes={}, buffer_index=None, parent=host
            )
        if not (extra := self.extra_hosts[host]).processes:
            extra.processes["agent"] = AgentNode(self._cluster, extra)

    def _stop_agent(self, host: Host) -> None:
        if (extra := self.extra_hosts.pop(host, None)) and extra.processes:
            self._cluster.crash_node(extra.processes["agent"])

    def _list_agents(self, host: Host) -> list[AgentNode]:
        hosts = filter(None, (host, self.extra_hosts.get(host)))
        return [each.processes["agent"] for each in hosts if "agent" in each.processes]

    def _get_memory_bytes(self, host: Host) -> int:
        return self.memory_bytes.get(host.name, self.default_memory_bytes)

    def _report_memory(self, host: Host) -> None:
        agents = self._list_agents(host)
        available = {id(host): self._get_memory_bytes(host) - IDLE_BYTES * len(agents)}
        if self.shared_bytes:
            agent_count = len(self._cluster.list_nodes("agent")) + len(self.extra_hosts)
            available[SHARED_POOL] = self.shared_bytes - IDLE_BYTES * agent_count
        for agent in agents:
            machine = agent.machine
            rank = machine.memory and machine.memory.rank
            if machine.directive.assignment and agent.worker.read_progress().activity == "stepping":
                rank = machine.directive.assignment.rank
            peak_bytes = self.rank_bytes.get(rank, 0)
            machine.memory = MemoryReport(IDLE_BYTES, available, self.may_pack, rank, peak_bytes)

    def _check_memory(self, host: Host) -> None:
        directives = [agent.machine.directive for agent in self._list_agents(host)]
        generation = max((directive.generation for directive in directives), default=0)
        ranks = [
            d.assignment.rank for d in directives if d.assignment and d.generation == generation
        ]
        peak_bytes = sum(self.rank_bytes[rank] for rank in ranks)
        is_within_limit = len(ranks) < 2 or peak_bytes <= self._get_memory_bytes(host)
        require(is_within_limit, "memory", f"the ranks {ranks} exceed the memory of {host.name}")


def add_random_packing(cluster: Cluster, rng: random.Random) -> PackingModel:
    """The machines' memory holds one rank, some pairs of ranks, or any pair."""
    ranks = range(cluster.settings.workers)
    model = PackingModel(cluster, {rank: int(rng.uniform(0.3, 1) * RANK_BYTES) for rank in ranks})
    sizes = (1.1, 1.5, 1.8, 3, 3, 3)
    model.memory_bytes = {host.name: int(rng.choice(sizes) * RANK_BYTES) for host in cluster.hosts}
    return model
