"""Loader(skip_malformed=True).

A skipped record keeps its position, so every other record stays in its batch. Until a batch is
complete, its ids have a negative value at that position, and its records have no entry for it.
"""

import logging
from collections.abc import Iterator
from typing import Any

import numpy as np

from stepmark.data.layout import IntArray, RecordReader, Segment
from stepmark.errors import DataError

logger = logging.getLogger(__name__)


def create_malformed_error(reason: str) -> DataError:
    """Return the error for a record whose verified bytes cannot be decoded on any machine."""
    error = DataError(f"{reason}. Loader(skip_malformed=True) omits such records.")
    vars(error)["skip_reason"] = reason
    return error


def is_skippable(error: DataError) -> bool:
    return "skip_reason" in vars(error)


def read_valid_records(
    read_records: RecordReader, segments: list[Segment], epoch: int, skip_malformed: bool
) -> tuple[IntArray, Any]:
    """Return the ids, with -1 for each skipped record, and the other records."""
    ids = np.concatenate([np.empty(0, np.int64), *(segment.ids for segment in segments)])
    try:
        return ids, read_records(ids, segments)
    except DataError as error:
        if not (skip_malformed and segments and is_skippable(error)):
            raise
    ids, segments = _remove_malformed(read_records, segments, epoch)
    return ids, read_records(ids[ids >= 0], segments)


def _remove_malformed(
    read_records: RecordReader, segments: list[Segment], epoch: int
) -> tuple[IntArray, list[Segment]]:
    """Return the ids with -1 for each malformed record, and the segments without those."""
    all_ids, valid_segments = [], []
    for segment in segments:
        ids = segment.ids.copy()
        for index, reason in _find_malformed(read_records, segment, np.arange(len(ids))):
            logger.warning("skipped record id %d in epoch %d: %s", ids[index], epoch, reason)
            ids[index] = -1
        all_ids.append(ids)
        valid_segments.append(_select_records(segment, np.flatnonzero(ids >= 0)))
    return np.concatenate(all_ids), valid_segments


def _find_malformed(
    read_records: RecordReader, segment: Segment, indexes: IntArray
) -> Iterator[tuple[int, str]]:
    """Bisect, because the error may have passed through a user's dataset with other ids."""
    part = _select_records(segment, indexes)
    try:
        read_records(part.ids, [part])
        return
    except DataError as error:
        if not is_skippable(error):
            raise
        reason = vars(error)["skip_reason"]
    if len(indexes) == 1:
        yield int(indexes[0]), reason
        return
    for half in np.array_split(indexes, 2):
        yield from _find_malformed(read_records, segment, half)


def _select_records(segment: Segment, indexes: IntArray) -> Segment:
    return Segment(segment.blocks, segment.offsets[indexes], segment.ids[indexes])
