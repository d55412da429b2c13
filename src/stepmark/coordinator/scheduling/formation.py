"""Chooses the agents that run the ranks of a generation."""

import dataclasses
from collections.abc import Collection
from functools import cache, lru_cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.recovery.attribution import Quarantine, is_single_host
from stepmark.coordinator.recovery.failure_recorder import FailureRecorder
from stepmark.coordinator.recovery.failures import FailureHistory
from stepmark.coordinator.scheduling.assignment import MachineHealth, apply_moves, assign_ranks
from stepmark.coordinator.scheduling.file_lists import record_file_lists
from stepmark.coordinator.scheduling.idle_agents import IdleAgents
from stepmark.coordinator.scheduling.launches import is_recovery, list_accepted_changes
from stepmark.coordinator.scheduling.packing import Packing, create_placeholders
from stepmark.coordinator.scheduling.rank_fitting import RankPlacement
from stepmark.coordinator.scheduling.requirements import (
    allow_mixed_arithmetic,
    choose_requirements,
    find_refusals,
    get_requirements,
)
from stepmark.coordinator.scheduling.spares import (
    get_slowness,
    list_busy_machines,
    list_faulty_machines,
)
from stepmark.errors import MismatchError, StepmarkError
from stepmark.exchange.topology import get_peer_ranks
from stepmark.protocol.agent import AgentReport, Assignment
from stepmark.protocol.fingerprint import omit_libraries
from stepmark.protocol.launch import LaunchRequirements
from stepmark.protocol.packing import is_extra_agent
from stepmark.protocol.text import join_names
from stepmark.quorum.record import ControlRecord

SLOW_IMPORT_TIMEOUTS = 12


class _Candidates(NamedTuple):
    agents: list[AgentReport]
    requirements: LaunchRequirements
    refusals: list[str]
    usable: list[AgentReport]
    """The agents that are not refused, although their workers may still be loading."""
    quarantines: dict[str, Quarantine]
    """Of the machines whose agents are left out."""


class GroupFormation:
    def __init__(
        self, context: CoordinatorContext, history: FailureHistory, recorder: FailureRecorder
    ) -> None:
        self.message = ""
        self.packing = Packing(context)
        self._idle_agents = IdleAgents(context, self.packing)
        self._context = context
        self._history = history
        self._recorder = recorder
        self._refusal_time: float | None = None
        self._loading_time: float | None = None
        self._import_wait_time: float | None = None
        self._unrecorded_requirements: LaunchRequirements | None = None

    def update_record(self, record: ControlRecord) -> ControlRecord:
        """Add what the launch has fixed since the last write. The caller must propose it."""
        agents = self._context.registry.agents.values()
        requesters = self._context.registry.agent_index.list_exceptional_reports()
        record = record_file_lists(record, requesters)
        requirements, self._unrecorded_requirements = self._unrecorded_requirements, None
        fixed = get_requirements(self._context, record)
        requirements = requirements or (fixed and allow_mixed_arithmetic(record, fixed, agents))
        if requirements is None or requirements is fixed:
            return record
        options, environment = requirements.options, requirements.environment
        return record.replace_launch(options=options, environment=environment)

    def assign_ranks(
        self, now: float, record: ControlRecord, excluded: Collection[int]
    ) -> dict[int, Assignment]:
        """Return the assignments by process id in rank order; none if agents are lacking."""
        config = self._context.config
        attribution = self._recorder.create_attribution(record)
        if reason := attribution.describe_agent_failure():
            raise StepmarkError(reason)
        if attribution.get_retry_delay():
            self.message = attribution.describe_retry_delay()
            return {}
        candidates = self._find_candidates(record, excluded)
        agents, requirements, refusals, usable, quarantines = candidates
        usable = self.packing.omit_needless_agents(record, usable, excluded)
        eligible_agents = [report for report in usable if report.environment is not None]
        if len(eligible_agents) < record.world_size:
            self._describe_missing_agents(now, record, agents, refusals)
            if self.message and quarantines:
                self.message = _describe_quarantines(quarantines)
            return {}
        self._refusal_time = None
        if requirements != get_requirements(self._context, record):
            self._unrecorded_requirements = requirements
            return {}
        health = attribution.assess_machines()
        busy = {*list_busy_machines(self._context, record), *health.displaced_ranks.values()}
        is_loading = len(eligible_agents) < len(usable)
        if (
            is_loading
            and sum(r.info.machine not in busy for r in eligible_agents) < record.world_size
        ):
            self._loading_time = self._loading_time or now
            if now - self._loading_time < config.failure_timeout:
                return {}
        placement = self._place_ranks(now, record, eligible_agents, excluded)
        if len(process_ids := placement.list_started_agents()) < record.world_size:
            self.message = "waiting for a node"
            return {}
        self.packing.bounded_machines = placement.bounded_machines
        if machines := placement.list_unready_machines():
            self.message = f"waiting for {join_names(machines)} to free memory for another rank"
            return {}
        evicted = self._history.take_evicted_agents()
        return self._build_assignments(record, requirements, process_ids, evicted)

    def predict_assignments(
        self, now: float, record: ControlRecord, excluded: Collection[int]
    ) -> dict[int, Assignment]:
        """Like assign_ranks, but it changes nothing. Return none if that would wait or fail."""
        attribution = self._recorder.create_attribution(record)
        if attribution.describe_agent_failure() or attribution.get_retry_delay():
            return {}
        candidates = self._find_candidates(record, excluded)
        usable = self.packing.omit_needless_agents(record, candidates.usable, excluded)
        agents = [report for report in usable if report.environment is not None]
        requirements = get_requirements(self._context, record)
        if requirements != candidates.requirements or len(agents) < record.world_size:
            return {}
        placement = self._place_ranks(now, record, agents, excluded)
        process_ids = placement.list_started_agents()
        # A machine that bounds its memory releases buffers, which the commit may need.
        if len(process_ids) < record.world_size or placement.bounded_machines:
            return {}
        evicted = self._history.evicted
        return self._build_assignments(record, candidates.requirements, process_ids, evicted)

    def repeat_assignments(
        self, record: ControlRecord, process_ids: Collection[int]
    ) -> dict[int, Assignment]:
        """Like assign_ranks, for the agents that predict_assignments has chosen, in rank order."""
        self.message, evicted = "", self._history.take_evicted_agents()
        requirements = get_requirements(self._context, record)
        return (
            self._build_assignments(record, requirements, process_ids, evicted)
            if requirements
            else {}
        )

    def _build_assignments(
        self,
        record: ControlRecord,
        requirements: LaunchRequirements,
        process_ids: Collection[int],
        evicted: Collection[int],
    ) -> dict[int, Assignment]:
        addresses = [self._context.registry.agents[key].info.address for key in process_ids]
        checkpoint, fingerprint = record.get_newest_checkpoint(), record.index.input_fingerprint
        if checkpoint is None and not fingerprint:
            fingerprint = self._recorder.create_attribution(record).get_input_fingerprint()
        parts = checkpoint.parts if checkpoint else ()
        saved_world_size = len(parts) if record.needs_resharding() else 0
        recovers = is_recovery(self._context, record)
        accepted_changes = list_accepted_changes(self._context, record)
        environment = omit_libraries(requirements.environment)  # References digest it.
        template = Assignment(
            0,
            record.world_size,
            {},
            checkpoint.step if checkpoint else None,
            environment,
            fingerprint,
            checkpoint_generation=checkpoint.generation if checkpoint else None,
            is_recovery=recovers,
            has_file_lists=bool(record.launch.file_lists),
            lost_variables=tuple(
                v.name for v in record.diagnostics.lost_variables if not v.is_declared
            ),
            accepted_changes=accepted_changes,
            may_precede_input=bool(checkpoint and checkpoint.step < record.index.input_step),
            options=requirements.options,
            saved_world_size=saved_world_size,
        )
        peer_ranks = _list_peer_ranks(record.world_size)
        return {
            process_id: replace(
                template,
                rank=rank,
                peer_addresses={peer: addresses[peer] for peer in peer_ranks[rank]},
                restart_worker=process_id in evicted,
                reference=parts[rank].reference if parts and not saved_world_size else b"",
                output_size=checkpoint.get_output_size(rank) if checkpoint else 0,
            )
            for rank, process_id in enumerate(process_ids)
        }

    def list_preloads(
        self, now: float, record: ControlRecord, excluded: Collection[int]
    ) -> dict[int, int]:
        """Return the rank that assign() is likely to give each agent that replaces another."""
        usable = self._find_candidates(record, excluded).usable
        usable = self.packing.omit_needless_agents(record, usable, excluded)
        new = {report.info.process_id for report in usable if report.last_rank is None}
        if len(usable) < record.world_size or len(new) == len(usable):  # Or a cold start.
            return {}
        ranks = self._place_ranks(now, record, usable, excluded).list_started_agents()
        return {key: rank for key, rank in ranks.items() if key in new}

    def update_extra_agents(
        self, now: float, record: ControlRecord, group: RankGroup | None, draining: Collection[int]
    ) -> None:
        """They start as soon as a rank's agent is suspected, which hides the job's import."""
        leaving = {*draining, *(group.hedging.silent_agents if group else ())}
        if group is None or not group.assignments.keys().isdisjoint(leaving):
            self.packing.request_agents(now, record, self._plan_packing(now, record, leaving))
        elif group.is_running:
            idle_names = self._choose_idle_agents(now, record, group, draining)
            self.packing.keep_agents((*group.extra_agent_names, *idle_names))

    def _choose_idle_agents(
        self, now: float, record: ControlRecord, group: RankGroup, draining: Collection[int]
    ) -> tuple[str, ...]:
        if self._idle_agents.is_check_due(now):
            usable = self._find_candidates(record, draining).usable
            self._idle_agents.choose_agents(now, record, group.reports, usable)
        return self._idle_agents.names

    def _plan_packing(
        self, now: float, record: ControlRecord, excluded: Collection[int]
    ) -> RankPlacement | None:
        """Return None if packing is not needed, or is turned off on every machine."""
        if not self.packing.is_possible():
            return None
        usable = self._find_candidates(record, excluded).usable
        if not 0 < len(_list_regular_agents(usable)) < record.world_size:
            return None
        return self._place_ranks(now, record, usable, excluded)

    def _find_candidates(self, record: ControlRecord, excluded: Collection[int]) -> _Candidates:
        agents = [
            report
            for process_id, report in self._context.registry.agents.items()
            if process_id not in excluded and report.job_id in (0, record.job_id)
        ]
        quarantines = self._recorder.create_attribution(record).list_quarantines()
        machines = {report.info.machine for report in agents} if quarantines else ()
        blocking = {
            name: q for name, q in quarantines.items() if q.is_blocking and name in machines
        }
        if blocking:
            agents = [report for report in agents if report.info.machine not in blocking]
        requirements = choose_requirements(self._context, record, agents)
        refusals = find_refusals(agents, requirements)
        usable = [r for r in agents if r.info.process_id not in refusals] if refusals else agents
        return _Candidates(agents, requirements, list(refusals.values()), usable, blocking)

    def _place_ranks(
        self,
        now: float,
        record: ControlRecord,
        agents: list[AgentReport],
        excluded: Collection[int],
    ) -> RankPlacement:
        if len(regular := _list_regular_agents(agents)) >= record.world_size:
            agents = regular
        placeholders = create_placeholders(agents[0], record.world_size - len(agents))
        health = self._recorder.create_attribution(record).assess_machines()
        health = dataclasses.replace(health, faulty_disks=list_faulty_machines(self._context))
        reports = {report.info.process_id: report for report in agents}
        process_ids = self._choose_ranks(now, record, agents + placeholders, health)
        order = [reports.get(process_id) for process_id in process_ids]
        return self.packing.place_ranks(record, order, agents, excluded, health.displaced_ranks)

    def _choose_ranks(
        self, now: float, record: ControlRecord, agents: list[AgentReport], health: MachineHealth
    ) -> list[int]:
        checkpoint, history = record.get_newest_checkpoint(), self._history
        return assign_ranks(
            record.world_size,
            apply_moves(agents, record.diagnostics.speeds.moves),
            checkpoint,
            history.evicted,
            history.list_broken_links(now),
            list_busy_machines(self._context, record),
            cache(partial(get_slowness, record)),
            health,
            self._context.steal_times.estimate_slowness,
        )

    def _describe_missing_agents(
        self, now: float, record: ControlRecord, agents: list[AgentReport], refusals: list[str]
    ) -> None:
        usable_count = len(agents) - len(refusals)
        if usable_count >= record.world_size:
            self.message, self._refusal_time = self._describe_imports(now, agents), None
            return
        self._import_wait_time = None
        self.message = (
            f"waiting for a node: {usable_count} agents are up for {record.world_size} workers, "
            "and there is no spare"
        )
        if refusals:  # The first line of a load error is only the head of its traceback.
            reason = refusals[0].splitlines()[-1]
            self.message = f"{len(refusals)} of {len(agents)} agents cannot run the job; {reason}"
        # Once a launch has committed, a minority that cannot load the job is not the job's fault.
        may_wait = is_recovery(self._context, record) and not is_single_host(agents)
        is_refused = len(agents) >= record.world_size
        is_refused &= not any(report.retries_import for report in agents)
        is_refused &= not (may_wait and len(refusals) <= usable_count)
        self._refusal_time = (self._refusal_time or now) if is_refused else None
        # An agent that is still starting could replace an ineligible spare, and an agent that a
        # running launch has refused imports the job again in each generation.
        may_change = usable_count or get_requirements(self._context, record)
        timeout = self._context.config.failure_timeout if may_change else 0.0
        if self._refusal_time is not None and now - self._refusal_time >= timeout:
            raise MismatchError(refusals[0])

    def _describe_imports(self, now: float, agents: list[AgentReport]) -> str:
        self._import_wait_time = self._import_wait_time or now
        timeout = SLOW_IMPORT_TIMEOUTS * self._context.config.failure_timeout
        machines = {report.info.machine for report in agents if report.environment is None}
        is_slow = now - self._import_wait_time > timeout
        return f"waiting for the job's import on {join_names(machines)}" if is_slow else ""


@lru_cache(1)
def _list_peer_ranks(world_size: int) -> list[tuple[int, ...]]:
    return [tuple(get_peer_ranks(rank, world_size)) for rank in range(world_size)]


def _list_regular_agents(agents: list[AgentReport]) -> list[AgentReport]:
    return [report for report in agents if not is_extra_agent(report.info.name)]


def _describe_quarantines(quarantines: dict[str, Quarantine]) -> str:
    failed = next(iter(quarantines.values())).last_failure
    return (
        f"waiting for a spare, or for the quarantine of {join_names(quarantines)} to end; "
        f"rank {failed.rank} last failed there at step {failed.step}: {failed.error_type}"
    )
