"""Builds each agent's directive, and sends it until the agent reports it."""

import dataclasses
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass
from functools import cache
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.resizing import build_reshardings
from stepmark.coordinator.scheduling.requirements import get_requirements
from stepmark.coordinator.scheduling.spare_listings import SpareListings
from stepmark.protocol.agent import (
    AgentDirective,
    AgentReport,
    ArchiveTask,
    Assignment,
    Holder,
    LocalSnapshot,
    Permit,
    Restore,
    Rewrite,
    SharingPlan,
)
from stepmark.protocol.launch import LaunchRequirements
from stepmark.protocol.prestart import JobOutlook, select_input_versions
from stepmark.quorum.file_lists import FileList
from stepmark.quorum.record import ControlRecord, SharedContent, StoredObject

MAX_SEQUENCE_RECEIVERS = 64
"""They hear of every commit. An election needs only the highest sequence of any agent."""


@dataclass(frozen=True)
class DirectiveInputs:
    """Everything that directives depend on. They are rebuilt only when it changes."""

    record: ControlRecord
    storage: StorageMap
    assignments: Mapping[int, Assignment]
    restores: Mapping[int, int]
    """The rank whose part each agent must load."""
    rewrites: Mapping[int, Rewrite]
    permit: Permit | None
    committed_attempt: int
    is_last: bool
    local_attempt: int
    local_snapshots: Mapping[int, LocalSnapshot]
    """The snapshot of an earlier generation that each agent must upload."""
    sharing_plans: Mapping[int, SharingPlan]
    """By rank."""
    next_permit: Permit | None
    archive_tasks: Mapping[int, ArchiveTask]
    has_deadline: bool
    stored_ranks: Set[int] = frozenset()
    """An adoption has their objects, so they get no permit."""
    uncommitted_restores: Mapping[int, Restore] | None = None
    """By rank. They replace the parts of the newest checkpoint."""
    bounded_machines: Set[str] = frozenset()


class _DeltaBases(NamedTuple):
    """The newest base that each part or share may reuse."""

    by_rank: dict[int, StoredObject]
    by_share: dict[tuple[int, int | None], StoredObject]
    """By the index of the content, and that of the share."""


class Directives:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._inputs: DirectiveInputs | None = None
        self._sequence = 0
        self._bases = _DeltaBases({}, {})
        self._base_inputs: tuple[object, ...] = ()
        self._listings = SpareListings(context)
        self._requested_lists: list[tuple[int, str]] = []
        """The process id and the key of each request for the sizes of a file list."""
        self._directives: dict[int, AgentDirective] = {}
        self._placement_sequences: dict[int, int] = {}
        """By process id: the sequence of the first directive with the current placements."""
        self._send_times: dict[int, float] = {}
        """Of the directives that their agents have not reported yet."""

    def send(self, now: float, inputs: DirectiveInputs) -> None:
        context, agents = self._context, self._list_agents(inputs.record)
        requests = [
            (key, r.file_list_requests) for key, r in agents.items() if r.file_list_requests
        ]
        previous = self._requested_lists
        self._requested_lists = [
            (key, r.key) for key, each in requests for r in each if r.needs_sizes
        ]
        old = self._inputs or inputs
        task_agents = {*old.rewrites, *old.archive_tasks, *inputs.rewrites, *inputs.archive_tasks}
        common = dataclasses.replace(inputs, rewrites=old.rewrites, archive_tasks=old.archive_tasks)
        is_changed = common != self._inputs or self._requested_lists != previous
        if requests or self._listings.is_probing:
            is_changed |= self._listings.advance_probe(now, inputs.assignments)
        if is_changed or agents.keys() != self._directives.keys():
            self._directives = self._build_directives(inputs, agents)
        elif inputs != old:
            self._directives |= self._build_directives(inputs, sorted(agents.keys() & task_agents))
        retry_seconds = 2 * context.config.heartbeat_seconds
        timeout = context.config.failure_timeout
        for process_id, send_time in list(self._send_times.items()):
            report, directive = agents.get(process_id), self._directives.get(process_id)
            if report is None or directive is None or _is_reported(directive, report):
                del self._send_times[process_id]
            elif now - send_time < retry_seconds:
                continue
            # A stopped agent's kernel acknowledges nothing once its buffer is full.
            elif context.registry.get_silence_seconds(now, process_id) <= timeout:
                context.send(process_id, self._omit_known_placements(directive, report))
                self._send_times[process_id] = now

    def _omit_known_placements(
        self, directive: AgentDirective, report: AgentReport
    ) -> AgentDirective:
        """They are most of a directive's bytes. An agent never returns to an older directive."""
        first = (directive.generation, self._placement_sequences[report.info.process_id])
        if directive.placement is None or (report.generation, report.directive_sequence) < first:
            return directive
        return replace(directive, placement=None, paced_placement=None, keeps_placements=True)

    def _list_agents(self, record: ControlRecord) -> dict[int, AgentReport]:
        registry = self._context.registry
        return registry.agents | registry.repair_agents if record.outcome else registry.agents

    def _build_directives(
        self, inputs: DirectiveInputs, process_ids: Collection[int]
    ) -> dict[int, AgentDirective]:
        """Those that have changed get a new sequence, and are due."""
        self._inputs = inputs
        self._sequence += 1
        checkpoint = inputs.record.get_newest_checkpoint()
        buffer_size = max(part.size for part in checkpoint.parts) if checkpoint else 0
        base_inputs = (inputs.record.list_base_checkpoints(), checkpoint, inputs.storage)
        if base_inputs != self._base_inputs and not inputs.is_last:
            self._base_inputs = base_inputs
            self._bases = _choose_delta_bases(inputs.record, inputs.storage)
        restores = _build_restores(inputs)
        plans = _add_share_bases(inputs.sharing_plans, self._bases)
        is_resharding = bool(inputs.restores) and inputs.record.needs_resharding()
        reshardings = build_reshardings(inputs.record, inputs.storage) if is_resharding else []
        requirements = get_requirements(self._context, inputs.record)
        file_lists = inputs.record.launch.file_lists if requirements else {}
        digests = {key: file_list.omit_sizes() for key, file_list in file_lists.items()}
        requested: dict[int, dict[str, FileList]] = {}
        for process_id, key in self._requested_lists:
            if key in file_lists:
                requested.setdefault(process_id, dict(digests))[key] = file_lists[key]
        directives, agents = {}, self._list_agents(inputs.record)
        outlook = _build_outlook(inputs.record, agents.values())
        stride = -(-len(process_ids) // MAX_SEQUENCE_RECEIVERS)
        for index, process_id in enumerate(process_ids):
            report = agents[process_id]
            built = _build_directive(
                inputs,
                process_id,
                report.info.machine,
                buffer_size,
                self._bases.by_rank,
                plans,
                restores.get(process_id),
                requirements,
                requested.get(process_id, digests),
                outlook,
            )
            if built.assignment and reshardings and process_id in inputs.restores:
                built = replace(built, resharding=reshardings[built.assignment.rank])
            if built.assignment and self._listings.results:
                built = replace(built, spare_totals=self._listings.results)
            if self._listings.is_probing:
                probes = self._listings.select_probes(report.info.machine)
                built = replace(built, listing_probes=probes)
            directives[process_id] = self._assign_sequence(process_id, built, index % stride == 0)
        return directives

    def _assign_sequence(
        self, process_id: int, built: AgentDirective, needs_record_sequence: bool
    ) -> AgentDirective:
        """The result shares its objects with built, so the next comparison is one of identities."""
        old = self._directives.get(process_id)
        if old is None or _get_placements(built) != _get_placements(old):
            self._placement_sequences[process_id] = self._sequence
        else:
            record_sequence = (built if needs_record_sequence else old).record_sequence
            kept = replace(built, sequence=old.sequence, record_sequence=record_sequence)
            if kept == replace(
                old, placement=built.placement, paced_placement=built.paced_placement
            ):
                return kept
        self._send_times[process_id] = float("-inf")
        return replace(built, sequence=self._sequence)


def _build_outlook(record: ControlRecord, reports: Iterable[AgentReport]) -> JobOutlook:
    versions = select_input_versions(record.index.input_fingerprint if record.checkpoints else None)
    return JobOutlook(versions, round(max((r.prestart.setup_seconds for r in reports), default=0)))


def _get_placements(directive: AgentDirective) -> tuple[object, ...]:
    return directive.placement, directive.paced_placement


def _is_reported(directive: AgentDirective, report: AgentReport) -> bool:
    reported = (report.generation, report.directive_sequence)
    return reported >= (directive.generation, directive.sequence)


def _choose_delta_bases(record: ControlRecord, storage: StorageMap) -> _DeltaBases:
    bases, reusable = _DeltaBases({}, {}), record.find_reusable_objects()
    for checkpoint in record.list_base_checkpoints():
        for rank, part in enumerate(checkpoint.parts):
            if part.base in reusable and storage.may_reuse(part.base):
                bases.by_rank[rank] = part.base
        for content_index, content in enumerate(checkpoint.shared):
            for share_index, share in enumerate(content):
                if share.base in reusable and storage.may_reuse(share.base):
                    bases.by_share[content_index, share_index] = share.base
    return bases


def _add_share_bases(
    sharing_plans: Mapping[int, SharingPlan], bases: _DeltaBases
) -> Mapping[int, SharingPlan]:
    if not bases.by_share:
        return sharing_plans
    plans = dict(sharing_plans)
    for rank, plan in plans.items():
        if plan.contents and any(content.share_index is not None for content in plan.contents):
            contents = tuple(
                replace(each, delta_base=bases.by_share.get((each.content_index, each.share_index)))
                for each in plan.contents
            )
            plans[rank] = replace(plan, contents=contents)
    return plans


def _build_restores(inputs: DirectiveInputs) -> dict[int, Restore]:
    """Return the restore of each agent that has one, by its process id."""
    if (by_rank := inputs.uncommitted_restores) is not None:
        return {key: by_rank[rank] for key, rank in inputs.restores.items() if rank in by_rank}
    checkpoint = inputs.record.get_newest_checkpoint()
    if not inputs.restores or checkpoint is None or inputs.record.needs_resharding():
        return {}

    @cache
    def resolve_nodes(*holder_sets: tuple[int, ...]) -> tuple[Holder, ...]:
        return inputs.storage.resolve_holders(inputs.record, chain(*holder_sets))

    def resolve_holders(shares: SharedContent) -> tuple[Holder, ...]:
        return resolve_nodes(*(o.holders for share in shares for o in share.list_objects()))

    shared_holders, restores = list(map(resolve_holders, checkpoint.shared)), {}
    for process_id, rank in inputs.restores.items():
        part, contents = checkpoint.parts[rank], checkpoint.get_shared_contents(rank)
        holders = resolve_holders((part,))
        for reference in part.shared:
            holders += shared_holders[reference.content_index]
        restores[process_id] = Restore(rank, checkpoint.step, part, holders, contents)
    return restores


def _build_directive(
    inputs: DirectiveInputs,
    process_id: int,
    machine: str,
    buffer_size: int,
    delta_bases: Mapping[int, StoredObject],
    sharing_plans: Mapping[int, SharingPlan],
    restore: Restore | None,
    requirements: LaunchRequirements | None,
    file_lists: dict[str, FileList],
    outlook: JobOutlook,
) -> AgentDirective:
    record, storage = inputs.record, inputs.storage
    assignment, rewrite = inputs.assignments.get(process_id), inputs.rewrites.get(process_id)
    placement = paced_placement = None
    local_snapshot = inputs.local_snapshots.get(process_id)
    uploader = None if inputs.is_last else assignment or local_snapshot
    if uploader:
        ring_fraction = uploader.rank / record.world_size
        placement = storage.get_placement(machine, ring_fraction, is_even=True)
        paced_placement = storage.get_paced_placement(machine, uploader.rank, record.world_size)
        if paced_placement is None and storage.has_slow_machines:
            paced_placement = storage.get_placement(machine, ring_fraction)
    elif rewrite:
        placement = storage.get_paced_placement(machine, rewrite.key.rank, record.world_size)
        placement = placement or storage.get_placement(
            machine, rewrite.key.rank / record.world_size, is_even=True
        )
    is_spare = inputs.assignments and not assignment
    return AgentDirective(
        generation=record.version.generation,
        record_sequence=record.version.sequence,
        job_id=record.job_id,
        assignment=assignment,
        restore=restore,
        permit=inputs.permit if uploader and uploader.rank not in inputs.stored_ranks else None,
        local_attempt=inputs.local_attempt if assignment else 0,
        local_snapshot=local_snapshot,
        committed_attempt=inputs.committed_attempt,
        placement=placement,
        delta_base=delta_bases.get(uploader.rank) if uploader else None,
        sharing=sharing_plans.get(uploader.rank) if uploader else None,
        rewrite=rewrite,
        archive_task=inputs.archive_tasks.get(process_id),
        spare_buffer_size=buffer_size if is_spare else None,
        is_last=inputs.is_last,
        has_deadline=inputs.has_deadline,
        bounds_memory=machine in inputs.bounded_machines,
        is_resize_pending=bool(assignment and assignment.world_size != record.get_worker_count()),
        paced_placement=paced_placement,
        next_permit=inputs.next_permit if assignment else None,
        requirements=requirements,
        file_lists=file_lists,
        outlook=outlook,
        launch_generation=record.launch.first_generation if inputs.assignments else 0,
    )
