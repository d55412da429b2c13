"""Separates a loader's draws from the global generators from the job's draws.

Such draws may decide the order of a whole epoch, so a resume must be able to repeat them without
repeating the steps.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from stepmark.integrations.torch.process_seeds import seed_global_generators
from stepmark.state.codec.generators import get_global_states, set_global_states


@contextmanager
def preserve_global_generators() -> Iterator[None]:
    states = get_global_states()
    try:
        yield
    finally:
        set_global_states(states)


class EpochGenerators:
    """The global generators as a loader sees them in this process."""

    def __init__(self, epoch: int, keys: list[int]) -> None:
        with preserve_global_generators():
            seed_global_generators(keys, epoch)
            self.states = get_global_states()

    @contextmanager
    def activate(self) -> Iterator[None]:
        with preserve_global_generators():
            set_global_states(self.states)
            yield
            self.states = get_global_states()
