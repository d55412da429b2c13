"""Simulates the choice of spares by steal time, on recorded steps: python replay_spares.py

Nothing is tuned: the choice is the machine with the least steal_fraction. Figures are percentages by which steps are shorter.
"""

import numpy as np

from traces import EXCHANGE_SECONDS, SPARE_COUNT, load_traces

SEED_COUNT, FAULT_STEPS = 200, (10, 20, 30, 40)


def measure_gain(seconds, baseline_machines, machines):
    before, after = ((seconds[:, each].max(1) + EXCHANGE_SECONDS).sum() for each in (baseline_machines, machines))
    return 100 * (1 - after / before)


def measure_launch_gain(trace, seconds, rng):
    machines = rng.permutation(seconds.shape[1])
    return measure_gain(seconds, machines[SPARE_COUNT:], np.argsort(trace.launch_steal)[:-SPARE_COUNT])


def measure_recovery_gains(trace, lost_count, has_slow_spares, rng):
    """Return the gains until the trace ends: of the best spares, and of also giving the others the slowest ranks."""
    step = rng.choice(FAULT_STEPS)
    machines = np.argsort(-trace.launch_steal) if has_slow_spares else rng.permutation(trace.seconds.shape[1])
    spares, survivors = rng.permutation(machines[:SPARE_COUNT]), rng.permutation(machines[SPARE_COUNT:])[lost_count:]
    best = spares[np.argsort(trace.steal[step - 1, spares])]
    swapped = np.concatenate([survivors, spares])
    swapped = swapped[np.argsort(trace.steal[step - 1, swapped])[: len(survivors) + lost_count]]
    arbitrary, chosen = (np.concatenate([survivors, each[:lost_count]]) for each in (spares, best))
    return measure_gain(trace.seconds[step:], arbitrary, chosen), measure_gain(trace.seconds[step:], chosen, swapped)


if __name__ == "__main__":
    traces, rng = load_traces(), np.random.default_rng(0)
    for launch_name, name in (("first", "first"), ("first", "second"), ("second", "second")):
        gain = np.mean([measure_launch_gain(traces[launch_name], traces[name].seconds, rng) for _ in range(SEED_COUNT)])
        print(f"spares chosen at the {launch_name} launch, in the {name} stretch: {gain:.2f}%")
    for name in ("first", "second"):
        for lost_count, has_slow_spares in ((1, False), (1, True), (8, False), (8, True)):
            gains = np.mean([measure_recovery_gains(traces[name], lost_count, has_slow_spares, rng) for _ in range(SEED_COUNT)], 0)
            kind = "starved" if has_slow_spares else "random"
            print(f"{name}, {lost_count} lost, {kind} spares: {gains[0]:.2f}%; swaps add {gains[1]:.2f}%")
