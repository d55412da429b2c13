"""The generations that a coordinator leads in a row, from its election until it steps down."""

from stepmark.coordinator.appointments import Appointments
from stepmark.coordinator.checkpoint.open_attempt import OpenAttempt
from stepmark.coordinator.checkpoint.rewrites import Rewrites
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.leader import Leader, LeaderDecision, LeaderServices
from stepmark.coordinator.scheduling.launches import (
    is_job_served,
    list_serving_minority,
    list_superseded_launchers,
)
from stepmark.coordinator.scheduling.requirements import get_requirements
from stepmark.quorum.record import ControlRecord
from stepmark.transport.sockets import Address


class LeaderTerm:
    def __init__(
        self,
        context: CoordinatorContext,
        services: LeaderServices,
        join_addresses: tuple[Address, ...],
    ) -> None:
        self.leader: Leader | None = None
        """None during the election of the term's next generation."""
        self.open_attempt: OpenAttempt | None = None
        """Of the generation that has just failed."""
        self._context = context
        self._services = services
        self._appointments = Appointments(context, join_addresses)
        self._rewrites: Rewrites | None = None
        self._superseded_launch_ids: tuple[int, ...] = ()

    def advance_term(self, now: float, record: ControlRecord, job_conflict: str) -> LeaderDecision:
        """record is the newest commit. job_conflict is a reason to fail in favor of another job."""
        context, leader = self._context, self.leader
        config = context.launch.choose_config(get_requirements(context, record))
        if leader is None or leader.generation != record.version.generation:
            context.launch.start_generation(config)
            leader = self.leader = self._start_generation(now, record)
        if config != context.config:  # The parts of a generation keep values that they derive.
            return LeaderDecision.START_GENERATION
        decision = leader.advance_generation(now, job_conflict)
        self.open_attempt = leader.open_attempt
        return decision

    def end_generation(self) -> None:
        self.leader = None

    def list_superseded_launch_ids(self) -> tuple[int, ...] | None:
        """Return the value for JobStatus, or None if the launch has no outcome.

        A leader whose launcher got SIGTERM is about to exit, so new launchers wait for that.
        """
        context, leader = self._context, self.leader
        if not (leader and (outcome := leader.get_outcome())):
            return None
        info, drains = context.info, self._services.operations.list_drains()
        is_exiting = info.launch_id in outcome.launch_ids and any(
            drain.is_forced and drain.launcher == (info.machine, info.launch_id) for drain in drains
        )
        if is_exiting:
            return outcome.launch_ids
        if is_job_served(context, leader.record):
            return ()
        return list_serving_minority(context, leader.record) or self._superseded_launch_ids

    def _start_generation(self, now: float, record: ControlRecord) -> Leader:
        context = self._context
        self._superseded_launch_ids = list_superseded_launchers(context, record)
        context.events.start_generation(record.version.generation)
        self._services.recorder.start_generation(now, record)
        context.log_event(
            "generation",
            leader=context.info.name,
            launch_id=context.info.launch_id,
            uptime_seconds=now - context.registry.start_time,
        )
        leader = Leader(context, self._services, self._appointments, self.open_attempt)
        if self._rewrites:
            leader.rewrites.inherit_tasks(now, self._rewrites, record)
        self._rewrites = leader.rewrites
        return leader
