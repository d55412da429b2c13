"""Tells a variable whose check is slow from a thread that has stalled during one."""

EXPENSIVE_SECONDS = 0.02
SAMPLE_COUNT = 3


class SnapshotCosts:
    def __init__(self) -> None:
        self._samples: dict[str, list[float]] = {}

    def add_snapshot(self, seconds: dict[str, float]) -> dict[str, float]:
        """Return the least CPU time of each name that was slow in SAMPLE_COUNT snapshots."""
        self._samples = {
            name: [*self._samples.get(name, ()), cost][-SAMPLE_COUNT:]
            for name, cost in seconds.items()
            if cost > EXPENSIVE_SECONDS
        }
        return {n: min(costs) for n, costs in self._samples.items() if len(costs) == SAMPLE_COUNT}
