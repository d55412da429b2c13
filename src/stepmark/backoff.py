"""Exponential backoff, for delays and for timeouts."""

import math


def compute_backoff_seconds(
    initial_seconds: float,
    failure_count: int,
    *,
    factor: float = 2.0,
    max_exponent: int = 32,
    max_seconds: float = math.inf,
) -> float:
    """Return initial_seconds, multiplied by factor for each of up to max_exponent failures."""
    return min(initial_seconds * factor ** min(failure_count, max_exponent), max_seconds)
