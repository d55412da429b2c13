"""Adds events to a timeline: the leader as they happen, and a report from event logs."""

from bisect import insort
from collections.abc import Iterable
from operator import attrgetter, itemgetter

from msgspec.structs import replace

from stepmark.protocol.control import JobStatus, LostTime, TimeProfile
from stepmark.protocol.events import Event
from stepmark.protocol.text import join_names
from stepmark.protocol.timeline import (
    FAILOVER,
    OUTAGE,
    RELAUNCH,
    STARTUP,
    CommitSample,
    Interruption,
    Losses,
    MachineHistory,
    Span,
    Timeline,
    decode_timeline,
)
from stepmark.quorum.failure_log import FailureLog


def build_timeline(events: Iterable[Event]) -> Timeline:
    """events is in the order of read_events."""
    builder = TimelineBuilder(Timeline())
    for event in events:
        builder.add_event(event)
    return builder.end_launch()


def load_timeline(encoded: bytes) -> Timeline:
    """Return a leader's timeline, with a category for all time up to its last event."""
    return TimelineBuilder(decode_timeline(encoded)).end_launch()


def add_failure_history(status: JobStatus, encoded_timeline: bytes, log: FailureLog) -> JobStatus:
    timeline = load_timeline(encoded_timeline)
    machines = timeline.machines.items()
    lost_time = LostTime(
        timeline.get_lost_seconds(),
        timeline.active_seconds,
        timeline.get_lost_seconds_by_cause(),
        {name: history.lost_seconds for name, history in machines},
    )
    return replace(
        status,
        failure_count=timeline.count_events("failure"),
        failures_by_machine={name: sum(item.failure_counts.values()) for name, item in machines},
        lost_time=lost_time,
        dead_machines=log.list_dead_machines(),
    )


class TimelineBuilder:
    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self._state = timeline.builder_state

    def add_event(self, event: Event) -> None:
        timeline, state = self.timeline, self._state
        self._shift_unix_times(event.clock_step_seconds)
        if event.event == "generation" or event.generation != state.generation:
            self._observe_generation(event)
        state.last_unix_time = event.time
        # A launch that only serves the stored job, as for `pin`, is part of the downtime.
        start_time = state.next_launch_unix_time
        if start_time is not None and event.event in ("assignment", "running", "commit"):
            self._start_launch(event, start_time)
        timeline.event_counts[event.event] = timeline.count_events(event.event) + 1
        if event.event in ("failure", "lost_with_leader"):
            self._count_failure(event)
        if state.is_in_launch and state.next_launch_unix_time is None:
            previous_time = timeline.active_seconds
            timeline.active_seconds = max(previous_time, event.time - state.time_offset)
            self._apply_event(event, previous_time)
        if event.job_state:  # A refusal or a rollback may be outside any launch.
            timeline.state, timeline.message = event.job_state, event.message
            timeline.committed_step = event.committed_step

    def end_launch(self) -> Timeline:
        if self._state.is_interrupted:
            self._end_interruption()
        elif self._state.is_in_launch:
            self._end_span(self.timeline.active_seconds, self._state.step)
        self._state.is_in_launch = False
        return self.timeline

    def _shift_unix_times(self, seconds: float) -> None:
        state = self._state
        state.time_offset += seconds
        state.last_unix_time += seconds
        if state.next_launch_unix_time is not None:
            state.next_launch_unix_time += seconds

    def _observe_generation(self, event: Event) -> None:
        """A new leader continues the launch if it belongs to it or was up at the last event."""
        state, start_time = self._state, event.time - event.uptime_seconds
        if event.generation != state.generation:
            if event.cause == FAILOVER:  # Its clock may be behind that of the previous leader.
                self._shift_unix_times(min(0.0, event.time - state.last_unix_time))
            was_up = state.generation >= 0 and start_time < state.last_unix_time
            if not (was_up or event.cause == FAILOVER or event.launch_id in state.launch_ids):
                state.next_launch_unix_time = start_time
            elif not state.is_in_launch and state.next_launch_unix_time is None:
                state.next_launch_unix_time = event.time
        state.generation = event.generation
        if event.cause != FAILOVER and event.launch_id not in state.launch_ids:
            state.launch_ids.append(event.launch_id)

    def _start_launch(self, event: Event, unix_time: float) -> None:
        timeline, state = self.end_launch(), self._state
        if timeline.launch_count:
            downtime = max(0.0, unix_time - state.time_offset - timeline.active_seconds)
            timeline.downtime_seconds += downtime
            state.time_offset += downtime
        else:
            timeline.start_unix_time = state.time_offset = unix_time
        self._record_interruption(RELAUNCH if timeline.launch_count else STARTUP, event)
        timeline.launch_count += 1
        timeline.state = timeline.message = ""
        state.is_in_launch, state.next_launch_unix_time = True, None
        for history in timeline.machines.values():
            history.quarantine_end_time = 0.0

    def _count_failure(self, event: Event) -> None:
        machines = self.timeline.machines
        for name in event.machines:
            history = machines[name] = machines.pop(name, MachineHistory())
            history.failure_counts[event.cause] = history.failure_counts.get(event.cause, 0) + 1
            history.last_failure_unix_time = event.time

    def _apply_event(self, event: Event, previous_time: float) -> None:
        timeline, state, time = self.timeline, self._state, self.timeline.active_seconds
        if event.event in ("failure", "outage", "trial", "milestone_retry", "snapshot", "progress"):
            state.step = max(state.step, event.step)
        match event.event:
            case "generation":
                self._record_interruption(FAILOVER, event, time - previous_time)
            case "failure":
                timeline.failure_times.append(time)
                if event.cause == "straggler" and self._is_in_outage():
                    self._attribute_outage(event.machines)
                self._record_interruption(event.cause, event, event.detection_seconds)
            case "quarantine" if history := timeline.machines.get(event.machine):
                history.quarantine_count += history.quarantine_end_time <= time
                history.quarantine_end_time = time + event.seconds
            case "outage":
                self._record_interruption(OUTAGE, event, event.detection_seconds)
            case "outage_end":
                self._end_interruption()
                self._add_point(time, state.step)
            case "drain" | "trial" | "milestone_retry":
                self._record_interruption(event.event, event)
            case "move":
                lines = (f"rank {m.rank} moved from {m.source} to {m.target}" for m in event.moves)
                self._record_interruption("move", replace(event, message="\n".join(lines)))
            case "snapshot":
                # A recovery may resume here, and the step of a failure is known only roughly.
                if event.commit_latency_seconds and not state.is_interrupted:
                    self._end_span(time - event.commit_latency_seconds, event.step)
                state.boundary_cost += max(event.snapshot_cost_seconds, event.pause_seconds)
            case "profile" if event.profile:
                self._add_profile(event.profile, event.seconds)
            case "assignment":
                timeline.workers = event.workers
            case "running":
                timeline.setup_seconds = event.setup_seconds
                self._record_resume(event.step)
            case "progress":
                self._add_point(time, event.step)
            case "commit":
                self._add_commit(event)
            case "abort":
                timeline.abort_times.append(time)
                counts = timeline.abort_counts
                counts[event.message] = counts.get(event.message, 0) + 1
            case "outcome":
                timeline.state, timeline.message = event.state, event.message
                self.end_launch()

    def _add_point(self, time: float, step: int) -> None:
        insort(self.timeline.points, (time, step), key=itemgetter(0))

    def _add_profile(self, profile: TimeProfile, seconds: float) -> None:
        timeline, delays = self.timeline, self.timeline.delay_seconds
        if profile.ranks:
            timeline.rank_times = sorted(profile.ranks, key=attrgetter("work_seconds"))[::-1]
        for slow in profile.slowest_machines[:1]:
            key = (slow.machine, slow.rank)
            delays[key] = delays.get(key, 0.0) + slow.delay_fraction * seconds

    def _add_commit(self, event: Event) -> None:
        timeline, state, time = self.timeline, self._state, self.timeline.active_seconds
        latency, timeline.committed_step = event.commit_latency_seconds, event.step
        timeline.commits.append(
            CommitSample(time, event.step, event.pause_seconds, latency, event.part_bytes)
        )
        if event.adopted and state.is_interrupted:
            message = f"finished the interrupted checkpoint of step {event.step} in {latency:.1f} s"
            timeline.interruptions[-1].messages.append(message)
        if event.on_demand:  # It is part of the recovery, and its snapshot has been counted.
            return
        cost_seconds = max(event.checkpoint_cost_seconds, event.pause_seconds)
        if self._is_in_outage() or event.step < state.boundary_step:  # An outage ended its span.
            state.boundary_cost += cost_seconds
            return
        self._end_interruption()  # The log may lack the "running" event.
        state.step = max(state.step, event.step)
        self._end_span(time - latency, event.step)
        if event.held:  # The ranks waited for the commit.
            timeline.held_seconds += time - state.boundary_time
            state.boundary_time = time
        else:
            state.boundary_cost = cost_seconds

    def _end_span(self, time: float, step: int) -> None:
        state = self._state
        seconds = max(0.0, time - state.boundary_time)
        cost = min(seconds, state.boundary_cost)
        state.spans.append(Span(state.boundary_step, step, seconds, cost))
        state.boundary_time += seconds
        state.boundary_step, state.boundary_cost = step, 0.0
        self._add_point(state.boundary_time, step)

    def _record_interruption(
        self, cause: str, event: Event, detection_seconds: float = 0.0
    ) -> None:
        timeline, state, time = self.timeline, self._state, self.timeline.active_seconds
        if not state.is_interrupted:
            self._end_span(time - detection_seconds, state.step)
            timeline.interruptions.append(
                Interruption(
                    cause=cause,
                    start_time=state.boundary_time,
                    unix_time=state.boundary_time + state.time_offset,
                    generation=event.generation,
                    step=state.step,
                    machine_names=join_names(event.machines) if event.machines else "",
                )
            )
            state.failed_machines = event.machines
            self._add_loss("count", 1)
            self._add_loss("detection_seconds", time - state.boundary_time)
            state.is_interrupted, state.boundary_time = True, time
        if event.message:
            timeline.interruptions[-1].messages.append(event.message)

    def _end_interruption(self) -> None:
        state, time = self._state, self.timeline.active_seconds
        if state.is_interrupted:
            self._add_loss("recovery_seconds", time - state.boundary_time)
            state.boundary_time, state.is_interrupted = time, False

    def _add_loss(self, field_name: str, increment: float) -> None:
        """Add to a field of Losses, for the last interruption, its cause and its machines."""
        timeline = self.timeline
        interruption = timeline.interruptions[-1]
        totals = timeline.losses_by_cause.setdefault(interruption.cause, Losses())
        previous_seconds = interruption.get_lost_seconds()
        for losses in (interruption, totals):
            setattr(losses, field_name, getattr(losses, field_name) + increment)
        self._attribute_to_machines(interruption.get_lost_seconds() - previous_seconds)

    def _is_in_outage(self) -> bool:
        return self._state.is_interrupted and self.timeline.interruptions[-1].cause == OUTAGE

    def _attribute_outage(self, machines: tuple[str, ...]) -> None:
        """The other ranks have waited for these machines, so the outage is theirs."""
        if not self._state.failed_machines:
            interruption = self.timeline.interruptions[-1]
            self._state.failed_machines, interruption.machine_names = machines, join_names(machines)
            self._attribute_to_machines(interruption.get_lost_seconds())

    def _attribute_to_machines(self, seconds: float) -> None:
        names = self._state.failed_machines
        for history in filter(None, map(self.timeline.machines.get, names)):
            history.lost_seconds += seconds / len(names)

    def _record_resume(self, step: int) -> None:
        """Charge the work beyond step to the last interruption."""
        state, time = self._state, self.timeline.active_seconds
        self._end_interruption()
        self._add_loss("repeated_steps", max(0, state.step - step))
        # Ranks that outlive their leader are, on average, half a step past the reported one.
        last = self.timeline.interruptions[-1]
        partial_step = 0.5 if last.cause == FAILOVER and not last.detection_seconds else 0.0
        while state.spans:
            span = state.spans[-1]
            if span.first_step < step and span.last_step + partial_step <= step:
                break
            step_count, partial_step = max(1, span.last_step - span.first_step) + partial_step, 0.0
            kept_fraction = max(0, step - span.first_step) / step_count
            self._add_loss("repeated_seconds", span.seconds * (1 - kept_fraction))
            span.seconds *= kept_fraction
            span.checkpoint_seconds *= kept_fraction
            span.last_step = step
            if not kept_fraction:
                state.spans.pop()
        self._add_point(time, state.step)
        self._add_point(time, step)
        state.step = state.boundary_step = step
