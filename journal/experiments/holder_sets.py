"""Simulates how often a simultaneous loss makes any retained object unreadable.

The leader's own code places a job's objects, over a history in which machines join in a random
order, are lost and replaced, and get new weights at each checkpoint. The job retains two
checkpoints, its pinned ones, and output from the whole history. See journal/holder-sets.md.

Usage: python -m journal.experiments.holder_sets [DRAW_COUNT]
"""

import itertools
import random
import sys
from collections import Counter
from dataclasses import dataclass

import numpy as np

from stepmark.coordinator.checkpoint.holder_groups import HolderGroups, update_holder_groups
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.receivers import compute_receiver_weights
from stepmark.protocol.agent import Placement
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import NO_VERSION, Location
from stepmark.quorum.tolerance import choose_parity_count

ROUND_COUNT = 24
"""Each has a checkpoint, an output segment of each rank, a loss, its repair and replacements."""
RANK_FRACTION = 0.94
LOSS_FRACTION = 0.05
NEIGHBOUR_COUNT = 32


@dataclass(frozen=True)
class Variant:
    parity_count: int | None = None
    has_groups: bool = True
    keeps_groups: bool = True
    """False deals the groups anew after each change, as a leader without the record's would."""
    pin_count: int = 2


class Fleet:
    """A node's id is the number in its host name."""

    def __init__(self, machine_count: int, variant: Variant, seed: int) -> None:
        self.nodes: dict[int, StorageReport] = {}
        self.objects: dict[tuple[str, int, int], frozenset[int]] = {}
        """The holders, by kind, round and rank."""
        self.weights: dict[str, float] = {}
        self._variant = variant
        self._rng = random.Random(seed)
        self._groups: HolderGroups = ()
        self._idle_seconds: dict[int, float] = {}
        self._unused_ids = self._rng.sample(range(100, 10**8, 100), 10 * machine_count)
        domains = map(str, range(machine_count))
        self._parity_count = choose_parity_count(domains, variant.parity_count)
        self._add_machines(machine_count // 2)
        while missing_count := machine_count - len(self.nodes):
            self._add_machines(min(missing_count, 10))
        self._ranks = self._rng.sample(sorted(self.nodes), int(RANK_FRACTION * machine_count))

    def run_history(self, round_count: int = ROUND_COUNT) -> None:
        pinned = self._rng.sample(range(round_count - 2), self._variant.pin_count)
        for index in range(round_count):
            self._store_checkpoint(index)
            for rank in range(len(self._ranks)) if index - 2 not in pinned else ():
                self.objects.pop(("part", index - 2, rank), None)
            node_ids = sorted(self.nodes)
            if index % 8 == 3:
                self._replace_machines(self._rng.sample(node_ids, self.count_random_losses()))
            elif index % 8 == 6:
                start = self._rng.randrange(len(node_ids) - NEIGHBOUR_COUNT)
                self._replace_machines(node_ids[start : start + NEIGHBOUR_COUNT], is_rack=True)
            else:
                self._replace_machines(self._rng.sample(node_ids, self._rng.randint(1, 3)))

    def count_random_losses(self) -> int:
        return round(LOSS_FRACTION * len(self.nodes))

    def _add_machines(self, count: int, is_rack: bool = False) -> None:
        node_ids = [self._unused_ids.pop() for _ in range(count)]
        for node in range(node_ids[0], node_ids[0] + count) if is_rack else node_ids:
            host = f"host{node}"
            info = NodeInfo(node, 1, f"{host}/storage", host, host, (host, 1))
            self.nodes[node] = StorageReport(info, 1, node, 1, True, 1, 1, NO_VERSION, 0, False)
            self._idle_seconds[node] = self._rng.gauss(0.5, 0.2)
        self._update_groups()

    def _update_groups(self) -> None:
        self._groups = update_holder_groups(
            self._groups if self._variant.keeps_groups else (),
            self.nodes.keys() if self._variant.has_groups else set(),
            lambda node: Location(f"host{node}", f"host{node}"),
            self._parity_count,
        )

    def _create_map(self) -> StorageMap:
        self.weights = compute_receiver_weights(
            {
                f"host{node}": max(0.0, self._rng.gauss(self._idle_seconds[node], 0.1))
                for node in self.nodes
            }
        )
        return StorageMap(
            self.nodes,
            (),
            self._parity_count,
            None,
            receiver_weights=self.weights,
            holder_groups=self._groups,
        )

    def _store_checkpoint(self, index: int) -> None:
        storage = self._create_map()
        for (rank, node), kind in itertools.product(enumerate(self._ranks), ("part", "output")):
            fraction = rank / len(self._ranks)
            placement = storage.get_placement(f"host{node}", fraction, is_even=kind == "output")
            self.objects[kind, index, rank] = _select_holders(placement)

    def _replace_machines(self, lost: list[int], is_rack: bool = False) -> None:
        """Random machines repair the objects before the replacements join."""
        for node in lost:
            del self.nodes[node]
        self._update_groups()
        storage, node_ids = self._create_map(), list(self.nodes)
        for key, holders in self.objects.items():
            if not holders.isdisjoint(lost):
                machine, fraction = f"host{self._rng.choice(node_ids)}", key[2] / len(self._ranks)
                placement = storage.get_placement(machine, fraction, is_even=True)
                self.objects[key] = _select_holders(placement)
        self._add_machines(len(lost), is_rack)
        spares = sorted(self.nodes.keys() - self._ranks)
        self._ranks = [node if node in self.nodes else spares.pop() for node in self._ranks]

    def estimate_risks(self, draw_count: int) -> tuple[float, float]:
        """Return the share of random losses, and of runs of neighbours, that destroy an object."""
        node_ids, sets = sorted(self.nodes), set(self.objects.values())
        is_holder = np.zeros((len(node_ids), len(sets)), np.uint8)
        for column, holders in enumerate(sets):
            is_holder[np.searchsorted(node_ids, list(holders)), column] = 1
        indexes, count = range(len(node_ids)), self.count_random_losses()
        draws = [self._rng.sample(indexes, count) for _ in range(draw_count)]
        runs = [list(indexes[start : start + NEIGHBOUR_COUNT]) for start in indexes]

        def compute_share(losses: list[list[int]]) -> float:
            counts = (is_holder[lost].sum(axis=0, dtype=np.uint8).max() for lost in losses)
            return sum(int(count) > self._parity_count for count in counts) / len(losses)

        return compute_share(draws), compute_share(runs)

    def measure_weighted_upload(self) -> tuple[float, float]:
        """Return its bytes over the parts', and the share of its fragments beyond the weights."""
        storage, counts = self._create_map(), Counter[str]()
        for rank, node in enumerate(self._ranks):
            placement = storage.get_placement(f"host{node}", rank / len(self._ranks))
            counts.update(f"host{holder}" for holder in _select_holders(placement))
        total, scale = counts.total(), counts.total() / sum(self.weights.values())
        excess = sum(max(0.0, n - scale * self.weights.get(m, 0.0)) for m, n in counts.items())
        return total / (total - self._parity_count * len(self._ranks)), excess / total


def _select_holders(placement: Placement) -> frozenset[int]:
    width = placement.max_data_count + placement.parity_count
    return frozenset(holder.node_id for holder in placement.candidates[:width])


def main(draw_count: int) -> None:
    variants = {
        "8+2, one ring": Variant(2, has_groups=False),
        "16+4, groups": Variant(4),
        "32+8, one ring": Variant(has_groups=False),
        "32+8, groups dealt anew": Variant(keeps_groups=False),
        "32+8, groups, no pin": Variant(pin_count=0),
        "32+8, groups": Variant(),
        "32+8, groups, 20 pins": Variant(pin_count=20),
    }
    print("variant | machines | seed | sets | random 5% | neighbours | gated bytes | gated excess")
    for (name, variant), machine_count in itertools.product(variants.items(), (537, 1000)):
        for seed in range(3 if variant == Variant() else 1):
            fleet = Fleet(machine_count, variant, seed)
            fleet.run_history()
            risks = (f"{risk:.2%}" for risk in fleet.estimate_risks(draw_count))
            ratio, excess = fleet.measure_weighted_upload()
            cells = (len(set(fleet.objects.values())), *risks, f"{ratio:.2f}", f"{excess:.0%}")
            print(name, machine_count, seed, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 100_000)
