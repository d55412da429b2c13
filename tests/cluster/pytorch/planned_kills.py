"""Kills ranks from inside a job, each soon after a chosen checkpoint has committed."""

from stepmark.divergence.faults import FaultPlan, PlannedFault
from stepmark.divergence.injection import add_faults


def run_with_kills(function, worker, directory, checkpoint_steps, delay=0):
    """With the replay check, a commit needs a delay of 1, and 3 steps between the checkpoints."""
    faults = tuple(
        PlannedFault("rank", index % worker.world_size, step, step + delay)
        for index, step in enumerate(checkpoint_steps)
    )
    add_faults(function, FaultPlan("", str(directory), faults))(worker)
