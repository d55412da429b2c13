import random
from collections import Counter
from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.receivers import MAX_WEIGHT_RATIO, compute_receiver_weights


def create_storage(machines, weights):
    nodes = {
        node_id: SimpleNamespace(
            node_id=node_id,
            info=SimpleNamespace(
                name=name, machine=name, failure_domain=name, process_id=node_id, address=(name, 1)
            ),
            missing_keys=(),
            unreadable_keys=(),
            wiped_fragments=(),
            refuses_fragments=False,
            disk_is_healthy=True,
            can_read_disk=True,
            confirmed=True,
            is_catching_up=False,
        )
        for node_id, name in enumerate(machines, 1)
    }
    return StorageMap(nodes, (), 2, 8, receiver_weights=weights)


@pytest.mark.parametrize("machine_count", [64, 512])
def test_machines_receive_in_proportion_to_their_spare_idle_time(machine_count):
    generator = random.Random(machine_count)
    idle_seconds = {f"m{i}": max(0.0, generator.gauss(0.5, 0.2)) for i in range(machine_count)}
    weights = compute_receiver_weights(idle_seconds | {"m7": 0.0})
    storage, counts = create_storage(idle_seconds, weights), Counter()
    for machine in idle_seconds:
        names = {holder.name for holder in storage.get_placement(machine, 0.0).candidates[:10]}
        assert len(names - {machine}) == 10
        counts.update(names)
    assert "m7" not in counts
    for machine in idle_seconds:
        expected = 10 * machine_count * weights.get(machine, 0) / sum(weights.values())
        assert counts[machine] == pytest.approx(expected, abs=3)


def test_machine_with_a_large_part_needs_its_waits_for_sending():
    sizes = dict(zip("abcdefg", range(100, 2200, 300), strict=True))
    weights = compute_receiver_weights(dict.fromkeys(sizes, 0.5), sizes)
    assert weights["a"] > weights["d"] > weights["e"] and "g" not in weights


@pytest.mark.parametrize("idle_seconds", [[0.0] * 19 + [1.0], [0.3] * 19 + [2.0], [0.0] * 20])
def test_no_disk_gets_more_than_twice_the_mean(idle_seconds):
    weights = compute_receiver_weights({str(i): seconds for i, seconds in enumerate(idle_seconds)})
    assert max(weights.values()) <= MAX_WEIGHT_RATIO * sum(weights.values()) / 20
