"""When a recovery abandons its commit, with a failure timeout of 5 s."""

import pytest

from stepmark.coordinator.checkpoint.commit_timeout import CommitTimeout


def find_expiry_second(upload_seconds, saved_seconds, setup_seconds=0.0, delay_seconds=0):
    """The upload starts after delay_seconds, and its read-back never ends."""
    timeout = CommitTimeout(0.0, 5.0, saved_seconds, setup_seconds)
    for now in range(10_000):
        fraction = min(1.0, max(0, now - delay_seconds) / upload_seconds)
        if timeout.describe_expiry(now, fraction, is_setup_running=True):
            return now
    return None


def test_commit_that_is_nearly_complete_outlasts_the_steps_that_it_saves():
    assert find_expiry_second(upload_seconds=25, saved_seconds=22) > 60


def test_commit_that_would_take_longer_than_the_rollback_ends_early():
    assert find_expiry_second(upload_seconds=1000, saved_seconds=300) == 21


def test_remaining_setup_counts_for_the_rollback():
    assert find_expiry_second(upload_seconds=45, saved_seconds=10) == 21
    assert find_expiry_second(upload_seconds=45, saved_seconds=10, setup_seconds=70) == 61


def test_time_before_the_first_byte_does_not_lower_the_rate():
    assert find_expiry_second(upload_seconds=40, saved_seconds=60, delay_seconds=30) > 70


@pytest.mark.parametrize(("delay_seconds", "expected"), [(0, 91), (10_000, 31)])
def test_commit_without_progress_ends(delay_seconds, expected):
    assert find_expiry_second(1, saved_seconds=30.1, delay_seconds=delay_seconds) == expected
