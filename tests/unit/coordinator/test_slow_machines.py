from collections import Counter
from types import SimpleNamespace

from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.slow_machines import choose_slow_machines
from stepmark.worker.cost import CostEstimator


def choose_machines(seconds, previous=(), slowdown=0.1):
    work_seconds = [(f"m{index}", value) for index, value in enumerate(seconds)]
    return choose_slow_machines(work_seconds, frozenset(previous), slowdown)


def create_storage_map(machine_count, slow_machines, domain_count):
    nodes = {}
    for index in range(machine_count):
        name, domain = f"m{index}", f"d{index % domain_count}"
        info = SimpleNamespace(
            name=name, machine=name, failure_domain=domain, address=(name, 1), process_id=index
        )
        nodes[index + 1] = SimpleNamespace(
            node_id=index + 1,
            info=info,
            missing_keys=(),
            unreadable_keys=(),
            wiped_fragments=(),
            refuses_fragments=False,
            disk_is_healthy=True,
            can_read_disk=True,
            confirmed=True,
            is_catching_up=False,
        )
    return StorageMap(nodes, (), 2, 8, slow_machines)


def test_slowest_quarter_is_chosen_only_if_the_others_have_slack():
    seconds = [1.6, 2.0, 1.5, 1.7, 1.6, 1.9, 1.6, 1.5]
    assert choose_machines(seconds) == {"m1", "m5"}
    assert choose_machines(seconds, slowdown=0.6) == set()
    assert choose_machines([2.0, 2.01, 2.02, 2.03] * 2, slowdown=0) == set()
    assert (
        choose_machines([0.0] * 8)
        == choose_machines([1.0, 2.0, 3.0])
        == choose_machines([1.0])
        == set()
    )


def test_noise_does_not_change_the_choice():
    seconds = [2.5, 1.5, 1.5, 1.5, 1.5, 1.5, 1.8, 1.81]
    assert choose_machines(seconds) == {"m0", "m7"}
    assert choose_machines(seconds, previous={"m0", "m6"}) == {"m0", "m6"}


def test_machine_is_as_slow_as_its_slowest_rank():
    work_seconds = [("a", 3.0), ("a", 1.0), ("b", 2.0), ("c", 2.0), ("d", 2.0)]
    assert choose_slow_machines(work_seconds, frozenset(), 0.1) == {"a"}


def test_work_time_excludes_collectives_and_steps_with_a_checkpoint():
    estimator = CostEstimator()
    for seconds, collective_seconds, overlaps in [(2, 9, False), (2, 0.5, False), (9, 1, True)]:
        estimator.add_collective(collective_seconds)
        estimator.add_step(seconds, overlaps)
    assert estimator.estimate_work_seconds() == 1.5


@settings(max_examples=100, derandomize=True, deadline=None)
@given(st.integers(3, 80), st.booleans(), st.data())
def test_slow_machines_receive_nothing_and_redundancy_is_unchanged(count, has_racks, data):
    names = [f"m{index}" for index in range(count)]
    slow_machines = data.draw(st.sets(st.sampled_from(names), max_size=count // 4))
    domain_count = data.draw(st.integers(3, count)) if has_racks else count
    storage = create_storage_map(count, slow_machines, domain_count)
    received = Counter()
    for name in names:
        candidates = storage.get_placement(name, 0).candidates
        domains = {(holder.node_id - 1) % domain_count for holder in candidates}
        assert len(domains) == len(candidates) == min(12, domain_count)
        if count <= 10:
            assert candidates[0].name == name
        elif not has_racks:
            assert name not in [holder.name for holder in candidates[:10]]
        received.update(holder.name for holder in candidates[:10])
    if not has_racks and count - len(slow_machines) > 10:
        assert slow_machines.isdisjoint(received)
        assert max(received.values()) <= 10 * count / (count - len(slow_machines)) + 3
