"""The global random generators of the new ranks."""

import random
from collections.abc import Callable, Mapping, Sequence
from importlib import import_module
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.errors import UsageError
from stepmark.state.digests import compute_state_digests

GeneratorDigests = dict[str, str]
"""By package name, a digest of the state of one rank's global generator."""
_SEED_FUNCTIONS: dict[str, Any] = {
    "random": random.seed,
    "numpy": np.random.seed,
    "torch": lambda seed: import_module("torch").default_generator.manual_seed(seed),
}
GENERATOR_KEYS = {f"<{package} generator>": package for package in _SEED_FUNCTIONS}
"""The keys of `reshard` that name a global generator instead of a value in `state`."""
SeedFunctions = Mapping[str, Callable[[int], object]]
"""By such a key, a function from a seed that is equal on all ranks to this rank's seed."""


def digest_generators(states: dict[str, Any]) -> GeneratorDigests:
    return {
        package: xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(compute_state_digests([state])))
        for package, state in states.items()
    }


def check_generator_sharing(
    old_digests: Sequence[GeneratorDigests],
    new_digests: Sequence[GeneratorDigests],
    functions: SeedFunctions,
) -> str | None:
    """Return a refusal if groups of ranks share a generator. Only the job knows the new groups."""
    for key, package in GENERATOR_KEYS.items():
        for name, digests in (("old", old_digests), ("new", new_digests)):
            state_count = _count_states(digests, package)
            if key not in functions and 1 < state_count < len(digests):
                return (
                    f"some but not all ranks share the global generator of {package}: the "
                    f"{len(digests)} {name} ranks have {state_count} different states. Pass "
                    f'reshard={{"{key}": lambda seed: seed + group_index}} to worker.steps, where '
                    "group_index is equal on the ranks that must draw the same numbers"
                )
    return None


def reseed_generators(
    old_digests: Sequence[GeneratorDigests],
    new_digests: Sequence[GeneratorDigests],
    rank: int,
    functions: SeedFunctions,
) -> None:
    """Call it after the restore of old rank 0's generators. Those that all ranks shared remain.

    One old rank cannot show whether ranks share a generator, so the new ranks' initial ones decide.
    """
    compared_digests = old_digests if len(old_digests) > 1 else new_digests
    for key, package in GENERATOR_KEYS.items():
        if key not in functions and _count_states(compared_digests, package) == 1:
            continue
        sources = [package, len(new_digests), [digests.get(package) for digests in old_digests]]
        seed = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(sources))
        rank_seed = functions[key](seed) if key in functions else seed + rank
        if not isinstance(rank_seed, int | np.integer):
            raise UsageError(f"reshard[{key!r}] must return an integer, got {rank_seed!r:.80}")
        # PyTorch uses 32 bits of a seed. Consecutive seeds cannot collide.
        _SEED_FUNCTIONS[package](int(rank_seed) % 2**32)


def _count_states(digests: Sequence[GeneratorDigests], package: str) -> int:
    return len({rank_digests.get(package) for rank_digests in digests})
