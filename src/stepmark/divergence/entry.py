"""The target of the run with faults: the user's function, wrapped."""

import os
import sys

import msgspec

from stepmark.divergence.faults import PLAN_VARIABLE, FaultPlan
from stepmark.divergence.injection import add_faults
from stepmark.worker.user_code import load_function


def __getattr__(name: str) -> object:
    """The plan exists only in the workers of a check, so `run` is created on access."""
    if name != "run":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    plan = msgspec.json.decode(os.environ[PLAN_VARIABLE], type=FaultPlan)
    return add_faults(load_function(plan.target, tuple(sys.argv[1:]))[0], plan)
