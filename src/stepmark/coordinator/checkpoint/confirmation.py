"""Has holders check, just before a commit, the objects that it names.

A commit needs two recent rounds: a read-back of the data, and after it a check of presence, which
reads one block of each fragment. An age counts from the round's first request, on the leader's
clock, so a pause or a late reply only adds to it. See journal/verified-commits.md.
"""

from collections.abc import Iterable, Mapping

from stepmark.coordinator.checkpoint.confirmation_round import ConfirmationRound
from stepmark.coordinator.context import CoordinatorContext
from stepmark.quorum.messages import FragmentsConfirmed
from stepmark.quorum.record import ControlRecord, OutputSegment, StoredObject

READ_BACK_AGE_TIMEOUTS = 24
"""A read-back expires after this many failure timeouts, plus the time that a slow disk needs."""
SLOW_DISK_BYTES_PER_SECOND = 10e6
PRESENCE_AGE_TIMEOUTS = 1


class HolderConfirmation:
    def __init__(
        self,
        context: CoordinatorContext,
        generation: int,
        attempt: int,
        objects: Iterable[StoredObject],
    ) -> None:
        """Every fragment of objects must be intact."""
        self.checks_output = self.reads_output = False
        """Whether the presence check, and the read-back, also cover the committed output."""
        self._context = context
        self._id = (generation, attempt)
        self._objects = list(dict.fromkeys(objects))
        self._round_count = 0
        self._read_back: ConfirmationRound | None = None
        self._presence: ConfirmationRound | None = None
        self._read_back_deadline = self._presence_deadline = 0.0

    @property
    def error(self) -> str | None:
        return next((round_.error for round_ in self._list_rounds() if round_.error), None)

    def handle_reply(self, reply: FragmentsConfirmed) -> bool:
        """Return whether the reply may complete a round."""
        return any(round_.handle_reply(reply) for round_ in self._list_rounds())

    def confirm_objects(self, now: float, record: ControlRecord, may_commit: bool = True) -> bool:
        """Return whether the objects may be committed at now. It says nothing of a later time."""
        read_back = self._read_back or self._start_read_back(now, record)
        if not (read_back.collect_replies(now) and may_commit):
            self._presence = None
            return False
        if now > self._read_back_deadline:
            self._start_read_back(now, record).collect_replies(now)
            return False
        if not (self._presence or self._start_presence_check(now, record)).collect_replies(now):
            return False
        if now > self._presence_deadline:
            self._start_presence_check(now, record).collect_replies(now)
            return False
        return True

    def find_output_problem(self, segment: OutputSegment, names: Mapping[int, str]) -> str | None:
        """Say why segment cannot be read now. Raises CorruptionError if it never can."""
        problems = [round_.find_output_problem(segment, names) for round_ in self._list_rounds()]
        return next(filter(None, problems), None)

    def _list_rounds(self) -> list[ConfirmationRound]:
        return list(filter(None, (self._read_back, self._presence)))

    def _start_read_back(self, now: float, record: ControlRecord) -> ConfirmationRound:
        objects = [*self._objects, *(record.iterate_output_objects() if self.reads_output else ())]
        holders = {node_id for stored in objects for node_id in stored.holders}
        read_seconds = sum(s.size for s in objects) / len(holders) / SLOW_DISK_BYTES_PER_SECOND
        self._read_back_deadline = read_seconds + self._compute_deadline(
            now, READ_BACK_AGE_TIMEOUTS, self._list_rounds()
        )
        self._read_back, self._presence = self._create_round(now, check_data=True), None
        if self.reads_output:
            self._read_back.add_committed_output(record, excluded_nodes=())
        return self._read_back

    def _start_presence_check(self, now: float, record: ControlRecord) -> ConfirmationRound:
        """If the read-back covers the output, only a fragment that passes both rounds counts."""
        read_back, *expired = self._list_rounds()
        self._presence_deadline = self._compute_deadline(now, PRESENCE_AGE_TIMEOUTS, expired)
        self._presence = self._create_round(now, check_data=False)
        if self.checks_output:
            self._presence.add_committed_output(record, read_back.find_silent_nodes())
        return self._presence

    def _create_round(self, now: float, check_data: bool) -> ConfirmationRound:
        self._round_count += 1
        round_id = (*self._id, self._round_count)
        return ConfirmationRound(self._context, now, round_id, self._objects, check_data)

    def _compute_deadline(
        self, now: float, timeout_count: int, expired: list[ConfirmationRound]
    ) -> float:
        """A repetition also gets twice the duration of expired, or a slow disk would never pass."""
        seconds = sum(
            now - round_.start_time if round_.duration_seconds is None else round_.duration_seconds
            for round_ in expired
        )
        return now + timeout_count * self._context.config.failure_timeout + 2 * seconds
