"""Disables optimizations in every node process, to measure what each gains by itself.

    ABLATIONS=no_deltas,no_preload PYTHONPATH=$PWD/journal/experiments/ablations stepmark run ...

The keys of VARIANTS are the names.
"""

import math
import os
import sys


def disable_background_priority():
    from stepmark.parts import priority

    replace_attribute(priority, "BACKGROUND_NICENESS", 0)


def disable_slow_machine_avoidance():
    from stepmark.coordinator.checkpoint import checkpoints

    replace_attribute(checkpoints, "choose_slow_machines", lambda *_: frozenset())


def disable_deltas():
    from stepmark.agent import part_upload

    replace_attribute(part_upload, "MAX_DELTA_FRACTION", -1)


def disable_deduplication():
    from stepmark.agent import transfers

    replace_attribute(transfers, "MINIMUM_PART_BYTES", math.inf)


def disable_preload():
    from stepmark.coordinator.group import RankGroup
    from stepmark.coordinator.scheduling.formation import GroupFormation

    list_restores = RankGroup.list_restores
    replace_attribute(RankGroup, "list_restores", lambda self, now, _: list_restores(self, now, []))
    replace_attribute(GroupFormation, "list_preloads", lambda *_: {})


def disable_relay():
    from stepmark.quorum import messages

    replace_attribute(messages, "RELAY_FAN_OUT", sys.maxsize)


def replace_attribute(owner, name, value):
    getattr(owner, name)  # A renamed attribute would leave the optimization enabled.
    setattr(owner, name, value)


VARIANTS = {
    "normal_priority": disable_background_priority,
    "even_placement": disable_slow_machine_avoidance,
    "no_deltas": disable_deltas,
    "no_deduplication": disable_deduplication,
    "no_preload": disable_preload,
    "no_relay": disable_relay,
}

if "stepmark.launch.node_main" in sys.orig_argv:
    for variant in filter(None, os.environ.get("ABLATIONS", "").split(",")):
        try:
            VARIANTS[variant]()
        except Exception as error:  # The site module would print it and continue.
            sys.exit(f"cannot apply the variant {variant!r} of ABLATIONS: {error!r}")
