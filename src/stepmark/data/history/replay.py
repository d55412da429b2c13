"""The committed steps of each period, with a source that has their record order."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from stepmark.data.cursor import Cursor
from stepmark.data.global_batches.windows import divide_epoch
from stepmark.data.history.descriptions import decode_source
from stepmark.data.history.periods import Period
from stepmark.data.layout import IntArray
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.packing import PackedSource
from stepmark.data.order.record_order import compute_rank_range
from stepmark.data.order.streams import EpochSource, Position, ReadSettings, RecordSource
from stepmark.data.source import InputContext
from stepmark.errors import CorruptionError, UsageError


@dataclass
class ReplayedPeriod:
    """`saved_end` is the position that a committed cursor had after `steps`."""

    period: Period
    steps: range
    saved_end: Position
    encoded_source: str

    @cached_property
    def settings(self) -> ReadSettings:
        saved = self.period.settings
        context = InputContext(
            0,
            saved.world_size,
            Path(),
            lambda message: [message],
            lambda *_: None,
            sampler_version=saved.sampler_version,
        )
        stream_count = saved.fixed_stream_count
        return ReadSettings(
            context, saved.batch_size, None, None, None, fixed_stream_count=stream_count
        )

    @cached_property
    def source(self) -> RecordSource:
        source = decode_source(self.encoded_source, self.settings)
        if source.order_digest != self.period.settings.order:
            raise CorruptionError(
                f"the checkpoint's description of the input from step {self.steps.start} on does "
                "not give the record order that the job had"
            )
        return source

    def compute_position(self, step: int) -> Position:
        step_count = step - self.steps.start
        position, batch_size = self.period.position, self.settings.batch_size
        return self.source.advance_position(position, step_count, batch_size)

    @property
    def has_packing(self) -> bool:
        sources = self.source.sources if isinstance(self.source, MixedSource) else [self.source]
        return any(isinstance(source, PackedSource) for source in sources)

    def get_rank(self, stream: int) -> int:
        return stream // len(self.settings.streams)


def replay_history(cursor: Cursor) -> list[ReplayedPeriod]:
    """`cursor` is that of rank 0, and has a history."""
    assert cursor.history is not None
    periods, sources = cursor.history.periods, cursor.history.sources
    ends = [(period.step, period.saved_position) for period in periods[1:]]
    return [
        ReplayedPeriod(period, range(period.step, step), end, sources[period.settings.source_key])
        for period, (step, end) in zip(
            periods, [*ends, (cursor.step, cursor.position)], strict=True
        )
    ]


def find_period(periods: list[ReplayedPeriod], step: int, rank: int | None) -> ReplayedPeriod:
    """Raise UsageError unless the history has this step, and the rank in it."""
    if step < periods[0].steps.start:
        raise UsageError(describe_missing_history(periods))
    if step >= (end := periods[-1].steps.stop):
        raise UsageError(f"step {step} is not committed; the newest checkpoint has {end} steps")
    period = next(period for period in periods if step in period.steps)
    if rank is not None and rank >= (world_size := period.period.settings.world_size):
        raise UsageError(f"rank={rank} is outside 0 to {world_size - 1}, the ranks of step {step}")
    return period


def describe_missing_history(periods: list[ReplayedPeriod]) -> str:
    step = periods[0].steps.start
    return f"the steps before {step} ran with a release that stored no input history"


def compute_stream_sizes(source: EpochSource) -> IntArray:
    """Return each stream's records in an epoch of a dataset that is in no mix."""
    record_count, stream_count = source.layout.record_count, source.settings.stream_count
    if source.settings.fixed_stream_count:
        return divide_epoch(record_count, stream_count)
    shares = (compute_rank_range(record_count, rank, stream_count) for rank in range(stream_count))
    return np.array(list(map(len, shares)))
