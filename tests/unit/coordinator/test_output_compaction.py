import math

from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.coordinator.checkpoint.compaction import (
    MAX_MERGED_BYTES,
    MERGE_COUNT,
    apply_merge,
    find_segments_to_merge,
)
from stepmark.protocol.agent import Rewrite
from stepmark.quorum.record import (
    ObjectKey,
    OutputSegment,
    StoredObject,
    Version,
    truncate_output,
)
from tests.records import build_record

SIZE_RUNS = st.lists(
    st.tuples(st.integers(0, 10).map(lambda e: 1 << (20 + e)), st.integers(1, 40)), max_size=8
)
"""Runs of segments of 1 MiB to 1 GiB."""
seeded = settings(derandomize=True, deadline=None, max_examples=60)


def create_stored(attempt: int, size: int) -> StoredObject:
    return StoredObject(ObjectKey(1, attempt, 0, "output"), size, b"", 1, (1, 2))


def create_segments(sizes: list[int]) -> tuple[OutputSegment, ...]:
    return tuple(
        OutputSegment(sum(sizes[:index]), size, create_stored(index, size))
        for index, size in enumerate(sizes)
    )


def merge_window(segments, window) -> tuple[OutputSegment, ...]:
    sizes = tuple(segment.size for segment in window)
    stored = create_stored(-1, sum(sizes))
    rewrite = Rewrite(stored.key, tuple(segment.stored for segment in window), sizes, (), None)
    record = build_record(1, Version(1, 1), 1, (1, 2, 3), outputs={0: segments})
    return apply_merge(record, rewrite, stored).outputs[0]


def assert_contiguous(segments, total_size: int) -> None:
    ends = [segment.offset + segment.size for segment in segments]
    assert [*(segment.offset for segment in segments), total_size] == [0, *ends]


@seeded
@given(SIZE_RUNS)
def test_compaction_keeps_the_bytes_and_bounds_segments_and_rewritten_bytes(runs):
    segments, total_size, rewritten_size = (), 0, 0
    for attempt, size in enumerate(size for size, count in runs for _ in range(count)):
        last = OutputSegment(total_size, size, create_stored(attempt, size))
        segments, total_size = (*segments, last), total_size + size
        while window := find_segments_to_merge(segments):
            merged_size = sum(segment.size for segment in window)
            assert merged_size <= MAX_MERGED_BYTES
            segments, rewritten_size = merge_window(segments, window), rewritten_size + merged_size
        assert segments[-1] == last
        assert_contiguous(segments, total_size)
        tier_count = 1 + math.log(total_size >> 20, 3)
        assert len(segments) <= MERGE_COUNT * (tier_count + 2 * total_size / MAX_MERGED_BYTES)
        assert rewritten_size <= tier_count * total_size


@seeded
@given(st.lists(st.integers(1, 50), min_size=1, max_size=12), st.data())
def test_truncation_keeps_exactly_the_first_bytes(sizes, data):
    size = data.draw(st.integers(0, sum(sizes)))
    segments = truncate_output(create_segments(sizes), size)
    assert_contiguous(segments, size)
    assert all(segment.size for segment in segments)


def test_merge_of_segments_that_a_rollback_has_truncated_is_dropped():
    segments = create_segments([10] * (MERGE_COUNT + 1))
    truncated = truncate_output(segments, 10 * MERGE_COUNT - 1)
    assert merge_window(truncated, find_segments_to_merge(segments)) == truncated
