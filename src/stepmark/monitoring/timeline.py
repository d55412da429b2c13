"""Divides the wall time of a job into useful time and lost time by cause.

Times are seconds of active time: the time since the first launch, without the downtime between
launches. Each second of it belongs to exactly one category.
"""

from dataclasses import dataclass, field
from itertools import groupby

from msgspec.structs import replace

from stepmark.monitoring.events import Event
from stepmark.protocol.control import TimeProfile

STARTUP = "startup"
RELAUNCH = "relaunch"
FAILOVER = "coordinator"


@dataclass
class Interruption:
    """A period without steps. Failures during a recovery extend the one that began it."""

    cause: str
    start_time: float
    unix_time: float
    generation: int
    step: int
    detection_seconds: float = 0.0
    recovery_seconds: float = 0.0
    repeated_seconds: float = 0.0
    repeated_steps: int = 0
    messages: list[str] = field(default_factory=list)

    def get_lost_seconds(self) -> float:
        return self.detection_seconds + self.recovery_seconds + self.repeated_seconds


@dataclass
class _Span:
    """Steps between two checkpoint boundaries. checkpoint_seconds is part of seconds."""

    first_step: int
    last_step: int
    seconds: float
    checkpoint_seconds: float


@dataclass
class Timeline:
    start_unix_time: float = 0.0
    active_seconds: float = 0.0
    downtime_seconds: float = 0.0
    useful_seconds: float = 0.0
    checkpoint_seconds: float = 0.0
    launch_count: int = 0
    workers: int = 0
    state: str = ""
    message: str = ""
    points: list[tuple[float, int]] = field(default_factory=list)
    """The step at each time at which it is known."""
    commits: list[tuple[float, Event]] = field(default_factory=list)
    aborts: list[tuple[float, Event]] = field(default_factory=list)
    failures: list[tuple[float, Event]] = field(default_factory=list)
    interruptions: list[Interruption] = field(default_factory=list)
    """The first one is the startup."""
    snapshot_count: int = 0
    profile: TimeProfile | None = None
    """The last one that has the times of every rank."""
    delay_seconds: dict[tuple[str, int], float] = field(default_factory=dict)
    """By machine and rank, how long the median rank waited while that one was the slowest."""

    def get_lost_seconds(self) -> float:
        losses = (interruption.get_lost_seconds() for interruption in self.interruptions[1:])
        return self.checkpoint_seconds + sum(losses)


def build_timeline(events: list[Event]) -> Timeline:
    """events is in the order of read_events."""
    builder = _Builder()
    for launch in _split_launches(events):
        # A launch that only serves the stored job, as for `pin`, is part of the downtime.
        if any(event.event in ("assignment", "running", "commit") for event in launch):
            builder.add_launch(launch)
    return builder.finish()


def _split_launches(events: list[Event]) -> list[list[Event]]:
    """A new leader continues the launch if it belongs to it or was up at the last event."""
    launches: list[list[Event]] = []
    launch_ids: set[int] = set()
    for _, group in groupby(events, key=lambda event: event.generation):
        generation = list(group)
        first = generation[0]
        was_up = bool(launches) and first.time - first.uptime_seconds < launches[-1][-1].time
        if not was_up and first.launch_id not in launch_ids:
            launches.append([])
        launch_ids.add(first.launch_id)
        launches[-1] += generation
    return launches


class _Builder:
    def __init__(self) -> None:
        self._timeline = Timeline()
        self._spans: list[_Span] = []
        self._interruption: Interruption | None = None
        self._offset = 0.0
        """Unix time minus active time."""
        self._time = 0.0
        self._step = 0
        self._boundary_time = 0.0
        """All earlier time has its category."""
        self._boundary_step = 0
        self._boundary_cost = 0.0

    def add_launch(self, events: list[Event]) -> None:
        timeline, first = self._timeline, events[0]
        start_time = first.time - first.uptime_seconds
        if timeline.launch_count:
            downtime = max(0.0, start_time - self._offset - self._time)
            timeline.downtime_seconds += downtime
            self._offset += downtime
        else:
            timeline.start_unix_time = self._offset = start_time
        self._interrupt(RELAUNCH if timeline.launch_count else STARTUP, first, self._time)
        timeline.launch_count += 1
        timeline.state = timeline.message = ""
        for event in events:
            previous_time, self._time = self._time, max(self._time, event.time - self._offset)
            self._add_event(event, previous_time)
            if timeline.state:
                break
        if self._interruption:
            self._end_interruption()
        else:
            self._end_span(self._time, self._step)

    def finish(self) -> Timeline:
        timeline = self._timeline
        timeline.active_seconds = self._time
        timeline.checkpoint_seconds += sum(span.checkpoint_seconds for span in self._spans)
        timeline.useful_seconds = sum(s.seconds - s.checkpoint_seconds for s in self._spans)
        timeline.points.sort(key=lambda point: point[0])
        return timeline

    def _add_event(self, event: Event, previous_time: float) -> None:
        timeline = self._timeline
        match event.event:
            case "generation" if self._interruption is None:
                self._interrupt(FAILOVER, event, previous_time)
            case "failure":
                timeline.failures.append((self._time, event))
                self._step = max(self._step, event.step)
                self._interrupt(event.cause, event, self._time - event.detection_seconds)
            case "drain":
                self._interrupt("drain", event, self._time)
            case "move":
                lines = (f"rank {m.rank} moved from {m.source} to {m.target}" for m in event.moves)
                self._interrupt("move", replace(event, message="\n".join(lines)), self._time)
            case "trial":
                self._step = max(self._step, event.step)
                self._interrupt("trial", event, self._time)
            case "snapshot":
                timeline.snapshot_count += 1
                self._step = max(self._step, event.step)
                self._boundary_cost += max(event.snapshot_cost_seconds, event.pause_seconds)
            case "profile" if event.profile:
                self._add_profile(event.profile, event.seconds)
            case "assignment":
                timeline.workers = event.workers
            case "running":
                self._resume(event.step)
            case "progress":
                self._step = max(self._step, event.step)
                timeline.points.append((self._time, event.step))
            case "commit":
                self._add_commit(event)
            case "abort":
                timeline.aborts.append((self._time, event))
            case "outcome":
                timeline.state, timeline.message = event.state, event.message

    def _add_profile(self, profile: TimeProfile, seconds: float) -> None:
        delays = self._timeline.delay_seconds
        if profile.ranks:
            self._timeline.profile = profile
        for slow in profile.slowest_machines[:1]:
            key = (slow.machine, slow.rank)
            delays[key] = delays.get(key, 0.0) + slow.delay_fraction * seconds

    def _add_commit(self, event: Event) -> None:
        self._timeline.commits.append((self._time, event))
        if event.on_demand:  # It is part of the recovery, and its snapshot has been counted.
            return
        self._end_interruption()  # The log may lack the "running" event.
        self._step = max(self._step, event.step)
        self._end_span(self._time - event.commit_latency_seconds, event.step)
        if event.held:  # The ranks waited for the commit.
            self._timeline.checkpoint_seconds += self._time - self._boundary_time
            self._boundary_time = self._time
        else:
            self._boundary_cost = max(event.checkpoint_cost_seconds, event.pause_seconds)

    def _end_span(self, time: float, step: int) -> None:
        seconds = max(0.0, time - self._boundary_time)
        cost = min(seconds, self._boundary_cost)
        self._spans.append(_Span(self._boundary_step, step, seconds, cost))
        self._boundary_time += seconds
        self._boundary_step, self._boundary_cost = step, 0.0
        self._timeline.points.append((self._boundary_time, step))

    def _interrupt(self, cause: str, event: Event, fault_time: float) -> None:
        if self._interruption is None:
            self._end_span(fault_time, self._step)
            start_time = self._boundary_time
            self._interruption = Interruption(
                cause,
                start_time,
                start_time + self._offset,
                event.generation,
                self._step,
                detection_seconds=self._time - start_time,
            )
            self._timeline.interruptions.append(self._interruption)
            self._boundary_time = self._time
        if event.message:
            self._interruption.messages.append(event.message)

    def _end_interruption(self) -> None:
        if self._interruption:
            self._interruption.recovery_seconds = self._time - self._boundary_time
            self._boundary_time, self._interruption = self._time, None

    def _resume(self, step: int) -> None:
        """Charge the work beyond step to the last interruption."""
        self._end_interruption()
        interruption = self._timeline.interruptions[-1]
        interruption.repeated_steps += max(0, self._step - step)
        while self._spans:
            span = self._spans[-1]
            if span.first_step < step and span.last_step <= step:
                break
            step_count = max(1, span.last_step - span.first_step)
            kept_fraction = max(0, step - span.first_step) / step_count
            interruption.repeated_seconds += span.seconds * (1 - kept_fraction)
            span.seconds *= kept_fraction
            span.checkpoint_seconds *= kept_fraction
            span.last_step = step
            if not kept_fraction:
                self._spans.pop()
        self._timeline.points += [(self._time, self._step), (self._time, step)]
        self._step = self._boundary_step = step
