"""Several machines are lost together. The cluster checks every promise while it runs."""

import random

import pytest

from stepmark.protocol.control import Command
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.domain_faults import assign_domains, check_redundancy
from tests.simulation.loss_faults import replace_machines
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    count_prepared_ranks,
    find_agent,
    has_full_redundancy,
    list_holders,
    stop_and_shut_down,
    wait_until_repaired,
)


def start_fleet(machine_count, domain_sizes=(), **settings):
    """Return a cluster that has pinned a checkpoint. Only host0 has a coordinator."""
    defaults = {"workers": 4, "spares": 2, "coordinators": 1, "step_count": 40}
    cluster = Cluster(Settings(storage_nodes=machine_count, colocated=True, **defaults | settings))
    if domain_sizes:
        assign_domains(cluster, domain_sizes)
    cluster.run_until_step(4)
    cluster.send_command(Command("pin", cluster.get_committed_step(), edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    return cluster


def list_codes(cluster):
    objects = cluster.checker.newest.iterate_objects()
    return {(stored.data_count, len(stored.holders) - stored.data_count) for stored in objects}


def get_redundancy(cluster):
    return (leader := cluster.find_leader()) and leader.get_status().redundancy


def list_pinned_holders(cluster):
    """Return the hosts, apart from the coordinator's, of one part of the pinned checkpoint."""
    holders = list_holders(cluster, cluster.checker.newest.checkpoints[0].parts[0].base)
    return [host for _, host in holders if "coordinator" not in host.roles]


def finish_with_intact_pin(cluster):
    (step,) = (c.step for c in cluster.checker.newest.checkpoints if c.pinned)
    cluster.run_until(lambda: has_full_redundancy(cluster))
    cluster.run_to_end()
    assert cluster.checker.newest.checkpoints[0].step == step


@pytest.mark.parametrize(
    ("machine_count", "data_fragments", "code"),
    [(12, None, (8, 3)), (32, None, (16, 4)), (128, None, (16, 8)), (128, 32, (32, 8))],
)
def test_job_survives_the_loss_of_as_many_holders_as_it_has_parity(
    machine_count, data_fragments, code
):
    options = {"checkpoint_steps": 4, "data_fragments": data_fragments}
    cluster = start_fleet(machine_count, step_count=24, options=options)
    assert list_codes(cluster) == {code}
    assert get_redundancy(cluster) == code[1]
    for rank, part in enumerate(cluster.checker.newest.checkpoints[0].parts):
        assert find_agent(cluster, rank).host.disk.state.node_id not in part.base.holders
    replace_machines(cluster, list_pinned_holders(cluster)[: code[1]])
    finish_with_intact_pin(cluster)


def test_any_three_of_twelve_machines_may_be_lost():
    cluster = start_fleet(12)
    check_redundancy(cluster, cluster.checker.newest, 3)


@pytest.mark.parametrize("seed", range(3))
def test_losses_during_an_upload_a_recovery_and_a_repair(seed):
    cluster = start_fleet(12, upload_seconds=0.3, step_count=80)
    first = find_agent(cluster, 1 + seed).host
    others = [host for host in list_pinned_holders(cluster) if host is not first]
    second, third = random.Random(seed).sample(others, 2)
    cluster.run_until(lambda: 0 < count_prepared_ranks(cluster) < 4)
    replace_machines(cluster, [first])
    cluster.run_until(lambda: cluster.list_events("failure"))
    replace_machines(cluster, [second])
    cluster.run_until(lambda: (n := cluster.find_leader()) and n.machine.leader.rewrites.tasks)
    replace_machines(cluster, [third])
    finish_with_intact_pin(cluster)


@pytest.mark.parametrize(
    ("sizes", "code", "domain_count"),
    [
        ((4, 4, 4), (6, 3), 1),
        ((2,) * 6, (8, 4), 2),
        ((8, 8, 8, 8), (12, 4), 1),
        ((7,) * 5, (6, 4), 2),
        ((20, 1, 1), (2, 1), 1),
    ],
)
def test_large_domains_hold_several_fragments_and_may_be_lost(sizes, code, domain_count):
    cluster = start_fleet(sum(sizes), sizes)
    assert list_codes(cluster) == {code}
    assert get_redundancy(cluster) == domain_count
    check_redundancy(cluster, cluster.checker.newest, domain_count)
    lost = ["rack1", "rack2"][:domain_count]
    replace_machines(cluster, [host for host in cluster.hosts if host.failure_domain in lost])
    finish_with_intact_pin(cluster)


def test_machine_of_a_fleet_with_fewer_domains_than_parity_is_drained():
    cluster = start_fleet(12, (4, 4, 4), step_count=80)
    host = list_pinned_holders(cluster)[0]
    cluster.send_command(Command("drain", machine=host.name))
    cluster.run_until(lambda: any(host.name in s.drained for s in cluster.list_statuses()))
    cluster.destroy_host(host)
    assert has_full_redundancy(cluster)


def test_fleet_that_shrinks_keeps_committing_and_lowers_parity_only_with_its_voters():
    cluster = start_fleet(12, workers=2, spares=1, step_count=400)
    checker = cluster.checker
    for count in (3, 3, 1):
        for host in cluster.hosts[-count:]:
            cluster.destroy_host(host)
        wait_until_repaired(cluster)
        cluster.run_until_step(cluster.get_committed_step() + 4)
    assert all(r.membership.parity_count == 3 for r in checker.synced.values() if len(r.voters) > 5)
    assert checker.newest.membership.parity_count == get_redundancy(cluster) == 2


def test_attempt_waits_instead_of_lowering_its_parity():
    cluster = start_fleet(12)
    for host in cluster.hosts[3:]:
        host.disk.is_full = True
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.list_events("abort")
    for host in cluster.hosts:
        host.disk.is_full = False
    cluster.run_to_end()
    assert {len(s.holders) - s.data_count for s in cluster.checker.stored.values()} == {3}


@pytest.mark.parametrize("loss_count", [4, 7])
@pytest.mark.parametrize("are_disks_wiped", [False, True])
def test_larger_loss_deletes_nothing_and_runs_no_older_step(loss_count, are_disks_wiped):
    cluster = start_fleet(
        12, spares=8, reports_restore_errors=True, options={"checkpoint_steps": 4}
    )
    cluster.run_until_step(12)
    checker, first = cluster.checker, find_agent(cluster, 1).host
    holders = list_holders(cluster, checker.newest.checkpoints[-1].parts[1].base)
    lost = [first, *(host for _, host in holders if "coordinator" not in host.roles)]
    lost, objects = lost[: 1 + loss_count], dict(checker.live_objects)
    cluster.cut_power(*lost)
    for host in lost if are_disks_wiped else ():
        cluster.replace_disk(host)
        cluster.start(host)
    cluster.run_for(3 * LONG_WAIT_SECONDS)
    (status,) = cluster.list_statuses()
    assert status.state == ("failed" if are_disks_wiped and status.has_quorum else "waiting")
    assert status.loss == ("fragments" if loss_count == 4 else "voters")
    assert [checkpoint.step for checkpoint in checker.newest.checkpoints] == [4, 8, 12]
    assert {s.digest for s in checker.live_objects.values()} == {s.digest for s in objects.values()}
    assert set(checker.start_steps.values()) <= {0, 12}
    if not are_disks_wiped:
        cluster.start(*lost)
        finish_with_intact_pin(cluster)


def test_fleet_that_grows_stores_its_objects_again_with_more_parity():
    cluster = start_fleet(6, step_count=80)
    assert get_redundancy(cluster) == 2
    cluster.add_hosts([("storage",)] * 6)
    cluster.run_until(lambda: get_redundancy(cluster) == 3)
    check_redundancy(cluster, cluster.checker.newest, 3)


def test_parity_option_holds_until_a_launch_changes_it():
    cluster = start_fleet(12, step_count=200, options={"parity_fragments": 5})
    cluster.run_until(lambda: get_redundancy(cluster) == 5)
    check_redundancy(cluster, cluster.checker.newest, 5)
    for option, expected in [(None, 5), (1, 1), (0, 3), (8, 5)]:
        stop_and_shut_down(cluster)
        cluster.relaunch_job(parity_fragments=option)
        cluster.run_until_step(cluster.get_committed_step() + 6)
        cluster.run_for(FAILURE_TIMEOUT)
        assert get_redundancy(cluster) == expected
        check_redundancy(cluster, cluster.checker.newest, expected)


def test_holder_groups_outlast_leaders_and_replacements():
    cluster = start_fleet(44, step_count=60, options={"checkpoint_steps": 4})
    checker = cluster.checker
    groups = list(map(set, checker.newest.membership.holder_groups))
    assert list(map(len, groups)) == [22, 22]
    lost = list_pinned_holders(cluster)[:2]
    replace_machines(cluster, lost)
    cluster.crash_node(cluster.find_leader())
    cluster.start(cluster.hosts[0])
    wait_until_repaired(cluster)
    updated = list(map(set, checker.newest.membership.holder_groups))
    lost_ids = {host.disk.state.node_id for host in lost}
    assert all(old - new <= lost_ids for old, new in zip(groups, updated, strict=True))
    for stored in checker.newest.iterate_objects():
        assert any(group.issuperset(stored.holders) for group in updated)
