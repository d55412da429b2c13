"""Asks the holders of new objects, just before a commit, whether they still hold them."""

from collections import defaultdict
from collections.abc import Iterable

from stepmark.coordinator.context import Context
from stepmark.quorum.messages import ConfirmFragments, FragmentsConfirmed
from stepmark.quorum.record import FragmentId, StoredObject


class HolderConfirmation:
    def __init__(
        self, context: Context, generation: int, attempt: int, objects: Iterable[StoredObject]
    ) -> None:
        self.error: str | None = None
        self._context = context
        self._id = (generation, attempt)
        self._fragments: dict[int, list[FragmentId]] = defaultdict(list)
        for stored in objects:
            for fragment, node_id in stored.list_fragments():
                self._fragments[node_id].append(fragment)
        self._replies: dict[int, FragmentsConfirmed] = {}
        self._start_time: float | None = None
        self._send_time = float("-inf")

    def handle_reply(self, reply: FragmentsConfirmed) -> None:
        if (reply.generation, reply.attempt) == self._id and reply.node_id in self._fragments:
            self._replies[reply.node_id] = reply

    def advance(self, now: float) -> bool:
        """Return whether every holder has confirmed and is still the same live process."""
        config, nodes = self._context.config, self._context.registry.storage
        self._start_time = now if self._start_time is None else self._start_time
        is_overdue = now - self._start_time > 2 * config.failure_timeout
        is_send_due = now - self._send_time >= config.retry_seconds
        if is_send_due:
            self._send_time = now
        for node_id, fragments in self._fragments.items():
            report, reply = nodes.get(node_id), self._replies.get(node_id)
            if report is None:
                self.error = "a storage node failed after it acknowledged a fragment"
            elif reply is None and is_overdue:
                self.error = f"storage node {report.info.name} did not confirm its fragments"
            elif reply is None and is_send_due:
                request = ConfirmFragments(*self._id, tuple(fragments))
                self._context.send(report.info.process_id, request)
            elif reply and not (reply.present and reply.process_id == report.info.process_id):
                self.error = f"storage node {report.info.name} restarted or lost a fragment"
        return self.error is None and len(self._replies) == len(self._fragments)
