"""Refuses or reports a resume that cannot give a variable its value."""

from stepmark.errors import UsageError
from stepmark.protocol.agent import VariableReport
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.protocol.text import join_names
from stepmark.state.loop_state import LoopState
from stepmark.state.variables.declarations import describe_remedy
from stepmark.worker.session import Session


def report_lost_variables(session: Session, state: LoopState) -> None:
    """A collective before the first step. If the resume is refused, every rank raises."""
    assignment, declarations = session.assignment, state.declarations
    if assignment.start_step is not None and not assignment.may_lose_variables:
        names = sorted(set[str]().union(*session.run_all_gather(state.lost_names)))
        if names:
            raise UsageError(
                f"cannot resume from step {session.step}: {REFUSAL_REASON} {join_names(names)}. "
                f"{describe_remedy(names, declarations.names)}\nOnce they are listed, this job "
                "resumes with --allow-change code. Moving one into `state` needs a new job."
            )
    declared = filter(declarations.covers_name, session.link.directive.lost_variables)
    session.link.send(VariableReport(session.generation, tuple(state.lost_names), tuple(declared)))
