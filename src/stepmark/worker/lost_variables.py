"""Refuses a resume that cannot give a variable its value."""

from stepmark.errors import UsageError
from stepmark.protocol.lost_variables import REFUSAL_REASON, RESUME_ADVICE
from stepmark.protocol.text import join_names
from stepmark.state.loop_state import LoopState
from stepmark.state.variables.declarations import describe_remedy
from stepmark.worker.session import Session


def check_lost_variables(session: Session, state: LoopState) -> None:
    """A collective before the first step. If the resume is refused, every rank raises."""
    assignment, declarations = session.assignment, state.declarations
    if assignment.start_step is None:
        return
    if assignment.lost_variables:
        raise UsageError(
            f"cannot resume from step {session.step}: a recovery of release 0.3.0 lost the value "
            f"of {join_names(assignment.lost_variables)}, so this job's results may be wrong. "
            "Start a new job; stepmark.load_state returns the saved state. If no result depends "
            "on these variables, list them in process_local and finish with release 0.4.0"
        )
    names = sorted(set[str]().union(*session.run_all_gather(state.lost_names)))
    if names:
        raise UsageError(
            f"cannot resume from step {session.step}: {REFUSAL_REASON} {join_names(names)}. "
            f"{describe_remedy(names, declarations.names)}\n{RESUME_ADVICE}"
        )
