"""A job with default settings and no spare finishes after the largest loss that it must survive.

For more seeds: python -m tests.simulation.test_losses_without_spares MACHINES FIRST_SEED COUNT
"""

import random
import sys

import pytest

from stepmark.quorum.messages import WriteRecord
from tests.simulation.cluster import Settings
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.notice_faults import NOTICE_SECONDS, send_notice
from tests.simulation.packing_model import PackingModel
from tests.simulation.tolerance import get_promised_loss_count

PHASES = ("at_once", "coordinators", "upload", "commit", "repair", "recovery", "extra_agents")


def run_losses(machine_count, seed):
    """Return whether a loss struck in the seed's phase. The machines are random."""
    rng, phase = random.Random(seed), PHASES[seed % len(PHASES)]
    settings = Settings(
        workers=machine_count,
        storage_nodes=machine_count,
        coordinators=3,
        colocated=True,
        step_count=60 if phase == "repair" else 24,
        upload_seconds=0.2,
        has_common_content=rng.random() < 0.3,
        options={"checkpoint_steps": 30 if phase == "repair" else 6},
    )
    cluster = MovingCluster(settings, seed)
    model, writes = PackingModel(cluster), []
    cluster.network.filters.append(
        lambda _s, _t, m: isinstance(m, WriteRecord) and writes.append(1)
    )

    def list_leaders():
        return [
            node.machine.leader for node in cluster.list_nodes("coordinator") if node.machine.leader
        ]

    conditions = {
        "upload": lambda: any(x.group and x.group.checkpoints.attempt for x in list_leaders()),
        "commit": lambda: writes,
        "repair": lambda: any(x.rewrites.tasks for x in list_leaders()),
        "recovery": lambda: any(x.group and not x.group.is_running for x in list_leaders()),
        "extra_agents": lambda: model.extra_hosts,
    }
    cluster.run_until_step(6)
    cluster.run_for(rng.uniform(0, 1.5))
    lost_hosts = []
    for index in range(get_promised_loss_count(machine_count)):
        if phase in conditions and (index or phase in ("upload", "commit")):
            writes.clear()
            if cluster.loop.run_until(conditions[phase], 10.0):
                cluster.log_event("faults", "phase_reached")
            cluster.run_for(0.1 * rng.random() ** 2)
        preferred = {
            "coordinators": cluster.list_coordinator_hosts(),
            "extra_agents": model.extra_hosts,
        }
        hosts = [host for host in preferred.get(phase, ()) if host in cluster.hosts]
        lost_hosts.append(host := rng.choice(hosts or cluster.hosts))
        for node in list(host.processes.values()) if rng.random() < 0.5 else ():
            cluster.crash_node(node)
        cluster.destroy_host(host)
    cluster.run_to_end()
    assert len(cluster.hosts) == machine_count - len(lost_hosts) and cluster.list_events(
        "extra_agent"
    )
    return phase not in conditions or bool(cluster.list_events("phase_reached"))


@pytest.mark.parametrize(
    ("machine_count", "seed"), [*((12, seed) for seed in range(len(PHASES))), (32, 1), (32, 2)]
)
def test_job_finishes_without_spares_or_an_operator(machine_count, seed):
    assert run_losses(machine_count, seed)


@pytest.mark.parametrize("seed", range(4))
def test_notice_to_5_of_12_machines_repeats_at_most_one_step(seed):
    """The even seeds signal all coordinators. The set-up is longer than the notice."""
    rng = random.Random(seed)
    settings = Settings(
        workers=12,
        storage_nodes=12,
        coordinators=3,
        colocated=True,
        step_count=24,
        setup_seconds=NOTICE_SECONDS + 5,
        options={"checkpoint_steps": 8},
    )
    cluster = MovingCluster(settings, seed)
    PackingModel(cluster)
    cluster.run_until_step(8)
    cluster.run_for(rng.uniform(0, 2))
    hosts = [] if seed % 2 else cluster.list_coordinator_hosts()
    hosts += rng.sample([host for host in cluster.hosts if host not in hosts], 5 - len(hosts))
    reached_step = cluster.find_leader().machine.leader.group.step
    for host in hosts:
        cluster.loop.schedule(rng.uniform(0, 0.3), None, send_notice, cluster, host)
    cluster.run_to_end()
    assert [event["has_exited"] for event in cluster.list_events("reclaimed")] == [True] * 5
    assert not cluster.list_events("failure")
    assert [event["step"] >= reached_step for event in cluster.list_events("running")[1:]] == [True]


if __name__ == "__main__":
    machine_count, first_seed, count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + count):
        print(seed, PHASES[seed % len(PHASES)], run_losses(machine_count, seed), flush=True)
