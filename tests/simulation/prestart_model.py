"""The simulated counterpart of stepmark.worker.startup, and its faults."""

import dataclasses
import random
from collections.abc import Iterator

from msgspec.structs import replace

from stepmark.agent.prestart import PrestartPolicy
from stepmark.protocol.prestart import SetupComplete, SetupRejected
from tests.simulation.violations import require

PRESTART_SEED_OFFSET = 1_000_000_000
"""Added to any other seed, it runs that schedule with --prestart, and with faults in set-ups."""
SETUP_FAULTS = ("raise", "exit", "hang", "changed_file")


class PrestartModel:
    def __init__(self, cluster) -> None:
        self.hosts_without_memory = []
        self.draw_fault = lambda _worker: None
        self._cluster = cluster

    def enable_prestart(self, rng: random.Random) -> None:
        """Call it before the cluster runs. It adds faults that rng draws."""
        cluster = self._cluster
        if not cluster.settings.setup_seconds:
            cluster.settings = dataclasses.replace(cluster.settings, setup_seconds=rng.random())
        cluster.config = replace(cluster.config, prestart=True)
        for agent in cluster.list_nodes("agent"):
            agent.machine.prestart = PrestartPolicy(cluster.config, new_job_versions={})
        loop, hosts = cluster.loop, cluster.list_hosts("agent")
        self.draw_fault = lambda _: rng.choice(SETUP_FAULTS) if rng.random() < 0.2 else None
        for _ in range(rng.randint(0, 2)):
            host, start_time = rng.choice(hosts), rng.uniform(0, 10)
            loop.schedule(start_time, None, self.hosts_without_memory.append, host)
            end_time = start_time + rng.uniform(0, 5)
            loop.schedule(end_time, None, self.hosts_without_memory.remove, host)

    def run_early_process(self, worker) -> Iterator[None]:
        """Return once it has an assignment, with the seconds of set-up that are left."""
        cluster, agent, forecast = self._cluster, worker.agent, worker.directive.forecast
        seconds, fault = cluster.settings.setup_seconds, self.draw_fault(worker)
        if cluster.config.prestart:
            cluster.log_event(agent.info.name, "prestart", rank=forecast.rank, fault=fault)
        else:
            require(forecast.rank is not None, "prestart", "a spare started without the option")
        end_time = cluster.loop.now + seconds
        if seconds:
            worker.call_later(seconds, worker.wake)
        while cluster.loop.now < end_time or fault == "hang":
            require(not worker.directive.assignment, "prestart", "a set-up got an assignment")
            yield
        if fault == "exit" and worker is agent.worker:
            agent.kill_worker(exit_code=1)
        elif fault in ("raise", "exit"):
            agent.send_from_setup(worker, SetupRejected(fault))
        else:
            agent.send_from_setup(worker, SetupComplete(seconds))
        while not (assignment := worker.directive.assignment):
            yield
        require(
            fault in (None, "changed_file")
            and worker is agent.worker
            and forecast.rank in (None, assignment.rank)
            and forecast.world_size == assignment.world_size,
            "prestart",
            f"a process with {forecast} and the fault {fault} got rank {assignment.rank} of "
            f"{assignment.world_size}",
        )
        if fault:
            agent.send_from_setup(worker, SetupRejected(fault))
        while fault:
            yield
        if cluster.config.prestart:
            cluster.log_event(agent.info.name, "prestart_used", rank=forecast.rank)
        return 0.0
