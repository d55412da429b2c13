"""Where a job's values stopped being finite."""

from msgspec import Struct

SUM_NAME = ""
"""Stands for the job's sums. No metric has this name."""


class NonFiniteValue(Struct, frozen=True, omit_defaults=True):
    """The first value of a series of steps in which a metric, or the sums, were not finite.

    A worker sets the fields up to `has_ended`, and the leader the others.
    """

    step: int
    order: int
    """Within the step. The inputs of its n-th sum have 3n + 1, and the result has 3n + 2."""
    rank: int
    name: str
    record_ids: tuple[int, ...] = ()
    """The first ones of the rank's batch."""
    record_count: int = 0
    size_bytes: int = 0
    """Of a sum. Smaller sums that are finite do not end the series."""
    has_ended: bool = False
    """Whether the values have been finite again."""
    rank_count: int = 1
    """The ranks that had such a value at the same point. `rank` is the lowest."""
    kept_step: int | None = None
    """Of the last checkpoint before `step`."""
    is_pinned: bool = False
    """Whether the leader has pinned that checkpoint. Until then it is retained for this entry."""
    is_kept: bool = True
    """False if that checkpoint is absent from the job or the archive that is being read."""

    def is_overflow(self) -> bool:
        """Whether only the result of a sum was not finite, so that no rank caused it."""
        return self.order % 3 == 2
