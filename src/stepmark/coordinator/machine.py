"""Decisions of a coordinator. No I/O happens here; time and randomness are inputs.

Messages only update what is known. advance() makes the decisions, in time linear in the cluster.
"""

import math
import random
from functools import partial

from msgspec.structs import replace

from stepmark.coordinator.campaign import Campaign
from stepmark.coordinator.checkpoint.edits import EDIT_ACTIONS
from stepmark.coordinator.committed_outcome import CommittedOutcome
from stepmark.coordinator.context import CoordinatorAction, CoordinatorContext
from stepmark.coordinator.handover import Handover
from stepmark.coordinator.leader import Leader, LeaderDecision, LeaderServices
from stepmark.coordinator.manifest_status import find_intact_step, roll_back_to_intact
from stepmark.coordinator.membership import Membership
from stepmark.coordinator.operations import Operations
from stepmark.coordinator.other_jobs import OtherJobs
from stepmark.coordinator.readers import READER_TIMEOUT_SECONDS, Readers
from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.coordinator.recovery.failures import FailureHistory
from stepmark.coordinator.registry import Registry, Report
from stepmark.coordinator.scheduling.launches import (
    is_launch_recorded,
    list_finished_launchers,
)
from stepmark.coordinator.status import add_leader_status, get_profile, list_nodes
from stepmark.coordinator.term import LeaderTerm
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.config import JobConfig, digest_join_list
from stepmark.protocol.control import (
    FINAL_STATES,
    Command,
    CoordinatorList,
    CoordinatorReport,
    JobState,
    JobStatus,
    RecordReply,
)
from stepmark.protocol.timeline_builder import add_failure_history
from stepmark.quorum.coordinators import CoordinatorSet
from stepmark.quorum.messages import (
    FragmentsConfirmed,
    ManifestContents,
    NodeInfo,
    ReadManifests,
    RecordContent,
    StorageReport,
)
from stepmark.quorum.proposer import Proposer, ProposerPhase
from stepmark.quorum.record import ControlRecord
from stepmark.transport.sockets import Address

CoordinatorMessage = (
    Report | RecordContent | ReadManifests | ManifestContents | FragmentsConfirmed | Command
)
LEASE_SECONDS = 15.0
REQUEST_TIMEOUTS = 1.5
"""Without a leader, a request that nobody repeats lasts for one failover, in failure timeouts."""


class CoordinatorMachine:
    def __init__(
        self,
        info: NodeInfo,
        config: JobConfig,
        priority: int | None,
        rng: random.Random,
        archived: ControlRecord | None = None,
        coordinator_count: int = 1,
        archive_error: str = "",
        join_addresses: tuple[Address, ...] = (),
    ) -> None:
        """priority is the index of this machine in join_addresses, if it is one of them."""
        self.registry = Registry(config.failure_timeout)
        if info.job_id:
            self.registry.bind_job(info.job_id)
        self.other_jobs = OtherJobs(info, self.registry, config.failure_timeout)
        self.context = context = CoordinatorContext(info, config, self.registry)
        self.proposer = Proposer(
            info.process_id, config.retry_seconds, context.send, config.accept_bare_majority
        )
        self._campaign = Campaign(
            info,
            priority,
            config,
            self.registry,
            self.proposer,
            rng,
            archived,
            coordinator_count,
            archive_error,
            context.clock,
        )
        self._committed_outcome = CommittedOutcome(context)
        self._recorder = FailureRecorder(context)
        self.membership = Membership(config.failure_timeout, config.data_fragments)
        self._operations = Operations(info, self.registry)
        self._clock: float | None = None
        self._read_time = math.inf
        self._readers = Readers()
        self._lacks_reports = False
        self._report_count = 0
        self._coordinator_count = coordinator_count
        self._join_addresses = () if priority is None else join_addresses
        self._handover = Handover(context, self._operations)
        self._services = LeaderServices(
            self.proposer, FailureHistory(), self.membership, self._operations, self._recorder
        )
        self._term: LeaderTerm | None = None

    @property
    def leader(self) -> Leader | None:
        return self._term.leader if self._term else None

    def handle_message(self, now: float, message: CoordinatorMessage) -> bool:
        """Return whether advance() should be called before the next tick."""
        self.observe_clock(now)
        match message:
            case AgentReport() | StorageReport() | CoordinatorReport():
                return self.handle_report(now, message)
            case RecordContent():
                if not self._committed_outcome.handle_content(message):
                    self.proposer.handle_content(message)
            case ReadManifests() | ManifestContents():
                self.proposer.handle_manifest_message(message)
            case FragmentsConfirmed():
                return self.leader is not None and self.leader.handle_confirmation(message)
            case Command() if message.job_id not in (0, self.registry.job_id):
                return False
            case Command(action="lease"):
                return self.context.leases.renew_lease(message.step, now + LEASE_SECONDS)
            case Command(action="read"):
                self._readers.renew_lease(now, message.client_id, message.is_last)
                return False
            case Command() if message.action in EDIT_ACTIONS:
                if self.leader:
                    self.leader.queue_edit(message)
                elif message.action == "rollback":
                    self._request_rollback(message)
            case Command():
                self._operations.handle_command(now, message)
        return True

    def handle_report(self, report_time: float, report: Report) -> bool:
        """Like handle_message, after observe_clock. report_time may be in the past."""
        is_own = report.info.process_id == self.context.info.process_id
        if is_own or self.other_jobs.filter_report(report_time, report):
            return False
        if not self.proposer.is_incumbent:
            if isinstance(report, CoordinatorReport) and report.has_quorum:
                self._operations.observe_leader(report)
                cutoff_time = report_time - self.context.config.failure_timeout
                self._operations.discard_undelivered_requests(cutoff_time)
            if self._proves_election(report):
                self._campaign.observe_other_leader()
                self.registry.bind_job(report.job_id)
        return self.registry.add_report(report_time, report)

    def set_lacks_reports(self, lacks_reports: bool) -> None:
        """While machines are muted, their absence from the registry means nothing."""
        self._lacks_reports = lacks_reports

    def set_read_time(self, read_time: float) -> None:
        """Every message that had arrived by read_time has been handled. Later ones may wait."""
        self._read_time = read_time

    def may_be_stable(self) -> bool:
        """Whether no standby needs reports, provided that this coordinator has a quorum."""
        record = self.proposer.committed
        has_agents = len(self.registry.agents) >= self.context.config.workers
        return bool(self.proposer.is_proven() and record and not record.outcome and has_agents)

    def handle_disconnect(self, process_id: int) -> None:
        self.registry.remove_process(process_id)

    def handle_tick(self, now: float) -> list[CoordinatorAction]:
        """Call at least every config.heartbeat_seconds."""
        self.observe_clock(now)
        context, proposer, registry = self.context, self.proposer, self.registry
        group = self.leader.group if self.leader else None
        awaited = group.choose_awaited_agents(now) if group else ()
        registry.remove_silent_processes(now, awaited, self._read_time)
        registry.merge_shared_kernels()
        self.other_jobs.remove_silent_processes(now)
        context.leases.remove_expired_leases(now)
        self._expire_requests(now)
        addresses = (report.info.address for report in registry.coordinators.values())
        proposer.set_coordinators((context.info.address, *addresses))
        may_start_election = self._handover.may_start_election(now, proposer.known)
        draining = self._handover.list_draining_coordinators(proposer.known)
        may_start_election &= not self._lacks_reports
        self._campaign.advance_election(now, may_start_election, draining)
        proposer.handle_reports(now, registry.get_acceptors())
        if proposer.phase is ProposerPhase.LEADING:
            self._advance_term(now)
        if proposer.phase is not ProposerPhase.LEADING:
            if self._term and proposer.is_incumbent:
                self._term.end_generation()
            else:
                self._term = None
            self._committed_outcome.fetch_record(now, registry.get_acceptors())
        proposer.send_messages(now, registry.get_acceptors())
        return context.take_actions()

    def is_idle(self, now: float) -> bool:
        """Whether no election, write or recovery is in progress, and no timeout is half over."""
        registry, group = self.registry, self.leader and self.leader.group
        if registry.list_silent_processes(now - self.context.config.failure_timeout / 2):
            return False
        if self.proposer.phase is ProposerPhase.STANDBY:
            return not any(report.leader_is_silent for report in registry.storage.values())
        return bool(
            group
            and group.is_running
            and not (self.proposer.pending or group.detector.suspected_ranks)
            and not group.has_failure()
        )

    def get_archiving_record(self, now: float) -> ControlRecord | None:
        """Return the committed record if this process leads a launch that uses its archive."""
        leader = self.leader
        is_archiving = leader and leader.archive.is_archive_in_use(leader.record)
        return leader.record if leader and is_archiving and self._has_quorum(now) else None

    def needs_archive_read(self) -> bool:
        return self._campaign.needs_archive_read

    def set_archive(self, now: float, archived: ControlRecord | None, error: str) -> None:
        self._campaign.set_archive(now, archived, error)

    def create_report(self) -> CoordinatorReport:
        """Return the heartbeat for the other coordinators."""
        self._report_count += 1
        has_quorum = self._clock is not None and self._has_quorum(self._clock)
        registry, join_addresses = self.registry, self._get_announced_coordinators().join_addresses
        return CoordinatorReport(
            self.context.info,
            self._report_count,
            len(registry.agents),
            registry.job_id,
            has_quorum,
            self._campaign.may_create_job(),
            self._operations.stop_requested,
            tuple(drain for drain in self._operations.list_drains() if not drain.is_forced),
            join_addresses=self._join_addresses,
            job_join_digest=digest_join_list(join_addresses) if join_addresses else 0,
            is_stable=has_quorum and self.may_be_stable(),
            generation=self.proposer.generation if has_quorum else 0,
            may_confirm_probe=has_quorum or self.may_confirm_probe(self._clock or 0.0),
        )

    def list_report_addresses(self) -> tuple[Address, ...]:
        """Return where create_report goes. Empty hosts of the recorded --join learn of the job."""
        recorded = self._get_announced_coordinators()
        live = (report.info.address for report in self.registry.coordinators.values())
        return (*live, *recorded.appointed, *recorded.join_addresses)

    def get_coordinator_list(self) -> CoordinatorList:
        return CoordinatorList(self.proposer.coordinators, self.registry.job_id)

    def get_record(self, now: float) -> RecordReply:
        self.observe_clock(now)
        record, leader = self.proposer.committed, self.leader
        if record is None or leader is None or not self.proposer.is_proven():
            return RecordReply(
                b"",
                (),
                False,
                self.proposer.coordinators,
                job_id=self.registry.job_id,
                join_digest=self.context.info.join_digest,
            )
        holders = leader.storage.resolve_holders(record, record.membership.node_names)
        return RecordReply(
            self.proposer.encode_committed_record(),
            holders,
            self._has_quorum(now),
            self.proposer.coordinators,
            self.context.events.live_timeline.encode(self.context.clock.unix_time),
            job_id=record.job_id,
            join_digest=self.context.info.join_digest,
        )

    def get_status(self, now: float, include_nodes: bool) -> JobStatus:
        status = self._create_status(now, include_nodes)
        self._readers.observe_job(now, has_ended=status.state in FINAL_STATES)
        status = replace(
            status,
            job_id=self.registry.job_id,
            join_digest=self.context.info.join_digest,
            foreign_machines=self.other_jobs.list_machines(),
        )
        if self._term and (launch_ids := self._term.list_superseded_launch_ids()) is not None:
            status = replace(status, superseded_launch_ids=launch_ids)
        if (warning := self._campaign.describe_copied_disks()) and status.state not in FINAL_STATES:
            return replace(status, message="; ".join(filter(None, (status.message, warning))))
        return status

    def start_probe(self, now: float) -> int | None:
        """Return the probe that confirms a claim of a quorum, or None if there is no such claim."""
        self.observe_clock(now)
        return self.proposer.request_probe() if self.may_confirm_probe(now) else None

    def is_probe_confirmed(self, probe: int) -> bool:
        return self.proposer.is_probe_confirmed(probe, self.registry.get_acceptors())

    def may_confirm_probe(self, now: float) -> bool:
        """On a slow link, the reports arrive in bursts, between which _has_quorum is false."""
        return self._has_quorum(now, silence_timeouts=1.0)

    def hears_leader(self, now: float) -> bool:
        """Whether another coordinator of this job has recently reported a quorum."""
        registry = self.registry
        return any(
            report.may_confirm_probe
            and report.job_id == registry.job_id
            and registry.get_silence_seconds(now, key) < self.context.config.failure_timeout / 2
            for key, report in registry.coordinators.items()
        )

    def _create_status(self, now: float, include_nodes: bool) -> JobStatus:
        self.observe_clock(now)
        context, campaign, final_record = self.context, self._campaign, self._find_final_record()
        record = final_record or self.proposer.committed
        checkpoint = record.get_newest_checkpoint() if record else None
        missing_quorum = "" if self._lacks_reports else campaign.describe_missing_quorum()
        state: JobState = "waiting" if missing_quorum else "recovering" if record else "starting"
        counters = {f"{name}_count": float(n) for name, n in context.events.counts.items()}
        failure_count = context.events.live_timeline.timeline.count_events("failure")
        counters["failure_count"] = failure_count
        status = JobStatus(
            state="failed" if campaign.unrecoverable.message else state,
            message=campaign.message,
            loss=None if self._lacks_reports else campaign.find_loss(),
            intact_step=find_intact_step(self.proposer),
            generation=record.version.generation if record else 0,
            step=record.get_reached_step() if record else 0,
            committed_step=checkpoint.step if checkpoint else 0,
            workers=record.world_size if record else context.config.workers,
            last_commit_age_seconds=(
                now + context.clock.unix_time_offset - checkpoint.unix_time if checkpoint else None
            ),
            failure_count=failure_count,
            record_sequence=record.version.sequence if record else 0,
            is_leader=self.proposer.is_proven(),
            has_quorum=self._has_quorum(now),
            has_readers=self._readers.has_lease(now),
            drains=record.membership.drains if record else (),
            coordinators=self.proposer.coordinators,
            appointed_coordinators=self._list_appointed_coordinators(),
            successors=self._list_successors(),
            counters=counters | context.measurements.gauges,
            nodes=list_nodes(context, self.leader) if include_nodes else (),
            superseded_launch_ids=campaign.unrecoverable.launch_ids,
            is_refusal=bool(record and record.outcome and record.outcome.refusal),
        )
        status = status.add_variables(record) if record else status
        if final_record and (outcome := final_record.outcome):
            return replace(
                status.add_archive(final_record, context.clock.unix_time),
                state=outcome.get_launch_outcome().state,
                message=outcome.get_launch_outcome().message,
                finished_launch_ids=list_finished_launchers(final_record),
                loss=None,
                is_leader=False,
                superseded_launch_ids=outcome.launch_ids,
            )
        if include_nodes and status.is_leader:  # The launchers' polls need none of this.
            encoded = context.events.live_timeline.encode(context.clock.unix_time)
            status = add_failure_history(status, encoded, self._recorder.log)
        if self.leader is None or not status.is_leader:
            return status
        if include_nodes:
            status = replace(status, profile=get_profile(self.leader))
        return add_leader_status(replace(status, message=missing_quorum), now, context, self.leader)

    def _request_rollback(self, edit: Command) -> None:
        """Without a leader, it may discard only the checkpoints whose manifests are lost."""
        known, launch_id = self.proposer.known, self.context.info.launch_id
        if not (known and known.catalog and (intact := self.proposer.download.intact)):
            return
        is_new = intact.digest == known.catalog.digest and edit.edit_id not in known.index.edit_ids
        if is_new and edit.step == find_intact_step(self.proposer):
            self.proposer.request_rollback(
                partial(roll_back_to_intact, edit=edit, launch_id=launch_id)
            )

    def _proves_election(self, report: Report) -> bool:
        """Whether report shows that the job has had a leader since this launcher started."""
        if not report.job_id or report.job_id != self.registry.job_id:
            return False
        if isinstance(report, StorageReport):
            return report.confirmed and report.info.launch_id == self.context.info.launch_id
        return isinstance(report, CoordinatorReport) and report.has_quorum

    def _list_successors(self) -> tuple[Address, ...]:
        record = self._campaign.find_current_record()
        return tuple(record.membership.coordinators.successors.values()) if record else ()

    def _get_announced_coordinators(self) -> CoordinatorSet:
        """The addresses of another launch may belong to another job by now."""
        record = self._campaign.find_current_record()
        is_own = record and is_launch_recorded(self.context, record)
        return record.membership.coordinators if record and is_own else CoordinatorSet()

    def _list_appointed_coordinators(self) -> tuple[Address, ...]:
        """A new leader is among them before its first write names it."""
        record, own_address = self.proposer.committed, self.context.info.coordinator_address
        if not (record and own_address and self.proposer.is_incumbent) or record.outcome:
            return ()
        return tuple(sorted({own_address, *record.membership.coordinators.appointed}))

    def _find_final_record(self) -> ControlRecord | None:
        """Return the record that has ended this launch, if no leader can be elected."""
        record = None if self.leader else self._committed_outcome.get_final_record()
        if record and not self.proposer.has_quorum(record, self.registry.get_acceptors()):
            return record
        return None

    def _has_quorum(self, now: float, silence_timeouts: float = 0.5) -> bool:
        """Whether it leads a quorum that has recently reported. No commit depends on it.

        Nodes whose connection was reset may have elected a successor, which only a probe rules out.
        """
        proposer, registry, context = self.proposer, self.registry, self.context
        max_silence_seconds = silence_timeouts * context.config.failure_timeout
        followers = {
            node: report
            for node, report in registry.get_acceptors().items()
            if report.promised_to == context.info.process_id
            and registry.get_silence_seconds(now, report.info.process_id) < max_silence_seconds
        }
        record = proposer.committed
        return bool(record and proposer.is_proven() and proposer.has_quorum(record, followers))

    def observe_clock(self, now: float) -> None:
        tolerance = 2 * self.context.config.heartbeat_seconds
        if self._clock is None:
            self.registry.set_start_time(now)
        elif now - self._clock > tolerance:
            self.registry.extend_deadlines(now - self._clock)
            if now - self._clock > self.context.config.failure_timeout / 2:
                self.proposer.require_proof()
        self._clock = now
        self.context.clock.observe_time(now)

    def _expire_requests(self, now: float) -> None:
        operations = self._operations
        if not operations.has_undelivered_requests():
            return
        if self._has_quorum(now):
            operations.observe_own_quorum()
        else:
            lifetime = REQUEST_TIMEOUTS * self.context.config.failure_timeout
            operations.discard_undelivered_requests(now - lifetime)

    def _advance_term(self, now: float) -> None:
        proposer, record = self.proposer, self.proposer.committed
        assert record
        term = self._term = self._term or self._start_term(now, record)
        is_creator = self._campaign.created_job_id == record.job_id
        job_conflict = self.other_jobs.find_conflict(now, record, is_creator)
        decision = term.advance_term(now, record, job_conflict)
        decision = self._handover.revise_decision(now, decision, record, self._has_quorum)
        if self.context.events.pending and self._has_quorum(now):
            self.context.publish_events()
        if decision is LeaderDecision.START_GENERATION:
            attempt = term.open_attempt
            proposer.start_generation(proposer.generation + 1, attempt.key if attempt else None)
        elif decision is LeaderDecision.RELEASE_LEADERSHIP:
            proposer.release_leadership(self.registry.get_acceptors())

    def _start_term(self, now: float, record: ControlRecord) -> LeaderTerm:
        context = self.context
        self.registry.bind_job(record.job_id)
        if not context.events.generation:
            if is_launch_recorded(context, record):  # The renewals may not have arrived.
                context.leases.inherit_leases(
                    record.index.leased_steps, now + READER_TIMEOUT_SECONDS
                )
            if max(self._coordinator_count, len(record.membership.coordinators.appointed)) > 1:
                self._handover.expect_other_coordinators(now)
        return LeaderTerm(context, self._services, self._join_addresses)
