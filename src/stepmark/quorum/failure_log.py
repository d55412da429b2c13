"""What the control record keeps of failures. It affects the job's progress, never its result."""

from msgspec import Struct, field


class FailedRank(Struct, frozen=True, array_like=True):
    rank: int
    machine: str
    launch_id: int
    step: int
    error_type: str
    """The exception's class or how the process ended. Otherwise the failure's cause."""


class FailureEntry(Struct, frozen=True, omit_defaults=True):
    """A failure that ended a generation."""

    cause: str
    ranks: tuple[FailedRank, ...]
    elapsed_seconds: float
    committed_step: int
    input_fingerprint: dict[str, str] = field(default_factory=dict)
    """After an input error: that of the open input, which the next attempt must have too."""


class FailureLog(Struct, frozen=True, omit_defaults=True):
    generation: int = 0
    """The last that wrote the log."""
    leader_machine: str = ""
    """Empty if the end of its leadership is planned. Otherwise its successor counts a failure."""
    elapsed_seconds: float = 0.0
    """How long the job has had a leader. Each continues this clock, so none compares its own."""
    running_seconds: float = 0.0
    """The part of elapsed_seconds in which ranks ran."""
    interruption_times: tuple[float, ...] = ()
    """running_seconds at the last failures that interrupted running ranks."""
    entries: tuple[FailureEntry, ...] = ()
    """The recent failures, oldest first."""
    launch_generation: int = 0
    liveness: dict[str, bool] = field(default_factory=dict)
    """Whether each machine of that launch reports. A drained machine is left out."""
    rank_agents: dict[int, str] = field(default_factory=dict)
    """By process id, the machine of each agent whose loss a successor must count as a failure."""

    def list_dead_machines(self) -> tuple[str, ...]:
        return tuple(name for name, is_live in self.liveness.items() if not is_live)
