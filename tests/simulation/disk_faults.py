"""Draws read errors, hung disks and full disks. None of them changes a stored byte."""

import random

from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster

DISK_FAULT_KINDS = ("fail_reads", "fail_fragment_reads", "hang_disk", "fill_disk")


class DiskFaults:
    def __init__(self, cluster: Cluster, rng: random.Random, fault_seconds: float) -> None:
        self._cluster = cluster
        self._rng = rng
        for _ in range(rng.randint(2, 6)):
            start_time, name = rng.uniform(0, fault_seconds), rng.choice(DISK_FAULT_KINDS)
            cluster.loop.schedule(start_time, None, self._inject_fault, name)

    def fail_reads(self, disk) -> None:
        self._set_temporarily(disk, "has_read_errors", True, False)

    def fail_fragment_reads(self, disk) -> None:
        """Bad sectors, which leave the control file readable."""
        fragments = {fragment for fragment in disk.fragments if self._rng.random() < 0.5}
        self._set_temporarily(disk, "unreadable", fragments, set())

    def hang_disk(self, disk) -> None:
        self._set_temporarily(disk, "is_hung", True, False)

    def fill_disk(self, disk) -> None:
        self._set_temporarily(disk, "is_full", True, False)

    def _inject_fault(self, name: str) -> None:
        """All nodes may share one network file system."""
        disks = [host.disk for host in self._cluster.hosts if host.disk]
        count = min(len(disks), self._rng.choice((1, 1, 2, len(disks))))
        self._cluster.log_event("faults", name, disk_count=count)
        for disk in self._rng.sample(disks, count):
            getattr(self, name)(disk)

    def _set_temporarily(self, disk, name: str, value: object, healthy_value: object) -> None:
        setattr(disk, name, value)
        seconds = self._rng.random() * self._rng.choice((1, 8, 15)) * FAILURE_TIMEOUT
        self._cluster.loop.schedule(seconds, None, setattr, disk, name, healthy_value)
