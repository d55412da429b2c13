"""What the parts of a coordinator share."""

from collections import Counter
from dataclasses import dataclass, field

from msgspec import to_builtins

from stepmark.coordinator.checkpoint.intervals import CheckpointCosts
from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.coordinator.live_timeline import LiveTimeline
from stepmark.coordinator.registry import Registry
from stepmark.protocol.actions import Send
from stepmark.protocol.archive import ArchiveOwner
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import NodeInfo


@dataclass(frozen=True)
class LogEvent:
    """An entry of the event log. docs/monitoring.md lists the names and fields."""

    name: str
    fields: dict[str, object]


CoordinatorAction = Send | LogEvent


@dataclass
class CoordinatorContext:
    info: NodeInfo
    config: JobConfig
    registry: Registry
    unix_time_offset: float = 0.0
    """Added to `now` to label checkpoints. No decision depends on it."""
    unix_time: float = 0.0
    """Of the message or decision in progress."""
    live_timeline: LiveTimeline = field(default_factory=LiveTimeline)
    generation: int = 0
    """The last generation that this coordinator led."""
    actions: list[CoordinatorAction] = field(default_factory=list)
    event_counts: Counter[str] = field(default_factory=Counter)
    gauges: dict[str, float] = field(default_factory=dict)
    """For the status and the metrics. No decision reads them."""
    costs: CheckpointCosts = field(default_factory=CheckpointCosts)
    """Only Checkpoints writes them."""
    held_commit_seconds: float | None = None
    """The latency of the last commit that the ranks waited for."""
    upload_modes: UploadModes = field(default_factory=UploadModes)
    slow_machines: frozenset[str] = frozenset()
    """They receive no fragments while the ranks step. A new generation starts with this choice."""
    receiver_weights: dict[str, float] = field(default_factory=dict)
    """By machine, if the next upload is gated."""
    leases: dict[int, float] = field(default_factory=dict)
    """Until when a reader retains the checkpoint of each step."""
    archiving_step: int | None = None
    """Its checkpoint is retained until its copy to the archive ends."""
    archive_owner: ArchiveOwner | None = None
    """Of config.archive_destination when this process started, once the store has answered."""
    has_started_launch: bool = False
    """This coordinator has led the first generation of a launch."""
    milestone_abort_count: int = 0
    """The generation that repeats a milestone continues the backoff of the aborted attempts."""
    milestone_error: str = ""
    """Why the last of those attempts was aborted."""
    job_conflict: str = ""
    """Why the job must fail in favor of an earlier one on the same machines."""

    def send(self, process_id: int, message: object) -> None:
        self.actions.append(Send(process_id, message))

    def log_event(self, name: str, **fields: object) -> None:
        self.event_counts[name] += 1
        fields = {"generation": self.generation, **fields}
        self.live_timeline.add_event(self.unix_time, name, fields)
        self.actions.append(LogEvent(name, to_builtins(fields)))
