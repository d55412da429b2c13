"""Separates a loader's draws from the job's draws.

Such draws may decide the order of a whole epoch, so a resume must be able to repeat them without
repeating the steps.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from stepmark.data.rules import get_rules_version
from stepmark.integrations.torch.loader_components import (
    list_components,
    list_generators,
    list_late_generators,
)
from stepmark.integrations.torch.process_seeds import seed_global_generators
from stepmark.state.codec.generators import get_global_states, set_global_states


@contextmanager
def preserve_global_generators() -> Iterator[None]:
    states = get_global_states()
    try:
        yield
    finally:
        set_global_states(states)


def select_changed_states(states: dict[str, Any]) -> dict[str, Any]:
    """Return the entries of `get_global_states` whose generator has changed since, by name."""
    current = get_global_states() if states else {}
    return {name: states[name] for name in sorted(states) if _differs(states[name], current[name])}


def _differs(left: Any, right: Any) -> bool:
    if type(left) is dict:
        return left.keys() != right.keys() or any(_differs(left[k], right[k]) for k in left)
    if type(left) is np.ndarray:
        return bool(left.tobytes() != right.tobytes())
    return not left.equal(right) if type(left) is torch.Tensor else bool(left != right)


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


class SamplerState:
    """A loader's generators and counters, as one pass sees them.

    The loop may use the same objects between two batches, as an evaluation does that shares a
    generator or iterates over the loader. It gets another stream from each generator.
    """

    def __init__(self, loader: Any, seeds: list[int], epoch: int) -> None:
        self._loader, self._epoch = loader, epoch
        self._late_states: dict[torch.Generator, torch.Tensor] = {}
        """For each generator that a sampler has created, the state that is not active."""
        self._has_started = False
        generators = list_generators(loader)
        # Key the generators by epoch: torchdata does not restore them for later epochs.
        pairs = [
            np.random.SeedSequence([seed, epoch, index]).generate_state(2).tolist()
            for index, seed in enumerate(seeds)
        ]
        for generator, (pass_seed, _) in zip(generators, pairs, strict=True):
            generator.manual_seed(pass_seed)
        self._generators = generators if get_rules_version() > 1 else []
        self._states = [generator.get_state() for generator in self._generators]
        for generator, (_, loop_seed) in zip(self._generators, pairs, strict=False):
            generator.manual_seed(loop_seed)
        self._samplers = [
            sampler
            for sampler in list_components(loader)
            if isinstance(sampler, StatefulDistributedSampler)
        ]
        self._counts = [sampler.yielded for sampler in self._samplers]

    @contextmanager
    def activate(self) -> Iterator[None]:
        for sampler, count in zip(self._samplers, self._counts, strict=True):
            sampler.yielded = count
        earlier_generators = list_late_generators(self._loader) if self._has_started else []
        self._has_started = True
        self._swap_states()
        try:
            yield
        finally:
            self._add_late_generators(earlier_generators)
            self._swap_states()
            self._counts = [sampler.yielded for sampler in self._samplers]

    def close(self) -> None:
        """A generator that a sampler has created continues from this pass in the next one."""
        for generator, state in self._late_states.items():
            generator.set_state(state)
        self._late_states = {}

    def _add_late_generators(self, earlier_generators: list[torch.Generator]) -> None:
        """Give the loop its own stream from each generator that this pass has begun to use."""
        states, self._late_states = self._late_states, {}
        for index, generator in enumerate(list_late_generators(self._loader)):
            if generator in states:
                self._late_states[generator] = states[generator]
            elif generator not in earlier_generators:
                sequence = np.random.SeedSequence([generator.initial_seed(), self._epoch, index])
                stream = torch.Generator(generator.device)
                stream.manual_seed(int(sequence.generate_state(1)[0]))
                self._late_states[generator] = stream.get_state()

    def _swap_states(self) -> None:
        states, self._states = self._states, [g.get_state() for g in self._generators]
        for generator, state in zip(self._generators, states, strict=True):
            generator.set_state(state)
        for generator, state in self._late_states.items():
            self._late_states[generator] = generator.get_state()
            generator.set_state(state)
