"""When a coordinator creates the job, starts an election, and steps down."""

import random
from collections.abc import Set

from msgspec.structs import replace

from stepmark.backoff import compute_backoff_seconds
from stepmark.coordinator.checkpoint.placement import count_domains
from stepmark.coordinator.copied_disks import CopiedDisks
from stepmark.coordinator.events import WallClock
from stepmark.coordinator.live_timeline import import_timeline
from stepmark.coordinator.manifest_status import describe_manifest_wait
from stepmark.coordinator.other_jobs import create_job_id
from stepmark.coordinator.registry import Registry
from stepmark.coordinator.unrecoverable import UnrecoverableState
from stepmark.protocol.archive import create_origin_state
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import ELECTION_MESSAGE, LossCause
from stepmark.protocol.text import describe_disk_errors, join_names
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.proposer import LiveNodes, Proposer, ProposerPhase
from stepmark.quorum.record import (
    NO_VERSION,
    ControlRecord,
    LaunchSection,
    MembershipSection,
    has_majority,
    has_quorum,
)
from stepmark.quorum.shutdown import find_wiped_members
from stepmark.quorum.tolerance import choose_parity_count

BARE_MAJORITY_ADVICE = (
    "if no disk was restored from an older copy, rerun with --accept-bare-majority"
)
NEW_JOB_ADVICE = "For a new job, empty the --dir of every machine"
ANNOUNCEMENT_TIMEOUTS = 0.5
"""A host of --join hears of a job that has moved within this many failure timeouts."""


class Campaign:
    def __init__(
        self,
        info: NodeInfo,
        priority: int | None,
        config: JobConfig,
        registry: Registry,
        proposer: Proposer,
        rng: random.Random,
        archived: ControlRecord | None,
        coordinator_count: int,
        archive_error: str,
        clock: WallClock,
    ) -> None:
        """The coordinator of priority 0 starts an election first. No other creates a job.

        priority is None for a machine that is not among the coordinator_count first hosts of
        --join. archive_error is why the archive of --from-archive could not be read.
        """
        self.message = "waiting for storage nodes"
        self.unrecoverable = UnrecoverableState(registry, config.failure_timeout)
        self.created_job_id = 0
        self._info, self._id = info, info.process_id
        self._priority = priority
        self._coordinator_count = coordinator_count
        self._config = config
        self._registry = registry
        self._proposer = proposer
        self._rng = rng
        self._clock = clock
        self._archived = archived
        self._archive_error = archive_error
        self._archive_read_time: float | None = None
        self.needs_archive_read = False
        """The job could be created, but the archive's own job may have written to it since."""
        self._copied_disks = CopiedDisks(proposer, config.failure_timeout)
        self._may_create = config.create
        self._start_time: float | None = None
        self._contested_time: float | None = None

    def advance_election(self, now: float, may_start_election: bool, draining: Set[int]) -> None:
        """draining has the process ids of the coordinators that leave the election to others."""
        proposer, registry = self._proposer, self._registry
        self._may_create &= not self._is_past_deadline()
        if proposer.committed is None:
            registry.select_most_common_job()
        proposer.set_minimum_sequence(registry.agent_index.get_highest_sequence(registry.job_id))
        if known := proposer.known:
            registry.set_known_record(known)
        excluded = self._copied_disks.choose_excluded_nodes(now, registry.list_job_disks())
        registry.set_excluded_nodes(excluded)
        nodes = registry.get_acceptors()
        if proposer.phase is not ProposerPhase.STANDBY:
            self._check_other_candidates(now, nodes)
        proposer.observe_disks(nodes)
        problem = None
        if proposer.phase is ProposerPhase.STANDBY and may_start_election:
            problem = self._start_election_if_due(now, nodes, draining)
        elif proposer.phase is ProposerPhase.STANDBY:
            self.message = "standing by"
        if proposer.phase is not ProposerPhase.STANDBY:
            activity = "starting a generation" if proposer.is_incumbent else ELECTION_MESSAGE
            self.message = self.describe_missing_quorum() or activity
        has_creator = any(report.may_create for report in registry.coordinators.values())
        self.unrecoverable.observe_problem(now, problem, bool(registry.job_id) or not has_creator)
        self._may_create &= not self.unrecoverable.message
        self.message = self.unrecoverable.message or problem or self.message

    def observe_other_leader(self) -> None:
        """Another coordinator has committed since this one started, so both consents are spent."""
        self._may_create = False
        self._proposer.expire_bare_majority()

    def set_archive(self, now: float, archived: ControlRecord | None, error: str) -> None:
        """Call it with the result of a read that has started since needs_archive_read."""
        self._archived, self._archive_error = archived or self._archived, error
        self._archive_read_time, self.needs_archive_read = now, False

    def may_create_job(self) -> bool:
        return self._may_create and self._priority == 0 and not self._registry.job_id

    def describe_copied_disks(self) -> str:
        reports, copied = self._registry.excluded.values(), self._copied_disks
        names = [r.info.name for r in reports if r.node_id in copied.proven]
        if names:
            message = (
                f"ignoring {join_names(names)}, whose --dir is from another copy of this job; "
                "keep that directory, and restart with the right one or a new one"
            )
            if originals := copied.original_names:
                message += (
                    f"; if instead {join_names(originals)} have old disk images, "
                    "restart the job without them, with --accept-bare-majority if it then waits, "
                    "and start them once it runs"
                )
            return message
        if names := [r.info.name for r in reports if r.node_id in copied.awaiting_backup]:
            return (
                f"ignoring {join_names(names)} until it has backed up its --dir, "
                "which is late, is an old image, or is from another copy of this job"
            )
        duplicates = self._registry.list_proven_duplicates()
        if names := [report.info.name for report in duplicates if report.confirmed]:
            return (
                f"ignoring {join_names(names)}, which a copy of its --dir has replaced; "
                "if that copy is gone, restart this node"
            )
        if names := [report.info.name for report in duplicates]:
            return (
                f"ignoring {join_names(names)}, whose --dir is a copy of that of another live "
                "node; restart with a new one"
            )
        return ""

    def find_current_record(self) -> ControlRecord | None:
        """Return the highest known record, unless reports show that a standby's is outdated."""
        record, registry = self._proposer.known, self._registry
        if record is None or self._proposer.phase is not ProposerPhase.STANDBY:
            return record
        coordinators = registry.coordinators.values()
        has_leader = any(r.has_quorum and r.job_id == record.job_id for r in coordinators)
        is_behind = any(r.accepted > record.version for r in registry.get_acceptors().values())
        return None if has_leader or is_behind else record

    def find_loss(self) -> LossCause | None:
        record = self.find_current_record()
        if record is None or record.version == NO_VERSION:
            return "voters" if self.unrecoverable.message and not self._archive_error else None
        if not has_majority(record, self._registry.get_acceptors()):
            return "voters"
        return "manifests" if self._proposer.download.unavailable_digests else None

    def describe_missing_quorum(self) -> str:
        record, nodes = self.find_current_record(), self._registry.get_acceptors()
        if record is None:
            return ""
        errors = {r.info.name: r.disk_error for r in nodes.values() if r.disk_error}
        healthy = {node: report for node, report in nodes.items() if report.disk_is_healthy}
        proposer = self._proposer
        if (
            errors
            and proposer.has_quorum(record, nodes)
            and not proposer.has_quorum(record, healthy)
        ):
            return f"waiting for a quorum of storage nodes; {describe_disk_errors(errors)}"
        is_behind = record.version.sequence < self._proposer.minimum_sequence
        if self._proposer.has_quorum(record, nodes) and not is_behind:
            return describe_manifest_wait(proposer, record, nodes)
        names = join_names(
            record.membership.node_names[node] for node in record.get_members() - nodes.keys()
        )
        if is_behind:
            return f"the reachable storage nodes lack a commit that agents saw; missing: {names}"
        message = f"waiting for a quorum of storage nodes; missing: {names}"
        copied = self._copied_disks
        if len(self._registry.excluded) > len(copied.awaiting_backup) and not copied.proven:
            message += "; the records of some nodes are far ahead of the others'"
            if copied.lacks_fragments:
                message += (
                    ", and their newest checkpoint is unreadable; "
                    f"if no --dir is from another copy of this job, and {BARE_MAJORITY_ADVICE}"
                )
            return message
        if has_majority(record, nodes) and record.version != NO_VERSION:
            return f"{message}; if they are gone for good, and {BARE_MAJORITY_ADVICE}"
        return message

    def _start_election_if_due(
        self, now: float, nodes: LiveNodes, draining: Set[int]
    ) -> str | None:
        """Return a problem that waiting cannot solve, if there is one."""
        promising_nodes = {
            node: report
            for node, report in nodes.items()
            if report.leader_is_silent or report.promised_to == self._id
        }
        start_time, self._start_time = self._start_time, None
        if not promising_nodes:
            self.message = "standing by" if nodes else "waiting for storage nodes"
            return None
        storage = self._registry.storage
        if self._registry.excluded or any(r.accepted != NO_VERSION for r in storage.values()):
            self._may_create = False
        elif len(storage) >= self._config.storage_nodes and (
            witnesses := self._list_witnesses_with_record()
        ):
            return self._find_lost_voters(now, witnesses)
        elif (problem := self._prepare_creation(now, storage)) or not self._proposer.known:
            return problem
        record = self._proposer.fetch_highest_record(now, nodes)
        if record is None:
            return None
        if not self._proposer.has_quorum(record, promising_nodes):
            self.message = self.describe_missing_quorum() or "standing by"
            return self._find_lost_quorum(record, nodes) if promising_nodes == nodes else None
        if start_time is None:
            # Every failed election counts, also another candidate's: journal/election-backoff.md.
            highest = max(report.promised_generation for report in nodes.values())
            failed_count = max(0, highest - record.version.generation)
            retry_intervals = compute_backoff_seconds(1, failed_count, factor=4, max_exponent=2)
            backoff = self._rng.uniform(0, retry_intervals - 1)
            index = self._get_election_index(draining)
            start_time = now + (index / 3 + backoff) * self._config.retry_seconds
        if now < start_time:
            self._start_time = start_time
        else:
            self._start_generation(nodes)
        return None

    def _is_past_deadline(self) -> bool:
        deadline = self._config.create_deadline
        return deadline is not None and self._clock.unix_time >= deadline

    def _get_election_index(self, draining: Set[int]) -> int:
        """The hosts of --join go first. With others or a drain, only the live candidates count."""
        reports = [r for key, r in self._registry.coordinators.items() if key not in draining]
        has_moved = bool(self._info.coordinator_address) and not all(r.is_listed for r in reports)
        if self._priority is not None and not (has_moved or draining):
            return self._priority
        own_key = (self._priority is None, self._info.address)
        return sum((not report.is_listed, report.info.address) < own_key for report in reports)

    def _start_generation(self, nodes: LiveNodes) -> None:
        highest = max(report.promised_generation for report in nodes.values())
        if self._archived and self.created_job_id:  # The job continues the archive's numbers.
            highest = max(highest, self._archived.version.generation)
        self._proposer.start_generation(max(highest, self._proposer.generation) + 1)
        self._contested_time = None

    def _list_witnesses_with_record(self) -> LiveNodes:
        """Leave out those of the archive's origin, whose successor may be created."""
        ignored_ids = (0, self._archived and self._archived.job_id)
        return {n: r for n, r in self._registry.witnesses.items() if r.job_id not in ignored_ids}

    def _find_lost_voters(self, now: float, witnesses: LiveNodes) -> str | None:
        """No storage node holds a job. Its voters are lost only if empty nodes have their names."""
        storage = self._registry.storage
        self.message = problem = f"none of the {len(storage)} storage nodes holds a job"
        if (record := self._proposer.fetch_highest_record(now, witnesses)) is None:
            return None
        voters = {*record.voters, *record.membership.next_voters}
        if missing := voters - find_wiped_members(record, storage) - storage.keys():
            names = join_names(record.membership.node_names[node] for node in missing)
            machines = join_names({report.info.machine for report in witnesses.values()})
            self.message += f"; waiting for the other nodes of the job on {machines}: {names}"
            return None
        return f"{problem}: their data is lost. {NEW_JOB_ADVICE}"

    def _prepare_creation(self, now: float, nodes: LiveNodes) -> str | None:
        config = self._config
        self._proposer.set_initial_record(None)
        errors = {r.info.name: r.disk_error for r in nodes.values() if r.disk_error}
        founders = {node: report for node, report in nodes.items() if report.disk_is_healthy}
        self.message = (
            f"waiting for storage nodes: {len(founders)} of {config.storage_nodes} are up"
        )
        if errors:
            self.message += f"; {describe_disk_errors(errors)}"
        if len(founders) < config.storage_nodes:
            return None
        if count_domains(founders.values()) < 2:  # It may be a replaced rack that is cut off.
            self.message = (
                "waiting for storage nodes in a second failure domain; "
                "a domain is one host, or one --failure-domain"
            )
            return None
        job_ids = self._registry.list_job_ids() - {self._archived and self._archived.job_id}
        has_job = bool(job_ids) or any(r.job_id for r in self._registry.agents.values())
        is_blocked = self._priority == 0 and self._archive_error
        coordinator_count = 1 + len(self._registry.coordinators)
        is_minority = 2 * coordinator_count < self._coordinator_count  # The others may have a job.
        if self._may_create and not (has_job or is_blocked or is_minority):
            wait_seconds = ANNOUNCEMENT_TIMEOUTS * config.failure_timeout
            if self._info.coordinator_address and now < self._registry.start_time + wait_seconds:
                self.message = "checking that no job exists"
            elif self._priority == 0 and self._is_archive_stale(now):
                self.message, self.needs_archive_read = "reading the archive", True
            elif self._priority == 0:
                record = self._create_record(founders)
                self._proposer.set_initial_record(record)
                self.created_job_id = record.job_id
            return None
        problem = f"none of the {len(nodes)} storage nodes holds a job"
        if coordinator_count < self._coordinator_count:
            self.message = (
                f"{problem}; waiting for the other hosts of --join: "
                f"{coordinator_count} of {self._coordinator_count} coordinators are up"
            )
            return None
        if (count := len(self._registry.agents)) < config.workers:
            self.message = (
                f"{problem}; waiting for the other machines: "
                f"{count} agents are up for {config.workers} workers; a new job needs --create"
            )
            return None
        if is_blocked:
            return f"cannot create the job: {self._archive_error}"
        if has_job:
            return (
                f"{problem}: their data is lost, unless its machines have not started. "
                f"{NEW_JOB_ADVICE}"
            )
        if self._is_past_deadline():
            return f"{problem}: their data is lost, or no job was created before --create-deadline"
        return (
            f"{problem}: their data is lost, "
            "or this is a new job on many machines, which needs --create"
        )

    def _is_archive_stale(self, now: float) -> bool:
        read_time = self._archive_read_time
        is_fresh = read_time is not None and now - read_time < self._config.failure_timeout
        return self._archived is not None and not is_fresh

    def _create_record(self, nodes: LiveNodes) -> ControlRecord:
        record = ControlRecord(
            job_id=create_job_id(self._clock.unix_time, self._rng),
            version=NO_VERSION,
            launch=LaunchSection(world_size=self._config.workers),
            membership=MembershipSection(
                voters=tuple(sorted(nodes)),
                node_names={node: report.info.name for node, report in nodes.items()},
                parity_count=choose_parity_count(r.info.failure_domain for r in nodes.values()),
            ),
        )
        if (archived := self._archived) is None:
            return record
        # Generation 0 keeps the archived keys apart from those of this job.
        archived = archived.replace_objects(
            {
                stored.key: replace(
                    stored, key=stored.key._replace(generation=0, attempt=index), holders=()
                )
                for index, stored in enumerate(archived.iterate_objects())
            }
        )
        (checkpoint,), outcome = archived.checkpoints, archived.outcome
        return (
            record.replace_launch(
                world_size=len(checkpoint.parts),
                outcome=outcome if outcome and outcome.blocking else None,
                options=archived.launch.options,
            )
            .replace_index(
                checkpoints=(replace(checkpoint, generation=0, attempt=0, is_milestone=False),),
                outputs=archived.outputs,
                environment=archived.index.environment,
                input_fingerprint=archived.index.input_fingerprint,
                input_step=archived.index.input_step,
                resizes=archived.index.resizes,
                archive_url=self._config.archive_url,
                archive=create_origin_state(archived, self._config.archive_step),
            )
            .replace_diagnostics(
                lost_variables=archived.diagnostics.lost_variables,
                timeline=import_timeline(archived.diagnostics.timeline),
            )
        )

    def _find_lost_quorum(self, record: ControlRecord, nodes: LiveNodes) -> str | None:
        lost = find_wiped_members(record, nodes)
        if {*record.voters, *record.membership.next_voters} - lost - nodes.keys():
            return None  # An unreachable voter may hold a newer record, with other voters.
        remaining = record.get_members() - lost
        names = join_names(record.membership.node_names[node] for node in lost)
        if not has_majority(record, remaining):
            if remaining - nodes.keys():
                return None  # After a rollback of a voter's disk, so may an unreachable witness.
            return f"a majority of storage nodes lost their data: {names}"
        is_sufficient = has_quorum(record, dict.fromkeys(remaining, False))
        if is_sufficient or self._proposer.accept_bare_majority:
            return None
        if any(report.confirmed for report in nodes.values()) and self._proposer.committed:
            return None
        return (
            f"storage nodes {names} lost their data, and too few remain to "
            f"rule out an old disk image; {BARE_MAJORITY_ADVICE}"
        )

    def _check_other_candidates(self, now: float, nodes: LiveNodes) -> None:
        proposer = self._proposer
        generation = proposer.generation
        is_electing = proposer.phase is ProposerPhase.ELECTING
        lost = {
            node
            for node, report in nodes.items()
            if report.promised_generation > generation
            or (
                is_electing
                and report.promised_generation == generation
                and report.promised_to != self._id
            )
        }
        is_superseded = any(
            nodes[node].accepted.generation >= generation + (not is_electing) for node in lost
        )
        known = proposer.known
        founders = {n: r for n, r in nodes.items() if r.disk_is_healthy and not r.job_id}
        lacks_founder = (
            known and known.version == NO_VERSION and not proposer.has_quorum(known, founders)
        )
        is_contested = bool(lost or (lacks_founder and is_electing))
        self._contested_time = (self._contested_time or now) if is_contested else None
        timeout = (
            self._config.retry_seconds if is_electing and lost else self._config.failure_timeout
        )
        if not is_superseded and now - (self._contested_time or now) <= timeout:
            return
        followers = {node: report for node, report in nodes.items() if node not in lost}
        if (
            not is_superseded
            and not is_electing
            and proposer.known
            and proposer.has_quorum(proposer.known, followers)
        ):
            self._start_generation(nodes)  # Wins back the nodes that a failed candidate took.
        else:
            proposer.release_leadership(nodes)
            self._contested_time = None
