"""Runs a copy of a simulated job's directories, and gives one of its disks to the original."""

import math
from copy import deepcopy
from dataclasses import replace

from tests.simulation.cluster import Cluster
from tests.simulation.event_loop import Disk, Host

COPY_LAUNCH_ID = 1000


def run_copy(original: Cluster, seconds: float, launch_count: int = 1) -> dict[str, Disk]:
    """Copy every disk at one instant, and launch the job on those. Return them by host name."""
    copy = Cluster(original.settings, original.rng.getrandbits(32))
    copy.cut_power(*copy.hosts)
    copy.run_for(original.loop.now)
    copy.config, copy.launch_id = original.config, COPY_LAUNCH_ID
    copy.checker = deepcopy(original.checker, {id(original.loop): copy.loop})
    copy.hosts = [
        replace(
            host, disk=host.disk and host.disk.create_image(), processes={}, relay=None, buffers=[]
        )
        for host in original.hosts
    ]
    for _ in range(launch_count):
        copy.relaunch_job()
        copy.run_for(seconds)
    copy.cut_power(*copy.hosts)
    return {host.name: host.disk for host in copy.hosts if host.disk}


def mount_copied_disk(cluster: Cluster, host: Host, disk: Disk) -> None:
    """The checks treat the host's own disk as lost, and ignore what the copy has written."""
    cluster.replace_disk(host)
    host.disk, disk.is_copy = disk, True
    for fragment in disk.fragments:
        cluster.checker.write_times[disk.state.node_id, fragment] = math.inf
