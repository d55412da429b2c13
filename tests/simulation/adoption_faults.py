"""Destroys machines whose parts are durable while the other ranks still upload theirs."""

import random
from dataclasses import replace

from tests.simulation.cluster import Cluster, Settings
from tests.simulation.event_loop import Host
from tests.simulation.loss_faults import replace_machines

POLL_SECONDS = 0.05
FAULT_SECONDS = 25.0


def draw_adoption_settings(settings: Settings, rng: random.Random) -> Settings:
    settings.options.update(
        checkpoint_steps=rng.choice((7, 15, 25)),
        snapshot_seconds=rng.choice((0.3, 1.5, 100.0)),
        milestone_steps=rng.choice((None, None, None, 20)),
        data_fragments=rng.choice((None, 1, 2)),
    )
    return replace(
        settings,
        workers=rng.randint(2, 5),
        spares=rng.randint(0, 2),
        storage_nodes=rng.choice((3, 5, 7, 12)),
        colocated=rng.random() < 0.7,
        step_count=120,
        step_seconds=0.08,
        has_common_content=rng.random() < 0.4,
        has_gated_uploads=rng.random() < 0.3,
    )


def list_durable_hosts(cluster: Cluster) -> list[Host]:
    """Return the hosts of the ranks that have finished the open upload and its reference step."""
    leader = cluster.find_leader()
    group = leader and leader.machine.leader.group
    reports = group.reports if group and group.checkpoints.attempt else ()
    agents = cluster.network.nodes_by_id
    return [
        agents[report.info.process_id].host
        for report in reports
        if report.upload and report.upload.prepared and report.reference
        if report.upload.snapshot.attempt == group.checkpoints.attempt.number
        if report.info.process_id in agents
    ]


class AdoptionFaults:
    """`faults` is the RandomFaults of the cluster. It also strikes during the adoptions."""

    def __init__(self, cluster: Cluster, rng: random.Random, faults) -> None:
        self._cluster = cluster
        self._rng = rng
        self._faults = faults
        self._adoption_count = 0
        self._poll_cluster()

    def _poll_cluster(self) -> None:
        cluster, rng = self._cluster, self._rng
        for agent in cluster.list_nodes("agent"):
            if rng.random() < 0.1:
                agent.transfers.upload_seconds = rng.choice((0.02, 0.02, 0.2, 0.6))
        if cluster.loop.now > FAULT_SECONDS:
            return
        cluster.loop.schedule(POLL_SECONDS, None, self._poll_cluster)
        if (hosts := list_durable_hosts(cluster)) and rng.random() < 0.15:
            for host in rng.sample(hosts, min(len(hosts), rng.choice((1, 1, 2)))):
                self._lose_machine(host)
        if (count := len(cluster.list_events("adoption"))) > self._adoption_count:
            self._adoption_count, faults = count, self._faults
            kinds = (
                *(faults.crash_process, faults.crash_leader, faults.corrupt_fragment),
                *(faults.pause_host, faults.wipe_disk, faults.stop_job, faults.drain_host),
                lambda: self._lose_machine(rng.choice(cluster.hosts)),
            )
            if rng.random() < 0.4:
                cluster.loop.schedule(0.2 * rng.random(), None, rng.choice(kinds))

    def _lose_machine(self, host: Host) -> None:
        cluster = self._cluster
        if host not in cluster.hosts:
            return
        cluster.log_event("faults", "machine_lost", host=host.name)
        if self._rng.random() < 0.6 and self._faults.can_destroy_host(host):
            replace_machines(cluster, [host])
        else:
            cluster.cut_power(host)
            cluster.loop.schedule(self._rng.uniform(0, 6), None, cluster.start, host)
