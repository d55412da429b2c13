"""Commits the newest complete set of local snapshots before a generation starts its ranks.

Without a complete set, it tries to finish the attempt that was uploading. See adoption.py.

Invariants:
- No step runs until the committed record names the generation as the running one.
- Only the running generation's sets are eligible. The write that commits a set, or gives up on it,
  also replaces that name, so a set is committed before any later step or never.
- A worker takes no snapshot before it has verified its resume, so a complete set shows that every
  rank has.
- No set is committed past a milestone that has not been committed.
"""

import enum
from collections import defaultdict
from collections.abc import Callable, Collection
from typing import NamedTuple

from stepmark.coordinator.checkpoint.adoption import Adoption
from stepmark.coordinator.checkpoint.attempt import AttemptFailed, CheckpointAttempt
from stepmark.coordinator.checkpoint.commit_timeout import MINIMUM_TIMEOUTS, CommitTimeout
from stepmark.coordinator.checkpoint.committer import Committer
from stepmark.coordinator.checkpoint.open_attempt import LocalSet, OpenAttempt
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport, LocalSnapshot, Permit
from stepmark.quorum.record import ControlRecord

AGENT_START_TIMEOUTS = 4
MAX_ADOPTION_TRIES = 2
"""The second follows the loss of a further machine, or damage that the read-back has found."""


class SetPhase(enum.Enum):
    SEARCHING = "A missing snapshot, or storage for a complete set, may still be reported."
    UPLOADING = "An attempt commits the set."
    ABANDONED = "The generation restarts from the last commit."
    PROPOSED = "The write that names the generation is in flight or committed."


class SetResolution(NamedTuple):
    """The previous generation's set is committed with this write, or never."""

    running_generation: int
    follows_failure: bool
    lacks_rank: bool


def list_local_sets(record: ControlRecord, reports: Collection[AgentReport]) -> list[LocalSet]:
    """Return the eligible sets, complete or not, that are newer than the last commit."""
    newest = record.get_newest_checkpoint()
    sets: dict[tuple[int, int], dict[int, tuple[int, LocalSnapshot]]] = defaultdict(dict)
    for report in () if _has_replay_failure(reports) else reports:
        for local in report.local_snapshots:
            is_newer = newest is None or local.step > newest.step
            if is_newer and local.generation == record.launch.running_generation:
                sets[local.attempt, local.step][local.rank] = (report.info.process_id, local)
    return [dict(sets[key][rank] for rank in sorted(sets[key])) for key in sorted(sets)]


def _has_replay_failure(reports: Collection[AgentReport]) -> bool:
    return any(report.failure and report.failure.cause == "replay" for report in reports)


def _get_upload_fraction(report: AgentReport) -> float:
    if report.upload is None:
        return 0.0
    return 1.0 if report.upload.prepared else report.upload_fraction


class SetCommit(Committer):
    def __init__(
        self,
        context: CoordinatorContext,
        record: ControlRecord,
        allocate_attempt: Callable[[], int],
        open_attempt: OpenAttempt | None = None,
    ) -> None:
        super().__init__(context, record.version.generation, allocate_attempt)
        self._name = self._generation if context.config.uses_local_snapshots else 0
        is_named = record.launch.running_generation == self._name
        self.phase = SetPhase.PROPOSED if is_named else SetPhase.SEARCHING
        self.snapshots: LocalSet = {}
        self.adoption: Adoption | None = None
        """Set while `attempt` finishes open_attempt."""
        is_adopted = open_attempt and open_attempt.key == record.index.adopted_attempt
        self._open_attempt = open_attempt if is_adopted else None
        self._adoption_count = 0
        self._reports: list[AgentReport] = []
        self._timeout: CommitTimeout | None = None
        self._storage_deadline: float | None = None
        self._search_time: float | None = None

    def is_complete(self, record: ControlRecord) -> bool:
        return record.launch.running_generation == self._name

    def needs_adopted_attempt(self) -> bool:
        """Whether the next record must still keep the fragments of that attempt."""
        is_open = self.phase in (SetPhase.SEARCHING, SetPhase.UPLOADING)
        return is_open and self._open_attempt is not None

    def list_open_attempts(self) -> list[int]:
        numbers = super().list_open_attempts()
        return (
            numbers + self.adoption.list_open_attempts() if numbers and self.adoption else numbers
        )

    def list_needed_agents(self, now: float, record: ControlRecord) -> list[int]:
        """Return those whose memory or task the commit needs. A search may wait without a limit."""
        if self.phase is not SetPhase.SEARCHING:
            return [*self.snapshots, *(self.adoption.rewrites if self.adoption else ())]
        if now - (self._search_time or now) > self._context.config.failure_timeout:
            return []
        sets = list_local_sets(record, self._context.registry.agents.values())
        return [process_id for snapshots in sets for process_id in snapshots]

    def list_sealed_reports(self) -> list[AgentReport]:
        """Return the reports by rank, once each has its snapshot for the attempt. Else none."""
        key = self.attempt and (self._generation, self.attempt.number)
        has_seals = all(
            upload and upload.seal and (upload.snapshot.generation, upload.snapshot.attempt) == key
            for upload in (report.upload for report in self._reports)
        )
        return self._reports if has_seals else []

    def advance_commit(
        self, now: float, record: ControlRecord, storage: StorageMap, may_wait: bool
    ) -> None:
        if self.phase is SetPhase.SEARCHING:
            self._search_time = self._search_time or now
            self._search_sets(now, record, storage, may_wait)
        if self.phase is not SetPhase.UPLOADING:
            return
        try:
            self._collect_reports(record, storage)
        except AttemptFailed as error:
            self._abort_attempt(now, str(error))
            return
        self._advance_attempt(now, record, self._reports)
        if self.attempt and not self._is_prepared() and (reason := self._describe_expiry(now)):
            self._abort_attempt(now, reason)

    def update_record(
        self, now: float, record: ControlRecord, storage: StorageMap
    ) -> tuple[ControlRecord, SetResolution | None]:
        """Add the manifest if it is ready. The caller must propose it with the resolution."""
        record = self._add_manifest(now, record, self._reports, storage)
        if not (self._is_proposed() or self.phase is SetPhase.ABANDONED):
            return record, None
        self.phase = SetPhase.PROPOSED
        follows_failure = bool(self.attempt or record.launch.running_generation)
        return record, SetResolution(self._name, follows_failure, self._lacks_rank(record))

    def _describe_expiry(self, now: float) -> str:
        assert self._timeout
        agents = self._context.registry.agents
        stored_ranks = self.adoption.stored_ranks if self.adoption else ()
        reports = {
            local.rank: agents[key] for key, local in self.snapshots.items() if key in agents
        }
        fractions = (_get_upload_fraction(r) for n, r in reports.items() if n not in stored_ranks)
        is_setup_running = not all(report.prestart.is_ready for report in reports.values())
        # Without --prestart, a spare may start its set-up only after the commit.
        is_setup_running &= self._context.config.prestart or not self.adoption
        return self._timeout.describe_expiry(now, min(fractions, default=1.0), is_setup_running)

    def _collect_reports(self, record: ControlRecord, storage: StorageMap) -> None:
        assert self.attempt
        if self.adoption:
            if not self.attempt.uploads:
                self._reports = self.adoption.collect_reports(record, storage, self.attempt)
                self.snapshots = self.adoption.snapshots
            return
        agents = self._context.registry.agents
        for process_id, local in self.snapshots.items():
            if process_id not in agents or local not in agents[process_id].local_snapshots:
                raise AttemptFailed(f"the snapshot of rank {local.rank} is lost")
        self._reports = [agents[process_id] for process_id in self.snapshots]

    def _search_sets(
        self, now: float, record: ControlRecord, storage: StorageMap, may_wait: bool
    ) -> None:
        config, registry = self._context.config, self._context.registry
        can_store = storage.can_store()
        sets = list_local_sets(record, registry.agents.values())
        milestone = config.find_next_milestone(record.get_committed_step())
        worker_count = record.get_worker_count()  # No step has run with any other.
        complete = [
            snapshots
            for snapshots in sets
            if sum(local.step <= milestone for local in snapshots.values()) == worker_count
        ]
        if complete and can_store:
            self._open_attempt, self._adoption_count = None, 0
            if record.index.adopted_attempt:  # The upload may need the space of its fragments.
                return
            self.snapshots = complete[-1]
            newest, members = record.get_newest_checkpoint(), list(complete[-1].values())
            step_count = members[0].step - (newest.step if newest else 0)
            self._start_attempt(now, step_count * max(local.work_seconds for local in members))
            return
        source = self._open_attempt
        if (complete or source) and not can_store:
            # A restarted storage node takes fragments only once it is confirmed.
            self._storage_deadline = self._storage_deadline or now + config.failure_timeout
            if now < self._storage_deadline:
                return
        # An agent that is gone before its timeout has exited, and its launcher restarts it.
        is_restarting = now - registry.agent_exit_time < config.failure_timeout / 2
        is_restarting = is_restarting or self._is_agent_starting(now)
        may_complete = len(registry.agents) < record.world_size or (
            sets and is_restarting and self._lacks_rank(record)
        )
        is_waiting = bool(record.launch.running_generation and may_complete and may_wait)
        if source and can_store and source.step <= milestone:
            steps = (local.step for snapshots in sets for local in snapshots.values())
            if not (is_waiting and any(source.step < step <= milestone for step in steps)):
                self._start_adoption(now, record, storage, source, is_waiting)
        if not (is_waiting or self.attempt):
            self.phase = SetPhase.ABANDONED

    def _start_attempt(self, now: float, saved_seconds: float) -> CheckpointAttempt:
        timeout, agents = self._context.config.failure_timeout, self._context.registry.agents
        if not self._adoption_count:  # A further try keeps the timeout.
            setup_seconds = max((r.prestart.setup_seconds for r in agents.values()), default=0.0)
            self._timeout = CommitTimeout(now, timeout, saved_seconds, setup_seconds)
        self.phase = SetPhase.UPLOADING
        self.attempt = self._create_attempt(MINIMUM_TIMEOUTS * timeout)
        self.permit = Permit(self.attempt.number, due=True, hold=True)
        return self.attempt

    def _start_adoption(
        self,
        now: float,
        record: ControlRecord,
        storage: StorageMap,
        source: OpenAttempt,
        is_waiting: bool,
    ) -> None:
        """Do nothing if the rollback is quicker. is_waiting: a missing agent may still report."""
        context = self._context
        adoption = Adoption(context, source, self._allocate_attempt, not self._adoption_count)
        try:
            if _has_replay_failure(context.registry.agents.values()):
                raise AttemptFailed("a replay check has failed")
            adoption.plan_sources(record, storage)
            if (seconds := adoption.estimate_seconds()) >= source.saved_seconds:
                raise AttemptFailed(
                    f"it would take {seconds:.1f} s, and the steps {source.saved_seconds:.1f} s"
                )
        except AttemptFailed as error:
            if not is_waiting:
                context.log_event("adoption_skipped", step=source.step, message=str(error))
            return
        self._start_attempt(now, source.saved_seconds).sharing = source.sharing
        self.adoption = adoption
        self._adoption_count += 1
        context.log_event(
            "adoption",
            step=source.step,
            lost_ranks=adoption.lost_ranks,
            upload_count=source.world_size - len(adoption.stored_ranks),
            saved_seconds=source.saved_seconds,
        )

    def _is_agent_starting(self, now: float) -> bool:
        """Whether a live launcher is still restarting an agent, as on a busy machine."""
        context, registry = self._context, self._context.registry
        if registry.exited_agent is None:
            return False
        exit_time, agent = registry.exited_agent
        if now - exit_time > AGENT_START_TIMEOUTS * context.config.failure_timeout:
            return False
        processes = [context.info, *registry.list_processes()]
        return all(info.name != agent.name for info in processes) and any(
            info.launch_id == agent.launch_id
            and (info.machine == agent.machine or agent.is_in_local_cluster)
            for info in processes
        )

    def _lacks_rank(self, record: ControlRecord) -> bool:
        ranks = {report.last_rank for report in self._context.registry.agents.values()}
        return not ranks.issuperset(range(record.world_size))

    def _repeat_attempt(self, now: float, reason: str) -> None:
        super()._repeat_attempt(now, reason)
        self.phase, self._search_time = SetPhase.SEARCHING, None

    def _handle_commit(self, now: float, attempt: CheckpointAttempt) -> None:
        assert self._timeout
        fields = {"on_demand": True} | ({"adopted": True} if self.adoption else {})
        attempt.log_commit(now, commit_latency_seconds=now - self._timeout.start_time, **fields)
        self.snapshots, self.adoption, self._open_attempt, self._reports = {}, None, None, []

    def _handle_abort(self, now: float, attempt: CheckpointAttempt, reason: str) -> str:
        may_retry = self._adoption_count < MAX_ADOPTION_TRIES and not self._describe_expiry(now)
        adoption, self.adoption = self.adoption, None
        self.phase, self.snapshots = SetPhase.ABANDONED, {}
        if adoption:
            if may_retry:
                self.phase = SetPhase.SEARCHING
            return f"cannot finish the interrupted checkpoint: {reason}"
        return f"cannot commit the local snapshots: {reason}"
