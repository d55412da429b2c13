"""How many bytes the storage nodes' disks can hold, alone and together."""

import statistics
from collections import defaultdict
from collections.abc import Collection

from stepmark.quorum.messages import StorageReport
from stepmark.quorum.proposer import LiveNodes


def get_node_capacities(nodes: LiveNodes) -> dict[int, int]:
    """Return the bytes by node id. The nodes of one file system divide its capacity.

    A node that has just started reports 0, and counts like the median one.
    """
    reports_by_disk = defaultdict[object, list[StorageReport]](list)
    for report in nodes.values():
        reports_by_disk[report.file_system_id or report.info.address[0]].append(report)
    capacities = {}
    for reports in reports_by_disk.values():
        capacity = -(-max(report.capacity_bytes for report in reports) // len(reports))
        capacities.update({report.node_id: capacity for report in reports})
    median = statistics.median_low([*filter(None, capacities.values())] or [0])
    return {node: capacity or median for node, capacity in capacities.items()}


def compute_data_capacity(capacities: Collection[int], width: int, parity_count: int) -> float:
    """Return the bytes, without parity, that fit in objects of at most width fragments.

    A node holds one fragment of an object at most, and the code narrows once small disks are full.
    """
    ordered, best_bytes = sorted(capacities, reverse=True), 0.0
    remaining_bytes = [sum(ordered[count:]) for count in range(min(width, len(ordered)))]
    for fragment_count in range(parity_count + 1, len(remaining_bytes) + 1):
        # The largest disks hold a fragment of every object, and the others share the rest.
        fragment_bytes = min(
            size / (fragment_count - count)
            for count, size in enumerate(remaining_bytes[:fragment_count])
        )
        best_bytes = max(best_bytes, fragment_bytes * (fragment_count - parity_count))
    return best_bytes
