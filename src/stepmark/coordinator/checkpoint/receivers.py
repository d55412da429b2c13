"""Divides the fragments of a gated upload among the machines, by the time that their ranks wait."""

import bisect
import itertools
from collections.abc import Iterator, Mapping, Sequence

from stepmark.quorum.messages import StorageReport

SENDING_SHARE = 0.7
"""A machine with the mean bytes needs this share of the mean idle time for its own upload."""
MAX_WEIGHT_RATIO = 2.0
"""Bounds a machine's share of the fragments, which its disk must hold."""


def compute_receiver_weights(
    idle_seconds: Mapping[str, float], sent_bytes: Mapping[str, int] | None = None
) -> dict[str, float]:
    """Leave out the machines that have no time to receive. By default, all send equally."""
    sizes = (
        sent_bytes if sent_bytes and any(sent_bytes.values()) else dict.fromkeys(idle_seconds, 1)
    )
    seconds_per_byte = SENDING_SHARE * sum(idle_seconds.values()) / sum(sizes.values())
    free_seconds = {m: seconds - seconds_per_byte * sizes[m] for m, seconds in idle_seconds.items()}
    weights = {machine: seconds for machine, seconds in free_seconds.items() if seconds > 0}
    # The largest limit that is at most MAX_WEIGHT_RATIO times the mean of the limited weights.
    ordered, total = sorted(weights.values()), 0.0
    limit = 0.0
    for index, weight in enumerate(ordered):
        if weight * len(idle_seconds) <= MAX_WEIGHT_RATIO * (
            total + weight * (len(ordered) - index)
        ):
            limit = weight
        total += weight
    if not limit:
        machines = sorted(free_seconds, key=free_seconds.__getitem__)
        return dict.fromkeys(machines[int(len(machines) * (1 - 1 / MAX_WEIGHT_RATIO)) :], 1.0)
    return {machine: min(limit, weight) for machine, weight in weights.items()}


def divide_by_weight(
    groups: Sequence[list[StorageReport]], weights: Mapping[str, float], set_size: int
) -> tuple[list[list[StorageReport]], list[float]]:
    """Return disjoint sets of nodes with similar weights, and the total weight of each set.

    Every holder of an object receives the same bytes, so a wide code can weight only whole sets.
    Each set comes from two of the groups, which keeps its nodes apart.
    """

    def get_weight(report: StorageReport) -> float:
        return weights.get(report.info.machine, 0.0)

    sets: list[list[StorageReport]] = []
    for index in range(0, len(groups), 2):
        nodes = sorted(itertools.chain(*groups[index : index + 2]), key=get_weight, reverse=True)
        starts = range(0, max(1, len(nodes) - set_size + 1), set_size)
        sets += (nodes[start : start + set_size] for start in starts if get_weight(nodes[start]))
    return sets, [sum(map(get_weight, nodes)) for nodes in sets]


class WeightedRing:
    """Each node has an arc of the ring in proportion to its machine's weight."""

    def __init__(self, nodes: Sequence[StorageReport], weights: Mapping[str, float]) -> None:
        self._nodes = [node for node in nodes if node.info.machine in weights]
        self._ends = list(itertools.accumulate(weights[node.info.machine] for node in self._nodes))

    def iterate_nodes(self, ring_fraction: float, count: int) -> Iterator[StorageReport]:
        """Yield the nodes at count evenly spaced points, and then those halfway between them."""
        for shift, index in itertools.product((0, 0.5), range(count)) if self._nodes else ():
            # The order rotates, so that no node gets the same fragment of every part.
            fraction = (index + shift + ring_fraction + int(ring_fraction * count)) / count % 1
            yield self._nodes[bisect.bisect_left(self._ends, fraction * self._ends[-1])]
