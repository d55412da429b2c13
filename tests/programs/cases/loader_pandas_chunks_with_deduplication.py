"""An iterable dataset reads chunks with pandas, and its collator numbers prefixes on first use."""

import pandas as pd
import torch
from project.checksum import run_checksum_loop
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class UniqueTexts(IterableDataset):
    def __iter__(self):
        seen = set()
        for index in range(4):
            for chunk in pd.read_json(f"data/shard-{index}.jsonl", lines=True, chunksize=10):
                for text in chunk["text"]:
                    if text not in seen:
                        seen.add(text)
                        yield text


def train(worker):
    vocabulary = {}

    def encode_prefixes(texts):
        return torch.tensor([vocabulary.setdefault(text[:6], len(vocabulary)) for text in texts])

    loader = StatefulDataLoader(UniqueTexts(), batch_size=3, collate_fn=encode_prefixes)
    run_checksum_loop(worker, TorchLoader(loader, epochs=2, max_batches=43))
    pd.Series(vocabulary).to_csv("result.csv")
