"""Divides the agents and the network between the rewrites and the ranks' own transfers.

The order is that of Priority, with a new checkpoint after the endangered objects. That restores
the newest state's redundancy in one upload, and lets ranks move. No rewrite waits for a rank's
code, or for longer than a failure timeout and two short steps for a snapshot.
See journal/repair-plan.md.
"""

from collections.abc import Callable

from stepmark.coordinator.checkpoint.committer import Committer
from stepmark.coordinator.checkpoint.local_sets import SetCommit
from stepmark.coordinator.checkpoint.repair_plan import Priority, RepairPlan
from stepmark.coordinator.checkpoint.rewrites import RewriteLimits
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import DrainPlan
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.scheduling.spares import list_faulty_machines
from stepmark.quorum.record import Checkpoint

MIN_PARALLEL_REWRITES = 2
"""So many objects are rewritten in place of a new checkpoint, also without spares."""
SNAPSHOT_STEP_COUNT = 2
"""The ranks finish their step, and agree on the snapshot in the next one."""


class RepairPolicy:
    """Lasts for one generation."""

    def __init__(self, context: CoordinatorContext, set_commit: SetCommit) -> None:
        self.needs_checkpoint = False
        """The idle agents cannot repair the newest checkpoint in one round of rewrites."""
        self.is_yielding = False
        """Some rewrites wait for an upload or a download of the ranks."""
        self._context = context
        self._set_commit = set_commit
        self._request_time: float | None = None
        """Since when a checkpoint is needed."""
        self._damage_time: float | None = None
        """Since when the output or the newest checkpoint needs a repair."""

    def choose_limits(
        self,
        now: float,
        plan: RepairPlan,
        newest: Checkpoint | None,
        drains: DrainPlan,
        group: RankGroup | None,
        list_spares: Callable[[], list[int]],
        *,
        is_stopping: bool,
        has_ended: bool,
        are_agents_exiting: bool,
    ) -> RewriteLimits:
        self.needs_checkpoint = self.is_yielding = False
        first = next(iter(plan.repairs.values()), None)
        is_damaged = first is not None and first.priority <= Priority.NEWEST
        self._damage_time = (self._damage_time or now) if is_damaged else None
        has_no_target = is_stopping and drains.signalled_nodes and not drains.has_deadline
        if has_no_target or not (first or plan.weak_newest_count):
            self._request_time = None
            return RewriteLimits()
        idle = self._list_idle_agents(drains, group, list_spares, has_ended, are_agents_exiting)
        is_stepping = bool(group and group.is_running and not has_ended)
        ranks = self._list_rank_agents(group, drains, are_agents_exiting)
        idle, ranks = self._omit_faulty_disks(idle, ranks)
        self.needs_checkpoint = is_stepping and (
            plan.weak_newest_count > max(MIN_PARALLEL_REWRITES, len(idle))
            or not plan.is_newest_repairable
        )
        if has_ended:
            idle, ranks = idle + ranks, []
        is_throttled = is_stepping and not (drains.has_deadline or plan.import_count)
        limits = RewriteLimits(idle, ranks, is_throttled=is_throttled)
        if is_throttled and not self.needs_checkpoint:
            limits = limits._replace(bytes_per_second=self._compute_paced_rate(newest))
        is_overdue = now - (self._damage_time or now) >= self._context.config.failure_timeout
        if (is_overdue or not is_stepping) and not drains.has_deadline:
            limits = limits._replace(rank_priority=Priority.NEWEST)
        if has_ended:
            return limits
        committer = group.checkpoints if group else self._set_commit
        is_held = bool(committer.permit and committer.permit.hold)
        is_needed = (is_held or self.needs_checkpoint) and not (
            group and (group.checkpoints.last_error or not group.is_running)
        )
        self._request_time = (self._request_time or now) if is_needed else None
        is_uploading = is_needed and self._is_upload_expected(now, committer, group)
        if (is_uploading and is_held) or (not is_stepping and self._is_downloading()):
            limits = limits._replace(start_priority=Priority.ENDANGERED)
            if drains.has_deadline or is_stopping:
                limits = limits._replace(keep_priority=Priority.ENDANGERED_PIN)
        elif is_uploading:
            limits = limits._replace(start_priority=Priority.OUTPUT)
        self.is_yielding = limits.start_priority <= Priority.OUTPUT
        return limits

    def _compute_paced_rate(self, newest: Checkpoint | None) -> float | None:
        """The read and the write of the largest part together take as long as the last commit."""
        seconds = self._context.measurements.costs.latency_seconds
        return 2 * newest.max_part_size / seconds if newest and seconds else None

    def _list_idle_agents(
        self,
        drains: DrainPlan,
        group: RankGroup | None,
        list_spares: Callable[[], list[int]],
        has_ended: bool,
        are_agents_exiting: bool,
    ) -> list[int]:
        """Signalled agents help too, because their machines are waited for in any case."""
        registry, adoption = self._context.registry, self._set_commit.adoption
        repair_agents = sorted(registry.repair_agents.keys() - drains.process_ids)
        if are_agents_exiting and not drains.has_deadline:
            return [key for key in repair_agents if not registry.repair_agents[key].info.has_target]
        own_machine = self._context.info.machine  # A rewrite would delay the leader's replies.
        others = [k for k in repair_agents if registry.repair_agents[k].info.machine != own_machine]
        agents = list_spares() + (others or repair_agents)
        if drains.has_deadline:
            leaving = drains.process_ids.difference(group.assignments if group else ())
            drained = {drain.machine for drain in drains.drains if drain.is_complete}
            reports = filter(None, map(registry.find_agent, sorted(leaving)))
            agents += [r.info.process_id for r in reports if r.info.machine not in drained]
        busy = adoption.rewrites if adoption and not has_ended else ()
        return [key for key in agents if key not in busy]

    def _list_rank_agents(
        self, group: RankGroup | None, drains: DrainPlan, are_agents_exiting: bool
    ) -> list[int]:
        if group is None or (are_agents_exiting and not drains.has_deadline):
            return []
        return [key for key in group.assignments if key in self._context.registry.agents]

    def _omit_faulty_disks(self, idle: list[int], ranks: list[int]) -> tuple[list[int], list[int]]:
        """A rewrite passes through a file on its agent's machine."""
        registry = self._context.registry
        if not (machines := list_faulty_machines(self._context)):
            return idle, ranks
        reports = {**registry.agents, **registry.repair_agents}
        usable_idle, usable_ranks = (
            [key for key in keys if reports[key].info.machine not in machines]
            for keys in (idle, ranks)
        )
        return (usable_idle, usable_ranks) if usable_idle or usable_ranks else (idle, ranks)

    def _get_snapshot_timeout(self, group: RankGroup | None) -> float:
        """Rewrites that start just before the upload only delay it. Long steps are not awaited."""
        timeout = self._context.config.failure_timeout
        times = group.reports[0].step_times if group else None
        limit = max(timeout, self._context.measurements.costs.latency_seconds / SNAPSHOT_STEP_COUNT)
        if times and times.step_seconds <= limit:
            return timeout + SNAPSHOT_STEP_COUNT * times.step_seconds
        return timeout

    def _is_upload_expected(
        self, now: float, committer: Committer, group: RankGroup | None
    ) -> bool:
        if now - (self._request_time or now) < self._get_snapshot_timeout(group):
            return True
        if (attempt := committer.attempt) is None:
            return False
        reports = self._context.registry.agents.values()
        is_uploading = any(report.upload and not report.upload.prepared for report in reports)
        return is_uploading or attempt.confirmation is not None

    def _is_downloading(self) -> bool:
        """A download that is being retried may be blocked for good."""
        reports = self._context.registry.agents.values()
        return any(report.restoring and not report.restore_error for report in reports)
