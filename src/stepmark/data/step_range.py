"""The input of a job that has no dataset: worker.steps(state, range(n))."""

from stepmark.data.source import UNKNOWN_STEP_COUNT, InputContext


class RangeSource:
    """Its batches are the numbers of a range. A resume may raise the range's end."""

    def __init__(self, numbers: range) -> None:
        self._numbers = numbers
        self._step = 0

    def open(self, context: InputContext) -> None:
        pass

    def get_fingerprint(self) -> dict[str, str]:
        return {"dataset": f"range({self._numbers.start}, ..., {self._numbers.step})"}

    def get_step_count(self) -> int:
        return len(self._numbers[:UNKNOWN_STEP_COUNT])

    def start(self, step: int, cursor: object) -> None:
        self._step = step

    def fetch_batch(self) -> int:
        self._step += 1
        return self._numbers[self._step - 1]

    def get_cursor(self) -> object:
        return self._step

    def close(self) -> None:
        pass
