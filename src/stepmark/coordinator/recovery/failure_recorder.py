"""Maintains the failure log. Nothing else writes it."""

import dataclasses
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.attribution import Attribution, is_single_host
from stepmark.coordinator.recovery.failures import FailureDiagnosis
from stepmark.coordinator.scheduling.launches import is_launch_recorded
from stepmark.protocol.timeline import FAILOVER
from stepmark.quorum.failure_log import FailedRank, FailureEntry, FailureLog
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord

RETENTION_TIMEOUTS = 720
"""An entry expires after this many failure timeouts, once a checkpoint has passed its step."""
ENTRY_LIMIT_FACTOR = 16
"""Entries per attempt of restart_limit. It exceeds the factors in attribution.py."""
MAX_RANKS_PER_ENTRY = 32
MAX_INTERRUPTIONS = 16
STORED_EVENTS = ("failure", "lost_with_leader", "running", "outage", "outage_end")
"""Each starts a write, because a new leader could not infer it."""
MAX_DEAD_MACHINES = 1024


class FailureRecorder:
    def __init__(self, context: CoordinatorContext) -> None:
        self.log = FailureLog()
        """It is ahead of the record's until the next write."""
        self.reached_step = 0
        """The step at which a failure has interrupted the ranks, or 0 once they run again."""
        self._context = context
        self._clock = 0.0
        self._inherited_agents: dict[int, str] = {}
        """The rank_agents of a lost leader. Each is lost unless it reports at _report_deadline."""
        self._report_deadline = 0.0
        self._lost_leader_machine = ""
        """Until the ranks run again, the loss of its agent is part of the logged failover."""
        self._observed_liveness: tuple[object, ...] = ()
        self._stored_event_count = self._count_stored_events()

    def start_generation(self, now: float, record: ControlRecord) -> None:
        """Continue the record's log and timeline if another leader or job has written them."""
        is_imported = record.diagnostics.timeline and not self.log.generation
        if is_imported or record.diagnostics.failure_log.generation > self.log.generation:
            self.log, self.reached_step = record.diagnostics.failure_log, 0
            self._inherited_agents = {}
            self._context.events.continue_timeline(record.diagnostics.timeline)
            self._stored_event_count = self._count_stored_events()
            if self.log.leader_machine:
                self._add_interruption_time()
                if is_launch_recorded(self._context, record):
                    self._log_lost_leader(now, self.log.leader_machine)
                    self._inherit_agents(now)
        self.log = replace(self.log, generation=record.version.generation, rank_agents={})
        self._clock, self._observed_liveness = now, ()

    def start_group(self, process_ids: Collection[int]) -> None:
        """From now on, the rank group detects the loss of the agents of process_ids."""
        agents = self._context.registry.agents
        rank_agents = {key: agents[key].info.machine for key in process_ids}
        self.log = replace(self.log, rank_agents=rank_agents)

    def advance_clock(self, now: float, record: ControlRecord, is_running: bool) -> None:
        log, seconds, self._clock = self.log, now - self._clock, now
        if is_running or record.outcome:
            self.reached_step, self._lost_leader_machine = 0, ""
        retention_seconds = RETENTION_TIMEOUTS * self._context.config.failure_timeout
        self.log = replace(
            log,
            elapsed_seconds=log.elapsed_seconds + seconds,
            running_seconds=log.running_seconds + seconds * is_running,
            entries=tuple(
                entry
                for entry in log.entries
                if log.elapsed_seconds - entry.elapsed_seconds < retention_seconds
                or any(failed.step >= record.get_committed_step() for failed in entry.ranks)
            ),
        )

    def observe_machines(self, record: ControlRecord, draining: Collection[int]) -> None:
        inputs = (self._context.registry.process_revision, draining, record.launch.first_generation)
        if (inputs, self.log.liveness) != self._observed_liveness:
            self._update_liveness(record, draining)
            self._observed_liveness = (inputs, self.log.liveness)
        if self._inherited_agents:
            self._check_inherited_agents(draining)

    def _update_liveness(self, record: ControlRecord, draining: Collection[int]) -> None:
        context, log = self._context, self.log
        processes = [context.info, *context.registry.list_processes()]
        live = dict.fromkeys((info.machine for info in processes), True)
        known = log.liveness if log.launch_generation == record.launch.first_generation else {}
        dead = [name for name in known if name not in live][-MAX_DEAD_MACHINES:]
        for name in {info.machine for info in processes if info.process_id in draining}:
            del live[name]
        liveness = dict.fromkeys(dead, False) | live
        self.log = replace(log, launch_generation=record.launch.first_generation, liveness=liveness)

    def add_failure(
        self,
        record: ControlRecord,
        diagnosis: FailureDiagnosis,
        nodes: Sequence[NodeInfo],
        step: int,
        detection_seconds: float,
    ) -> FailureDiagnosis:
        """Log the failure, and return it with the decision whether it stops the job.

        nodes has the agent of each rank.
        """
        context, self.reached_step = self._context, max(self.reached_step, step)
        machines = list(dict.fromkeys(nodes[rank].machine for rank in diagnosis.ranks))
        if diagnosis.cause == "input" and is_single_host(context.registry.agents.values()):
            diagnosis = dataclasses.replace(diagnosis, cause="fatal", stops_job=True)
        self._add_interruption_time()
        if diagnosis.is_evidence:
            self._add_entry(diagnosis, nodes, step, record.get_committed_step())
        attribution = self.create_attribution(record)
        rank_machines = {node.machine for node in nodes}
        if diagnosis.failures and (reason := attribution.describe_job_failure(rank_machines)):
            message = f"{reason}; the last on {diagnosis.message}"
            diagnosis = dataclasses.replace(diagnosis, message=message, stops_job=True)
        new_machines = machines
        if diagnosis.cause == "lost" and not diagnosis.stops_job:
            new_machines = [name for name in machines if name != self._lost_leader_machine]
        if new_machines != machines:
            self._lost_leader_machine = ""
        if new_machines or not machines:
            first = next(iter(diagnosis.failures.values()), None)
            context.log_event(
                "failure",
                step=step,
                detection_seconds=detection_seconds,
                cause=diagnosis.cause,
                error_type=first.error_type if first else "",
                location=first.location if first else "",
                ranks=diagnosis.ranks,
                machines=new_machines,
                message=diagnosis.message,
                stops_job=diagnosis.stops_job,
            )
        for machine, quarantine in attribution.list_quarantines().items():
            if machine in machines and diagnosis.is_evidence and not diagnosis.stops_job:
                context.log_event(
                    "quarantine", machine=machine, seconds=quarantine.remaining_seconds
                )
        return diagnosis

    def create_attribution(self, record: ControlRecord) -> Attribution:
        config, agents = self._context.config, self._context.registry.agents.values()
        return Attribution(config, self.log, agents, record.get_committed_step())

    def needs_write(self, record: ControlRecord) -> bool:
        """A wait is written too, or it would start again with each new leader."""
        log, stored = self.log, record.diagnostics.failure_log
        running_seconds = log.running_seconds - stored.running_seconds
        idle_seconds = log.elapsed_seconds - stored.elapsed_seconds - running_seconds
        has_new_events = self._count_stored_events() != self._stored_event_count
        if has_new_events or not stored.liveness.keys() <= log.liveness.keys():
            return True
        return idle_seconds > self._context.config.failure_timeout and any(
            q.is_blocking for q in self.create_attribution(record).list_quarantines().values()
        )

    def update_record(self, record: ControlRecord, is_ending: bool) -> ControlRecord:
        """is_ending says that this leader's end is planned."""
        self._stored_event_count = self._count_stored_events()
        leader_machine = "" if is_ending else self._context.info.machine
        rank_agents = {} if is_ending else self._inherited_agents | self.log.rank_agents
        log = replace(self.log, leader_machine=leader_machine, rank_agents=rank_agents)
        return record.replace_diagnostics(failure_log=log)

    def _inherit_agents(self, now: float) -> None:
        """At the election, a dead agent may not have timed out, nor a live one have connected."""
        log, self._report_deadline = self.log, now + self._context.config.failure_timeout
        self._inherited_agents = {
            key: name for key, name in log.rank_agents.items() if name != log.leader_machine
        }

    def _check_inherited_agents(self, draining: Collection[int]) -> None:
        context, inherited = self._context, self._inherited_agents
        for key in (*draining, *self.log.rank_agents):
            inherited.pop(key, None)
        if self._clock <= self._report_deadline:
            return
        if machines := {inherited[key] for key in inherited.keys() - context.registry.agents}:
            context.log_event("lost_with_leader", cause="lost", machines=sorted(machines))
        inherited.clear()

    def _add_entry(
        self, diagnosis: FailureDiagnosis, nodes: Sequence[NodeInfo], step: int, committed_step: int
    ) -> None:
        """Of many ranks, the entry keeps those that also failed last time."""
        log, cause = self.log, diagnosis.cause
        previous = {failed.rank for entry in log.entries[-1:] for failed in entry.ranks}
        ranks, fingerprint = [], dict[str, str]()
        for rank in sorted(diagnosis.ranks, key=lambda r: r not in previous)[:MAX_RANKS_PER_ENTRY]:
            node, error_type = nodes[rank], diagnosis.error_type or cause
            failed = FailedRank(rank, node.machine, node.launch_id, step, error_type)
            if failure := diagnosis.failures.get(rank):
                failed = replace(failed, step=failure.step, error_type=failure.error_type or cause)
                fingerprint = fingerprint or failure.input_fingerprint
            ranks.append(failed)
        entry = FailureEntry(cause, tuple(ranks), log.elapsed_seconds, committed_step, fingerprint)
        entry_limit = ENTRY_LIMIT_FACTOR * self._context.config.restart_limit
        self.log = replace(log, entries=(*log.entries, entry)[-entry_limit:])

    def _add_interruption_time(self) -> None:
        """A failure during a recovery interrupts no step, so it adds no time."""
        times = sorted({*self.log.interruption_times, self.log.running_seconds})
        self.log = replace(self.log, interruption_times=tuple(times[-MAX_INTERRUPTIONS:]))

    def _count_stored_events(self) -> int:
        return sum(map(self._context.events.live_timeline.timeline.count_events, STORED_EVENTS))

    def _log_lost_leader(self, now: float, machine: str) -> None:
        """The ranks are not fenced yet, so their reports show how far they got, and when.

        Ranks that have outlived the leader and still make progress have no detection time.
        """
        context, registry = self._context, self._context.registry
        state = context.events.live_timeline.timeline.builder_state
        step, detection_seconds = 0, max(0.0, context.clock.unix_time - state.last_unix_time)
        for key, report in registry.agents.items():
            position = report.failure or report.progress
            if position.step and position.generation >= state.generation:
                step = max(step, position.step)
                seconds = report.stalled_seconds + registry.get_silence_seconds(now, key)
                step_seconds = report.step_times.step_seconds if report.step_times else 0.0
                is_stalled = seconds > step_seconds + context.config.heartbeat_seconds
                detection_seconds = min(detection_seconds, seconds * is_stalled)
        self.reached_step, self._lost_leader_machine = step, machine
        context.log_event(
            "failure",
            step=step or state.step,
            detection_seconds=detection_seconds,
            cause=FAILOVER,
            error_type="",
            ranks=(),
            machines=[machine],
            message=f"the leading coordinator on {machine} exited or is silent",
            stops_job=False,
        )
