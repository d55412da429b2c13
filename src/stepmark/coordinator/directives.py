"""Builds each agent's directive, and sends it until the agent reports it."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache
from itertools import chain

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
from stepmark.quorum.file_lists import FileList
from stepmark.quorum.record import ControlRecord, SharedContent, StoredObject
from stepmark.transport.sockets import Address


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
    coordinators: tuple[Address, ...]
    is_last: bool
    local_attempt: int
    local_snapshots: Mapping[int, LocalSnapshot]
    """The snapshot of an earlier generation that each agent must upload."""
    sharing_plans: Mapping[int, SharingPlan]
    """By rank."""
    next_permit: Permit | None
    archive_tasks: Mapping[int, ArchiveTask]
    has_deadline: bool


class Directives:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._inputs: DirectiveInputs | None = None
        self._sequence = 0
        self._bases: dict[int, StoredObject] = {}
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
        previous, self._requested_lists = (
            self._requested_lists,
            [
                (process_id, request.key)
                for process_id, report in agents.items()
                for request in report.file_list_requests
                if request.needs_sizes
            ],
        )
        is_changed = inputs != self._inputs or self._requested_lists != previous
        is_changed |= self._listings.advance_probe(now, inputs.assignments)
        if is_changed or agents.keys() != self._directives.keys():
            self._rebuild_directives(inputs)
        retry_seconds = 2 * context.config.heartbeat_seconds
        timeout = context.config.failure_timeout
        for process_id, send_time in list(self._send_times.items()):
            report, directive = agents.get(process_id), self._directives.get(process_id)
            if report is None or directive is None or _is_reported(directive, report):
                del self._send_times[process_id]
            elif context.registry.get_silence_seconds(now, process_id) > timeout:
                continue  # A stopped agent's kernel acknowledges nothing once its buffer is full.
            elif now - send_time >= retry_seconds:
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

    def _rebuild_directives(self, inputs: DirectiveInputs) -> None:
        self._inputs = inputs
        self._sequence += 1
        checkpoint = inputs.record.get_newest_checkpoint()
        buffer_size = max(part.size for part in checkpoint.parts) if checkpoint else 0
        base_inputs = (inputs.record.list_base_checkpoints(), checkpoint, inputs.storage)
        if base_inputs != self._base_inputs:
            self._base_inputs = base_inputs
            self._bases = _choose_delta_bases(inputs.record, inputs.storage)
        restores, plans = _build_restores(inputs), _add_share_bases(inputs)
        is_resharding = bool(inputs.restores) and inputs.record.needs_resharding()
        reshardings = build_reshardings(inputs.record, inputs.storage) if is_resharding else []
        requirements = get_requirements(self._context, inputs.record)
        file_lists = inputs.record.launch.file_lists if requirements else {}
        digests = {key: file_list.omit_sizes() for key, file_list in file_lists.items()}
        requested: dict[int, dict[str, FileList]] = {}
        for process_id, key in self._requested_lists:
            if key in file_lists:
                requested.setdefault(process_id, dict(digests))[key] = file_lists[key]
        previous, self._directives = self._directives, {}
        for process_id, report in self._list_agents(inputs.record).items():
            built = _build_directive(
                inputs,
                process_id,
                report.info.machine,
                buffer_size,
                self._bases,
                plans,
                restores.get(process_id),
                requirements,
                requested.get(process_id, digests),
            )
            if built.assignment and reshardings and process_id in inputs.restores:
                built = replace(built, resharding=reshardings[built.assignment.rank])
            if built.assignment and self._listings.results:
                built = replace(built, spare_totals=self._listings.results)
            if probes := self._listings.select_probes(report.info.machine):
                built = replace(built, listing_probes=probes)
            directive = previous.get(process_id)
            if directive is None or _get_placements(built) != _get_placements(directive):
                self._placement_sequences[process_id] = self._sequence
            if directive is None or replace(built, sequence=directive.sequence) != directive:
                directive = replace(built, sequence=self._sequence)
                self._send_times[process_id] = float("-inf")
            self._directives[process_id] = directive


def _get_placements(directive: AgentDirective) -> tuple[object, ...]:
    return directive.placement, directive.paced_placement


def _is_reported(directive: AgentDirective, report: AgentReport) -> bool:
    reported = (report.generation, report.directive_sequence)
    return reported >= (directive.generation, directive.sequence)


def _choose_delta_bases(record: ControlRecord, storage: StorageMap) -> dict[int, StoredObject]:
    """Return the newest base that each rank may reuse."""
    if not (reusable := record.find_reusable_objects()):
        return {}
    return {
        rank: part.base
        for checkpoint in record.list_base_checkpoints()
        for rank, part in enumerate(checkpoint.parts)
        if part.base in reusable and storage.may_reuse(part.base)
    }


def _add_share_bases(inputs: DirectiveInputs) -> Mapping[int, SharingPlan]:
    """Give each share the newest base that it may reuse."""
    plans = dict(inputs.sharing_plans)
    if not any(plan.contents for plan in plans.values()):
        return plans
    reusable = inputs.record.find_reusable_objects()
    bases: dict[tuple[int, int | None], StoredObject] = {
        (content_index, share_index): share.base
        for checkpoint in inputs.record.list_base_checkpoints()
        for content_index, content in enumerate(checkpoint.shared)
        for share_index, share in enumerate(content)
        if share.base in reusable and inputs.storage.may_reuse(share.base)
    }
    for rank, plan in plans.items():
        contents = plan.contents and tuple(
            replace(content, delta_base=bases.get((content.content_index, content.share_index)))
            for content in plan.contents
        )
        plans[rank] = replace(plan, contents=contents)
    return plans


def _build_restores(inputs: DirectiveInputs) -> dict[int, Restore]:
    """Return the restore of each agent that has one, by its process id."""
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
) -> AgentDirective:
    record, storage = inputs.record, inputs.storage
    assignment, rewrite = inputs.assignments.get(process_id), inputs.rewrites.get(process_id)
    placement = paced_placement = None
    local_snapshot = inputs.local_snapshots.get(process_id)
    if uploader := assignment or local_snapshot:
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
        permit=inputs.permit if uploader else None,
        local_attempt=inputs.local_attempt if assignment else 0,
        local_snapshot=local_snapshot,
        committed_attempt=inputs.committed_attempt,
        placement=placement,
        delta_base=delta_bases.get(uploader.rank) if uploader else None,
        sharing=sharing_plans.get(uploader.rank) if uploader else None,
        rewrite=rewrite,
        archive_task=inputs.archive_tasks.get(process_id),
        spare_buffer_size=buffer_size if is_spare else None,
        coordinators=inputs.coordinators,
        is_last=inputs.is_last,
        has_deadline=inputs.has_deadline,
        is_resize_pending=bool(assignment and assignment.world_size != record.get_worker_count()),
        paced_placement=paced_placement,
        next_permit=inputs.next_permit if assignment else None,
        requirements=requirements,
        file_lists=file_lists,
        launch_generation=record.launch.first_generation if inputs.assignments else 0,
    )
