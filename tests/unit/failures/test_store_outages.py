"""Rank 0 needs a block from the store, while the other ranks wait for it in the exchange."""

import pytest
from msgspec.structs import replace

from tests.unit.failures.test_failure_detector import create_detector, create_report


def find_eviction_time(world_size, has_error, seconds):
    detector = create_detector()
    for now in range(0, seconds, 5):
        reports = [create_report(0, now), *(create_report(r, now, 0) for r in range(1, world_size))]
        reports = [
            replace(report, idle_seconds=now, store_error="503" * has_error(rank, now))
            for rank, report in enumerate(reports)
        ]
        if diagnosis := detector.diagnose_failure(now, reports, now):
            assert diagnosis.ranks == (0,)
            return now
    return None


@pytest.mark.parametrize(
    ("world_size", "affected_count", "expected_time"),
    [(2, 1, 60), (2, 2, None), (4, 2, 60), (4, 3, None), (512, 32, 60), (512, 512, None)],
)
def test_rank_is_replaced_unless_most_machines_share_its_outage(
    world_size, affected_count, expected_time
):
    def has_error(rank, now):
        return rank == 0 or (rank < affected_count and now >= 35)

    assert find_eviction_time(world_size, has_error, 420) == expected_time


def test_timeout_of_a_rank_starts_when_the_others_reach_the_store():
    assert find_eviction_time(4, lambda rank, now: rank == 0 or now <= 420, 1800) == 480
