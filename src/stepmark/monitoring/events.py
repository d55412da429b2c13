"""Reads the event logs of a job's coordinators."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from stepmark.errors import UsageError
from stepmark.protocol.events import Event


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
