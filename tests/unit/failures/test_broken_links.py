"""The detector and the assignment together route a job around a broken link."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from stepmark.coordinator.recovery.failures import FailureHistory
from stepmark.coordinator.scheduling.assignment import MachineHealth, assign_ranks
from stepmark.exchange.shares import ShareGroup
from stepmark.exchange.topology import get_peer_ranks
from tests.unit.failures.test_failure_detector import create_detector, create_report

MAX_FAILURE_COUNT = 40


def create_agents(machines, world_size):
    """machines has one character for each agent. The first world_size agents have ranks."""
    return [
        replace(
            report := create_report(index),
            info=replace(report.info, machine=machine),
            last_rank=index if index < world_size else None,
        )
        for index, machine in enumerate(machines)
    ]


def count_link_failures(machines, world_size, broken_pairs, list_peer_ranks):
    """Recover until no peers use one of broken_pairs, which name machines or agents."""
    history, agents = FailureHistory(), create_agents(machines, world_size)
    broken_links = [set(pair) for pair in broken_pairs]
    for failure_count in range(MAX_FAILURE_COUNT):
        order = assign_ranks(world_size, agents, None, (), history.list_broken_links(10))
        ranks = {process_id: rank for rank, process_id in enumerate(order)}
        agents = [replace(agent, last_rank=ranks.get(agent.info.process_id)) for agent in agents]
        nodes = {agent.last_rank: agent.info for agent in agents}
        blocked_pairs = [
            (rank, peer)
            for rank in range(world_size)
            for peer in list_peer_ranks(rank, world_size)
            if {nodes[rank].machine, nodes[peer].machine} in broken_links
            or {nodes[rank].name, nodes[peer].name} in broken_links
        ]
        if not blocked_pairs:
            return failure_count
        first, second = blocked_pairs[0]
        reports = [
            replace(create_report(rank, 10, second if rank == first else first), info=nodes[rank])
            for rank in range(world_size)
        ]
        assert create_detector(history).diagnose_failure(10, reports, 10).cause == "link"
    return MAX_FAILURE_COUNT


@pytest.mark.parametrize(
    ("machines", "broken_pair"), [("abca", "bc"), ("abcb", "bc"), ("aaaa", ("agent-1", "agent-2"))]
)
def test_link_that_only_torch_distributed_uses_is_avoided(machines, broken_pair):
    assert count_link_failures(machines, 3, [broken_pair], ShareGroup.list_peer_ranks) == 1


@pytest.mark.parametrize("list_peer_ranks", [get_peer_ranks, ShareGroup.list_peer_ranks])
@pytest.mark.parametrize("machines", ["aaaabbbbcccc", "aaabbbccabcc", "abcabcabcabc"])
def test_link_between_machines_costs_one_failure(machines, list_peer_ranks):
    assert count_link_failures(machines, 8, ["ab"], list_peer_ranks) == 1


def test_hypercube_avoids_a_link_between_machines_without_spares():
    assert count_link_failures("aabbccddeeffgghh", 16, ["ab"], get_peer_ranks) == 1


def test_machine_with_two_broken_links_loses_its_ranks():
    assert count_link_failures("aabcdd", 4, ["ab", "ac"], ShareGroup.list_peer_ranks) == 2


@pytest.mark.parametrize(
    ("machines", "list_peer_ranks"),
    [("aabb", get_peer_ranks), ("aabba", ShareGroup.list_peer_ranks)],
)
def test_link_between_agents_is_avoided_if_both_machines_are_needed(machines, list_peer_ranks):
    for pair in itertools.combinations([f"agent-{rank}" for rank in range(4)], 2):
        assert count_link_failures(machines, 4, [pair], list_peer_ranks) <= 1


@pytest.mark.parametrize(("evicted", "displaced_ranks"), [({102}, {}), ((), {2: "c"})])
def test_endpoint_of_a_broken_link_still_replaces_a_faulty_agent(evicted, displaced_ranks):
    agents, health = create_agents("dacb", 3), MachineHealth(displaced_ranks=displaced_ranks)
    order = assign_ranks(3, agents, None, evicted, {frozenset("ab")}, health=health)
    assert order == [100, 101, 103]


def test_link_between_machines_does_not_keep_a_rank_on_the_machine_of_an_evicted_agent():
    agents, health = create_agents("aacbbc", 3), MachineHealth(failure_counts=Counter("c"))
    broken_links = {frozenset("ab"), frozenset((100, 103))}
    order = assign_ranks(3, agents, None, {102}, broken_links, health=health)
    assert not {102, 105}.intersection(order) and not {100, 103}.issubset(order)
