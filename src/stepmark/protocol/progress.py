"""What a worker is doing, and how long its steps take."""

import operator
from typing import Literal, NamedTuple

from msgspec import Struct

Activity = Literal["idle", "starting", "stepping", "holding", "finishing", "returned", "throttled"]
"""A holding rank waits for a checkpoint. So does a throttled one, because of its output."""
NOT_WAITING = -1
WAITING_FOR_UNKNOWN_RANK = -2


class StepTotals(NamedTuple):
    """Sums over completed steps."""

    step_count: int = 0
    compute_seconds: float = 0.0
    input_seconds: float = 0.0
    exchange_seconds: float = 0.0
    idle_seconds: float = 0.0
    """The part of exchange_seconds in which the rank's gate was open."""

    def add_totals(self, other: "StepTotals") -> "StepTotals":
        return StepTotals(*map(operator.add, self, other))

    def subtract_totals(self, other: "StepTotals") -> "StepTotals":
        return StepTotals(*map(operator.sub, self, other))

    @property
    def work_seconds(self) -> float:
        return self.compute_seconds + self.input_seconds


class StepTimes(Struct, frozen=True, array_like=True, gc=False):
    """The mean seconds per step in a worker's recent samples."""

    compute_seconds: float
    input_seconds: float
    exchange_seconds: float
    sample_count: int
    work_quartiles: tuple[float, float, float]
    """Of the samples' compute and input seconds per step."""
    idle_seconds: float = 0.0

    @property
    def step_seconds(self) -> float:
        return self.compute_seconds + self.input_seconds + self.exchange_seconds


class StepLog(Struct, frozen=True, array_like=True, gc=False):
    """A rank's steps from a checkpoint's snapshot on, in blocks of equally many steps."""

    first_step: int
    block_step_count: int
    busy_block_count: int
    """Of the first blocks, which overlapped the upload."""
    work_seconds: bytes
    """A float32 for each block: the time outside collectives."""
    step_seconds: bytes
    """The same for the whole time. Only rank 0 sends it, because the ranks run in lockstep."""


class Progress(Struct, frozen=True, array_like=True, gc=False):
    """A sample of what the worker is doing. change_count grows with each change."""

    generation: int = 0
    activity: Activity = "idle"
    step: int = 0
    step_count: int = 0
    waiting_for: int = NOT_WAITING
    change_count: int = 0
    suspended: bool = False
    """The process is stopped by a signal."""
    totals: StepTotals = StepTotals()

    def differs_from(self, previous: "Progress") -> bool:
        """Whether the worker has moved. It raises change_count only after the other fields."""
        before = (previous.change_count, previous.activity, previous.waiting_for)
        return (self.change_count, self.activity, self.waiting_for) != before
