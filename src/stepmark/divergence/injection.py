"""Injects faults from inside the workers, so that no job is too fast for them."""

import os
import signal
from collections.abc import Callable, Iterator
from typing import Any

from stepmark.divergence.faults import FaultPlan, PlannedFault
from stepmark.worker.session import Session
from stepmark.worker.worker import Worker, get_session

POLL_SECONDS = 0.05


def add_faults(function: Callable[[Worker], object], plan: FaultPlan) -> Callable[[Worker], object]:
    def run_with_faults(worker: Worker) -> object:
        start_steps = worker.steps

        def start_faulty_steps(state: object, loader: Any, **options: Any) -> Iterator[Any]:
            batches = start_steps(state, loader, **options)
            return _iterate_with_faults(batches, get_session(worker), plan)

        worker.steps = start_faulty_steps  # type: ignore[method-assign]
        return function(worker)

    return run_with_faults


def _iterate_with_faults(
    batches: Iterator[Any], session: Session, plan: FaultPlan
) -> Iterator[Any]:
    fired = plan.list_fired_faults()
    fault = next((fault for fault in plan.faults if fault not in fired), None)
    if fired and session.assignment.rank == 0 and not plan.read_restored_step(fired[-1]):
        plan.get_marker_path(fired[-1]).write_text(str(session.step))
    for batch in batches:
        if fault and session.step == fault.checkpoint_step - 1:
            _schedule_checkpoint(session)
        yield batch
        if fault and (session.step, session.assignment.rank) == (fault.kill_step, fault.rank):
            _fire_fault(session, plan, fault)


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
