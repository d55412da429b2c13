"""Spreads the fragments of every second checkpoint evenly, to compare placements in one run.

Put this directory on PYTHONPATH of `stepmark node`. slow_machines.py summarizes the run.
"""

import itertools
import sys


def patch_coordinator():
    from stepmark.coordinator.checkpoint import checkpoints

    choose_slow_machines, counter = checkpoints.choose_slow_machines, itertools.count()
    chosen = frozenset()

    def choose_alternately(work_seconds, _previous, slowdown):
        nonlocal chosen
        chosen = choose_slow_machines(work_seconds, chosen, slowdown)
        return chosen if next(counter) % 2 else frozenset()

    checkpoints.choose_slow_machines = choose_alternately


if "stepmark.launch.node_main" in sys.orig_argv and "coordinator" in sys.orig_argv[-1]:
    patch_coordinator()
