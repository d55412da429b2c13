"""Text about variables that no checkpoint holds."""

from collections.abc import Iterable

from stepmark.protocol.text import join_names
from stepmark.quorum.record import LostVariable

REFUSAL_REASON = "no checkpoint holds the value of"
"""Occurs in every refusal of a resume that would lose a variable, before the names."""


def describe_lost_variables(variables: Iterable[LostVariable]) -> str:
    names = (f"{v.name} (at step {v.step}{', declared since' * v.is_declared})" for v in variables)
    return f"a recovery lost the value of {join_names(names)}"


def describe_inexact_result(variables: Iterable[LostVariable]) -> str:
    """Return an empty string if the job has declared every one of variables."""
    if not (undeclared := [variable for variable in variables if not variable.is_declared]):
        return ""
    return (
        f"all steps have run, but {describe_lost_variables(undeclared)}, so the result may differ "
        "from that of a run without failures. If the result does not depend on them, add "
        f"{[variable.name for variable in undeclared]} to process_local in worker.steps(), and "
        "run the job again with --allow-change code. Otherwise move them into `state`, and start "
        "a new job."
    )
