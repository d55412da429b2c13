"""Tells a variable whose check is slow from a thread that has stalled during one."""

EXPENSIVE_SECONDS = 0.02
SAMPLE_COUNT = 3


class SnapshotCosts:
    def __init__(self) -> None:
        self._samples: dict[str, tuple[int, float]] = {}
        """By name, the number of snapshots that have timed it, and its least time."""

    def add_snapshot(self, seconds: dict[str, float]) -> dict[str, float]:
        """Return the least CPU time of each name that was slow in all of SAMPLE_COUNT or more.

        The advice is for constants, whose cost does not grow, so one fast sample rules it out.
        """
        for name, cost in seconds.items():
            count, least = self._samples.get(name, (0, cost))
            self._samples[name] = count + 1, min(least, cost)
        return {
            name: least
            for name in seconds
            for count, least in [self._samples[name]]
            if count >= SAMPLE_COUNT and least > EXPENSIVE_SECONDS
        }
