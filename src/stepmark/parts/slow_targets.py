"""When a repair leaves a target, whose stream may have no other to be compared with.

The writer's own link may be the slow one. So a target that was left stays a candidate, and the
repair returns to it from a slower one.
"""

from stepmark.parts.streams import SlowStreamLimit, Stream
from stepmark.protocol.agent import Holder

RETURN_FACTOR = 2
"""The rest of a write must take so many times as long as all of it would on the earlier target."""


class SlowTargets:
    """Lasts for the fragments of one object."""

    def __init__(self) -> None:
        self.blocked_seconds = 0.0
        self.node_count = 0
        """The targets that the repair still needs."""
        self._write_seconds: dict[int, float] = {}
        """By the id of each target that was left: the estimate for a whole fragment."""

    def get_write_seconds(self, target: Holder) -> float:
        return self._write_seconds.get(target.node_id, 0.0)

    def add_stream(self, stream: Stream, size: int) -> None:
        seconds = stream.blocked_seconds * size / max(1, stream.sent_bytes)
        self._write_seconds[stream.holder.node_id] = seconds

    def choose_limit(self, nodes: list[Holder], spares: list[Holder]) -> SlowStreamLimit | None:
        """nodes are all that may still get a fragment, and spares those without a stream."""
        if sum(node.node_id not in self._write_seconds for node in nodes) > self.node_count:
            return SlowStreamLimit(self.blocked_seconds, 1)
        estimates = list(filter(None, map(self.get_write_seconds, spares)))
        if len(nodes) <= self.node_count or not estimates:
            return None
        return SlowStreamLimit(self.blocked_seconds, 1, RETURN_FACTOR * min(estimates))
