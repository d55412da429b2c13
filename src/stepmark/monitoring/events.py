"""Reads the event logs of a job's coordinators. docs/monitoring.md lists the fields."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec

from stepmark.errors import UsageError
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
    snapshot_cost_seconds: Seconds = 0.0
    seconds: Seconds = 0.0
    profile: TimeProfile | None = None
    moves: tuple[Move, ...] = ()
    detection_seconds: Seconds = 0.0
    cause: str = ""
    state: str = ""
    message: str = ""


def read_events(paths: Iterable[Path]) -> tuple[list[Event], int]:
    """Return the distinct events in order, and the count of lines that are torn or invalid.

    One coordinator writes all events of a generation, so the order needs no synchronized clocks.
    """
    decoder = msgspec.json.Decoder(Event)
    events: dict[bytes, Event] = {}
    invalid_count = 0
    for path in paths:
        try:
            lines = path.read_bytes().splitlines()
        except FileNotFoundError:
            raise UsageError(f"the event log {path} does not exist") from None
        for line in filter(bytes.strip, lines):
            try:
                events[line] = decoder.decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                invalid_count += 1
    return sorted(events.values(), key=lambda event: event.generation), invalid_count
