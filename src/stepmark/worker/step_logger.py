"""Records the steps during and after an upload in bounded memory, for the estimate of C."""

from array import array
from itertools import pairwise

from stepmark.protocol.progress import StepLog

MAX_BLOCK_COUNT = 64


class StepLogger:
    """Blocks double so that the busy steps fill at most half. Steps beyond the last are omitted."""

    def __init__(self, first_step: int) -> None:
        self._first_step, self._block_step_count = first_step, 1
        self._step_count = self._busy_step_count = 0
        self._work_seconds = self._step_seconds = 0.0
        self._sums = [(0.0, 0.0)]
        """Of the work's and the steps' seconds, at each boundary between blocks."""

    def add_step(self, work_seconds: float, exchange_seconds: float, is_busy: bool) -> None:
        self._step_count += 1
        self._work_seconds += work_seconds
        self._step_seconds += work_seconds + exchange_seconds
        if is_busy:
            self._busy_step_count = self._step_count
            if self._step_count > self._block_step_count * MAX_BLOCK_COUNT // 2:
                self._sums, self._block_step_count = self._sums[::2], 2 * self._block_step_count
        is_boundary = self._step_count == len(self._sums) * self._block_step_count
        if is_boundary and len(self._sums) <= MAX_BLOCK_COUNT:
            self._sums.append((self._work_seconds, self._step_seconds))

    def create_log(self, has_step_seconds: bool) -> StepLog:
        work_seconds, step_seconds = (
            array("f", [end - start for start, end in pairwise(sums)]).tobytes()
            for sums in zip(*self._sums, strict=True)
        )
        return StepLog(
            self._first_step,
            self._block_step_count,
            -(-self._busy_step_count // self._block_step_count),
            work_seconds,
            step_seconds if has_step_seconds else b"",
        )
