"""The record of a run: JSON lines, timed with the machine's monotonic clock."""

import json
import time

LOG_NAMES = ("recorder.jsonl", "workers.jsonl", "probes.jsonl")


class EventLog:
    """Each event is one append, so processes and threads may share the file."""

    def __init__(self, path, **common_fields):
        self._path = path
        self._common_fields = common_fields

    def append(self, kind, **fields):
        event = {"kind": kind, "time": time.monotonic(), **self._common_fields, **fields}
        with self._path.open("ab", buffering=0) as file:
            # The leading newline ends a line that SIGKILL cut off.
            file.write(f"\n{json.dumps(event)}\n".encode())
        return event


def parse_events(text):
    return [json.loads(line) for line in text.split("\n") if line[:1] + line[-1:] == "{}"]


def read_history(directory):
    events = [e for name in LOG_NAMES for e in parse_events((directory / name).read_text())]
    return sorted(events, key=lambda event: event["time"])


def select_events(history, *kinds):
    return [event for event in history if event["kind"] in kinds]
