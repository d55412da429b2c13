"""Detects that a loader's dataset or samplers draw from the global generators.

A `state_dict` does not cover such draws, and they may have decided the order of the whole epoch.
TorchLoader then resumes by reading the epoch again, with the generators that it had the first time.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from stepmark.integrations.torch.process_seeds import draw_keys, seed_global_generators
from stepmark.state import compute_state_digests
from stepmark.state.generators import get_global_states, set_global_states


class EpochGenerators:
    """The global generators as a loader sees them in this process, apart from the job's draws."""

    def __init__(self, epoch: int, keys: list[int] | None = None) -> None:
        job_states = get_global_states()
        # Ranks that seed a generator alike, to shuffle alike, get equal keys for it.
        self.keys = keys or draw_keys()
        seed_global_generators(self.keys, epoch)
        self._states = get_global_states()
        self._initial_summary = _summarize_states(self._states)
        set_global_states(job_states)

    def were_used(self) -> bool:
        return _summarize_states(self._states) != self._initial_summary

    @contextmanager
    def activate(self) -> Iterator[None]:
        job_states = get_global_states()
        set_global_states(self._states)
        try:
            yield
        finally:
            self._states = get_global_states()
            set_global_states(job_states)


class ProcessMonitor:
    """Each loader process has a copy, which pairs each batch with whether it has drawn so far."""

    def __init__(self, worker_init_fn: Callable[[int], None] | None, collate_fn: Any) -> None:
        self._worker_init_fn = worker_init_fn
        self._collate_fn = collate_fn
        self._initial_summary: object = None
        self._has_drawn = False

    def initialize_process(self, process_index: int) -> None:
        if self._worker_init_fn:
            self._worker_init_fn(process_index)
        self._initial_summary = _summarize_states(get_global_states())

    def collate_batch(self, records: Any) -> tuple[Any, bool]:
        batch = self._collate_fn(records)
        if not self._has_drawn:
            self._has_drawn = _summarize_states(get_global_states()) != self._initial_summary
        return batch, self._has_drawn


def _summarize_states(states: dict[str, Any]) -> object:
    """Return a value that supports ==."""
    return states["random"], compute_state_digests([states["numpy"], states["torch"]])
