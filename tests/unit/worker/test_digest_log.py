import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.system_calls import create_memory_file
from stepmark.worker.digests import DigestLog, StateDigest, StepDigests

IDENTITY = [3, 2**64 - 1, 5]


@pytest.fixture
def descriptor():
    """A log of steps 4 to 9, written by generation 2."""
    descriptor = create_memory_file("test-digests")
    log = DigestLog(descriptor, generation=2)
    log.open(IDENTITY, None)
    log.discard_before(0)
    for step in range(10):
        log.append(StepDigests(step, 1, 2, 3, 4))
        if step == 6:
            log.discard_before(4)
    yield descriptor
    os.close(descriptor)


@pytest.mark.parametrize(
    ("identity", "snapshot_generation", "is_adopted"),
    [
        (IDENTITY, 1, True),
        (IDENTITY, 2, True),
        (IDENTITY, 3, False),
        (IDENTITY, None, False),
        ([4, *IDENTITY[1:]], 2, False),
    ],
)
def test_only_steps_of_the_same_history_are_adopted(
    descriptor, identity, snapshot_generation, is_adopted
):
    log = DigestLog(descriptor, generation=4)
    log.open(identity, snapshot_generation)
    assert list(log.steps) == list(range(4, 10)) * is_adopted


def test_frame_that_a_kill_has_cut_is_ignored(descriptor):
    counts = []
    for size in reversed(range(os.fstat(descriptor).st_size)):
        os.ftruncate(descriptor, size)
        log = DigestLog(descriptor, generation=3)
        log.open(IDENTITY, 2)
        assert all(entry == StepDigests(step, 1, 2, 3, 4) for step, entry in log.steps.items())
        counts.append(len(log.steps))
    assert list(dict.fromkeys(counts)) == [5, 4, 3, 2, 1, 0]


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 9), st.sets(st.integers(0, 49), min_size=1))
def test_first_differing_group_holds_the_first_changed_key(group_size, changed):
    expected = {f"key{index}": index for index in range(50)}
    actual = expected | {f"key{index}": 99 for index in changed}
    first, second = (
        StateDigest.combine_digests(digests, group_size) for digests in (actual, expected)
    )
    paths = first.find_first_difference(second, list(actual))
    assert first.total != second.total
    assert f"key{min(changed)}" in paths and len(paths) <= group_size


def test_log_has_no_size_limit(descriptor):
    log = DigestLog(descriptor, generation=3)
    log.open(IDENTITY, None)
    log.discard_before(0)
    for step in range(100_002):
        log.append(StepDigests(step, 1, 2, 3, 4))
    adopted = DigestLog(descriptor, generation=4)
    adopted.open(IDENTITY, 3)
    assert len(adopted.steps) == 100_002
