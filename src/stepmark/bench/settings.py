"""The parameters of `stepmark bench` that the job itself does not see."""

import enum
from dataclasses import dataclass


class FaultKind(enum.Enum):
    NONE = "none"
    KILL = "kill"
    KILL_WORKER = "kill-worker"
    LOSE_MEMORY = "lose-memory"
    NOTICE = "notice"
    STOP = "stop"
    HANG = "hang"
    COORDINATOR = "coordinator"


@dataclass(frozen=True, kw_only=True)
class BenchSettings:
    """docs/benchmark.md describes the options that set these fields."""

    step_seconds: float
    setup_seconds: float
    steps: int | None
    hash_rounds: int | None
    control_plane_sleep: bool
    checkpoint_count: int
    automatic_interval: bool
    bare_loop: bool
    spares: int
    coordinators: int
    cores_per_worker: int
    storage_cores: int
    first_core: int
    faults: tuple[FaultKind, ...]
    """Without NONE."""
    fault_count: int
    fault_ranks: int
    mean_fault_seconds: float | None
    stall_seconds: float
