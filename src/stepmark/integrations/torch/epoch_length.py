"""Lets the ranks agree on whether an epoch has another step."""

from stepmark.data.rules import apply_rule
from stepmark.data.source import InputContext
from stepmark.errors import DataError
from stepmark.integrations.torch.batch_reader import LoaderBatchReader, get_length
from stepmark.integrations.torch.loader_components import has_own_order
from stepmark.integrations.torch.loader_cursor import locate_step

_PADDING_DEFECT = "TorchLoader fills an epoch with steps in which no rank has records"


class EpochLength:
    """A lower bound of the batches that the longest rank has in the current epoch.

    The ranks exchange their bounds when they reach it: once in an epoch if PyTorch's samplers give
    the order, and in each step for a stream or the job's own sampler, whose len() may be a guess.
    """

    def __init__(self, reader: LoaderBatchReader, context: InputContext) -> None:
        self._reader, self._context = reader, context
        self._has_exact_length = not has_own_order(reader.loader)
        self._epoch = self._own_count = self._longest_count = 0

    def has_step(self, has_batch: bool) -> bool:
        """A collective after each read. `has_batch` is False if this rank's loader has ended."""
        reader = self._reader
        epoch, index = locate_step(reader.cursor, reader.step)
        if epoch != self._epoch or index >= self._longest_count:
            length = get_length(reader.loader) if self._has_exact_length else None
            self._epoch, self._own_count = epoch, max(index + 1, length or 0) if has_batch else 0
            self._longest_count = max(map(int, self._context.all_gather(b"%d" % self._own_count)))
        elif not has_batch and index < self._own_count and apply_rule(3, _PADDING_DEFECT):
            raise DataError(
                f"the loader ended at step {reader.step}, before the len() of {self._own_count} "
                "that it had in this epoch. Change a dataset's length in an epoch's last step"
            )
        return index < self._longest_count or not apply_rule(3, _PADDING_DEFECT)
