"""Whether a job can go on without some nodes. The command and the leader must agree on it."""

from collections import Counter
from collections.abc import Sequence

from stepmark.protocol.config import Role
from stepmark.quorum.tolerance import Tolerance


def find_shortages(
    remaining: Sequence[tuple[Role, str]], workers: int, tolerance: Tolerance, storage_nodes: int
) -> dict[Role, str]:
    """remaining has the role and the failure domain of each node that stays."""
    counts = Counter(role for role, _ in remaining)
    width = tolerance.count_fragments(domain for role, domain in remaining if role == "storage")
    unit = "storage failure domains"
    if tolerance.fragments_per_domain > 1:
        unit = f"storage nodes, counting {tolerance.fragments_per_domain} in a domain at most,"
    requirements: list[tuple[Role, str, int, int]] = [
        ("agent", "agent nodes", counts["agent"], workers),
        ("coordinator", "coordinator nodes", counts["coordinator"], 1),
        ("storage", "storage nodes", counts["storage"], storage_nodes),
        ("storage", unit, width, tolerance.parity_count + 1),
    ]
    return {
        role: f"{count} {label} remain and the job needs {required_count}"
        for role, label, count, required_count in requirements
        if count < required_count
    }
