"""The timeline that the leader continues, and stores with each write of the record."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from stepmark.protocol.events import Event
from stepmark.protocol.text import join_names
from stepmark.protocol.timeline import Timeline, decode_timeline, encode_timeline
from stepmark.protocol.timeline_builder import TimelineBuilder

MAX_MESSAGE_CHARACTERS = 200
EventFields = Mapping[str, Any]


def import_timeline(encoded: bytes) -> bytes:
    """Prepare an archive's timeline for a new job, whose generations may repeat the last one's."""
    timeline = decode_timeline(encoded)
    timeline.builder_state.generation = -1
    return encoded and encode_timeline(timeline)


class LiveTimeline:
    def __init__(self, encoded: bytes = b"") -> None:
        self.timeline: Timeline = decode_timeline(encoded)

    def add_event(self, unix_time: float, name: str, fields: EventFields) -> None:
        """The job's own error text is left out: it may hold secrets, and archives copy it."""
        known = {key: value for key, value in fields.items() if key in Event.__struct_fields__}
        event, message = Event(unix_time, name, **known), ""
        if name == "abort":
            message = event.message
        elif name == "failure" and fields["ranks"]:
            message = f"rank {join_names(fields['ranks'])}: {event.error_type or event.cause}"
            message += f" at {location}" if (location := fields.get("location")) else ""
        event = replace(event, message=message[:MAX_MESSAGE_CHARACTERS])
        TimelineBuilder(self.timeline).add_event(event)
        self.timeline.limit_size()

    def encode(self, unix_time: float, step: int = 0, /, **expected_events: EventFields) -> bytes:
        """Return a copy that extends to unix_time, with events that are not logged yet."""
        copy = LiveTimeline(encode_timeline(self.timeline))
        generation = self.timeline.builder_state.generation
        progress = {"step": step or self.timeline.builder_state.step}
        for name, fields in {"progress": progress, **expected_events}.items():
            copy.add_event(unix_time, name, {"generation": generation, **fields})
        return encode_timeline(copy.timeline)
