"""The ranks of one generation: forming the group, and following it until it ends."""

from collections.abc import Callable, Collection
from typing import NamedTuple

from stepmark.coordinator.assignment import assign_ranks, choose_environment, find_refusal
from stepmark.coordinator.checkpoints import Checkpoints
from stepmark.coordinator.context import Context
from stepmark.coordinator.failures import FailureDetector, FailureHistory, Verdict
from stepmark.coordinator.stopped_agents import StoppedAgents
from stepmark.coordinator.trial import TrialPhase, TrialRestore
from stepmark.errors import MismatchError
from stepmark.exchange.topology import get_peer_ranks
from stepmark.protocol.agent import AgentReport, Assignment
from stepmark.protocol.text import join_names
from stepmark.quorum.record import Record

PROGRESS_EVENT_SECONDS = 5.0
SUSPICION_HEARTBEATS = 2.5
LARGE_JOB_RANKS = 64
RESTART_FACTOR = 8


class _Candidates(NamedTuple):
    agents: list[AgentReport]
    environment: dict[str, str]
    refusals: list[str]
    usable: list[AgentReport]
    """The agents that are not refused, although their workers may still be loading."""


def _get_snapshot_step(reports: list[AgentReport]) -> int:
    return max(report.upload.snapshot.step for report in reports if report.upload)


class GroupFormation:
    def __init__(self, context: Context, history: FailureHistory) -> None:
        self.message = ""
        self._context = context
        self._history = history
        self._refusal_time: float | None = None
        self._loading_time: float | None = None

    def assign(
        self, now: float, record: Record, excluded: Collection[int]
    ) -> dict[int, Assignment]:
        """Return the assignments by process id in rank order; none if agents are lacking."""
        config, history = self._context.config, self._history
        agents, environment, refusals, usable = self._find_candidates(record, excluded)
        fit = [report for report in usable if report.environment is not None]
        if len(fit) < record.world_size:
            self._explain_shortage(now, record, agents, refusals)
            return {}
        busy = self._list_busy_machines(record)
        is_loading = len(fit) < len(usable)
        if is_loading and sum(r.info.machine not in busy for r in fit) < record.world_size:
            self._loading_time = self._loading_time or now
            if now - self._loading_time < config.failure_timeout:
                return {}
        checkpoint = record.get_newest_checkpoint()
        process_ids = self._choose_ranks(now, record, fit)
        addresses = [self._context.registry.agents[key].info.address for key in process_ids]
        evicted, history.evicted = history.evicted, set()
        return {
            process_id: Assignment(
                rank,
                record.world_size,
                {peer: addresses[peer] for peer in get_peer_ranks(rank, record.world_size)},
                checkpoint.step if checkpoint else None,
                environment,
                record.input_fingerprint,
                restart_worker=process_id in evicted,
                checkpoint_generation=checkpoint.generation if checkpoint else None,
                reference=checkpoint.parts[rank].reference if checkpoint else b"",
            )
            for rank, process_id in enumerate(process_ids)
        }

    def list_preloads(
        self, now: float, record: Record, excluded: Collection[int]
    ) -> dict[int, int]:
        """Return the rank that assign() is likely to give each agent that replaces another."""
        if not self._context.config.preload_spares:
            return {}
        usable = self._find_candidates(record, excluded).usable
        new = {report.info.process_id for report in usable if report.last_rank is None}
        if len(usable) < record.world_size or len(new) == len(usable):  # Or a cold start.
            return {}
        process_ids = self._choose_ranks(now, record, usable)
        return {key: rank for rank, key in enumerate(process_ids) if key in new}

    def _find_candidates(self, record: Record, excluded: Collection[int]) -> _Candidates:
        agents = [
            report
            for process_id, report in self._context.registry.agents.items()
            if process_id not in excluded and report.job_id in (0, record.job_id)
        ]
        environment = choose_environment(record, agents, self._context.config.allowed_changes)
        refusals = {r.info.process_id: find_refusal(r, environment) for r in agents}
        usable = [report for report in agents if not refusals[report.info.process_id]]
        return _Candidates(agents, environment, list(filter(None, refusals.values())), usable)

    def _choose_ranks(self, now: float, record: Record, fit: list[AgentReport]) -> list[int]:
        checkpoint, history = record.get_newest_checkpoint(), self._history
        links, busy = history.list_broken_links(now), self._list_busy_machines(record)
        return assign_ranks(record.world_size, fit, checkpoint, history.evicted, links, busy)

    def _list_busy_machines(self, record: Record) -> list[str]:
        """A large job's coordinators slow a rank on their machine, and with it every step."""
        if record.world_size < LARGE_JOB_RANKS:
            return []
        standbys = self._context.registry.coordinators.values()
        return [self._context.info.machine, *(report.info.machine for report in standbys)]

    def _explain_shortage(
        self, now: float, record: Record, agents: list[AgentReport], refusals: list[str]
    ) -> None:
        usable_count = len(agents) - len(refusals)
        if usable_count >= record.world_size:
            self.message, self._refusal_time = "", None
            return
        self.message = (
            f"waiting for a node: {usable_count} agents are up for {record.world_size} workers, "
            "and there is no spare"
        )
        if refusals:  # The first line of a load error is only the head of its traceback.
            reason = refusals[0].splitlines()[-1]
            self.message = f"{len(refusals)} of {len(agents)} agents cannot run the job; {reason}"
        is_refused = len(agents) >= record.world_size
        self._refusal_time = (self._refusal_time or now) if is_refused else None
        # An agent that is still on its way could make up for an unfit spare.
        timeout = self._context.config.failure_timeout if usable_count else 0.0
        if self._refusal_time is not None and now - self._refusal_time >= timeout:
            raise MismatchError(refusals[0])


class Group:
    def __init__(
        self,
        context: Context,
        history: FailureHistory,
        now: float,
        record: Record,
        assignments: dict[int, Assignment],
        allocate_attempt: Callable[[], int],
    ) -> None:
        self.assignments = assignments
        self.checkpoints = Checkpoints(context, now, record, allocate_attempt)
        self.detector = FailureDetector(context.config, history, record.version.generation)
        self.trial = TrialRestore(context.config, record)
        self.stopped_agents = StoppedAgents(context, assignments)
        self.reports: list[AgentReport] = []
        """By rank."""
        self.is_running = False
        """Every rank has restored its state."""
        self.has_returned = False
        first = next(iter(assignments.values()))
        self.environment = first.environment
        self.step = self._start_step = first.start_step or 0
        self.step_count: int | None = None
        self._context = context
        self._history = history
        self._generation = record.version.generation
        self._start_time = self._event_time = now
        self._preloads: dict[int, int] = {}

    def observe(self, now: float) -> Verdict | None:
        agents = self._context.registry.agents
        if lost := tuple(a.rank for key, a in self.assignments.items() if key not in agents):
            return Verdict(
                "lost", lost, f"the agent of rank {join_names(lost)} exited or is silent"
            )
        self.reports = [agents[process_id] for process_id in self.assignments]
        for rank, report in enumerate(self.reports):
            if refusal := find_refusal(report, self.environment):
                return Verdict("unfit", (rank,), refusal)
        if all(report.progress.generation == self._generation for report in self.reports):
            self._observe_progress(now)
        if self._is_ending():
            return None
        reports = self.stopped_agents.discount_pauses(now, self.reports)
        verdict = self.detector.check(now, reports, now - self.checkpoints.boundary_time)
        return verdict and self._limit_restarts(verdict)

    def choose_awaited_agents(self, now: float) -> list[int]:
        """Return the silent agents that do not count as lost yet."""
        rollback_seconds = now - self.checkpoints.boundary_time + self._history.recovery_seconds
        stopped = self.stopped_agents
        return stopped.choose_awaited_agents(now, rollback_seconds) if self.is_running else []

    def list_lagging_ranks(self) -> tuple[int, ...]:
        return tuple(sorted({*self.detector.lagging_ranks, *self.stopped_agents.ranks}))

    def advance_checkpoints(
        self, now: float, record: Record, can_store: bool, due: bool, hold: bool
    ) -> None:
        """due and hold are an operator's requests, which take priority over the trial restore."""
        checkpoints, trial, reports = self.checkpoints, self.trial, self.reports
        is_held = checkpoints.is_held(reports)
        is_at_end = any(
            report.progress.activity == "holding" and not checkpoints.is_held([report])
            for report in reports
        )
        trial.advance(
            now - self._start_time,
            self.get_seconds_left(now) or 0.0,
            self.step,
            checkpoints.committed.step if checkpoints.committed else -1,
            is_allowed=not (due or hold or is_at_end),
        )
        if trial.phase is TrialPhase.HOLDING and is_held and all(r.reference for r in reports):
            trial.phase, self._history.trial_end_step = (
                TrialPhase.COMPLETE,
                _get_snapshot_step(reports),
            )
        if self.step > self._history.trial_end_step:
            due = due or checkpoints.is_interval_over(now)
        is_trial = trial.phase in (TrialPhase.HOLDING, TrialPhase.COMPLETE)
        checkpoints.advance(
            now,
            record,
            reports,
            may_start=can_store and trial.phase is not TrialPhase.STEPPING,
            due=due or trial.phase is TrialPhase.CHECKPOINT,
            hold=hold or is_trial,
            may_commit=not is_trial,
        )

    def _limit_restarts(self, verdict: Verdict) -> Verdict:
        """A crash that depends on the clock strikes at another step each time."""
        committed, counts = self.checkpoints.committed, self._history.counts
        key = ("restart", committed.step if committed else self._start_step)
        counts[key] += verdict.cause in ("exit", "exception")
        if verdict.stops_job or counts[key] < RESTART_FACTOR * self._context.config.restart_limit:
            return verdict
        message = f"{counts[key]} failures without a new checkpoint; the last on {verdict.message}"
        return Verdict(verdict.cause, verdict.ranks, message, stops_job=True)

    def _is_ending(self) -> bool:
        """Whether only a step that is discarded runs. If it fails, the manifest is unverified."""
        failed = [report for report in self.reports if report.failure]
        if any(report.failure and report.failure.cause == "replay" for report in failed):
            return False
        if self.trial.phase is TrialPhase.HOLDING:
            return False
        is_ending = self.checkpoints.is_held(failed or self.reports)
        if is_ending and failed and self.checkpoints.attempt:
            self.checkpoints.attempt.needs_references = False
        return is_ending

    def get_detection_seconds(self, ranks: Collection[int]) -> float:
        """Return for how long these ranks have been silent or without progress."""
        agents, timed_out = self._context.registry.agents, self._context.registry.timed_out
        keys = [key for key, assignment in self.assignments.items() if assignment.rank in ranks]
        delays = (agents[k].stalled_seconds if k in agents else timed_out.get(k, 0.0) for k in keys)
        return max(delays, default=0.0)

    def get_seconds_left(self, now: float) -> float | None:
        if self.step_count is None or self.step <= self._start_step:
            return None
        seconds_per_step = (now - self._start_time) / (self.step - self._start_step)
        return seconds_per_step * max(0, self.step_count - self.step)

    def list_restores(self, now: float, spares: list[int]) -> dict[int, int]:
        """Return the rank whose part each agent must load. Spares preload suspected ranks."""
        if not self.is_running:
            return {key: assignment.rank for key, assignment in self.assignments.items()}
        config, registry = self._context.config, self._context.registry
        if not config.preload_spares or not spares:
            return {}
        limit = max(SUSPICION_HEARTBEATS * config.heartbeat_seconds, config.failure_timeout / 4)
        suspects = set(self.detector.suspected_ranks).union(
            assignment.rank
            for key, assignment in self.assignments.items()
            if key in registry.agents and registry.get_silence_seconds(now, key) > limit
        )
        kept = {
            key: rank for key, rank in self._preloads.items() if rank in suspects and key in spares
        }
        idle = [
            key
            for key in spares
            if key not in kept
            and registry.agents[key].worker_is_ready
            and registry.get_silence_seconds(now, key) <= limit
        ]
        self._preloads = kept | dict(zip(idle, sorted(suspects - set(kept.values())), strict=False))
        return self._preloads

    def _observe_progress(self, now: float) -> None:
        activities = {report.progress.activity for report in self.reports}
        if not activities.isdisjoint(("idle", "starting")):
            return
        self.step = max(self.step, *(report.progress.step for report in self.reports))
        self.step_count = self.reports[0].progress.step_count or None  # 0 if it is unknown.
        self.has_returned = activities == {"returned"}
        if not self.is_running:
            self.is_running = True
            self._history.recovery_seconds = now - self._start_time
            self._start_time = self._event_time = self.checkpoints.boundary_time = now
            self._context.log_event("running", step=self._start_step)
        elif now - self._event_time >= PROGRESS_EVENT_SECONDS:
            self._event_time = now
            self._context.log_event("progress", step=self.step, step_count=self.step_count)
