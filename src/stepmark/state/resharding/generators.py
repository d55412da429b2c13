"""The global random generators of the new ranks."""

import random
from collections.abc import Sequence
from importlib import import_module
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.state.digests import compute_state_digests

GeneratorDigests = dict[str, str]
"""By package name, a digest of the state of one rank's global generator."""
_SEED_FUNCTIONS: dict[str, Any] = {
    "random": random.seed,
    "numpy": np.random.seed,
    "torch": lambda seed: import_module("torch").default_generator.manual_seed(seed),
}


def digest_generators(states: dict[str, Any]) -> GeneratorDigests:
    return {
        package: xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(compute_state_digests([state])))
        for package, state in states.items()
    }


def reseed_generators(
    old_digests: Sequence[GeneratorDigests], new_digests: Sequence[GeneratorDigests], rank: int
) -> None:
    """Call it after the restore of old rank 0's generators. Those that all ranks shared remain.

    One old rank cannot show whether ranks share a generator, so the new ranks' initial ones decide.
    """
    compared_digests = old_digests if len(old_digests) > 1 else new_digests
    for package, set_seed in _SEED_FUNCTIONS.items():
        if len({digests.get(package) for digests in compared_digests}) > 1:
            sources = [package, len(new_digests), [digests.get(package) for digests in old_digests]]
            # PyTorch uses 32 bits of a seed. Consecutive seeds cannot collide.
            set_seed((xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(sources)) + rank) % 2**32)
