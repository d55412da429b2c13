"""Builds each agent's directive, and sends it until the agent reports it."""

import dataclasses
import math
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import force_setattr, replace

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.resizing import build_reshardings
from stepmark.coordinator.restores import Restores
from stepmark.coordinator.scheduling.requirements import get_requirements
from stepmark.coordinator.scheduling.spare_listings import SpareListings
from stepmark.protocol.agent import (
    AgentDirective,
    AgentReport,
    ArchiveTask,
    Assignment,
    LocalSnapshot,
    Permit,
    Placement,
    ProvisionalAssignment,
    Restore,
    Rewrite,
    SharingPlan,
)
from stepmark.protocol.prestart import JobOutlook, select_input_versions
from stepmark.quorum.file_lists import FileList
from stepmark.quorum.record import ControlRecord, StoredObject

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
    provisional: Mapping[int, ProvisionalAssignment] = field(default_factory=dict)


class _DeltaBases(NamedTuple):
    """The newest base that each part or share may reuse."""

    by_rank: dict[int, StoredObject]
    by_share: dict[tuple[int, int | None], StoredObject]
    """By the index of the content, and that of the share."""


_Placements = tuple[Placement | None, Placement | None]
"""A directive's placement and paced_placement."""
_NO_PLACEMENTS = (None, None)


class Directives:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._inputs: DirectiveInputs | None = None
        self._sequence = 0
        self._bases = _DeltaBases({}, {})
        self._base_inputs: tuple[object, ...] = ()
        self._restores = Restores()
        self._rank_placements: dict[int, _Placements] = {}
        """By process id, for the storage and the assignments of _inputs."""
        self._membership_revision = (-1, -1)
        self._listings = SpareListings(context)
        self._requested_lists: list[tuple[int, str]] = []
        """The process id and the key of each request for the sizes of a file list."""
        self._directives: dict[int, AgentDirective] = {}
        self._placement_sequences: dict[int, int] = {}
        """By process id: the sequence of the first directive with the current placements."""
        self._send_times: dict[int, float] = {}
        """Of the directives that their agents have not reported yet."""

    def send(self, now: float, inputs: DirectiveInputs) -> None:
        context, agents = self._context, self._list_agents()
        index = context.registry.agent_index
        reports = index.list_exceptional_reports()
        requests = [(r.info.process_id, r.file_list_requests) for r in reports]
        requests = [(key, each) for key, each in requests if each]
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
        revision = (index.membership_revision, context.registry.process_revision)
        if revision != self._membership_revision or inputs.record.outcome:
            self._membership_revision = revision
            is_changed |= agents.keys() != self._directives.keys()
        if is_changed:
            self._directives = self._build_directives(inputs, agents)
        elif inputs != old:
            self._directives |= self._build_directives(inputs, sorted(agents.keys() & task_agents))
        retry_seconds = 2 * context.repeat_seconds
        stopped = set(context.registry.list_silent_processes(now - context.config.failure_timeout))
        due = [key for key, time in self._send_times.items() if now - time >= retry_seconds]
        for process_id in due:
            report, directive = agents.get(process_id), self._directives.get(process_id)
            if report is None or directive is None:
                del self._send_times[process_id]
                continue
            is_current = report.generation == directive.generation
            sequence = report.directive_sequence if is_current else 0
            if sequence >= directive.sequence or report.generation > directive.generation:
                del self._send_times[process_id]
            # A stopped agent's kernel acknowledges nothing once its buffer is full.
            elif process_id not in stopped:
                if directive.placement and sequence >= self._placement_sequences[process_id]:
                    directive = _omit_placements(directive)
                context.send(process_id, directive)
                self._send_times[process_id] = now

    def _list_agents(self) -> Mapping[int, AgentReport]:
        registry = self._context.registry
        if registry.repair_agents:
            return {**registry.agents, **registry.repair_agents}
        return registry.agents

    def _build_directives(
        self, inputs: DirectiveInputs, process_ids: Collection[int]
    ) -> dict[int, AgentDirective]:
        """Those that have changed get a new sequence, and are due."""
        old, self._inputs, record = self._inputs or inputs, inputs, inputs.record
        self._sequence += 1
        if old.storage is not inputs.storage or old.assignments is not inputs.assignments:
            self._rank_placements = {}
        base_inputs = (record.list_base_checkpoints(), record.checkpoints[-1:], inputs.storage)
        if base_inputs != self._base_inputs and not inputs.is_last:
            self._base_inputs = base_inputs
            self._bases = _choose_delta_bases(record, inputs.storage)
        restores = self._restores.build_restores(
            record, inputs.storage, inputs.restores, inputs.uncommitted_restores
        )
        plans = _add_share_bases(inputs.sharing_plans, self._bases)
        is_resharding = bool(inputs.restores) and record.needs_resharding()
        reshardings = build_reshardings(record, inputs.storage) if is_resharding else []
        agents = self._list_agents()
        rank_template, spare_template = self._build_templates(inputs, agents.values())
        requested = self._list_requested_file_lists(record, rank_template)
        directives, stride = {}, -(-len(process_ids) // MAX_SEQUENCE_RECEIVERS)
        for index, process_id in enumerate(process_ids):
            assignment, report = inputs.assignments.get(process_id), agents[process_id]
            placements = None if inputs.is_last else self._rank_placements.get(process_id)
            if placements is None:
                placements = _choose_placements(inputs, process_id, report.info.machine)
                if assignment and not inputs.is_last:
                    self._rank_placements[process_id] = placements
            built = _build_directive(
                rank_template if assignment else spare_template,
                inputs,
                process_id,
                assignment,
                placements,
                self._bases.by_rank,
                plans,
                restores.get(process_id),
            )
            if inputs.bounded_machines and report.info.machine in inputs.bounded_machines:
                built = replace(built, bounds_memory=True)
            if process_id in requested:
                built = replace(built, file_lists=requested[process_id])
            if assignment and reshardings and process_id in inputs.restores:
                built = replace(built, resharding=reshardings[assignment.rank])
            if self._listings.is_probing:
                probes = self._listings.select_probes(report.info.machine)
                built = replace(built, listing_probes=probes)
            self._assign_sequence(process_id, built, index % stride == 0)
            directives[process_id] = built
        return directives

    def _build_templates(
        self, inputs: DirectiveInputs, reports: Iterable[AgentReport]
    ) -> tuple[AgentDirective, AgentDirective]:
        """Return the fields that all ranks have in common, and those of all other agents."""
        record, first = inputs.record, next(iter(inputs.assignments.values()), None)
        requirements = get_requirements(self._context, record)
        file_lists = record.launch.file_lists if requirements else {}
        common = AgentDirective(
            generation=record.version.generation,
            record_sequence=record.version.sequence,
            job_id=record.job_id,
            committed_attempt=inputs.committed_attempt,
            is_last=inputs.is_last,
            has_deadline=inputs.has_deadline,
            requirements=requirements,
            file_lists={key: file_list.omit_sizes() for key, file_list in file_lists.items()},
            outlook=_build_outlook(record, reports),
            launch_generation=record.launch.first_generation if first else 0,
        )
        if first is None:
            return common, common
        checkpoint = record.get_newest_checkpoint()
        rank_template = replace(
            common,
            local_attempt=inputs.local_attempt,
            next_permit=inputs.next_permit,
            is_resize_pending=first.world_size != record.get_worker_count(),
            spare_totals=self._listings.results,
        )
        buffer_size = checkpoint.max_part_size if checkpoint else 0
        return rank_template, replace(common, spare_buffer_size=buffer_size)

    def _list_requested_file_lists(
        self, record: ControlRecord, template: AgentDirective
    ) -> dict[int, dict[str, FileList]]:
        """Return the file_lists of each agent that has requested sizes."""
        requested: dict[int, dict[str, FileList]] = {}
        for process_id, key in self._requested_lists:
            if key in template.file_lists:
                file_lists = requested.setdefault(process_id, dict(template.file_lists))
                file_lists[key] = record.launch.file_lists[key]
        return requested

    def _assign_sequence(
        self, process_id: int, built: AgentDirective, needs_record_sequence: bool
    ) -> None:
        """built is changed in place, because a copy would take a third of a directive's time."""
        old, record_sequence = self._directives.get(process_id), built.record_sequence
        if old and (built.placement, built.paced_placement) == (old.placement, old.paced_placement):
            force_setattr(built, "sequence", old.sequence)
            if not needs_record_sequence:
                force_setattr(built, "record_sequence", old.record_sequence)
            if built == old:
                return
            force_setattr(built, "record_sequence", record_sequence)
        else:
            self._placement_sequences[process_id] = self._sequence
        force_setattr(built, "sequence", self._sequence)
        self._send_times[process_id] = -math.inf


def _build_outlook(record: ControlRecord, reports: Iterable[AgentReport]) -> JobOutlook:
    versions = select_input_versions(record.index.input_fingerprint if record.checkpoints else None)
    return JobOutlook(versions, round(max([r.prestart.setup_seconds for r in reports], default=0)))


def _omit_placements(directive: AgentDirective) -> AgentDirective:
    """They are most of a directive's bytes. An agent never returns to an older directive."""
    return replace(directive, placement=None, paced_placement=None, keeps_placements=True)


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


def _choose_placements(inputs: DirectiveInputs, process_id: int, machine: str) -> _Placements:
    storage, world_size = inputs.storage, inputs.record.world_size
    uploader = inputs.assignments.get(process_id) or inputs.local_snapshots.get(process_id)
    if uploader and not inputs.is_last:
        ring_fraction = uploader.rank / world_size
        paced = storage.get_paced_placement(machine, uploader.rank, world_size)
        if paced is None and storage.has_slow_machines:
            paced = storage.get_placement(machine, ring_fraction)
        return storage.get_placement(machine, ring_fraction, is_even=True), paced
    if (rewrite := inputs.rewrites.get(process_id)) is None:
        return _NO_PLACEMENTS
    return storage.get_rewrite_placement(machine, rewrite.key.rank, world_size), None


def _build_directive(
    template: AgentDirective,
    inputs: DirectiveInputs,
    process_id: int,
    assignment: Assignment | None,
    placements: _Placements,
    delta_bases: Mapping[int, StoredObject],
    sharing_plans: Mapping[int, SharingPlan],
    restore: Restore | None,
) -> AgentDirective:
    """Return a new object."""
    local_snapshot = inputs.local_snapshots.get(process_id)
    uploader = None if inputs.is_last else assignment or local_snapshot
    rank = uploader.rank if uploader else -1
    return replace(
        template,
        assignment=assignment,
        restore=restore,
        permit=inputs.permit if uploader and rank not in inputs.stored_ranks else None,
        local_snapshot=local_snapshot,
        placement=placements[0],
        delta_base=delta_bases.get(rank),
        rewrite=inputs.rewrites.get(process_id),
        paced_placement=placements[1],
        sharing=sharing_plans.get(rank),
        archive_task=inputs.archive_tasks.get(process_id),
        provisional=inputs.provisional.get(process_id),
    )
