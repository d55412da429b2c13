"""The input's history, which rank 0's cursor holds. It grows only when the input changes."""

import msgspec
from msgspec.structs import replace

from stepmark.data.history.descriptions import encode_source
from stepmark.data.order.permutation import derive_key
from stepmark.data.order.streams import Position, ReadSettings, RecordSource


class InputSettings(msgspec.Struct, frozen=True):
    """What decides the records of a step, besides the position.

    Attributes:
        dataset: A digest of the fingerprint.
        order: RecordSource.order_digest.
        batch_size, fixed_stream_count: Those of ReadSettings.
    """

    dataset: int
    order: int
    world_size: int
    batch_size: int
    fixed_stream_count: int | None
    sampler_version: int
    skip_steps: int
    skip_malformed: bool

    @property
    def source_key(self) -> str:
        return f"{self.dataset:016x}{self.order:016x}"


class Period(msgspec.Struct, frozen=True):
    """The steps from `step` until the next period's.

    Attributes:
        position: That of `step`.
        saved_position: The committed cursor's, before the change was applied to it.
    """

    step: int
    position: Position
    saved_position: Position
    settings: InputSettings


class History(msgspec.Struct, frozen=True):
    """`sources` has the result of encode_source for each InputSettings.source_key."""

    periods: list[Period] = []
    sources: dict[str, str] = {}


def describe_settings(
    source: RecordSource, settings: ReadSettings, skip_steps: int
) -> InputSettings:
    return InputSettings(
        derive_key(source.fingerprint.encode(errors="backslashreplace").decode()),
        source.order_digest,
        settings.context.world_size,
        settings.batch_size,
        settings.fixed_stream_count,
        settings.context.sampler_version,
        skip_steps,
        settings.skip_malformed,
    )


def extend_history(history: History | None, period: Period, source: RecordSource) -> History:
    """Add `period`, unless it continues the last one, as after a recovery."""
    history, key = history or History(), period.settings.source_key
    if history.periods and history.periods[-1].settings == period.settings:
        return history
    sources = history.sources if key in history.sources else {key: encode_source(source)}
    return replace(history, periods=[*history.periods, period], sources=history.sources | sources)
