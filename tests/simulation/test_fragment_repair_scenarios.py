"""Repairs that replace single fragments, and those that the next commit makes unnecessary."""

from collections import Counter

import pytest

from stepmark.coordinator.checkpoint import replacement, rewrites
from stepmark.protocol.control import Command
from tests.simulation.notice_checker import count_spare_fragments, list_resume_objects
from tests.simulation.scenario_steps import find_agent, list_holders
from tests.simulation.test_reclaim_scenarios import reclaim_hosts, start_fleet
from tests.simulation.transfer_model import Transfers

PARITY_COUNT = 4
OPTIONS = {"trial_restore_seconds": None, "parity_fragments": PARITY_COUNT, "data_fragments": 8}
REPAIR_SECONDS = 90.0


def start_job(machine_count=15):
    """Return a cluster with more machines than holders, and an idle agent for each part."""
    cluster = start_fleet(machine_count, 2, options=OPTIONS)
    assert cluster.checker.newest.membership.parity_count == PARITY_COUNT
    return cluster


def get_part(cluster, checkpoint_index):
    return cluster.checker.newest.checkpoints[checkpoint_index].parts[0].base


def list_idle_holders(cluster):
    """Return the hosts without a rank or a coordinator that hold rank 0 of both checkpoints."""
    older, newest = (list_holders(cluster, get_part(cluster, index)) for index in (-2, -1))
    busy = [find_agent(cluster, rank).host for rank in range(2)] + cluster.list_coordinator_hosts()
    hosts = [host for _, host in older if host not in busy]
    return [host for _, host in newest if host in hosts]


def get_redundancy(cluster, objects):
    return count_spare_fragments(objects, cluster.notices.list_leaving_nodes())


def count_fragments(cluster, key):
    return sum(fragment.key == key for host in cluster.hosts for fragment in host.disk.fragments)


def count_changed_holders(before, after):
    assert after.key == before.key
    return sum(old != new for old, new in zip(before.holders, after.holders, strict=True))


def test_loss_replaces_one_fragment_and_leaves_the_older_checkpoint_to_the_next_commit():
    cluster = start_job()
    older, newest = get_part(cluster, -2), get_part(cluster, -1)
    cluster.lose_host(list_idle_holders(cluster)[0])
    cluster.run_for(REPAIR_SECONDS)
    assert count_changed_holders(newest, get_part(cluster, -1)) == 1
    assert get_redundancy(cluster, list_resume_objects(cluster.checker.newest)) == PARITY_COUNT
    assert get_part(cluster, -2) == older
    status = cluster.find_leader().get_status()
    assert (status.redundancy, status.newest_redundancy) == (PARITY_COUNT - 1, PARITY_COUNT)
    assert {event["fragments"] for event in cluster.list_events("rewrite")} == {1}
    cluster.commit_checkpoint()
    assert cluster.find_leader().get_status().redundancy == PARITY_COUNT


def test_older_checkpoint_is_repaired_once_it_has_lost_half_of_its_parity():
    cluster = start_job()
    older = get_part(cluster, -2)
    for host in list_idle_holders(cluster)[:2]:
        cluster.lose_host(host)
    cluster.run_for(REPAIR_SECONDS)
    assert count_changed_holders(older, get_part(cluster, -2)) == 2
    assert get_redundancy(cluster, [get_part(cluster, -2)]) == PARITY_COUNT


def test_older_checkpoint_is_repaired_once_the_next_commit_is_overdue(monkeypatch):
    monkeypatch.setattr(rewrites, "MAX_DEFERRAL_SECONDS", REPAIR_SECONDS / 2, raising=False)
    cluster = start_job()
    step = cluster.get_committed_step()
    cluster.lose_host(list_idle_holders(cluster)[0])
    cluster.run_for(REPAIR_SECONDS + 30.0)
    assert cluster.get_committed_step() == step
    assert get_redundancy(cluster, cluster.checker.newest.iterate_objects()) == PARITY_COUNT


@pytest.mark.parametrize("ends_generation", [False, True])
def test_replacement_that_crashes_its_agents_gives_way_to_a_whole_rewrite(
    monkeypatch, ends_generation
):
    """Each crash follows the write of the new fragment, which no record names."""
    cluster = start_job()
    stored, replace_fragments = get_part(cluster, -1), Transfers._replace_fragments
    crashed_agents = []

    def replace_and_crash(transfers, rewrite):
        result = yield from replace_fragments(transfers, rewrite)
        if rewrite.sources[0].key == stored.key:
            crashed_agents.append(agent := transfers._agent)
            for node in {agent, find_agent(cluster, 0) if ends_generation else agent}:
                cluster.loop.schedule(0.0, None, cluster.crash_node, node)
                cluster.loop.schedule(0.5, None, cluster.start, node.host)
            yield 1.0
        return result

    monkeypatch.setattr(Transfers, "_replace_fragments", replace_and_crash)
    cluster.send_command(Command("pin", cluster.get_committed_step(), edit_id=1))
    cluster.run_for(2.0)
    cluster.lose_host(list_idle_holders(cluster)[0])
    cluster.run_until(lambda: not count_fragments(cluster, stored.key), 2 * REPAIR_SECONDS)
    assert len(crashed_agents) == 2


def test_cancelled_replacements_leave_no_fragments_without_a_limit():
    """The holder returns during each repair, which is then no longer needed."""
    cluster = start_job()
    host, kinds = list_idle_holders(cluster)[0], []
    key, leader = get_part(cluster, -1).key, cluster.find_leader().machine

    def list_rewrites():
        return [t.rewrite for t in leader.leader.rewrites.tasks.values() if t.source_key == key]

    for _ in range(3):
        pairs = cluster.partition_network([host])
        cluster.run_until(list_rewrites, REPAIR_SECONDS)
        kinds.append("fragments" if list_rewrites()[0].replacement else "whole")
        cluster.network.partitions.remove(pairs)
        cluster.run_for(10.0)
    assert kinds == ["fragments", "fragments", "whole"]


def test_older_checkpoint_is_repaired_once_it_is_pinned():
    cluster = start_job()
    cluster.lose_host(list_idle_holders(cluster)[0])
    cluster.run_for(REPAIR_SECONDS)
    cluster.send_command(Command("pin", cluster.checker.newest.checkpoints[0].step, edit_id=1))
    cluster.run_for(REPAIR_SECONDS)
    assert get_redundancy(cluster, cluster.checker.newest.iterate_objects()) == PARITY_COUNT


def test_signalled_machine_sends_its_fragments_and_does_not_wait_for_the_older_checkpoint():
    cluster = start_job()
    older, newest = get_part(cluster, -2), get_part(cluster, -1)
    start_time = cluster.loop.now
    (message,) = reclaim_hosts(cluster, list_idle_holders(cluster)[:1])
    assert message.endswith("is drained")
    assert cluster.loop.now - start_time < 10.0, "a link needs that long for a whole part"
    assert count_changed_holders(newest, get_part(cluster, -1)) == 1
    assert get_part(cluster, -2) == older


def test_requested_drain_moves_the_fragments_of_the_older_checkpoint_too():
    cluster = start_job()
    host = list_idle_holders(cluster)[0]
    while host.name not in cluster.find_leader().get_status().drained:
        assert cluster.loop.now < 300.0
        cluster.send_command(Command("drain", machine=host.name))
        cluster.run_for(1.0)
    objects = cluster.checker.newest.iterate_objects()
    assert count_spare_fragments(objects, [host.disk.state.node_id]) == PARITY_COUNT


def test_repeated_absences_leave_a_bounded_number_of_fragments_on_former_holders():
    cluster = start_job(14)
    first, counts = get_part(cluster, -1), []
    key = first.key
    while get_part(cluster, -1).key == key:
        assert len(counts) <= first.data_count
        hosts = [host for _, host in list_holders(cluster, get_part(cluster, -1))]
        busy = [find_agent(cluster, rank).host for rank in range(2)]
        host = next(h for h in hosts if h not in busy + cluster.list_coordinator_hosts())
        pairs, stored = cluster.partition_network([host]), get_part(cluster, -1)
        cluster.run_until(lambda s=stored: get_part(cluster, -1) != s, REPAIR_SECONDS)
        cluster.network.partitions.remove(pairs)
        cluster.run_for(10.0)
        counts.append(Counter(f.key for h in cluster.hosts for f in h.disk.fragments)[key])
    assert max(counts) <= len(first.holders) + first.data_count
    assert counts[-1] == 0


def repair_during_absence(cluster):
    """Cut a holder off until rank 0's part is repaired. Return the old key's fragments."""
    stored = get_part(cluster, -1)
    busy = [find_agent(cluster, rank).host for rank in range(2)] + cluster.list_coordinator_hosts()
    host = next(host for _, host in list_holders(cluster, stored) if host not in busy)
    pairs = cluster.partition_network([host])
    cluster.run_until(lambda: get_part(cluster, -1) != stored, REPAIR_SECONDS)
    cluster.network.partitions.remove(pairs)
    cluster.run_for(10.0)
    return [f for host in cluster.hosts for f in host.disk.fragments if f.key == stored.key]


def test_repair_leaves_no_fragment_on_a_former_holder_if_the_disks_are_half_full():
    cluster = start_job(14)
    size = sum(c.object_summary.stored_bytes for c in cluster.checker.newest.checkpoints)
    for node in cluster.list_nodes("storage"):
        node.machine.capacity_bytes = 2 * size // 14
    cluster.run_for(10.0)
    assert repair_during_absence(cluster) == []


def test_fragments_on_former_holders_take_a_bounded_fraction_of_the_disks(monkeypatch):
    monkeypatch.setattr(replacement, "MAX_REPLACED_DISK_FRACTION", 0.0)
    cluster = start_job(14)
    width = len(get_part(cluster, -1).holders)
    assert len(repair_during_absence(cluster)) == width + 1
    assert repair_during_absence(cluster) == []
