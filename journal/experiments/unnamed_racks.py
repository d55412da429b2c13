"""Simulates the loss of 32 consecutive hosts in a small fleet, with other codes and placements.

See journal/holder-sets.md. Usage: python -m journal.experiments.unnamed_racks
"""

import itertools
from contextlib import ExitStack
from unittest.mock import patch

from journal.experiments import holder_sets
from journal.experiments.holder_sets import Fleet, Variant

MACHINE_COUNTS = (64, 128, 160, 200, 250, 300, 350, 450)
SEEDS = range(3)
MODULES = (
    "stepmark.coordinator.checkpoint.holder_groups",
    "stepmark.coordinator.checkpoint.placement",
)


def measure_risk(machine_count: int, data_count: int | None, is_weighted: bool, seed: int) -> float:
    with ExitStack() as stack:
        for module in MODULES if data_count else ():
            stack.enter_context(patch(f"{module}.get_default_data_count", lambda *_: data_count))
        if not is_weighted:
            stack.enter_context(patch.object(holder_sets, "compute_receiver_weights", lambda _: {}))
        fleet = Fleet(machine_count, Variant(pin_count=0), seed)
        fleet.run_history(round_count=6)  # Only random machines are lost.
        return fleet.estimate_risks(draw_count=1)[1]


def main() -> None:
    print("data fragments", "weighted", *MACHINE_COUNTS, sep=" | ")
    for data_count, is_weighted in itertools.product((None, 24, 16, 8), (True, False)):
        cells = []
        for count in MACHINE_COUNTS:
            risks = [measure_risk(count, data_count, is_weighted, seed) for seed in SEEDS]
            cells.append(f"{min(risks):.0%} to {max(risks):.0%}")
        print(data_count or "default", is_weighted, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
