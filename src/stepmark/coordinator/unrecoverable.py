"""A coordinator's conclusion that no election can succeed without an operator."""

from stepmark.coordinator.registry import Registry


class UnrecoverableState:
    """No record holds it, and a machine exits once it has seen it.

    So an exit never withdraws it. Only a new acceptor or a changed vote does.
    """

    def __init__(self, registry: Registry, failure_timeout: float) -> None:
        self.message = ""
        """Empty unless the conclusion holds."""
        self.launch_ids: tuple[int, ...] = ()
        """The launchers that it applies to. Empty for all, while its evidence is complete."""
        self._registry = registry
        self._failure_timeout = failure_timeout
        self._problem_time: float | None = None
        self._votes: set[tuple[object, ...]] = set()
        self._known_launch_ids: tuple[int, ...] = ()

    def observe_problem(self, now: float, problem: str | None, may_conclude: bool) -> None:
        self._problem_time = (self._problem_time or now) if problem else None
        is_lasting = now - (self._problem_time or now) > self._failure_timeout
        if problem and is_lasting and may_conclude:
            self.message, self.launch_ids, self._votes = problem, (), self._list_votes()
            self._known_launch_ids = tuple(sorted(self._registry.launch_ids))
        elif self.message and self._list_votes() <= self._votes:
            self.launch_ids = self._known_launch_ids
        else:
            self.message, self.launch_ids = "", ()

    def _list_votes(self) -> set[tuple[object, ...]]:
        return {
            (report.info.process_id, report.promised_generation, report.accepted)
            for report in self._registry.get_acceptors().values()
        }
