"""Chooses the agents for archive tasks by their earlier results."""

from collections import Counter

from stepmark.protocol.archive import ArchiveResult


class AgentRanking:
    def __init__(self) -> None:
        self._excluded: set[int] = set()
        self._last_results: Counter[int] = Counter()
        """-1 after a success, and 1 after a failure."""
        self._mismatch_counts: Counter[int] = Counter()

    def add_result(self, process_id: int, opener_id: int, result: ArchiveResult) -> None:
        """If two agents see different stores, either of them may lack the archive's mount."""
        self._last_results[process_id] = 1 if result.error else -1
        if result.is_other_store:
            self._mismatch_counts.update((process_id, opener_id))
            self._excluded.add(opener_id)
        if result.error:
            self._excluded.add(process_id)

    def choose_agents(self, agents: list[int]) -> list[int]:
        """An agent whose task has failed gets no other until all of agents have failed."""
        if self._excluded:  # Process ids are random, and neighbouring ranks may share a fault.
            agents = sorted(agents)
        if self._excluded.issuperset(agents):
            self._excluded.difference_update(agents)
        usable = [key for key in agents if key not in self._excluded]
        return sorted(usable, key=lambda k: (self._mismatch_counts[k], self._last_results[k]))

    def clear_exclusions(self) -> None:
        self._excluded.clear()
