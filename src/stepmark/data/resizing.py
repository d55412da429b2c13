"""The input of a job that resumes with another number of workers.

A rank reads consecutive whole streams, so its cursor is put together from those of the ranks that
had these streams. Nothing is converted, and no dataset is opened.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from stepmark.errors import MismatchError

PHASES_SETTING = "phases"
"""In the fingerprint of a job with several phases, which otherwise is that of the first."""
_MAX_LISTED_COUNTS = 24


def check_resizable(fingerprint: Mapping[str, str], world_size: int) -> None:
    """Raise MismatchError unless the input with this fingerprint can go on with `world_size`."""
    if PHASES_SETTING in fingerprint:
        raise MismatchError(
            "the job has several phases (last_phase=False), whose final states cannot be divided "
            f"between {world_size} workers. Keep the number of workers."
        )
    elif "stream_count" in fingerprint:
        check_world_size(int(fingerprint["stream_count"]), world_size)
    elif "batch_size" in fingerprint and "shuffle_blocks" in fingerprint:
        raise MismatchError(
            f"the job's Loader has batch_size={fingerprint['batch_size']}, so its record order "
            f"depends on the number of workers, and {world_size} workers would skip and repeat "
            "records. Keep the number. To change it later, first resume with "
            "Loader(..., global_batch_size=...) instead of batch_size, and accept that change."
        )
    elif "loader" in fingerprint or not fingerprint.get("dataset", "").startswith("range("):
        raise MismatchError(
            "the job's input is a TorchLoader or another source with a position for each rank, so "
            f"{world_size} workers would skip and repeat records. Keep the number of workers. Only "
            "Loader(..., global_batch_size=...) and a range can change it."
        )


def check_world_size(stream_count: int, world_size: int) -> None:
    if stream_count % world_size == 0:
        return
    counts = [str(count) for count in range(1, stream_count + 1) if stream_count % count == 0]
    if len(counts) > _MAX_LISTED_COUNTS:
        counts[_MAX_LISTED_COUNTS - 1 : -1] = ["..."]
    raise MismatchError(
        f"the loader has stream_count={stream_count}, which {world_size} workers cannot divide "
        f"equally. Use one of these numbers of workers: {', '.join(counts)}. A new job can pass "
        f"Loader a global_batch_size and a stream_count that are multiples of {world_size}."
    )


def list_cursor_ranks(rank: int, world_size: int, old_world_size: int) -> range:
    """Return the old ranks that had a stream of the new `rank`."""
    return range(rank * old_world_size // world_size, -(-(rank + 1) * old_world_size // world_size))


def merge_cursors(
    cursors: Sequence[Any], rank: int, world_size: int, old_world_size: int
) -> object:
    """Return the cursor of the new `rank`, given those of list_cursor_ranks in that order.

    The input must have passed check_resizable.
    """
    old_ranks = list_cursor_ranks(rank, world_size, old_world_size)
    if len(cursors) != len(old_ranks):
        raise ValueError(f"expected the cursors of the ranks {old_ranks}, got {len(cursors)}")
    if not isinstance(cursors[0], dict):  # That of a range, or of a job that has not started.
        return cursors[0]
    merged = cursors[0] | {"epoch": min(cursor["epoch"] for cursor in cursors)}
    if any(cursor.get("is_synchronous") for cursor in cursors):
        merged["is_synchronous"] = True
    if merged.get("stream"):
        streams = [stream for cursor in cursors for stream in cursor["stream"]]
        old_count = len(merged["stream"])
        count = old_count * old_world_size // world_size
        start = rank * count - old_ranks.start * old_count
        merged["stream"] = streams[start : start + count]
    return merged
