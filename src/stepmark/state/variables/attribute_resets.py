"""A resume repeats the code between Worker.steps and the first batch, on restored attributes."""

from stepmark.state.snapshot.attributes import AttributeTracker
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables.declarations import RESET_SUFFIX


class AttributeResets:
    """Create it at the end of Worker.steps. Each `graph` is that of the state."""

    def __init__(self, tracker: AttributeTracker, graph: Graph) -> None:
        self._tracker, self._readings = tracker, tracker.read_ids_and_digests(graph)

    def start_loop(self, graph: Graph) -> list[str]:
        """Call at the request for the first batch. Return the names that lost a restored value."""
        before = self._readings
        self._readings = dict(self._tracker.read_ids_and_digests(graph).items() - before.items())
        return [
            name + RESET_SUFFIX
            for name, (_, digest) in self._readings.items()
            if name in self._tracker.restored_names and name in before and digest != before[name][1]
        ]

    def list_changed_names(self, graph: Graph) -> list[str]:
        """Name the attributes that both the code before the first batch and a step have changed."""
        initial = self._readings
        current = self._tracker.read_ids_and_digests(graph, initial) if initial else {}
        return [n + RESET_SUFFIX for n, (_, digest) in current.items() if digest != initial[n][1]]
