"""The mean over steps of the maximum over ranks, for independent log-normal work times."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import NormalDist

GRID_POINT_COUNT = 48
TAIL_DEVIATIONS = 5
BINS_PER_DEVIATION = 10
MINIMUM_DEVIATION = 0.001


def compute_expected_maximum(distributions: Iterable[tuple[float, float]]) -> float:
    """Each of distributions is a positive median and the standard deviation of the logarithm."""
    counts = Counter[tuple[float, float]]()
    for median, deviation in distributions:
        bin_width = max(deviation, MINIMUM_DEVIATION) / BINS_PER_DEVIATION
        counts[round(math.log(median) / bin_width) * bin_width, bin_width * BINS_PER_DEVIATION] += 1
    bins = [(NormalDist(*parameters), count) for parameters, count in counts.items()]
    lower = max(mean - TAIL_DEVIATIONS * deviation for mean, deviation in counts)
    upper = max(mean + TAIL_DEVIATIONS * deviation for mean, deviation in counts)
    width, total = (upper - lower) / GRID_POINT_COUNT, math.exp(lower)
    for index in range(GRID_POINT_COUNT):
        point = lower + (index + 0.5) * width
        survival = 1 - math.prod(normal.cdf(point) ** count for normal, count in bins)
        total += survival * math.exp(point) * width
    return total
