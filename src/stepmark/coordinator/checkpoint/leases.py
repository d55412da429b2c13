"""The checkpoints that are retained only while something reads them."""

from collections.abc import Iterable


class CheckpointLeases:
    def __init__(self) -> None:
        self.archiving_step: int | None = None
        self._deadlines: dict[int, float] = {}
        """Of the commands' leases, by step."""

    def list_steps(self) -> tuple[int, ...]:
        """Return those that commands have leased."""
        return tuple(sorted(self._deadlines))

    def renew_lease(self, step: int, deadline: float) -> bool:
        """Return whether the lease is new."""
        is_new = step not in self._deadlines
        self._deadlines[step] = deadline
        return is_new

    def inherit_leases(self, steps: Iterable[int], deadline: float) -> None:
        self._deadlines = dict.fromkeys(steps, deadline) | self._deadlines

    def remove_expired_leases(self, now: float) -> None:
        self._deadlines = {step: end for step, end in self._deadlines.items() if end > now}

    def set_archiving_step(self, step: int | None) -> None:
        """This lease lasts until the next call, also into later generations."""
        self.archiving_step = step
