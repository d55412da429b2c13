"""A collator counts the tokens that it truncates, and the count is written after the loop."""

from pathlib import Path

import torch
from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class TruncatingCollator:
    truncated_count = 0

    def __call__(self, sequences):
        self.truncated_count += sum(len(sequence) - 2 for sequence in sequences)
        return torch.stack([sequence[:2] for sequence in sequences])


class Sequences(IterableDataset):
    def __iter__(self):
        return (torch.full((2 + index % 5,), index) for index in range(64))


def train(worker):
    collator = TruncatingCollator()
    loader = StatefulDataLoader(Sequences(), batch_size=4, collate_fn=collator)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3, max_batches=16))
    Path("result.txt").write_text(str(collator.truncated_count))
