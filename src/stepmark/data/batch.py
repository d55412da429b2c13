"""One rank's input for one step."""

from typing import Any

from stepmark.data.layout import IntArray
from stepmark.errors import UsageError


class Batch:
    """The records of one step. It is valid until the next batch is requested."""

    __slots__ = (
        "__weakref__",
        "_digest",
        "_epoch",
        "_ids",
        "_records",
        "_step",
        "_valid",
        "was_read",
    )

    def __init__(self, step: int, epoch: int, ids: IntArray, records: Any) -> None:
        self._step = step
        self._epoch = epoch
        self._ids = ids
        self._records = records
        self._valid = True
        self._digest: int | None = None
        self.was_read = False

    @property
    def step(self) -> int:
        """The step number, from 0."""
        self._check_valid("step")
        return self._step

    @property
    def epoch(self) -> int:
        """The epoch number, from 0."""
        self._check_valid("epoch")
        return self._epoch

    @property
    def ids(self) -> IntArray:
        """The records' positions in the dataset. An epoch's last batch may be short or empty."""
        self._check_valid("ids")
        return self._ids

    @property
    def records(self) -> Any:
        """One record per id."""
        self._check_valid("records")
        return self._records

    def invalidate(self) -> None:
        """Release the records and make further reads raise UsageError."""
        self._valid = False
        self._records = None

    def __repr__(self) -> str:
        return f"Batch(step={self._step}, epoch={self._epoch}, record_count={len(self._ids)})"

    def _check_valid(self, attribute: str) -> None:
        self.was_read = True
        if not self._valid:
            raise UsageError(
                f"batch.{attribute} of step {self._step} was read after the next batch was "
                "requested or the loop ended. A batch counts as applied at that point, so use it "
                "within its own iteration, without list(...) or a look-ahead wrapper."
            )
