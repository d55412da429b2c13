"""Merges a rank's output segments, so that the record does not grow with each checkpoint."""

from collections.abc import Collection

from stepmark.protocol.agent import Rewrite
from stepmark.quorum.record import ControlRecord, ObjectKey, OutputSegment, StoredObject

MERGE_COUNT = 8
MAX_MERGED_BYTES = 1 << 30


def find_segments_to_merge(
    segments: tuple[OutputSegment, ...], lost_keys: Collection[ObjectKey] = ()
) -> tuple[OutputSegment, ...]:
    """Size-tiered compaction, which keeps the count of segments logarithmic in their bytes.

    The last segment is left out, because the next checkpoint may replace it.
    """
    for start in range(len(segments) - MERGE_COUNT):
        window = segments[start : start + MERGE_COUNT]
        total = sum(segment.size for segment in window)
        is_readable = not any(s.is_gap or s.stored.key in lost_keys for s in window)
        if is_readable and 3 * window[0].size <= total <= MAX_MERGED_BYTES:
            return window
    return ()


def apply_merge(record: ControlRecord, rewrite: Rewrite, stored: StoredObject) -> ControlRecord:
    """Replace the sources with stored, unless they have changed since the rewrite began."""
    rank, count = stored.key.rank, len(rewrite.sources)
    segments = record.outputs[rank]
    expected = list(zip(rewrite.sources, rewrite.sizes, strict=True))
    for start in range(len(segments)):
        if [(s.stored, s.size) for s in segments[start : start + count]] == expected:
            merged = OutputSegment(segments[start].offset, stored.size, stored)
            segments = (*segments[:start], merged, *segments[start + count :])
            return record.replace_index(outputs={**record.outputs, rank: segments})
    return record
