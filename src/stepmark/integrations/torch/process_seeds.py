"""Makes the global generators in a loader's processes repeat after a resume.

torchdata seeds them once per epoch and does not save them. For a map-style dataset they are seeded
here before each batch.
"""

import random
from typing import Any

import numpy as np
import torch


def draw_keys() -> list[int]:
    """Return one number from each global generator."""
    return [random.getrandbits(32), int(np.random.randint(2**32)), int(torch.randint(2**32, ()))]


def seed_global_generators(keys: list[int], index: int) -> None:
    """Each generator depends only on its own key, so an unseeded one does not affect the others."""
    seeds = [int(np.random.SeedSequence([key, index]).generate_state(1)[0]) for key in keys]
    random.seed(seeds[0])
    np.random.seed(seeds[1])
    torch.default_generator.manual_seed(seeds[2])


class BatchSeeder:
    """Each loader process has a copy. Process i reads batches i, i + num_workers, and so on."""

    def __init__(self, loader: Any, loader_state: Any) -> None:
        self._worker_init_fn = loader.worker_init_fn
        self._collate_fn = loader.collate_fn
        self._process_count: int = loader.num_workers
        # torchdata resumes at its last snapshot, and reads the batches after that one again.
        self._batch_index = loader_state["_snapshot"]["_snapshot_step"] if loader_state else 0
        self._keys: list[int] = []

    def initialize_process(self, process_index: int) -> None:
        if self._worker_init_fn:
            self._worker_init_fn(process_index)
        # The keys come from the generators, so seeds that worker_init_fn sets still take effect.
        self._keys = draw_keys()
        self._batch_index += (process_index - self._batch_index) % self._process_count
        seed_global_generators(self._keys, self._batch_index)

    def collate_batch(self, records: Any) -> Any:
        batch = self._collate_fn(records)
        self._batch_index += self._process_count
        seed_global_generators(self._keys, self._batch_index)
        return batch
