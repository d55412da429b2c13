"""The input of a framework that accumulates gradients: one batch for each optimizer update."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import Any

from stepmark.data.batch import Batch
from stepmark.data.source import EndOfInput, FindOrigin, InputContext
from stepmark.errors import DataError, MismatchError
from stepmark.integrations.torch.batch_reader import NO_IDS
from stepmark.integrations.torch.loader import TorchLoader
from stepmark.protocol.fingerprint import describe_differences

_POSITION_SETTINGS = ("batch_size", "steps_per_epoch", "accumulation_steps")
"""A framework derives its epoch and its schedule from these and the step."""
_EMPTY_STEPS_KEY = "<empty steps>"
"""Only after such a step, the cursor is a dict with their count and with the loader's cursor."""


class WindowLoader:
    """`batch.records` is a list of `window_size` microbatches, or of fewer at an epoch's end.

    Every epoch has the first one's number of microbatches, and every rank must have each of them.

    Args:
        get_max_steps: Returns a further limit of the step count, if there is one.

    Attributes:
        read_count: The number of windows that the job has read.
    """

    def __init__(
        self, loader: TorchLoader, window_size: int, get_max_steps: Callable[[], int | None]
    ) -> None:
        self._loader, self._window_size, self._get_max_steps = loader, window_size, get_max_steps
        self.read_count = self._step_count = self._epoch_length = self.epoch_steps = 0
        self._empty_step_count, self._is_next_step_empty = 0, False

    def open(self, context: InputContext) -> None:
        self._saved_fingerprint = context.saved_fingerprint
        # The reference digests are those of windows. The replay check compares them.
        self._loader.open(replace(context, reference_batches=()))
        self._loader.ignore_excess_batches()
        self._epoch_length = int(self._loader.get_fingerprint()["steps_per_epoch"])
        if not self._epoch_length:
            raise DataError("the training loader has no batches")
        self.epoch_steps = -(-self._epoch_length // self._window_size)
        self._step_count = self._loader.get_step_count() // self._epoch_length * self.epoch_steps

    def get_fingerprint(self) -> dict[str, str]:
        return self._loader.get_fingerprint() | {"accumulation_steps": str(self._window_size)}

    def get_window_count(self) -> int:
        max_steps = self._get_max_steps()
        return self._step_count if max_steps is None else min(self._step_count, max_steps)

    def get_step_count(self) -> int:
        return self.get_window_count() + self._empty_step_count

    def add_empty_step(self) -> None:
        """If the last window has been read, add a step for microbatches that are not applied."""
        self._is_next_step_empty = self.read_count == self.get_window_count()
        self._empty_step_count += self._is_next_step_empty

    def locate_step(self, step: int) -> tuple[int, int]:
        """Return the epoch and index of the first microbatch. `step` counts no empty step."""
        epoch, window_index = divmod(step, self.epoch_steps)
        return epoch, window_index * self._window_size

    def start(self, step: int, cursor: Any) -> None:
        if step:
            self._check_position_settings()
        if isinstance(cursor, dict) and _EMPTY_STEPS_KEY in cursor:
            self._empty_step_count, cursor = cursor[_EMPTY_STEPS_KEY], cursor["cursor"]
        self.read_count = step - self._empty_step_count
        epoch, index = self.locate_step(self.read_count)
        self._loader.start(epoch * self._epoch_length + index, cursor)

    def fetch_batch(self) -> Batch:
        if self._is_next_step_empty:
            self._is_next_step_empty = False
            return Batch(self.read_count - 1, self.locate_step(self.read_count - 1)[0], NO_IDS, [])
        epoch, first_index = self.locate_step(self.read_count)
        indexes = range(first_index, min(first_index + self._window_size, self._epoch_length))
        with self._loader.activate_pass():
            microbatches = [self._fetch_microbatch(epoch, index) for index in indexes]
        self.read_count += 1
        return Batch(self.read_count - 1, epoch, NO_IDS, microbatches)

    def get_cursor(self) -> object:
        cursor, count = self._loader.get_cursor(), self._empty_step_count
        return {_EMPTY_STEPS_KEY: count, "cursor": cursor} if count else cursor

    def save_generators(self) -> Callable[[], None]:
        return self._loader.save_generators()

    def list_verified_objects(self, create_origin_finder: Callable[[], FindOrigin]) -> list[object]:
        return self._loader.list_verified_objects(create_origin_finder)

    def close(self) -> None:
        self._loader.close()

    def _fetch_microbatch(self, epoch: int, index: int) -> Any:
        with suppress(EndOfInput):
            if (microbatch := self._loader.fetch_batch(is_local=True)).epoch == epoch:
                return microbatch.records
        raise DataError(
            f"the training loader ended after {index} batches of epoch {epoch}; it must "
            f"have {self._epoch_length} batches in every epoch and on every rank"
        )

    def _check_position_settings(self) -> None:
        saved, current = (
            {name: fingerprint.get(name, "") for name in _POSITION_SETTINGS}
            for fingerprint in (self._saved_fingerprint, self.get_fingerprint())
        )
        if differences := describe_differences(saved, current, is_overridable=False):
            raise MismatchError(
                f"the framework cannot continue its epoch with other settings: {differences}. "
                "Keep them, or start a new job from the result of `stepmark export --weights`"
            )
