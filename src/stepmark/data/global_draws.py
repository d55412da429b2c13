"""Notices draws from the global generators of `random`, NumPy and PyTorch."""

import random
import sys
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import msgspec
import numpy as np

GENERATOR_NAMES = frozenset({"random", "numpy.random", "torch"})


@contextmanager
def record_draws(names: Collection[str]) -> Iterator[set[str]]:
    """Fill the yielded set with those of `names` that any thread has drawn from in the block."""
    initial_states, drawn_names = {name: _read_state(name) for name in names}, set[str]()
    yield drawn_names
    drawn_names.update(
        name for name, state in initial_states.items() if state and state != _read_state(name)
    )


def _read_state(name: str) -> object:
    """Return a value that supports ==, or None if PyTorch has not been imported."""
    if name == "random":
        return random.getstate()
    if name == "numpy.random":
        return msgspec.to_builtins(np.random.get_state(legacy=False), enc_hook=np.ndarray.tobytes)
    get_torch_state = getattr(sys.modules.get("torch"), "get_rng_state", None)
    return get_torch_state and get_torch_state().numpy().tobytes()
