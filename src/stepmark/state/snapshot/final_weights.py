"""The weights with which a framework's training returns, if its end hooks have changed them.

A resume runs those hooks again, so the final checkpoint has the state from before them. A second
snapshot follows that one in the part, and only `stepmark export --weights` reads it.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from stepmark.errors import UsageError
from stepmark.state.digests import compute_state_digests
from stepmark.state.memory.ranges import get_address, get_buffer_address, run_copies
from stepmark.state.snapshot.capture import Capture
from stepmark.state.snapshot.format import Structure, locate_structure
from stepmark.state.snapshot.graph import Graph


class FinalSnapshot:
    """A copy of `capture`, which later writes to the state do not change.

    Args:
        get_modules: Returns the modules that the end hooks may change or replace, by state key.
    """

    def __init__(
        self, capture: Capture, get_modules: Callable[[], dict[str, Any]], thread_count: int
    ) -> None:
        self.size_bytes = capture.size_bytes
        self._data = np.empty(capture.size_bytes, np.uint8)
        capture.write_into(self._data.data, thread_count)
        self._get_modules, self._thread_count = get_modules, thread_count
        self._digests, self._keys = self._digest_weights(), list(get_modules())
        self._changes: Capture | None = None

    def add_changed_weights(self) -> None:
        """Call it after the hooks. For modules that cannot be saved, it adds the reason."""
        try:
            if self._digest_weights() == self._digests:
                return
            self._changes = _capture_values(self._get_modules())
            self.size_bytes += self._changes.size_bytes
        except UsageError as error:
            self.add_refusal(str(error))

    def add_refusal(self, reason: str) -> None:
        """Call it in place of `add_changed_weights`, so that an export fails with `reason`."""
        self._changes = _capture_values(dict.fromkeys(self._keys, reason))
        self.size_bytes += self._changes.size_bytes

    def write_into(self, buffer: memoryview, thread_count: int) -> None:
        size = len(self._data)
        run_copies([(get_buffer_address(buffer), get_address(self._data), size)], thread_count)
        if self._changes:
            self._changes.write_into(buffer[size:], thread_count)

    def _digest_weights(self) -> dict[str, int]:
        weights = {key: module.state_dict() for key, module in self._get_modules().items()}
        return compute_state_digests(weights, self._thread_count)


def get_final_weights(snapshot: memoryview) -> memoryview:
    """Return the snapshot that `add_changed_weights` has appended. It is empty without one."""
    _, offset, size = locate_structure(snapshot, len(snapshot))
    return snapshot[offset + size :]


def _capture_values(values: dict[str, Any]) -> Capture:
    root = (graph := Graph()).add_root("state", values)
    return Capture(graph, Structure(graph.nodes, [], root, None, None, {}, "", b""))
