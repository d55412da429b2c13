"""Injects faults from inside the workers, so that no job is too fast for them."""

import os
import signal
from collections.abc import Callable

from stepmark.divergence.faults import FaultPlan, PlannedFault
from stepmark.worker.session import Session
from stepmark.worker.worker import Worker, get_startup

POLL_SECONDS = 0.05


def add_faults(function: Callable[[Worker], object], plan: FaultPlan) -> Callable[[Worker], object]:
    def add_injector(session: Session) -> None:
        session.step_observer = FaultInjector(plan)

    def run_with_faults(worker: Worker) -> object:
        get_startup(worker).call_with_session(add_injector)
        return function(worker)

    return run_with_faults


class FaultInjector:
    def __init__(self, plan: FaultPlan) -> None:
        self._plan = plan
        self._fault: PlannedFault | None = None
        self._has_started = False

    def begin_step(self, session: Session) -> None:
        if not self._has_started:
            self._has_started, plan = True, self._plan
            fired = plan.list_fired_faults()
            self._fault = next((fault for fault in plan.faults if fault not in fired), None)
            if fired and session.assignment.rank == 0 and not plan.read_restored_step(fired[-1]):
                plan.get_marker_path(fired[-1]).write_text(str(session.step))
        if self._fault and session.step == self._fault.checkpoint_step - 1:
            _schedule_checkpoint(session)

    def end_step(self, session: Session) -> None:
        fault = self._fault
        if fault and (session.step, session.assignment.rank) == (fault.kill_step, fault.rank):
            _fire_fault(session, self._plan, fault)


def _schedule_checkpoint(session: Session) -> None:
    """With a permit on every rank, the snapshot is taken when this step ends."""
    session.wait_until(session.machine.has_unused_permit)
    session.machine.is_requested = True


def _fire_fault(session: Session, plan: FaultPlan, fault: PlannedFault) -> None:
    if session.machine.pending:
        session.wait_until(session.machine.is_resolved)
    while session.config.job.prestart and not plan.get_prestart_path(session.generation).exists():
        session.wait_until(lambda _: False, POLL_SECONDS)
    plan.get_marker_path(fault).touch()
    if fault.kind == "rank":
        os.killpg(0, signal.SIGKILL)  # This worker and its agent.
    session.wait_until(lambda _: False)  # The command sees the marker and kills the job.
