"""The objects that last as long as a coordinator process, and that most of its parts read.

No attribute is assigned after the construction. Each object changes only through its methods.
"""

from typing import Final

from stepmark.coordinator.checkpoint.leases import CheckpointLeases
from stepmark.coordinator.checkpoint.measurements import CommitMeasurements
from stepmark.coordinator.events import EventLog, LogEvent, WallClock
from stepmark.coordinator.launch_state import LaunchState
from stepmark.coordinator.registry import Registry
from stepmark.coordinator.scheduling.steal_times import StealTimes
from stepmark.protocol.actions import Send
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import NodeInfo

MIN_CLOCK_STEP_SECONDS = 2.0
REPEATS_PER_ROUND_TRIP = 2
"""TCP may send only 4 packets in a round trip. More would delay the requests behind them."""
CoordinatorAction = Send | LogEvent


class CoordinatorContext:
    __slots__ = (
        "actions",
        "clock",
        "events",
        "info",
        "launch",
        "leases",
        "measurements",
        "registry",
        "steal_times",
    )

    def __init__(self, info: NodeInfo, config: JobConfig, registry: Registry) -> None:
        self.info: Final = info
        self.registry: Final = registry
        self.launch: Final = LaunchState(config)
        self.clock: Final = WallClock()
        self.events: Final = EventLog()
        self.leases: Final = CheckpointLeases()
        self.measurements: Final = CommitMeasurements()
        self.steal_times: Final = StealTimes(registry)
        self.actions: Final[list[CoordinatorAction]] = []

    @property
    def config(self) -> JobConfig:
        return self.launch.config

    @property
    def repeat_seconds(self) -> float:
        """The shortest interval of a periodic message to a machine."""
        seconds = self.registry.round_trip_seconds / REPEATS_PER_ROUND_TRIP
        return max(self.config.heartbeat_seconds, min(seconds, self.config.failure_timeout / 4))

    def send(self, process_id: int, message: object) -> None:
        self.actions.append(Send(process_id, message))

    def log_event(self, name: str, **fields: object) -> None:
        self.events.add_event(self.clock.unix_time, name, fields)

    def observe_wall_clock(self, now: float, unix_time: float) -> None:
        """A step of that clock is an event, so that the timeline does not count it as time."""
        step_seconds = unix_time - now - self.clock.unix_time_offset
        self.clock.set_offset(unix_time - now)
        if abs(step_seconds) >= MIN_CLOCK_STEP_SECONDS and self.events.generation:
            self.clock.observe_time(now)
            self.log_event("clock_step", clock_step_seconds=step_seconds)

    def publish_events(self) -> None:
        self.actions.extend(self.events.take_pending_events())

    def take_actions(self) -> list[CoordinatorAction]:
        actions = self.actions.copy()
        self.actions.clear()
        return actions
