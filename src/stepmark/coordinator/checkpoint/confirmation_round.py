"""One request to the holders of some fragments, and their replies."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import CorruptionError
from stepmark.protocol.text import join_names
from stepmark.quorum.fragment_batches import (
    FragmentBatch,
    Layout,
    create_batches,
    expand_batches,
    group_by_layout,
)
from stepmark.quorum.identities import find_successors
from stepmark.quorum.messages import ConfirmFragments, FragmentsConfirmed
from stepmark.quorum.record import ControlRecord, FragmentId, ObjectKey, OutputSegment, StoredObject

STALL_TIMEOUTS = 2
LOST_OUTPUT_ADVICE = "to continue without it, rerun with --accept-lost-output"


@dataclass
class _NodeCheck:
    fragments: Sequence[FragmentBatch] = ()
    """All must be intact."""
    output_fragments: Sequence[FragmentBatch] = ()
    """Of committed output, which only has to be readable."""
    result: FragmentsConfirmed | None = None
    process_id: int = 0
    """The last one that got the request."""
    read_count: int = 0
    progress_time: float | None = None
    """None until the advance() that follows the progress."""
    has_lost_fragment: bool = False
    has_unreadable_fragment: bool = False
    """Both are of `fragments`."""


class ConfirmationRound:
    def __init__(
        self,
        context: CoordinatorContext,
        now: float,
        round_id: tuple[int, int, int],
        batches: Mapping[int, Sequence[FragmentBatch]],
        check_data: bool,
    ) -> None:
        """round_id is a generation, an attempt and a round number. batches is by holder."""
        self.start_time = now
        self.holder_seconds = 0.0
        """How long the round has had to wait for its slowest holder, by that holder's clock."""
        self.error: str | None = None
        self.is_output_found = True
        """Whether every output object that the round covers is known to be readable."""
        self._context = context
        self._id = round_id
        self._check_data = check_data
        self._checks = {node_id: _NodeCheck(fragments) for node_id, fragments in batches.items()}
        self._unanswered_count = len(self._checks)
        """Of the nodes with fragments that must be intact."""
        self._answered_holders: set[int] = set()
        self._predecessors: dict[int, list[int]] = {}
        self._output_objects: dict[ObjectKey, StoredObject] = {}
        self._unanswered_layouts: list[Layout] = []
        """Of the output objects for which too few holders have answered."""
        self._excluded_nodes: Collection[int] = ()
        self._lost: set[FragmentId] = set()
        self._unreadable: set[FragmentId] = set()
        self._has_completed = False
        self._send_time = float("-inf")

    def add_committed_output(self, record: ControlRecord, excluded_nodes: Collection[int]) -> None:
        """A node that lost its identity answers for it, as it does in a read."""
        successors = find_successors(record, self._context.registry.storage)
        self._excluded_nodes = excluded_nodes
        accepted_keys = set(record.index.accepted_lost_keys)
        objects = record.iterate_output_objects()
        self._output_objects = {s.key: s for s in objects if s.key not in accepted_keys}
        groups = group_by_layout(self._output_objects.values())
        self._unanswered_layouts = list(groups)
        for holder, batches in create_batches(groups).items():
            node_id = successors[holder].node_id if holder in successors else holder
            if node_id != holder:
                self._predecessors.setdefault(node_id, []).append(holder)
            check = self._checks.setdefault(node_id, _NodeCheck())
            check.output_fragments = (*check.output_fragments, *batches)

    def handle_reply(self, reply: FragmentsConfirmed) -> bool:
        """Return whether the reply may complete the round."""
        check = self._checks.get(reply.node_id)
        is_own = (reply.generation, reply.attempt, reply.round_number) == self._id
        if not is_own or check is None or check.result:
            return False
        if check.fragments or not self.is_output_found:
            self.holder_seconds = max(self.holder_seconds, reply.check_seconds)
        if reply.lost is None:
            if reply.read_count > check.read_count:
                check.read_count, check.progress_time = reply.read_count, None
            return False
        check.result = reply
        self._lost.update(reply.lost)
        self._unreadable.update(reply.unreadable)
        self._answered_holders.update((reply.node_id, *self._predecessors.get(reply.node_id, ())))
        if reply.lost or reply.unreadable:
            required = set(expand_batches(check.fragments))
            check.has_lost_fragment = not required.isdisjoint(reply.lost)
            check.has_unreadable_fragment = not required.isdisjoint(reply.unreadable)
        self._unanswered_count -= bool(check.fragments)
        return not self._unanswered_count

    def collect_replies(self, now: float) -> bool:
        """Return whether every holder has confirmed and is still the same live process.

        Holders of committed output are waited for only until all of it is known to be readable.
        """
        config, registry = self._context.config, self._context.registry
        is_send_due = now - self._send_time >= config.retry_seconds
        if is_send_due:
            self._send_time = now
        self.is_output_found = self._check_output_found()
        stall_seconds = STALL_TIMEOUTS * config.failure_timeout
        is_complete, problems = True, {}
        for node_id, check in self._checks.items():
            if (report := registry.storage.get(node_id)) is None or node_id in self._excluded_nodes:
                if check.fragments:
                    self.error = "a storage node failed after it acknowledged a fragment"
                if check.fragments and check.process_id and check.result is None:
                    registry.record_exit_during_check(now, node_id, check.process_id)
                continue
            name, process_id = report.info.name, report.info.process_id
            check.progress_time = now if check.progress_time is None else check.progress_time
            is_stalled = now - check.progress_time > stall_seconds
            if check.result is None and not is_stalled:
                is_complete &= self.is_output_found and not check.fragments
                if is_send_due:
                    check.process_id = process_id
                    self._context.send(process_id, self._create_request(check))
            elif not check.fragments:
                if check.result is None and not self.is_output_found:
                    self.holder_seconds = max(self.holder_seconds, stall_seconds)
            elif check.result is None:
                problems[node_id] = f"storage node {name} did not confirm its fragments"
            elif check.has_lost_fragment:
                problems[node_id] = f"a fragment on storage node {name} is corrupt or missing"
            elif check.has_unreadable_fragment:
                problems[node_id] = f"storage node {name} cannot read a fragment"
            elif check.result.process_id != process_id:
                self.error = f"storage node {name} restarted after it confirmed its fragments"
        if is_complete and not self._has_completed:
            # Only now, so that one aborted attempt finds all the damage.
            self._has_completed = True
            self._record_verifications(now, problems)
            self.error = next(iter(problems.values()), self.error)
        return is_complete and self.error is None

    def find_silent_nodes(self) -> set[int]:
        return {node_id for node_id, check in self._checks.items() if check.result is None}

    def find_output_problem(self, segment: OutputSegment, names: Mapping[int, str]) -> str | None:
        """Say why segment cannot be read now. Raises CorruptionError if it never can."""
        stored = segment.stored
        if stored.key not in self._output_objects or self._is_found(stored):
            return None
        end = segment.offset + segment.size
        subject = f"the output of rank {stored.key.rank}, bytes {segment.offset} to {end},"
        lost = [node for fragment, node in stored.list_fragments() if fragment in self._lost]
        if len(stored.holders) - len(lost) < stored.data_count:
            raise CorruptionError(
                f"{subject} is damaged beyond repair on {join_names(names[n] for n in lost)}; "
                f"roll back to a checkpoint before it or, {LOST_OUTPUT_ADVICE}"
            )
        silent = self.find_silent_nodes().intersection(stored.holders)
        silent.update(n for fragment, n in stored.list_fragments() if fragment in self._unreadable)
        return (
            f"{subject} is on unavailable storage nodes: {join_names(names[n] for n in silent)}; "
            f"{LOST_OUTPUT_ADVICE}"
        )

    def _check_output_found(self) -> bool:
        self._unanswered_layouts = [
            (data_count, holders)
            for data_count, holders in self._unanswered_layouts
            if len(self._answered_holders.intersection(holders)) < data_count
        ]
        keys = self._output_objects.keys() & {f.key for f in (*self._lost, *self._unreadable)}
        damaged = map(self._output_objects.__getitem__, keys)
        return not self._unanswered_layouts and all(map(self._is_found, damaged))

    def _is_found(self, stored: StoredObject) -> bool:
        answered = (f for f, holder in stored.list_fragments() if holder in self._answered_holders)
        count = sum(f not in self._lost and f not in self._unreadable for f in answered)
        return count >= stored.data_count

    def _record_verifications(self, now: float, failed_nodes: Collection[int]) -> None:
        """A read-back without failures leaves the result to the presence check that follows."""
        for node_id, check in self._checks.items() if failed_nodes or not self._check_data else ():
            if check.fragments:
                has_passed = node_id not in failed_nodes
                self._context.registry.record_verification(now, node_id, has_passed)

    def _create_request(self, check: _NodeCheck) -> ConfirmFragments:
        generation, attempt, round_number = self._id
        fragments = (*check.fragments, *check.output_fragments)
        read, presence_only = (fragments, ()) if self._check_data else ((), fragments)
        return ConfirmFragments(generation, attempt, read, presence_only, round_number)
