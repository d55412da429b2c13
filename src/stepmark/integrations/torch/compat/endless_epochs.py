"""A job that version 0.2.0 began discards batches of an endless loader after one epoch."""

from stepmark.integrations.torch.epoch_reader import END, LoaderEpochReader
from stepmark.integrations.torch.loader_cursor import LoaderCursor
from stepmark.integrations.torch.trial_process import ReportProgress

RELEASED_DEFAULTS = {"discard_count": 256}
"""The fields that a cursor of version 0.2.0 implies."""


def discard_batches(
    reader: LoaderEpochReader, cursor: LoaderCursor, epoch: int | None, report: ReportProgress
) -> None:
    """Call it after the last batch of `epoch`."""
    is_due = cursor.discard_count and cursor.endless_epoch in (None, epoch)
    if is_due and reader.read_records(may_end=True) is not END:
        cursor.endless_epoch = epoch
        for discarded_count in range(1, cursor.discard_count):
            reader.read_records(may_end=False)
            report(discarded_count, cursor.discard_count)
