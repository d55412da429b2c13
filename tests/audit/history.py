"""The record of a run: JSON lines, timed with one machine's monotonic clock or with Unix times."""

import json
import os
import time
from contextlib import suppress

LOG_NAMES = ("recorder.jsonl", "workers.jsonl", "probes.jsonl")
GENERATION_STRIDE = 1000
"""Added to the generations of each job that starts from an archive."""
UNIX_TIME_VARIABLE = "AUDIT_UNIX_TIME"


def read_clock():
    return time.time() if UNIX_TIME_VARIABLE in os.environ else time.monotonic()


class EventLog:
    """Each event is one append, so processes and threads may share the file."""

    def __init__(self, path, **common_fields):
        self._path = path
        self._common_fields = common_fields

    def append(self, kind, **fields):
        event = {"kind": kind, "time": read_clock(), **self._common_fields, **fields}
        with self._path.open("ab", buffering=0) as file:
            # The leading newline ends a line that SIGKILL cut off.
            file.write(f"\n{json.dumps(event)}\n".encode())
        return event


def parse_events(text):
    """Skip the lines that a kill, or the start or end of text, has cut off."""
    events = []
    for line in text.split("\n"):
        with suppress(json.JSONDecodeError):
            if line.startswith('{"kind"'):
                events.append(json.loads(line))
    return events


def read_history(directory):
    events = [e for name in LOG_NAMES for e in parse_events((directory / name).read_text())]
    return sorted(events, key=lambda event: event["time"])


def select_events(history, *kinds):
    return [event for event in history if event["kind"] in kinds]
