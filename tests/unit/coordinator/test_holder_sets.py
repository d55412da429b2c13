"""The tolerance of a fleet, and the sets of holders that its objects get."""

from collections import Counter
from itertools import chain

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from journal.experiments.holder_sets import Fleet, Variant
from stepmark.coordinator.checkpoint.holder_groups import update_holder_groups
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.voters import VoterSelection
from stepmark.parts.upload import _replace_candidates
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import NO_VERSION, Location
from stepmark.quorum.tolerance import choose_parity_count, get_default_data_count, get_tolerance
from tests.records import build_record


@pytest.mark.parametrize("machine_count", [537, 1000])
def test_large_loss_seldom_destroys_an_object_after_weighting_and_repairs(machine_count):
    fleet = Fleet(machine_count, Variant(), seed=0)
    fleet.run_history(round_count=7)
    random_risk, neighbour_risk = fleet.estimate_risks(draw_count=20_000)
    assert random_risk <= 0.005
    assert neighbour_risk == 0
    size_ratio, excess_share = fleet.measure_weighted_upload()
    assert size_ratio < 1.34
    assert excess_share < 0.15


KNOWN_LIMIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize("machine_count", [pytest.param(128, marks=KNOWN_LIMIT), 160, 200, 250])
def test_small_fleet_survives_a_rack_that_no_failure_domain_names(machine_count):
    fleet = Fleet(machine_count, Variant(pin_count=0), seed=0)
    fleet.run_history(round_count=2)
    assert fleet.estimate_risks(draw_count=100)[1] == 0


def test_code_is_narrow_only_if_no_racks_are_named():
    assert get_default_data_count(8, [f"host{node}" for node in range(200)]) == 17
    assert get_default_data_count(8, [f"rack{node // 4}" for node in range(200)]) == 32


def test_simulation_shows_the_risk_of_a_single_ring():
    fleet = Fleet(537, Variant(has_groups=False, pin_count=0), seed=0)
    fleet.run_history(round_count=2)
    random_risk, neighbour_risk = fleet.estimate_risks(draw_count=10_000)
    assert random_risk > 0.005
    assert neighbour_risk > 0.9


@pytest.mark.parametrize("rack_size", [1, 4])
@settings(max_examples=60, derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 300), min_size=1, max_size=5), st.randoms(use_true_random=False))
def test_groups_divide_the_nodes_whatever_joins_and_leaves(rack_size, node_counts, rng):
    def get_location(node):
        return Location(f"host{node}", f"host{node // rack_size}")

    groups = ()
    for count in node_counts:
        node_ids = set(range(start := rng.randrange(100), start + count))
        groups = update_holder_groups(groups, node_ids, get_location, 8)
        assert groups or count < 80
        assert sorted(chain(*groups)) == (sorted(node_ids) if groups else [])
        width = 40 if count < 116 or rack_size > 1 else max(24, count // 8)
        assert all(len(group) >= int(0.8 * width) for group in groups)
        assert update_holder_groups(groups, node_ids, get_location, 8) == groups


@pytest.mark.parametrize("node_count", [10, 80, 83, 90])
def test_reserve_of_an_awaited_upload_is_in_the_group_of_its_holders(node_count):
    locations = {node: Location(f"host{node}", f"host{node}") for node in range(1, node_count + 1)}
    nodes = {}
    for node, (host, domain) in locations.items():
        info = NodeInfo(node, 1, host, host, domain, (host, 1))
        nodes[node] = StorageReport(info, 1, node, 1, True, 1, 1, NO_VERSION, 0, False)
    parity_count = 8 if node_count > 10 else 2
    groups = update_holder_groups((), nodes.keys(), locations.get, parity_count)
    storage = StorageMap(nodes, (), parity_count, None, holder_groups=groups)
    for node in nodes:
        placement = storage.get_placement(f"host{node}", (node - 1) / node_count)
        node_ids = [holder.node_id for holder in placement.candidates]
        group = next(group for group in groups or [nodes] if node_ids[0] in group)
        own_ids = node_ids[: len(node_ids) - placement.borrowed_count]
        assert own_ids == [node_id for node_id in node_ids if node_id in group][: len(own_ids)]
        assert len(own_ids) >= min(42, len(group) - 1)


@settings(max_examples=150, derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 40), min_size=2, max_size=12), st.booleans(), st.data())
def test_every_choice_of_an_upload_survives_the_loss_of_its_domains(sizes, is_gated, data):
    domains = dict(enumerate((f"rack{i}" for i, n in enumerate(sizes) for _ in range(n)), 1))
    locations = {node: Location(f"host{node}", domain) for node, domain in domains.items()}
    voters = VoterSelection(set(domains), domains, set(domains)).choose_voters()
    parity_count = choose_parity_count(domains.values())
    assert 2 * parity_count < len(voters) or len(voters) == 2
    record = build_record(
        1, NO_VERSION, 1, tuple(voters), parity_count=parity_count, node_locations=locations
    )
    nodes = {}
    for node, (host, domain) in locations.items():
        info = NodeInfo(node, 1, host, host, domain, (host, 1))
        nodes[node] = StorageReport(info, 1, node, 1, True, 1, 1, NO_VERSION, 0, False)
    storage = StorageMap(
        nodes,
        (),
        parity_count,
        None,
        receiver_weights={f"host{n}": n % 4 for n in nodes if n % 4} if is_gated else None,
        fragments_per_domain=get_tolerance(record).fragments_per_domain,
        holder_groups=update_holder_groups((), nodes.keys(), locations.get, parity_count),
    )
    assert storage.can_store()
    node = data.draw(st.sampled_from(sorted(nodes)))
    placement = storage.get_placement(f"host{node}", (node - 1) / len(nodes))
    assert len(placement.candidates) > parity_count == placement.parity_count
    failed = data.draw(st.sets(st.sampled_from([h.node_id for h in placement.candidates])))
    for holders in (placement.candidates, _replace_candidates(placement, failed)):
        assert len(set(holders)) == len(holders)
        largest = Counter(domains[h.node_id] for h in holders).most_common(1 + (len(sizes) >= 5))
        assert sum(count for _, count in largest) <= parity_count
