"""One request to the holders of some fragments, and their replies."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import CorruptionError
from stepmark.protocol.text import join_names
from stepmark.quorum.identities import find_successors
from stepmark.quorum.messages import ConfirmFragments, FragmentsConfirmed
from stepmark.quorum.record import ControlRecord, FragmentId, ObjectKey, OutputSegment, StoredObject

STALL_TIMEOUTS = 2
LOST_OUTPUT_ADVICE = "to continue without it, rerun with --accept-lost-output"


@dataclass
class _NodeCheck:
    fragments: list[FragmentId] = field(default_factory=list)
    """All must be intact."""
    output_fragments: list[FragmentId] = field(default_factory=list)
    """Of committed output, which only has to be readable."""
    result: FragmentsConfirmed | None = None
    read_count: int = 0
    progress_time: float | None = None
    """None until the advance() that follows the progress."""


class ConfirmationRound:
    def __init__(
        self,
        context: CoordinatorContext,
        now: float,
        round_id: tuple[int, int, int],
        objects: Iterable[StoredObject],
        check_data: bool,
    ) -> None:
        """round_id is a generation, an attempt and a round number."""
        self.start_time = now
        self.holder_seconds = 0.0
        """How long the round has had to wait for its slowest holder, by that holder's clock."""
        self.error: str | None = None
        self._context = context
        self._id = round_id
        self._check_data = check_data
        self._checks: dict[int, _NodeCheck] = defaultdict(_NodeCheck)
        for stored in objects:
            for fragment, node_id in stored.list_fragments():
                self._checks[node_id].fragments.append(fragment)
        self._needed_counts: Counter[ObjectKey] = Counter()
        """How many more fragments of each output object must be found."""
        self._excluded_nodes: Collection[int] = ()
        self._lost: set[FragmentId] = set()
        self._unreadable: set[FragmentId] = set()
        self._is_output_found = True
        self._has_completed = False
        self._send_time = float("-inf")

    def add_committed_output(self, record: ControlRecord, excluded_nodes: Collection[int]) -> None:
        """A node that lost its identity answers for it, as it does in a read."""
        successors = find_successors(record, self._context.registry.storage)
        self._excluded_nodes = excluded_nodes
        accepted_keys = set(record.index.accepted_lost_keys)
        for stored in record.iterate_output_objects():
            if stored.key in accepted_keys:
                continue
            self._needed_counts[stored.key] = stored.data_count
            for fragment, holder in stored.list_fragments():
                node_id = successors[holder].node_id if holder in successors else holder
                self._checks[node_id].output_fragments.append(fragment)

    def handle_reply(self, reply: FragmentsConfirmed) -> bool:
        """Return whether the reply may complete the round."""
        check = self._checks.get(reply.node_id)
        is_own = (reply.generation, reply.attempt, reply.round_number) == self._id
        if not is_own or check is None or check.result:
            return False
        if check.fragments or not self._is_output_found:
            self.holder_seconds = max(self.holder_seconds, reply.check_seconds)
        if reply.lost is None:
            if reply.read_count > check.read_count:
                check.read_count, check.progress_time = reply.read_count, None
            return False
        check.result = reply
        self._lost.update(reply.lost)
        self._unreadable.update(reply.unreadable)
        failed = {*reply.lost, *reply.unreadable}
        self._needed_counts.subtract(f.key for f in check.output_fragments if f not in failed)
        return all(other.result for other in self._checks.values() if other.fragments)

    def collect_replies(self, now: float) -> bool:
        """Return whether every holder has confirmed and is still the same live process.

        Holders of committed output are waited for only until all of it is known to be readable.
        """
        config, registry = self._context.config, self._context.registry
        is_send_due = now - self._send_time >= config.retry_seconds
        if is_send_due:
            self._send_time = now
        self._is_output_found = max(self._needed_counts.values(), default=0) <= 0
        stall_seconds = STALL_TIMEOUTS * config.failure_timeout
        is_complete, problems = True, {}
        for node_id, check in self._checks.items():
            if (report := registry.storage.get(node_id)) is None or node_id in self._excluded_nodes:
                if check.fragments:
                    self.error = "a storage node failed after it acknowledged a fragment"
                continue
            name, process_id = report.info.name, report.info.process_id
            check.progress_time = now if check.progress_time is None else check.progress_time
            is_stalled = now - check.progress_time > stall_seconds
            if check.result is None and not is_stalled:
                is_complete &= self._is_output_found and not check.fragments
                if is_send_due:
                    self._context.send(process_id, self._create_request(check))
            elif not check.fragments:
                if check.result is None and not self._is_output_found:
                    self.holder_seconds = max(self.holder_seconds, stall_seconds)
            elif check.result is None:
                problems[node_id] = f"storage node {name} did not confirm its fragments"
            elif not self._lost.isdisjoint(check.fragments):
                problems[node_id] = f"a fragment on storage node {name} is corrupt or missing"
            elif not self._unreadable.isdisjoint(check.fragments):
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
        if self._needed_counts[stored.key] <= 0:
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
