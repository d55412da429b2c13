"""The recorded steps that the replays use. Rows are steps, and columns are machines."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

SPARE_COUNT = 17
"""Of the 20 machines without a rank, three have the coordinators."""
EXCHANGE_SECONDS = 0.1
SIMILAR_MACHINE_COUNT = 16


class Trace(NamedTuple):
    seconds: np.ndarray
    """Until each machine's rank reached the exchange."""
    steal: np.ndarray
    """The steal_fraction that its agent would have reported at the step's end."""
    launch_steal: np.ndarray


def load_traces():
    """The trace "earlier" is another cluster's, without steal times."""
    arrays = np.load(Path(__file__).with_name("trace.npz"))
    traces = {name: Trace(*(arrays[f"{name}_{field}"].astype(float) for field in Trace._fields)) for name in ("first", "second")}
    seconds = 1.67 * np.loadtxt(Path(__file__).parents[1] / "machine_speeds.csv", delimiter=",") / 100
    return traces | {"earlier": Trace(seconds, 0 * seconds, 0 * seconds[0])}


def create_night(stretches, step_count, is_permanent, rng):
    """Alternate two stretches of the same machines.

    If is_permanent, a machine repeats its own steps, which favours moves. Otherwise it continues after each stretch as a
    machine that was similarly slow in that stretch, so it keeps only the correlation between the two.
    """
    columns, parts = rng.permutation(stretches[0].seconds.shape[1]), []
    while sum(len(seconds) for seconds, _ in parts) < step_count:
        stretch = stretches[len(parts) % 2]
        parts.append((stretch.seconds[:, columns], stretch.steal[:, columns]))
        if not is_permanent:
            order, successors = np.argsort(-stretch.seconds.mean(0)), np.empty_like(columns)
            for block in np.array_split(order, len(order) // SIMILAR_MACHINE_COUNT):
                successors[block] = rng.permutation(block)
            columns = successors[columns]
    seconds, steal = (np.concatenate(arrays)[:step_count] for arrays in zip(*parts, strict=True))
    return Trace(seconds, steal, steal[0])
