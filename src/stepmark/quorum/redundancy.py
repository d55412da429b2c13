"""How many failure domains can be lost, whichever they are."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from stepmark.quorum.electorate import Electorate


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


def compute_quorum_redundancy(electorate: Electorate, domains: Mapping[int, str]) -> int:
    """Like compute_voter_redundancy, but a bare majority must also keep a witness."""
    voters, witnesses = electorate
    redundancy = compute_voter_redundancy(voters, domains)
    if not witnesses:
        return redundancy
    lost = {domains[witness] for witness in witnesses if witness in domains}
    remaining = (domains[v] for v in voters if v in domains and domains[v] not in lost)
    other_loss_count = count_tolerated_losses(remaining, len(voters) - len(voters) // 2 + 1)
    return min(redundancy, len(lost) + max(-1, other_loss_count))
