"""A job's history: its useful time, and its lost time by cause and by machine.

Times are seconds of active time: the time since the first launch, without the downtime between
launches. Each second of it belongs to exactly one category. See journal/stored-timeline.md.
"""

from collections.abc import Callable
from operator import attrgetter, itemgetter
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct, field

from stepmark.protocol.control import RankTimes

STARTUP = "startup"
RELAUNCH = "relaunch"
FAILOVER = "coordinator"
OUTAGE = "outage"
MAX_SAMPLES = 100
MAX_INTERRUPTIONS = 100
MAX_MACHINES = 1024
MAX_SPANS = 64
MAX_LISTED_ITEMS = 16
MAX_MESSAGES = 3
ItemT = TypeVar("ItemT")
NumberT = TypeVar("NumberT", int, float)


class Losses(Struct, array_like=True, kw_only=True):
    count: int = 0
    detection_seconds: float = 0.0
    recovery_seconds: float = 0.0
    repeated_seconds: float = 0.0
    repeated_steps: int = 0

    def get_lost_seconds(self) -> float:
        return self.detection_seconds + self.recovery_seconds + self.repeated_seconds


class Interruption(Losses, kw_only=True):
    """A period without steps. Failures during a recovery extend the one that began it."""

    cause: str
    start_time: float
    unix_time: float
    generation: int
    step: int
    machine_names: str = ""
    messages: list[str] = field(default_factory=list)


class MachineHistory(Struct, array_like=True):
    failure_counts: dict[str, int] = field(default_factory=dict)
    """By cause."""
    last_failure_unix_time: float = 0.0
    lost_seconds: float = 0.0
    """Of the interruptions that it began. Machines that fail together have equal shares."""
    quarantine_count: int = 0
    quarantine_end_time: float = 0.0


class CommitSample(NamedTuple):
    time: float
    step: int
    pause_seconds: float
    latency_seconds: float
    part_bytes: int


class Span(Struct, array_like=True):
    """Steps between two checkpoint boundaries. checkpoint_seconds is part of seconds."""

    first_step: int
    last_step: int
    seconds: float
    checkpoint_seconds: float


class BuilderState(Struct):
    """What another coordinator needs to continue a timeline."""

    time_offset: float = 0.0
    """Unix time minus active time."""
    last_unix_time: float = 0.0
    generation: int = -1
    launch_ids: list[int] = field(default_factory=list)
    next_launch_unix_time: float | None = None
    """The start of a launch that has not assigned a rank yet."""
    is_in_launch: bool = False
    is_interrupted: bool = False
    failed_machines: tuple[str, ...] = ()
    """They began the last interruption."""
    step: int = 0
    spans: list[Span] = field(default_factory=list)
    boundary_time: float = 0.0
    """All earlier time has its category."""
    boundary_step: int = 0
    boundary_cost: float = 0.0


class Timeline(Struct):
    start_unix_time: float = 0.0
    active_seconds: float = 0.0
    downtime_seconds: float = 0.0
    held_seconds: float = 0.0
    """How long the ranks have waited for commits."""
    launch_count: int = 0
    workers: int = 0
    state: str = ""
    message: str = ""
    event_counts: dict[str, int] = field(default_factory=dict)
    losses_by_cause: dict[str, Losses] = field(default_factory=dict)
    machines: dict[str, MachineHistory] = field(default_factory=dict)
    """In the order of their last failures."""
    points: list[tuple[float, int]] = field(default_factory=list)
    """The step at each time at which it is known."""
    commits: list[CommitSample] = field(default_factory=list)
    failure_times: list[float] = field(default_factory=list)
    abort_times: list[float] = field(default_factory=list)
    abort_counts: dict[str, int] = field(default_factory=dict)
    """By reason."""
    interruptions: list[Interruption] = field(default_factory=list)
    rank_times: list[RankTimes] = field(default_factory=list)
    """Of the last profile that has them, the slowest first."""
    delay_seconds: dict[tuple[str, int], float] = field(default_factory=dict)
    """By machine and rank, how long the median rank waited while that one was the slowest."""
    setup_seconds: float = 0.0
    """What --prestart would save in each recovery. 0 if the last generation had that option."""
    committed_step: int | None = None
    builder_state: BuilderState = field(default_factory=BuilderState)

    @property
    def useful_seconds(self) -> float:
        return sum(span.seconds - span.checkpoint_seconds for span in self.builder_state.spans)

    @property
    def checkpoint_seconds(self) -> float:
        return self.held_seconds + sum(span.checkpoint_seconds for span in self.builder_state.spans)

    def count_events(self, name: str) -> int:
        return self.event_counts.get(name, 0)

    def get_lost_seconds_by_cause(self) -> dict[str, float]:
        losses = self.losses_by_cause.items()
        seconds = {cause: item.get_lost_seconds() for cause, item in losses if cause != STARTUP}
        return seconds | {"checkpoints": self.checkpoint_seconds}

    def get_lost_seconds(self) -> float:
        return sum(self.get_lost_seconds_by_cause().values())

    def limit_size(self) -> None:
        """Remove details. No total changes."""
        _downsample_series(self.points, itemgetter(0))
        _downsample_series(self.commits, attrgetter("time"))
        _downsample_series(self.failure_times, float)
        _downsample_series(self.abort_times, float)
        _keep_largest_values(self.abort_counts)
        _keep_largest_values(self.delay_seconds)
        del self.rank_times[MAX_LISTED_ITEMS:]
        del self.builder_state.launch_ids[:-MAX_LISTED_ITEMS]
        while len(self.machines) > MAX_MACHINES:
            del self.machines[next(iter(self.machines))]
        while len(self.interruptions) > MAX_INTERRUPTIONS:
            self.interruptions.remove(min(self.interruptions[:-1], key=Losses.get_lost_seconds))
        for interruption in self.interruptions[-1:]:
            del interruption.messages[MAX_MESSAGES:]
        spans = self.builder_state.spans
        while len(spans) > MAX_SPANS:  # Only a rollback to a pinned checkpoint reaches these.
            index = min(
                range(MAX_SPANS // 2), key=lambda i: spans[i].seconds + spans[i + 1].seconds
            )
            first, second = spans[index], spans.pop(index + 1)
            first.last_step = second.last_step
            first.seconds += second.seconds
            first.checkpoint_seconds += second.checkpoint_seconds


def encode_timeline(timeline: Timeline) -> bytes:
    return msgspec.msgpack.encode(timeline)


def decode_timeline(encoded: bytes) -> Timeline:
    """encoded is empty in a record of format version 1 or 2."""
    return msgspec.msgpack.decode(encoded, type=Timeline) if encoded else Timeline()


def _downsample_series(samples: list[ItemT], get_time: Callable[[ItemT], float]) -> None:
    """Remove samples where they are densest, but never the first or the last."""
    while len(samples) > MAX_SAMPLES:
        times = list(map(get_time, samples))
        del samples[min(range(1, len(times) - 1), key=lambda i: times[i + 1] - times[i - 1])]


def _keep_largest_values(totals: dict[ItemT, NumberT]) -> None:
    """The newest key stays too, so that its total can grow."""
    while len(totals) > MAX_LISTED_ITEMS:
        del totals[min(list(totals)[:-1], key=totals.__getitem__)]
