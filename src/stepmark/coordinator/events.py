"""The events that a coordinator has logged, and the clock that labels them."""

from collections import Counter, deque
from dataclasses import dataclass

from msgspec import to_builtins

from stepmark.coordinator.live_timeline import LiveTimeline

MAX_PENDING_EVENTS = 4096


@dataclass(frozen=True)
class LogEvent:
    """An entry of the event log. docs/status.md lists the names and fields."""

    name: str
    fields: dict[str, object]
    unix_time: float


class WallClock:
    """Labels events, checkpoints and new jobs. No timeout depends on it."""

    def __init__(self) -> None:
        self.unix_time_offset = 0.0
        """The difference from the monotonic time."""
        self.unix_time = 0.0
        """Of the message or decision in progress."""

    def set_offset(self, seconds: float) -> None:
        self.unix_time_offset = seconds

    def observe_time(self, now: float) -> None:
        self.unix_time = now + self.unix_time_offset

    def get_monotonic_time(self) -> float:
        return self.unix_time - self.unix_time_offset


class EventLog:
    def __init__(self) -> None:
        self.generation = 0
        """The last that this coordinator has led."""
        self.counts: Counter[str] = Counter()
        self.live_timeline = LiveTimeline()
        self.pending: deque[LogEvent] = deque(maxlen=MAX_PENDING_EVENTS)
        """They wait for a quorum. Without one, a successor may have ended their generation."""

    def start_generation(self, generation: int) -> None:
        self.generation = generation

    def continue_timeline(self, encoded: bytes) -> None:
        """Replace the timeline with one that another leader has stored."""
        self.live_timeline = LiveTimeline(encoded)
        self.pending.clear()

    def add_event(self, unix_time: float, name: str, fields: dict[str, object]) -> None:
        self.counts[name] += 1
        fields = {"generation": self.generation, **fields}
        self.live_timeline.add_event(unix_time, name, fields)
        self.pending.append(LogEvent(name, to_builtins(fields), unix_time))

    def take_pending_events(self) -> list[LogEvent]:
        events = list(self.pending)
        self.pending.clear()
        return events
