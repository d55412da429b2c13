"""How many failure domains can be lost, whichever they are."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping


def count_tolerated_losses(domains: Iterable[str], required_count: int) -> int:
    """Return how many domains can be lost with required_count fragments or votes left.

    domains has the failure domain of each one that is available. If fewer than required_count are
    available, the result is the negative difference.
    """
    sizes = sorted(Counter(domains).values(), reverse=True)
    surplus = sum(sizes) - required_count
    if surplus < 0:
        return surplus
    for loss_count, size in enumerate(sizes):
        surplus -= size
        if surplus < 0:
            return loss_count
    return len(sizes)


def compute_voter_redundancy(voters: Collection[int], domains: Mapping[int, str]) -> int:
    """Return how many domains can be lost with a majority left. domains has the available nodes."""
    available = (domains[voter] for voter in voters if voter in domains)
    return count_tolerated_losses(available, len(voters) // 2 + 1)
