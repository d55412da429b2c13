"""Text about variables that no checkpoint holds."""

from collections.abc import Iterable

from stepmark.protocol.text import join_names
from stepmark.quorum.record import LostVariable

REFUSAL_REASON = "no checkpoint holds the value of"
"""Occurs in every refusal of a resume that would lose a variable, before the names."""
RESUME_ADVICE = (
    "Once they are listed, this job resumes with --allow-change code. Moving one into `state` "
    "needs a new job."
)


def describe_lost_variables(variables: Iterable[LostVariable]) -> str:
    names = (f"{v.name} (at step {v.step}{', declared since' * v.is_declared})" for v in variables)
    return f"a recovery lost the value of {join_names(names)}"
