"""Keyed randomness in plain 64-bit arithmetic, so that no library version can change it."""

import hashlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.random.bit_generator import ISpawnableSeedSequence
from numpy.typing import NDArray

_PCG64_SEED_WORDS = 4


def derive_key(*parts: int | str) -> int:
    """Hash `parts` to a 64-bit key."""
    text = "/".join(map(str, parts))
    return int.from_bytes(hashlib.sha256(text.encode()).digest()[:8], "little")


def hash_counters(counters: NDArray[np.uint64], key: Any) -> NDArray[np.uint64]:
    """Replace each counter, in place, with that output of the SplitMix64 stream seeded by `key`."""
    counters *= np.uint64(0x9E3779B97F4A7C15)
    counters += np.uint64(key)
    counters ^= counters >> np.uint64(30)
    counters *= np.uint64(0xBF58476D1CE4E5B9)
    counters ^= counters >> np.uint64(27)
    counters *= np.uint64(0x94D049BB133111EB)
    counters ^= counters >> np.uint64(31)
    return counters


def compute_permutation(size: int, key: int) -> NDArray[np.int64]:
    """Return range(size), sorted by a keyed hash of each index.

    The index replaces the low bits of its hash. All sort keys are therefore distinct, and the
    result does not depend on the sorting algorithm.
    """
    index_mask = np.uint64((1 << size.bit_length()) - 1)
    sort_keys = hash_counters(np.arange(size, dtype=np.uint64), key)
    sort_keys &= ~index_mask
    sort_keys |= np.arange(size, dtype=np.uint64)
    sort_keys.sort()
    sort_keys &= index_mask
    return sort_keys.view(np.int64)


class _PrecomputedSeed(ISpawnableSeedSequence):
    """Seeds PCG64 with words that are already hashed, which avoids the cost of SeedSequence."""

    def __init__(self, words: NDArray[np.uint64]) -> None:
        self._words = words
        self._parent: np.random.SeedSequence | None = None

    def generate_state(self, n_words: int, dtype: Any = np.uint32) -> NDArray[Any]:
        return self._words

    def spawn(self, n_children: int) -> list[Any]:
        self._parent = self._parent or np.random.SeedSequence(self._words.tolist())
        return self._parent.spawn(n_children)


def create_record_generators(
    seed: int, epochs: list[int], ids: NDArray[np.int64]
) -> Iterator[np.random.Generator]:
    """Yield a new generator for each id, keyed by (seed, epoch, id)."""
    counters = ids[:, None] * _PCG64_SEED_WORDS + np.arange(_PCG64_SEED_WORDS)
    keys_by_epoch = {epoch: derive_key("transform", seed, epoch) for epoch in set(epochs)}
    keys = np.array([keys_by_epoch[epoch] for epoch in epochs], np.uint64)
    for words in hash_counters(counters.astype(np.uint64), keys[:, None]):
        seed_sequence: Any = _PrecomputedSeed(words)
        yield np.random.Generator(np.random.PCG64(seed_sequence))
