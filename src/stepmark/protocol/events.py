"""An event of the leading coordinator. docs/status.md lists the names and fields."""

from typing import Annotated

import msgspec

from stepmark.protocol.control import TimeProfile
from stepmark.quorum.speeds import Move

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e10)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class Event(msgspec.Struct, frozen=True):
    """The fields that reports use, from all kinds of events."""

    time: Seconds
    event: str
    generation: Count
    step: Count = 0
    workers: int = 0
    launch_id: int = 0
    uptime_seconds: Seconds = 0.0
    commit_latency_seconds: Seconds = 0.0
    pause_seconds: Seconds = 0.0
    checkpoint_cost_seconds: Seconds = 0.0
    part_bytes: Count = 0
    held: bool = False
    on_demand: bool = False
    adopted: bool = False
    snapshot_cost_seconds: Seconds = 0.0
    seconds: Seconds = 0.0
    profile: TimeProfile | None = None
    moves: tuple[Move, ...] = ()
    detection_seconds: Seconds = 0.0
    setup_seconds: Seconds = 0.0
    clock_step_seconds: Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)] = 0.0
    cause: str = ""
    error_type: str = ""
    machines: tuple[str, ...] = ()
    machine: str = ""
    state: str = ""
    job_state: str = ""
    committed_step: Count | None = None
    message: str = ""
