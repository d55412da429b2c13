"""Leads one generation, from its write-back until it ends."""

import dataclasses
import enum
from collections.abc import Collection
from functools import partial
from typing import Literal, NamedTuple

from stepmark.coordinator.appointments import Appointments
from stepmark.coordinator.archive.schedule import ArchiveSchedule
from stepmark.coordinator.checkpoint.committer import Committer
from stepmark.coordinator.checkpoint.local_sets import SetCommit
from stepmark.coordinator.checkpoint.open_attempt import OpenAttempt
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.rewrites import RewriteLimits, Rewrites
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.directives import DirectiveInputs, Directives
from stepmark.coordinator.drains import Drains
from stepmark.coordinator.evacuation import Evacuation
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.membership import Membership
from stepmark.coordinator.operations import Operations
from stepmark.coordinator.outcome import OutcomeDecision, describe_outcome, get_committed_outcome
from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.coordinator.recovery.failures import FailureDiagnosis, FailureHistory
from stepmark.coordinator.recovery.outages import OutageLog
from stepmark.coordinator.repair_policy import RepairPolicy
from stepmark.coordinator.resizing import find_resize_refusal
from stepmark.coordinator.scheduling.drain_preloads import DrainPreloads
from stepmark.coordinator.scheduling.formation import GroupFormation
from stepmark.coordinator.scheduling.launches import (
    is_launch_recorded,
)
from stepmark.coordinator.scheduling.moves import Moves
from stepmark.coordinator.scheduling.provisional import ProvisionalGroup
from stepmark.coordinator.scheduling.requirements import find_refusal
from stepmark.coordinator.scheduling.spares import list_spares
from stepmark.coordinator.scheduling.trial import TrialPhase
from stepmark.coordinator.storage_view import StorageView
from stepmark.coordinator.time_profile import ProfileLog
from stepmark.coordinator.writers.diagnostics import DiagnosticsWriter
from stepmark.coordinator.writers.index import AttemptNumbers, IndexWriter
from stepmark.coordinator.writers.inputs import WriteInputs
from stepmark.coordinator.writers.launch import LaunchWriter
from stepmark.coordinator.writers.membership import MembershipWriter
from stepmark.coordinator.writers.record import RecordWriter
from stepmark.errors import CorruptionError, StepmarkError
from stepmark.protocol.agent import AgentReport, Restore
from stepmark.protocol.control import Command
from stepmark.protocol.fingerprint import LIBRARY_MISMATCH
from stepmark.protocol.text import join_names
from stepmark.quorum.identities import find_displaced_names
from stepmark.quorum.messages import FragmentsConfirmed, StorageReport
from stepmark.quorum.proposer import Proposer
from stepmark.quorum.record import Outcome

DISPLACED_DISK_TIMEOUT_SECONDS = 600.0
"""From a coordinator's start, lost fragments fail no launch while a displaced disk is absent."""


class LeaderDecision(enum.Enum):
    CONTINUE = enum.auto()
    START_GENERATION = enum.auto()
    RELEASE_LEADERSHIP = enum.auto()


class LeaderServices(NamedTuple):
    """They last as long as the process, and only one Leader uses them at a time."""

    proposer: Proposer
    history: FailureHistory
    membership: Membership
    operations: Operations
    recorder: FailureRecorder


class Leader:
    def __init__(
        self,
        context: CoordinatorContext,
        services: LeaderServices,
        appointments: Appointments,
        previous_attempt: OpenAttempt | None = None,
    ) -> None:
        proposer, history, membership, operations, recorder = services
        assert proposer.committed
        self.record = proposer.committed
        """Always committed."""
        self.generation = proposer.generation
        self.group: RankGroup | None = None
        self.open_attempt: OpenAttempt | None = None
        """Set when a failure ends the generation. The next one may finish it."""
        self.recorder = recorder
        self._attempts = AttemptNumbers()
        self.formation = GroupFormation(context, history, recorder)
        self.set_commit = SetCommit(
            context, self.record, self._attempts.allocate_number, previous_attempt
        )
        # A reference to self would keep an ended generation until a rare garbage collection.
        rewrites = Rewrites(context, self.generation, self._attempts.allocate_number)
        self.rewrites = rewrites
        self.archive = ArchiveSchedule(context, self.generation, lambda: rewrites.import_count > 0)
        self.moves = Moves(context, history, self.record)
        self.drains = Drains(context)
        self.evacuation = Evacuation(context)
        self.repair_policy = RepairPolicy(context, self.set_commit)
        self.draining: set[int] = set()
        self.storage = StorageMap({}, (), 1, 1)
        self._context = context
        self._proposer = proposer
        self._history = history
        self._membership = membership
        self._operations = operations
        self._directives = Directives(context)
        self._provisional = ProvisionalGroup(context, self.formation, self.set_commit)
        self._drain_preloads = DrainPreloads(context)
        self._storage_view = StorageView(context)
        self._profile_log = ProfileLog(context)
        self._outage_log = OutageLog(context)
        self._must_stop = False
        self._duplicate: StorageReport | None = None
        """The ignored disk that the next generation tries, in place of a failure of this one."""
        self._damage_message = ""
        """The launch fails with it unless a disk that has the lacking fragments reports in time."""
        self._awaited_names: set[str] = set()
        """Of the displaced disks for which this generation has postponed its failure."""
        self._decision = OutcomeDecision(context, operations)
        self._writer = RecordWriter(
            LaunchWriter(context, self.formation),
            IndexWriter(context, self._attempts, self.set_commit, self.rewrites, self.archive),
            MembershipWriter(membership, appointments, self.drains, self.rewrites),
            DiagnosticsWriter(context, recorder, self.moves),
        )

    @property
    def _outcome(self) -> Outcome | None:
        return self._decision.outcome

    @property
    def is_moving_data(self) -> bool:
        """Whether rewrites advance, or yield to a transfer of the ranks."""
        return self.rewrites.is_moving_data or self.repair_policy.is_yielding

    @property
    def is_evacuating(self) -> bool:
        return self.drains.plan.has_deadline and self.is_moving_data

    @property
    def needs_signalled_data(self) -> bool:
        """Whether the signalled nodes' fragments must move, or are needed where they are."""
        return self.drains.plan.has_deadline or (self.rewrites.plan.redundancy or 0) < 0

    def queue_edit(self, edit: Command) -> None:
        self._writer.checkpoint_index.queue_edit(edit)

    def get_outcome(self) -> Outcome | None:
        """Return the committed outcome if it applies to this launch."""
        return get_committed_outcome(self._context, self.record)

    def list_confirmed_client_ids(self) -> tuple[int, ...]:
        """Return the clients for which the outcome cannot be that of an earlier launch.

        A quorum has accepted it since their commands arrived. It is not enough that the
        acceptances arrived later: they may have been delayed during a whole other launch.
        """
        return self._decision.client_ids if self.get_outcome() else ()

    def describe_displaced_disk_wait(self) -> str:
        """Return an empty string unless a failure is postponed for a disk that the record names."""
        if not (self._damage_message and (names := self._list_absent_displaced_nodes())):
            return ""
        return (
            f"fragments are missing; waiting up to {DISPLACED_DISK_TIMEOUT_SECONDS:.0f} s for "
            f"{join_names(names)}, because an older copy of a disk may have replaced the original"
        )

    def compute_manifest_redundancy(self, domains: dict[int, str]) -> int:
        """Return how many domains can be lost with every file left. domains omits bad nodes."""
        holders = self._proposer.find_manifest_holders(self._context.registry.storage)
        return len({domains[node] for node in holders if node in domains}) - 1

    def handle_confirmation(self, reply: FragmentsConfirmed) -> bool:
        """Return whether the reply calls for a decision before the next tick."""
        attempt = self._get_committer().attempt
        rewrite = self.rewrites.find_confirmation(reply.attempt)
        confirmations = (attempt and attempt.confirmation, rewrite)
        return any(each.handle_reply(reply) for each in confirmations if each)

    def advance_generation(self, now: float, job_conflict: str) -> LeaderDecision:
        self._context.steal_times.expire_estimates(now)
        self._observe_commit(now)
        self._observe_storage(now)
        if self.group is None:
            self._decision.keep_served_outcome(self.record)
        is_running = bool(self.group and self.group.is_running and not self._outcome)
        self.recorder.advance_clock(now, self.record, is_running)
        decision = LeaderDecision.CONTINUE
        try:
            if message := self._damage_message:
                self._damage_message = ""
                raise CorruptionError(message)
            if self._outcome is None and self.record.outcome is None:
                self.recorder.observe_machines(self.record, self.draining)
                self.archive.check_owner(self.record)
                if job_conflict:
                    raise StepmarkError(job_conflict)
                decision = self._advance_job(now)
            if decision is LeaderDecision.CONTINUE and not self._damage_message:
                self._advance_rewrites(now)
                self._advance_archive(now)
                self._write_record(now)
        except StepmarkError as error:
            self._fail_launch(now, str(error), isinstance(error, CorruptionError))
        if self._damage_message:  # A repair would add objects that the displaced disk lacks.
            self.rewrites.advance_tasks(now, self.record, self.storage, RewriteLimits())
        if self._duplicate or self._has_awaited_disk():
            decision = LeaderDecision.START_GENERATION
        if self.group and self.group.is_running:
            ends = decision is not LeaderDecision.CONTINUE or self._outcome is not None
            self._profile_log.record_reports(
                now, self.group.reports, self.moves.speeds.weights, ends
            )
            if not ends:
                exceptional = self.group.list_exceptional_reports()
                self._outage_log.observe_reports(exceptional, self.group.step)
        if decision is not LeaderDecision.RELEASE_LEADERSHIP:
            self._send_directives(now, is_last=decision is LeaderDecision.START_GENERATION)
        if duplicate := self._duplicate:
            self._duplicate = None
            self._context.registry.exchange_duplicate(duplicate)
        return decision

    def _get_committer(self) -> Committer:
        """A group is formed only once the commit of the local snapshots has ended."""
        return self.group.checkpoints if self.group else self.set_commit

    def _observe_commit(self, now: float) -> None:
        committed = self._proposer.committed
        if committed is None or committed is self.record:
            return
        previous, self.record = self.record, committed
        self._get_committer().handle_write_committed(now)
        if committed.voters != previous.voters:
            self._context.log_event("membership", voter_count=len(committed.voters))
        if committed.get_worker_count() != previous.get_worker_count() and not committed.outcome:
            self._context.log_event(
                "resize", step=committed.get_committed_step(), workers=committed.world_size
            )
        if (outcome := committed.outcome) and outcome != previous.outcome:
            self._context.log_event("outcome", **describe_outcome(committed, outcome))

    def _observe_storage(self, now: float) -> None:
        record, registry = self.record, self._context.registry
        self._operations.discard_ended_requests(record)
        is_ending, is_archiving = self._outcome is not None, self.archive.is_pending(record)
        self._membership.observe_nodes(now, record, registry.get_acceptors())
        absent = self._membership.recently_absent
        plan = self.drains.update_plan(
            now,
            record,
            self._operations,
            self._attempts.next_number,
            is_ending,
            is_archiving,
            absent,
        )
        self._must_stop = plan.must_stop or self._is_at_stop_step()
        self.draining = set(plan.process_ids)
        self.storage = self._storage_view.get_map(record, self.group, plan)
        nodes = self._membership.choose_storage_nodes(record, registry.storage, plan)
        self._proposer.set_storage_set(nodes)
        if self.group and self.group.has_lost_agent() and not is_ending:
            return  # The generation ends in this tick, and a new plan would delay the election.
        # No repair waits for a node that has left after a notice, or while another one has one.
        absent = frozenset() if plan.has_deadline else absent - self.drains.list_reclaimed(record)
        self.rewrites.plan_tasks(record, self.storage, absent, self._expects_commit(now))

    def _expects_commit(self, now: float) -> bool:
        """Whether the ranks run or can start, and their last attempt has not been aborted."""
        if self.rewrites.is_commit_overdue(now, self.record):
            return False
        if self._outcome or self.record.outcome:
            return False
        if self.group:
            return not self.group.checkpoints.last_error
        return len(self._context.registry.agents) >= self.record.world_size

    def _advance_job(self, now: float) -> LeaderDecision:
        context, record = self._context, self.record
        if not self._must_stop:
            self.formation.update_extra_agents(now, record, self.group, self.draining)
        if self.group is None and (decision := self._form_group(now)):
            return decision
        if (group := self.group) is None:
            is_draining = context.info.process_id in self.draining
            return LeaderDecision.RELEASE_LEADERSHIP if is_draining else LeaderDecision.CONTINUE
        if diagnosis := group.observe_reports(
            now, self.drains.plan.must_stop
        ) or self._check_restores(now, group):
            if diagnosis.error_type == LIBRARY_MISMATCH and self._list_usable_spares(group):
                diagnosis = dataclasses.replace(diagnosis, stops_job=False)
            seconds = group.get_detection_seconds(diagnosis.ranks)
            nodes = [report.info for report in group.reports]
            diagnosis = self.recorder.add_failure(record, diagnosis, nodes, group.step, seconds)
            if not diagnosis.stops_job:
                self.open_attempt = group.checkpoints.get_open_attempt(record, group.reports)
                return LeaderDecision.START_GENERATION
            if diagnosis.cause == "fatal":
                error_types = (r.failure.error_type for r in group.reports if r.failure)
                self._fail_launch(now, diagnosis.message, CorruptionError.__name__ in error_types)
            else:
                self._end_job("failed", diagnosis.message, blocking=diagnosis.cause == "replay")
            return LeaderDecision.CONTINUE
        committed = group.checkpoints.committed
        is_moving = not self.draining.isdisjoint((context.info.process_id, *group.assignments))
        is_held = committed is not None and committed.held and not committed.final
        is_held |= group.should_interrupt_finishing(now, self._must_stop or is_moving)
        if is_moving and not self._must_stop and group.should_interrupt_setup(now):
            is_held |= not self._is_recording_handover()
        if group.has_returned:
            self._end_job("finished")
        elif refusal := group.describe_unsaved_variables(record):
            self._end_job("failed", refusal)
        elif step := group.checkpoints.aborted_milestone:
            context.log_event("milestone_retry", step=group.step, milestone_step=step)
            return LeaderDecision.START_GENERATION
        elif self._must_stop and self.drains.plan.has_deadline and not group.is_running:
            return LeaderDecision.START_GENERATION  # Or the ranks would step during the evacuation.
        elif self._must_stop and (is_held or not group.is_running):
            self._end_job("stopped")
        elif is_held:
            if moves := self.moves.batch:
                context.log_event("move", step=group.step, moves=moves)
            if is_moving or not moves:
                context.log_event("drain", step=group.step)
            is_draining = context.info.process_id in self.draining
            return (
                LeaderDecision.RELEASE_LEADERSHIP
                if is_draining
                else LeaderDecision.START_GENERATION
            )
        elif self._has_stale_resharding(group):
            return LeaderDecision.START_GENERATION
        elif (
            group.trial.phase is TrialPhase.COMPLETE
            and record.launch.trial_step
            and not self._must_stop
        ):
            context.log_event(
                "trial", step=self._history.trial_end_step, restored_step=record.launch.trial_step
            )
            return LeaderDecision.START_GENERATION
        else:
            due = self._operations.is_checkpoint_due(record.get_committed_step(), group.step)
            due |= record.needs_resharding()  # Until then, each recovery reads the old parts.
            plan = self.rewrites.plan
            is_repair_due = self.repair_policy.needs_checkpoint and plan.weak_newest_count > 0
            may_gate = is_repair_due and not (due or plan.is_newest_at_risk)
            due |= is_repair_due
            self.moves.plan_batch(now, record, group, self.draining)
            hold = self._must_stop or is_moving or self.moves.needs_hold
            if any(map(self.drains.is_waiting_for_attempt, group.checkpoints.list_open_attempts())):
                group.checkpoints.end_gating()
            if hold and (launchers := set(self.drains.plan.signalled_launchers)):
                leaving = [
                    r for r in group.reports if (r.info.machine, r.info.launch_id) in launchers
                ]
                group.checkpoints.replace_upload(now, leaving, self.storage)
            # Another attempt would take the space that the wider objects need.
            is_widening = self.rewrites.plan.is_widening and self.rewrites.is_moving_data
            can_store = self.storage.can_store() and not is_widening
            group.advance_checkpoints(now, record, can_store, due, hold, may_gate)
        return LeaderDecision.CONTINUE

    def _has_stale_resharding(self, group: RankGroup) -> bool:
        """Whether a rank waits for an object that a repair has replaced since it began to read."""
        replaced = self.rewrites.restoring_objects.values()
        if not (replaced and self.record.needs_resharding()) or self._proposer.pending:
            return False
        is_waiting = any(report.restore_error for report in group.reports)
        return is_waiting and not all(map(self.storage.is_readable, replaced))

    def _is_at_stop_step(self) -> bool:
        """A job whose last step is --stop-at-step finishes as usual."""
        committed = self.group and self.group.checkpoints.committed
        is_final = committed.final if committed else self.record.finished
        stop_step = self._context.config.stop_at_step
        is_at_step = self.record.get_committed_step() == stop_step and not is_final
        # An import ends first.
        return is_at_step and all(stored.holders for stored in self.record.iterate_objects())

    def _is_recording_handover(self) -> bool:
        """Until that write has committed, the next leader would log this one's end as a failure."""
        if self._context.info.process_id not in self.draining:
            return False
        has_new_drain = not set(self.drains.plan.drains).issubset(self.record.membership.drains)
        is_writing = has_new_drain or self._proposer.pending is not None
        return is_writing and bool(self.record.diagnostics.failure_log.leader_machine)

    def _check_restores(self, now: float, group: RankGroup) -> FailureDiagnosis | None:
        if group.is_running:
            return None
        checkpoint = self.record.get_newest_checkpoint()
        has_spare = any(report.worker_is_ready for report in self._list_usable_spares(group))
        return group.blocked_restores.diagnose_failure(
            now, group.reports, checkpoint, self.storage, has_spare
        )

    def _form_group(self, now: float) -> LeaderDecision | None:
        """Return a decision if this generation can have no group."""
        context, record, provisional = self._context, self.record, self._provisional
        has_agents = len(context.registry.agents) >= record.world_size
        if context.config.target is not None and not self.set_commit.is_complete(record):
            self.set_commit.advance_commit(now, record, self.storage, not self._must_stop)
            provisional.update_assignments(now, record, self.draining, self._must_stop)
            if has_agents or self._must_stop or provisional.has_started:
                return None  # Otherwise the formation only explains the wait.
        if context.config.target is None or self._must_stop:
            self._end_job("stopped")
            return None
        if (step := record.get_committed_step()) > (context.config.stop_at_step or step):
            self._fail_launch(
                now,
                f"--stop-at-step {context.config.stop_at_step} precedes the committed step {step}; "
                "first run `stepmark rollback`, or start from an archive with --from-step",
            )
            return None
        if refusal := find_resize_refusal(context, record):
            raise StepmarkError(refusal)
        # A pending write may retire the fragments that a restore would read.
        if self._proposer.pending or self.rewrites.import_count:
            return None
        if record.world_size != context.config.workers or context.info.process_id in self.draining:
            return None
        if has_agents and not is_launch_recorded(context, record):
            return None
        if not provisional.has_started:
            assignments = self.formation.assign_ranks(now, record, self.draining)
        elif not (assignments := provisional.confirm_assignments(record, self.draining)):
            return LeaderDecision.START_GENERATION
        if assignments:
            failed_steps = self.recorder.create_attribution(record).list_failed_steps()
            self.group = RankGroup(
                context,
                self._history,
                now,
                record,
                assignments,
                self._attempts.allocate_number,
                failed_steps,
                provisional.has_started,
            )
            self.recorder.start_group(assignments)
            context.log_event("assignment", step=self.group.step, workers=record.world_size)
        return None

    def _end_job(
        self,
        state: Literal["finished", "stopped", "failed"],
        message: str = "",
        blocking: bool = False,
    ) -> None:
        reached_step = self.recorder.reached_step if state == "stopped" else 0
        outcome = Outcome(state, message, blocking, reached_step=reached_step)
        self._decision.end_launch(self.record, outcome)

    def _fail_launch(self, now: float, message: str, lacks_fragments: bool = False) -> None:
        if lacks_fragments and not (self._outcome or self.record.outcome):
            registry = self._context.registry
            self._duplicate = registry.find_untried_duplicate()
            if self._duplicate or self._has_awaited_disk():
                return
            # A displaced disk may have yet to connect. The wait would block an evacuation.
            timeout = self._context.config.failure_timeout
            if names := self._list_absent_displaced_nodes():
                timeout = max(timeout, DISPLACED_DISK_TIMEOUT_SECONDS)
            may_connect = now - registry.start_time < timeout
            if may_connect and self._must_stop:
                self._end_job("stopped")
                return
            if may_connect and not self.drains.plan.has_deadline:
                self._damage_message = message
                self._awaited_names.update(names)
                return
        self._decision.fail_launch(self.record, message, bool(self.group and self.group.is_running))

    def _has_awaited_disk(self) -> bool:
        """Whether one is in use now. Only a new generation reads the lacking fragments again."""
        if not self._awaited_names or self._outcome or self.record.outcome:
            return False
        reports = self._context.registry.storage.values()
        return any(report.info.name in self._awaited_names for report in reports)

    def _list_absent_displaced_nodes(self) -> list[str]:
        """A live disk is absent too until it is in use, or can be exchanged for the one in use."""
        registry = self._context.registry
        duplicates = (r for r in registry.duplicates.values() if r.node_id in registry.storage)
        live = {report.info.name for report in (*duplicates, *registry.storage.values())}
        return sorted(set(find_displaced_names(self.record, registry.storage).values()) - live)

    def _list_spares(self) -> list[int]:
        keys = self.group.list_unassigned_agents() if self.group else self._context.registry.agents
        return list_spares(self._context, self.record, (k for k in keys if k not in self.draining))

    def _list_usable_spares(self, group: RankGroup) -> list[AgentReport]:
        spares = (self._context.registry.agents[key] for key in self._list_spares())
        return [report for report in spares if not find_refusal(report, group.requirements)]

    def _is_restoring(self) -> bool:
        """Whether a recovery transfers parts. The ranks' set-up may take much longer."""
        if self._outcome or self.record.outcome:  # An evacuation may delay the outcome's commit.
            return False
        if self.group is None:
            return self.set_commit.attempt is not None
        reports = () if self.group.is_running else self.group.reports
        return any(report.restoring and not report.restore_error for report in reports)

    def _advance_rewrites(self, now: float) -> None:
        record, drains, committer = self.record, self.drains.plan, self._get_committer()
        if drains.has_deadline:
            redundancy = self.rewrites.plan.newest_redundancy or 0
            committer.check_placement(now, self.storage, redundancy, not drains.has_recent_notice)
        committer.observe_storage(self.storage)
        has_ended = bool(self._outcome or record.outcome)
        limits = self.repair_policy.choose_limits(
            now,
            self.rewrites.plan,
            record.get_newest_checkpoint(),
            drains,
            self.group,
            self._list_spares,
            is_stopping=self._must_stop,
            has_ended=has_ended,
            are_agents_exiting=has_ended and not self.archive.is_pending(record),
        )
        self.rewrites.advance_tasks(now, record, self.storage, limits)

    def _advance_archive(self, now: float) -> None:
        record, elapsed_seconds = self.record, self.recorder.log.elapsed_seconds
        self.archive.schedule_copy(now, record, self.storage, elapsed_seconds, self._must_stop)
        if self.archive.copy and (record.outcome or not self._is_restoring()):
            live, ranks = (
                self._context.registry.agents,
                self.group.assignments if self.group else (),
            )
            agents = self._list_spares() + [key for key in ranks if key in live]
            self.archive.copy.start_tasks(now, record, self.storage, agents)

    def _write_record(self, now: float) -> None:
        """Propose everything that is ready, in one write."""
        proposer, nodes = self._proposer, self._context.registry.get_acceptors()
        if proposer.pending:
            return
        self._get_committer().abort_if_stored_on(now, self.drains.drained_nodes)
        self.rewrites.cancel_if_stored_on(self.drains.drained_nodes)
        if has_ended := bool(self.get_outcome() or self._outcome):
            self.evacuation.observe_progress(
                now,
                self.record,
                self.storage,
                self.drains.plan,
                self.is_evacuating,
                self.needs_signalled_data,
                bool(self._membership.candidates or self.record.membership.next_voters),
            )
        inputs = WriteInputs(
            now=now,
            committed=self.record,
            nodes=nodes,
            storage=self.storage,
            group=self.group,
            committer=self._get_committer(),
            busy_agents=self._list_busy_agents(now),
            outcome=self.get_outcome() or self._release_outcome(),
            is_outcome_served=self._decision.is_served,
            has_ended=has_ended,
            is_evacuating=self.evacuation.is_waiting,
            is_stopping=bool(self._must_stop or self._outcome or self.record.outcome),
            is_leader_draining=self._context.info.process_id in self.draining,
            is_write_required=proposer.needs_write(nodes),
        )
        if record := self._writer.create_proposal(inputs):
            proposer.propose_record(record, nodes)

    def _list_busy_agents(self, now: float) -> Collection[int]:
        if self.group:
            return self.group.assignments
        is_searched = self.drains.plan.is_pending and not (self._outcome or self.record.outcome)
        return self.set_commit.list_needed_agents(now, self.record) if is_searched else ()

    def _release_outcome(self) -> Outcome | None:
        return self._outcome and self.evacuation.release_outcome(self._outcome, self.drains.plan)

    def _list_restores(
        self, now: float, is_last: bool
    ) -> tuple[dict[int, int], dict[int, Restore] | None]:
        """Return the rank that each agent loads, and each rank's part if it is not committed."""
        group, adoption, drained = self.group, self.set_commit.adoption, self._drain_preloads
        list_preloads = partial(self.formation.list_preloads, now, self.record, self.draining)
        if group and not (is_last or self.record.outcome):
            drained.update_plan(group, set() if self._must_stop else self.draining, list_preloads)
            if drained.restores:
                return drained.ranks, drained.restores
            return group.list_restores(now, self._list_spares()), None
        if self._outcome or self.record.outcome:
            return {}, None
        if self.set_commit.attempt and self._provisional.assignments and not is_last:
            return self._provisional.plan_downloads()
        if self.set_commit.attempt and not adoption:
            return {}, None
        ranks = list_preloads() | (group.list_restores(now, []) if group else {})
        return ranks, adoption.restores if adoption and not is_last else None

    def _send_directives(self, now: float, is_last: bool) -> None:
        """The last ones cancel uploads and start downloads, which need no election."""
        group = self.group
        tasks = self.rewrites.list_lasting_tasks(self.record) if is_last else self.rewrites.tasks
        committed = group and group.checkpoints.committed
        committer = self._get_committer()
        permit, attempt = committer.permit, committer.attempt
        adoption = None if is_last or self._outcome else self.set_commit.adoption
        rewrites = {process_id: task.rewrite for process_id, task in tasks.items()}
        restores, uncommitted_restores = self._list_restores(now, is_last)
        self._context.steal_times.set_frozen(bool(restores or self._drain_preloads.ranks))
        is_blocked = bool(group and group.detector.is_blocked_by_upload)
        inputs = DirectiveInputs(
            self.record,
            self.storage,
            group.assignments if group else {},
            restores,
            rewrites | adoption.rewrites if adoption else rewrites,
            None if is_last else permit,
            committed.attempt if committed else 0,
            is_last,
            group.checkpoints.local_attempt if group else 0,
            self.set_commit.snapshots,
            attempt.sharing.plans if attempt else {},
            group.checkpoints.get_next_permit() if group and not is_last else None,
            {} if is_last else self.archive.get_tasks(),
            self.drains.plan.has_deadline or adoption is not None or is_blocked,
            stored_ranks=adoption.stored_ranks if adoption else frozenset(),
            uncommitted_restores=uncommitted_restores,
            bounded_machines=self.formation.packing.bounded_machines,
            provisional={} if group or is_last or self._outcome else self._provisional.assignments,
        )
        self._directives.send(now, inputs)
