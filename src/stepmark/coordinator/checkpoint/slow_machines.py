"""Chooses the machines that receive no fragments from others.

Receiving fragments delays a machine's step. The job waits only for its slowest ranks, so the same
delay costs nothing on a faster machine. See journal/slow-machines.md.
"""

from collections.abc import Iterable

SLOW_FRACTION = 0.25
"""Without this share of the machines, each of the others receives a third more."""
NOISE_FRACTION = 0.02
"""Work times that differ by less than this share count as equal."""


def choose_slow_machines(
    work_seconds: Iterable[tuple[str, float]], previous: frozenset[str], slowdown: float
) -> frozenset[str]:
    """Return the slowest machines, or none if the others would then set the step time.

    work_seconds has the machine of each rank and its time per step outside collectives. slowdown
    is the share of a step that an upload adds to it.
    """
    by_machine: dict[str, float] = {}
    for machine, seconds in work_seconds:
        by_machine[machine] = max(seconds, by_machine.get(machine, 0.0))
    ordered = sorted(
        by_machine,
        key=lambda machine: by_machine[machine] * (1 + NOISE_FRACTION * (machine in previous)),
        reverse=True,
    )
    slow_count = int(SLOW_FRACTION * len(ordered))
    slowest_receiver = max(by_machine[machine] for machine in ordered[slow_count:])
    margin = max(NOISE_FRACTION, slowdown * SLOW_FRACTION / (1 - SLOW_FRACTION))
    has_slack = slowest_receiver * (1 + margin) < max(by_machine.values())
    return frozenset(ordered[:slow_count] if has_slack else ())
