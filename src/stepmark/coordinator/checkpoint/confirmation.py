"""Has holders check, just before a commit, the objects that it names.

A commit needs two recent rounds: a read-back of the data, and after it a check of presence, which
reads one block of each fragment. An age counts from the round's first request, on the leader's
clock, so a pause or a late reply only adds to it. Only the time that the holders needed for those
same rounds is not counted. See journal/verified-commits.md.
"""

from collections.abc import Collection, Iterable, Mapping

from stepmark.coordinator.checkpoint.confirmation_round import LOST_OUTPUT_ADVICE, ConfirmationRound
from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import CorruptionError
from stepmark.quorum.fragment_batches import create_batches, group_by_layout
from stepmark.quorum.messages import FragmentsConfirmed
from stepmark.quorum.record import ControlRecord, OutputSegment, StoredObject, describe_gap

READ_BACK_AGE_TIMEOUTS = 24
"""For a commit that waits for earlier writes of the record."""
READ_BACK_IDLE_TIMEOUTS = 1
"""For one that waits for anything else: a paused leader, or the permission to commit."""
PRESENCE_AGE_TIMEOUTS = 1


class HolderConfirmation:
    def __init__(
        self,
        context: CoordinatorContext,
        generation: int,
        attempt: int,
        objects: Iterable[StoredObject],
        excluded_nodes: Collection[int] = (),
    ) -> None:
        """Every fragment of objects must be intact, apart from those on excluded_nodes."""
        self.checks_output = self.reads_output = False
        """Whether the presence check, and the read-back, also cover the committed output."""
        self._context = context
        self._id = (generation, attempt)
        self._batches = create_batches(group_by_layout(dict.fromkeys(objects)))
        for node_id in excluded_nodes:
            self._batches.pop(node_id, None)
        self._round_count = 0
        self._read_back: ConfirmationRound | None = None
        self._presence: ConfirmationRound | None = None
        self._active_time = 0.0
        self._is_read_back_expired = False

    @property
    def error(self) -> str | None:
        return next((round_.error for round_ in self._list_rounds() if round_.error), None)

    @property
    def is_output_found(self) -> bool:
        """If so, find_output_problem objects only to gaps."""
        return all(round_.is_output_found for round_ in self._list_rounds())

    def handle_reply(self, reply: FragmentsConfirmed) -> bool:
        """Return whether the reply may complete a round."""
        return any(round_.handle_reply(reply) for round_ in self._list_rounds())

    def confirm_objects(self, now: float, record: ControlRecord, may_commit: bool = True) -> bool:
        """Return whether the objects may be committed at now. It says nothing of a later time."""
        read_back = self._read_back or self._start_read_back(now, record)
        timeout = self._context.config.failure_timeout
        self._is_read_back_expired |= now - self._active_time > READ_BACK_IDLE_TIMEOUTS * timeout
        is_read = read_back.collect_replies(now)
        if may_commit or not is_read:
            self._active_time = now
        if not (is_read and may_commit):
            self._presence = None
            return False
        if self._is_read_back_expired:
            self._start_read_back(now, record).collect_replies(now)
            return False
        presence = self._presence or self._start_presence_check(now, record)
        if not presence.collect_replies(now):
            return False
        age_end_time = now - presence.holder_seconds
        read_back_age = age_end_time - read_back.holder_seconds - read_back.start_time
        if read_back_age > READ_BACK_AGE_TIMEOUTS * timeout:
            self._start_read_back(now, record).collect_replies(now)
            return False
        if age_end_time - presence.start_time > PRESENCE_AGE_TIMEOUTS * timeout:
            self._start_presence_check(now, record).collect_replies(now)
            return False
        return True

    def find_output_problem(self, segment: OutputSegment, names: Mapping[int, str]) -> str | None:
        """Say why segment cannot be read now. Raises CorruptionError if it never can."""
        if segment.is_gap and self.checks_output:
            raise CorruptionError(f"{describe_gap(segment)}; {LOST_OUTPUT_ADVICE}")
        problems = [round_.find_output_problem(segment, names) for round_ in self._list_rounds()]
        return next(filter(None, problems), None)

    def _list_rounds(self) -> list[ConfirmationRound]:
        return list(filter(None, (self._read_back, self._presence)))

    def _start_read_back(self, now: float, record: ControlRecord) -> ConfirmationRound:
        self._active_time, self._is_read_back_expired = now, False
        self._read_back, self._presence = self._create_round(now, check_data=True), None
        if self.reads_output:
            self._read_back.add_committed_output(record, excluded_nodes=())
        return self._read_back

    def _start_presence_check(self, now: float, record: ControlRecord) -> ConfirmationRound:
        """If the read-back covers the output, only a fragment that passes both rounds counts."""
        assert self._read_back
        self._presence = self._create_round(now, check_data=False)
        if self.checks_output:
            self._presence.add_committed_output(record, self._read_back.find_silent_nodes())
        return self._presence

    def _create_round(self, now: float, check_data: bool) -> ConfirmationRound:
        self._round_count += 1
        round_id = (*self._id, self._round_count)
        return ConfirmationRound(self._context, now, round_id, self._batches, check_data)
