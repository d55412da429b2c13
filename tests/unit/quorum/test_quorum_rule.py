"""The intersection properties that elections and commits rely on."""

from itertools import combinations, product
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.quorum.electorate import Electorate
from stepmark.quorum.record import ControlRecord, Version, has_quorum
from stepmark.quorum.shutdown import find_shutdown_quorum
from tests.records import build_record

NODE_IDS = st.integers(1, 9)
VOTER_SETS = st.lists(NODE_IDS, min_size=3, max_size=7, unique=True).map(tuple)
VOTES = st.lists(st.sampled_from([None, False, True, True]), min_size=9, max_size=9).map(
    lambda votes: {node: vote for node, vote in enumerate(votes, 1) if vote is not None}
)
seeded = settings(derandomize=True, deadline=None, max_examples=200)


def create_record(voters, next_voters=()) -> ControlRecord:
    return build_record(1, Version(1, 1), 1, voters, next_voters)


@seeded
@given(VOTER_SETS, VOTES)
def test_quorum_shares_a_current_disk_with_every_majority(voters, votes):
    """Any one unconfirmed node may be an old image. The rule is also no stricter than needed."""
    old_images = [set(), *({node} for node, is_confirmed in votes.items() if not is_confirmed)]
    is_safe = all(
        votes.keys() & set(majority) - old_image
        for majority in combinations(voters, len(voters) // 2 + 1)
        for old_image in old_images
    )
    is_majority = 2 * len(votes.keys() & set(voters)) > len(voters)
    assert has_quorum(create_record(voters), votes) == (is_safe and is_majority)


@seeded
@given(VOTER_SETS, VOTER_SETS, VOTES)
def test_joint_quorum_is_a_quorum_of_both_sets(voters, next_voters, votes):
    expected = all(has_quorum(create_record(nodes), votes) for nodes in (voters, next_voters))
    assert has_quorum(create_record(voters, next_voters), votes) == expected


@seeded
@given(VOTER_SETS, VOTES, NODE_IDS)
def test_another_vote_or_a_confirmation_never_breaks_a_quorum(voters, votes, node):
    record = create_record(voters)
    assert has_quorum(record, votes | {node: True}) >= has_quorum(record, votes)
    assert has_quorum(record, {node: False} | votes) >= has_quorum(record, votes)


@pytest.mark.parametrize(
    ("voter_count", "required_count"), [(3, 3), (4, 3), (5, 4), (6, 4), (7, 5), (512, 257)]
)
def test_quorum_size_after_a_restart_of_every_node(voter_count, required_count):
    record = create_record(tuple(range(voter_count)))
    assert has_quorum(record, dict.fromkeys(range(required_count), False))
    assert not has_quorum(record, dict.fromkeys(range(required_count - 1), False))


@pytest.mark.parametrize("voter_count", [3, 4, 5])
@pytest.mark.parametrize("witness_count", [1, 2, 3])
def test_quorums_with_witnesses_share_a_current_disk(voter_count, witness_count):
    nodes = tuple(range(voter_count + witness_count))
    electorate = Electorate(nodes[:voter_count], nodes[voter_count:])
    all_votes = (
        {node: vote for node, vote in enumerate(votes) if vote is not None}
        for votes in product([None, False, True], repeat=len(nodes))
    )
    quorums = list(filter(electorate.has_quorum, all_votes))
    for earlier in set(map(frozenset, quorums)):
        assert 2 * len(earlier.intersection(electorate.voters)) > voter_count
        for later in quorums:
            shared = earlier.intersection(later)
            assert len(shared) >= 2 or any(later[node] for node in shared)
    for wiped, size in product(nodes, range(1, voter_count + 1)):
        for earlier in combinations(set(electorate.voters) - {wiped}, size):
            for later in quorums if electorate.has_quorum_after_wipe(earlier, {wiped}) else ():
                shared = later.keys() & earlier
                assert len(shared) >= 2 or any(later[node] or wiped in later for node in shared)


@pytest.mark.parametrize("voter_count", [3, 4, 5, 6, 7])
def test_two_restarts_from_one_shutdown_share_a_current_disk(voter_count):
    """The one old image is a disk that is rolled back to its mark, or returns after a wipe."""
    voters = tuple(range(1, voter_count + 1))
    record = create_record(voters).replace_membership(
        node_names={node: f"host{node}" for node in voters}
    )

    def create_report(node):
        info = SimpleNamespace(name=f"host{abs(node)}", process_id=node)
        return SimpleNamespace(info=info, accepted=record.version, shutdown_version=record.version)

    restarts = []
    for signs in product([1, 0, -1], repeat=voter_count):  # Present, absent or replaced.
        nodes = {node * sign for node, sign in zip(voters, signs, strict=True) if sign}
        marked = find_shutdown_quorum(record, {node: create_report(node) for node in nodes})
        if has_quorum(record, dict.fromkeys(marked, True)):
            restarts.append((marked, {-node for node in nodes if node < 0}))
    assert any(len(marked) == voter_count // 2 + 1 for marked, _ in restarts)
    for (first, first_wiped), (second, _) in product(restarts, repeat=2):
        assert len(first & second) + len(first_wiped & second) >= 2
