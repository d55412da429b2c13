"""Delays the first move, and alternates the placements, to measure each change within one run.

Put this directory on PYTHONPATH of `stepmark node`, and set FIRST_MOVE_STEP. Machines without a
rank take the fragments of every second checkpoint. role_gains.py summarizes the run.
"""

import os
import sys


def patch_coordinator():
    from stepmark.coordinator import storage_view
    from stepmark.coordinator.scheduling import moves

    plan_moves, plan_spare_storage = moves.plan_moves, storage_view.plan_spare_storage

    def plan_late_moves(speeds, measured, spares, step, *rest):
        is_allowed = step >= int(os.environ["FIRST_MOVE_STEP"])
        return plan_moves(speeds, measured, spares, step, *rest) if is_allowed else ([], 0.0)

    def plan_alternately(context, *arguments):
        plan = (
            None if context.event_counts["commit"] % 2 else plan_spare_storage(context, *arguments)
        )
        context.log_event("placement", spare_count=len(plan.nodes) if plan else 0, plan=repr(plan))
        return plan

    moves.plan_moves, storage_view.plan_spare_storage = plan_late_moves, plan_alternately


if "stepmark.launch.node_main" in sys.orig_argv and "coordinator" in sys.orig_argv[-1]:
    patch_coordinator()
