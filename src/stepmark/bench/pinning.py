"""Assigns CPU cores to the nodes of a local cluster."""

import os
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass

from stepmark.errors import UsageError
from stepmark.protocol.control import NodeStatus
from stepmark.protocol.process import list_children


@dataclass(frozen=True)
class CorePlan:
    rank_cores: list[frozenset[int]]
    """For each rank's agent and worker, their background threads included."""
    storage_cores: frozenset[int]

    @property
    def shared_cores(self) -> frozenset[int]:
        """Coordinators, spares and the launcher compete with the ranks for these."""
        return frozenset().union(*self.rank_cores)

    def pin_nodes(self, nodes: Iterable[NodeStatus]) -> None:
        for node in nodes:
            if node.role == "storage":
                pin_process(node.pid, self.storage_cores)
            elif node.rank is not None:
                pin_process(node.pid, self.rank_cores[node.rank])
            else:
                pin_process(node.pid, self.shared_cores)


def plan_cores(
    workers: int, cores_per_worker: int, storage_core_count: int, first_core: int
) -> CorePlan:
    """With cores_per_worker=0, the ranks share every core that storage does not take."""
    cores = sorted(core for core in os.sched_getaffinity(0) if core >= first_core)
    needed_count = max(1, workers * cores_per_worker) + storage_core_count
    if len(cores) < needed_count:
        raise UsageError(
            f"--workers {workers}, --cores-per-worker {cores_per_worker} and --storage-cores "
            f"{storage_core_count} need {needed_count} cores, and {len(cores)} are available from "
            f"core {first_core}; --cores-per-worker 0 runs without pinning"
        )
    end = workers * cores_per_worker or len(cores) - storage_core_count
    rank_cores = [
        frozenset(cores[rank * cores_per_worker :][: cores_per_worker or end])
        for rank in range(workers)
    ]
    return CorePlan(rank_cores, frozenset(cores[end : end + storage_core_count] or cores[:end]))


def pin_process(pid: int, cores: frozenset[int]) -> None:
    """Pin every thread of a process and of its children. They may exit meanwhile."""
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)
        for child in list_children(pid):
            pin_process(child, cores)
