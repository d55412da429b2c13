"""Draws bad machines, store outages and bursts of failures, under which the job must finish."""

import random
import signal
from dataclasses import replace

from tests.simulation.cluster import Cluster, Settings, StepError

MACHINE_FAULT_KINDS = ("break_machine", "interrupt_store", "start_crash_burst")


def adapt_settings(settings: Settings, rng: random.Random) -> Settings:
    """The automatic interval is longer than the job, until it adapts to the failures."""
    options = {"checkpoint_steps": rng.choice((None, None, 2)), "snapshot_seconds": None}
    return replace(
        settings,
        workers=rng.randint(2, 5),
        spares=rng.randint(0, 2),
        step_count=rng.randint(30, 60),
        checkpoint_cost_seconds=rng.choice((0.026, 0.2)),
        options=settings.options | options | {"local_snapshots": rng.random() < 0.7},
    )


class MachineFaults:
    """A bad machine ends only if there is no spare, and a burst may last as long as the job."""

    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self._cluster = cluster
        self._rng = rng
        for name in rng.sample(MACHINE_FAULT_KINDS, rng.randint(1, len(MACHINE_FAULT_KINDS))):
            self._call_later(rng.uniform(0, 6), getattr(self, name))

    def break_machine(self) -> None:
        cluster, rng = self._cluster, self._rng
        bad_host, probability = rng.choice(cluster.list_hosts("agent")), rng.choice((0.1, 1, 1))
        error = StepError(
            rng.choice(("exception", "input", "exit", "exit")),
            lambda host, *_: host is bad_host and rng.random() < probability,
            rng.choice((-signal.SIGKILL, -signal.SIGBUS)),
        )
        cluster.step_errors.append(error)
        cluster.log_event("faults", "break_machine", host=bad_host.name, cause=error.cause)
        if not cluster.settings.spares:
            self._call_later(rng.uniform(5, 90), cluster.step_errors.remove, error)

    def interrupt_store(self) -> None:
        cluster, rng = self._cluster, self._rng
        hosts = rng.choice((cluster.hosts, [rng.choice(cluster.list_hosts("agent"))]))
        cluster.store_outages.append(hosts)
        cluster.log_event("faults", "interrupt_store", host_count=len(hosts))
        self._call_later(rng.uniform(1, 90), cluster.store_outages.clear)

    def start_crash_burst(self) -> None:
        period, count = self._rng.uniform(5, 10), self._rng.choice((4, 1000))
        self._cluster.log_event("faults", "start_crash_burst", period=period, count=count)
        self._crash_repeatedly(self._rng.choice(("worker", "agent", "leader")), period, count)

    def _crash_repeatedly(self, target: str, period: float, count: int) -> None:
        cluster = self._cluster
        nodes = [cluster.find_leader()] if target == "leader" else cluster.list_nodes("agent")
        if (node := self._rng.choice(nodes or [None])) and target == "worker":
            node.kill_worker()
        elif node:
            cluster.crash_node(node)
            cluster.start(node.host)
        if count > 1:
            self._call_later(period, self._crash_repeatedly, target, period, count - 1)

    def _call_later(self, delay: float, callback, *args: object) -> None:
        self._cluster.loop.schedule(delay, None, callback, *args)
