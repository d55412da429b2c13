"""Makes the global generators in a loader's processes repeat after a resume.

torchdata seeds them once per epoch and does not save them. Here they are seeded before each batch.
"""

import random
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch


def create_seeded_iterator(loader: Any, loader_state: Any) -> Iterator[Any]:
    """Return iter(loader), for a map-style dataset and num_workers > 0."""
    # torchdata resumes at its last snapshot, and reads the batches after that one again.
    first_batch_index = loader_state["_snapshot"]["_snapshot_step"] if loader_state else 0
    seeder = _BatchSeeder(loader, first_batch_index)
    loader.worker_init_fn, loader.collate_fn = seeder.initialize_process, seeder.collate_batch
    try:
        iterator: Iterator[Any] = iter(loader)
        return iterator
    finally:
        loader.worker_init_fn, loader.collate_fn = seeder.worker_init_fn, seeder.collate_fn


class _BatchSeeder:
    """Each loader process has a copy. Process i reads batches i, i + num_workers, and so on."""

    def __init__(self, loader: Any, first_batch_index: int) -> None:
        self.worker_init_fn = loader.worker_init_fn
        self.collate_fn = loader.collate_fn
        self._process_count: int = loader.num_workers
        self._batch_index = first_batch_index
        self._keys: list[int] = []

    def initialize_process(self, process_index: int) -> None:
        if self.worker_init_fn:
            self.worker_init_fn(process_index)
        # The keys come from the generators, so seeds that worker_init_fn sets still take effect.
        self._keys = [
            random.getrandbits(32),
            np.random.randint(2**32),
            int(torch.randint(2**32, ())),
        ]
        self._batch_index += (process_index - self._batch_index) % self._process_count
        self._seed_generators()

    def collate_batch(self, records: Any) -> Any:
        batch = self.collate_fn(records)
        self._batch_index += self._process_count
        self._seed_generators()
        return batch

    def _seed_generators(self) -> None:
        seeds = np.random.SeedSequence([*self._keys, self._batch_index]).generate_state(3).tolist()
        random.seed(seeds[0])
        np.random.seed(seeds[1])
        torch.default_generator.manual_seed(seeds[2])
